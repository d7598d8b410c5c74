# The live clients of a stopped relay counted as stopped

Found by a developer (a model), by reading. It was reproduced only in the simulator.

## How it showed

Six holders had the address of a relay whose port was closed. Their range was proposed as lost without `--force`.

## Cause

A closed port counts as a stopped peer unless an observer remembers that the peer used a relay. A restart erases that.

## Fix

Unanswered holders that share an address in their descriptor count as silent. Comparing the addresses of the routing table
was rejected: a restarted peer has no records of dead peers, and an emptied peer shares the address of its earlier id.

## Cost, and what remains

Such holders need `--force`. A holder that shares its relay with no other holder of the range, or that has moved behind it
since the last descriptor, still counts as stopped if no observer remembers the relay.

That alone forks no range. If 6 holders answer, at most 8 run elsewhere, which can neither read nor decide an epoch. Otherwise the command requires the
operator's assertion that its peer reaches every running peer, and a fork is [that of a forced declaration](indistinguishable-executions.md#stale-reads-after-a-declared-loss).

## Test

`loss_evidence::holders_at_the_address_of_a_stopped_relay_count_as_silent`.
