# Seeds during the fixes of losses and limits

Each batch ran 250 new seeds on the newest commit, on a loaded machine. 5 of 1,500 failed, none with a safety violation. **None is traced or fixed.**
Later commits shift the schedules, so rerun a seed at its commit.

| Seeds from | Commit | Failures |
| --- | --- | --- |
| 52000000 | d77054e3 | None |
| 52000250 | 65fa6c2d | 52000492, `NoRecovery`: a former spare keeps a row |
| 52000500 | 83fd7ea6 | 52000742, `NoRecovery`: slots move without end |
| 52000750 | fec689f8 | 52000801, the same |
| 52001000 | 9263c729 | 52001095, `NoProgress` after 50 million steps |
| 52001250 | b921bfcd | 52001490, `RequestHang` of a clear with a timeout of 500 ms |

The endless moves are among nearly full peers. Real peers with slow syncs and small limits showed a similar loop. A guess is that garbage makes a peer
count as full, and that each move leaves more of it.

A further batch, at f016c40a, was stopped before its end.
