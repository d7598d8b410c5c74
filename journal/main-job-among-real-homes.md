# The main job among real homes

[Results](earlier-results.md#scans-among-real-homes) has the command. Each row has seeds 1 to 3 on a quiet machine with 32 cores. The first and the last row alternated.
The middle one ran alone, with `--recovery-timeout 5s`. Times are of first attempts, and a failed one counts as infinite. No run with a report had a violation.

| Commit | Has | Valid runs | Scan p50, s | Scan p99, s | Failed scans | Failed writes | Preload, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 03540ec | | 1 of 3 | 2.0, none, 6.8 | 32, none, infinite | 2, none, 21 | 79, none, 268 | 85, none, 77 |
| 60d63161 | Measured uplinks, slots and relays by capacity, congestion control, work queues | 1 of 3 | 0.75, 0.67, 0.80 | 7.0, 6.7, 6.9 | 3, 1, 1 | 0 | 34, 28, 41 |
| f0bd077c | Also [blocks from the fastest sources](scan-blocks.md), and a [shorter relayed handshake](relayed-handshake.md) | 2 of 3 | 0.77, 0.74, 0.76 | 2.8, 2.5, 3.2 | 0 | 0 | 34, 36, 29 |

"None" is a run that had printed no report after 320 s. The valid run of 03540ec acknowledged its failed writes on a retry. The two invalid runs of 60d63161 had a growing repair backlog.
These rows do not separate the changes. Their own entries do so where they can, with single runs on a busy machine.

## Where the time goes

The guess was that equal work fills the slow uplinks, and it was right: those of 5 Mbit/s ran at 69% to 96% and the others at 5% to 37%. Once that was fixed, the
slowest scans were cold ones that waited 4 to 8 s for connections. At f0bd077c, 5 of the 12 slowest scans still waited over 1 s for connections, and 10 over 1 s in `queue`, which now includes most of the transfer of blocks.

A downlink of 25 Mbit/s needs 0.92 s for a cold scan, so the p99 is about three times its floor. Not yet tried: forwarded reads, which would save the lookup and the dials, and fewer spares, of which slots have 1.6 instead of 1.

## Not measured

The `small` and `weather` profiles in this setting, runs of 3 minutes, storms, and throughput on unlimited links after the change to blocks.

## Open failures of the simulator

Of 688 fresh seeds from 7200000, seed 7200478 ends with `NoRecovery`: a declaration is refused because of silent peers. At 94cb3649, seeds 60 (`EndlessTraffic`) and 104 (`NoProgress`) failed.
None is a violation of safety. All three were [traced and fixed later](seed-campaigns.md#four-failures-of-liveness).
