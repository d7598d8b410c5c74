# The live clients of a stopped relay could count as stopped

Found by a developer, from reading the code.

## How it showed

It was not shown on running peers. A relayed peer has the address of its relay. When the relay has stopped, a dial to
that address gives `CallError::Absent`, which [commands that discard data](bug-declaration-during-partition.md) take as
evidence.

## Cause

Only the relay remembered that the address says nothing about its client, and that ended with its process.

## Fix

Both ends of an introduction remember that the other has a relay. One such observer makes the peer count as silent. The
fault remains if no observer has had an introduction with the peer since its own start.

## Cost

A peer that once had a relay can need `--force`, even after it has become reachable.

## Test

`nat::both_ends_of_an_introduction_remember_that_the_other_has_a_relay` of the transport.
