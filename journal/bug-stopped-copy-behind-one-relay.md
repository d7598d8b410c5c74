# The copy of a stopped peer made its original exit

Found by an independent tester (a model).

## How it showed

A stopped peer's directory was copied, and both ran behind one relay. Both exited as duplicates in 9 of 9 pairs. With 6 or 10
pairs, neither did in some runs.

## Cause

The [earlier fix](bug-copies-behind-one-relay.md) told the two records apart by the parity of their versions. Both processes
started from the same saved version, so their records were equal and showed no conflict. The copy then synced, and the witnesses
took the original for a rolled-back disk. Two processes with the same `--advertise` had the bug too.

## Fix

The low 20 bits of each version that a process issues are those of its random incarnation. The format is unchanged, and earlier
releases only compare versions. Simulated peers advertise no address, and have no tag.

In 3 runs of the tester's script and its control, all 14 copies exited, and no original did. The same held for 6 copies of running peers.

## Cost

A record is about 3 bytes longer. One pair of processes in a million has equal tags, and behaves as before.

## Test

`restores::copy_of_a_stopped_peer_exits_although_it_advertises_the_same_address` on real processes,
`copies_that_start_with_the_same_record_count_conflicts` and `relayed_copies_refute_a_death_with_different_records`. Each fails without the tag.
