# Spares that vote: tried, and not kept

## Problem

A range changes its holders only if 9 of its 14 agree. When 15% of the peers fail in one second, about 1.2% of the ranges lose 6 holders, and stop until an operator
declares a loss, although spares have their data.

## What was tried

A prototype let 16 of a range's 28 members decide its descriptors. It passed the model check and 189 simulator seeds. It also added a stored field, and changed the
expectations of eight fault tests, which nobody else had checked.

It was finished too late for a campaign of seeds and a record under faults, so it stayed on a branch. That was a mistake: the branch was not kept, and neither its code nor its model
survives. A losing design should be landed and reverted, so that the history has it.

## State

Only holders vote. [Zones from address prefixes](default-zones.md) make it less likely that one outage takes 6 of them. [The acceptance runs](acceptance-runs.md) have the figures for 15% and 30% at once.
