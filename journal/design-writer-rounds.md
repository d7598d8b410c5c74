# Writers draw rounds

## Problem

[Writers of one key livelocked](bug-writers-livelock.md). A lone write must keep its two round trips, and no safety rule should change.

## Options

| Option | Verdict |
| --- | --- |
| A queue for each key at the coordinator | Not built. It does nothing for writers at different peers. |
| Forward contended writes to the leader | Not built. It needs a new message and the leader's uplink, and a write would depend on one peer. |
| Unconditional writes share a ballot, as they did before registers | Not built. That mixture had four wrong answers. |
| Every first prepare draws a round | Not built. Each write would use 256 rounds, and each entry a further byte. |
| A holder only declines prepares after a promise | Not enough. At 50 a second the holders promise different writers, and none has 9. |
| **A holder declines first prepares, and the writers that wait draw exact rounds, as readers do** | Chosen. To the model, a declined prepare is a lost one. |

One chosen put overwrites all that have a lower version, so the rate of decisions does not limit plain puts. For that, a waiting put keeps its version.
It used to take a new counter with each prepare, so one with a high write id stayed above nearly every winner.

## Turns of conditional writers

Only one of the writes that name a version can win, and the winner's client learns the next version first. By a count of round trips, its next accept
arrives before the others' first prepare. So a key that had competitors stays reserved, and a draw sets the delay of its prepare.

On real peers, 8 clients each read and replaced one key for 40 s. Links had round trips of 40 to 160 ms.

| Rule | Successes of each client |
| --- | --- |
| Uniform draws, up to 8 round trips | 18, 14, 7, 4, 2, 2, 8, 2 |
| The same, and a winner skips its get | 22, 14, 1, 4, 3, 4, 8, 5 |
| **Draws rise with the key's conflicts at the coordinator, up to 6 round trips** | 6, 6, 5, 5, 7, 5, 6, 6 |
| The same, and a winner skips its get | 6, 5, 5, 5, 6, 7, 8, 6 |
| The same, all through one peer | 9, 5, 6, 7, 0, 7, 6, 7 |
| Through one peer, at 80 ms, two runs of 80 s | 22, 21, 11, 22, 24, 11, 24, 29 and 19, 16, 22, 17, 18, 23, 22, 22 |

The simulator had shown 29 to 65 for uniform draws, so it hid how much a short round trip gains. A lost conditional write ends with its 412, so only the coordinator can count losses.
It cannot tell its own clients apart, so their shares are random, and one can miss 47 turns in a row.

## Plain puts

16 real peers on 4 cores, with the same links and concurrent gets and scans. Each row is one run of 15 s, in which every request succeeded.

| Puts a second | Peers used | Median | Slowest |
| --- | --- | --- | --- |
| 50 | 1 | 0.46 s | 1.2 s |
| 50 | 16 | 0.71 s | 2.2 s |
| 200 | 16 | 0.74 s | 2.3 s |

## Cost

- A contended conditional write takes about 7 round trips. In the simulator, 8 clients got 211 acknowledgements in 120 s. Each had got 24 to 55 before.
- A write within one failure timeout of an abandoned prepare takes up to 3 more round trips, or 7 with a condition. A lone put whose condition is false ends its reservation.
- A contended decision uses 256 of the 4 billion rounds of one key in one epoch.
- The store request has an added field, so that a holder declines no coordinator of an earlier release. Those still preempt others.
