# Two running copies of a directory were not detected behind one relay

Found by an independent tester (a model).

## How it showed

Six directories were copied to other homes in a network with one relay. After 60 to 90 s, 2 or 3 pairs still ran, and up to half of
all writes failed.

## Cause

A peer counted a record with its own id as a conflict only if it had another address. The clients of a relay all advertise the relay's.

## Fix

Every live record with the peer's id that it has to refute is a conflict, since its own process has not issued it.

That alone stopped every copy, but in 8 runs also 9 of 48 originals, whose copies had synced first. Two processes at one address can issue
equal records, as when both refute one death, and then see no conflict. A relayed peer's version then kept its parity outside conflicts.
That missed [the copy of a stopped peer](bug-stopped-copy-behind-one-relay.md), and a tag has replaced it.

## Cost

A restored peer at its old address counts the record of its earlier process too. That can delay its Sync by up to 2 failure timeouts
from when it sees the record, as for one at a new address.

## Test

`copies_with_the_same_address_count_conflicts`, `relayed_copies_refute_a_death_with_different_records`.
