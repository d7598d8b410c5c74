# Seeds during the speed work

Each batch ran 250 new seeds on the newest commit. 14 of 2,500 failed, none with a safety violation. Later commits shift the schedules, so rerun a seed at its commit.

| Seeds from | Commit | `RequestHang` | `NoRecovery` |
| --- | --- | --- | --- |
| 53000000, three batches | 85601667 | 53000410, 53000438, 53000617, 53000694 | 53000737 |
| 53000750 | f4e33ca0 | | |
| 53001000 | 5c40ae9d | 53001040, 53001046, 53001167 | |
| 53001250 | 5e1afca4 | | |
| 53001500 | 48d008ba | 53001601, 53001702 | 53001704 |
| 53001750 | 57f897a7 | | 53001794 |
| 53002000 | c1cb2104 | 53002040 | |
| 53002250 | 8a61aec1 | | 53002463 |

Three hangs were traced to [starved coordinators](bug-starved-coordinator-outlasts-timeouts.md), and the others were not. In 53000737 a spare kept a row,
which fed30cde probably fixes.

In 53001704, 53001794 and 53002463 a request found holders unreachable after the faults had ended. That kind first appeared after calls were forwarded, and 53001794
limits each peer to 14 connections, which makes it forward. Its hash partitions were still changing their holders then. No cause is known.
