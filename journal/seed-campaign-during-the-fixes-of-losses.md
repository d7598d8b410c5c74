# Seeds during the fixes of losses and limits

Each batch ran 250 new seeds on the newest commit, on a loaded machine. 5 of 1,500 failed, none with a safety violation.
Later commits shift the schedules, so rerun a seed at its commit.

| Seeds from | Commit | Failures |
| --- | --- | --- |
| 52000000 | d77054e3 | None |
| 52000250 | 65fa6c2d | 52000492, `NoRecovery`: a former spare keeps a row |
| 52000500 | 83fd7ea6 | 52000742, `NoRecovery`: slots move without end |
| 52000750 | fec689f8 | 52000801, the same |
| 52001000 | 9263c729 | 52001095, `NoProgress` after 50 million steps |
| 52001250 | b921bfcd | 52001490, `RequestHang` of a clear with a timeout of 500 ms |

None was rerun at its commit. Two seeds with the same symptoms were traced instead:

- **A spare that keeps a row.** Seed 53000737 showed [a suspended handoff](bug-suspended-handoff-misses-its-own-survey.md), which is fixed. A former spare takes the same path, so that is probably 52000492 too.
- **Endless moves, still open.** Seed 41000876 at d77054e3 has 26 nearly full peers, and moves 155 slots a second. All 7,071 moves of 50 s were required ones. Each peer alternates within 2 s: about 15 ranges
  take their slots from it at once, and then about 15 give it one. Holders with slots of 410 KB count as full, and a candidate with 612 KB does not. So the loop depends on disk space that
  the moves themselves take, probably as garbage and as fragments that await their handoff. Real peers with slow syncs and small limits showed a similar loop.

Three changes may end that loop, and none is tried on this seed: a full holder grants the departure of only as many bytes as it lacks, a probe's reservation counts against the free space
([dropped once](seed-campaigns.md) for its cost), and space that is about to be freed does not make a peer full.

A further batch, at f016c40a, was stopped before its end.
