# Credit from the receiver, shortest message first, and an overdraft

## Problem

Repair saturates a link for minutes. Control and foreground calls must stay fast meanwhile, and
higher risk must go first at both ends. The first transport had three faults: a saturated download
limit only stopped reading, a foreground chunk waited for a whole 16 KB background chunk, and the
messages of one class all finished late together.

All figures are single 10 s runs of `measure_link`: 10 connections, each with one 256 KB repair
message at a time, and 4 KB foreground calls. The machine had heavy other load, so the 99th
percentiles are noisy.

## Each change

| Upload limit of 5.7 Mbit/s | Foreground p50 / p99, ms | First repair message done, ms | Repair, Mbit/s |
| --- | --- | --- | --- |
| Before | 13.1 / 35.4 | 3,771 | 5.17 |
| All changes but the overdraft | 5.3 / 22.4 | 448 | 5.08 |
| All changes but shortest first | 0.3 / 5.6 | 3,967 | 5.02 |
| All changes | 0.2 / 4.3 | 453 | 5.04 |

| Download limit of 28.6 Mbit/s | Foreground p50 / p99, ms | Repair, Mbit/s |
| --- | --- | --- |
| Before | 159.7 / 597.8 | 28.51 |
| All changes but the overdraft | 5.5 / 18.1 | 27.94 |
| All changes | 0.2 / 10.0 | 27.89 |

The calm median was 0.2 to 0.3 ms. Repair falls because the faster foreground calls are more frequent,
and smaller chunks have more framing. CPU per 100 B call was 19.2 and 22.9 µs before, and 22.6 and
18.7 µs after. An idle connection grew from 30.6 to 31.9 KiB for both ends.

## Choices

**Credit at first only for background classes.** I expected foreground credit to add a round trip to every
large read. Control traffic therefore waited behind foreground bytes in its connection's receive buffer:
200 to 500 ms with automatic sizing. The round trip is avoidable. The receiver announces a standing window
with its first frame, which arrives before slow start has used the initial 16 KiB, and at 100 Mbit/s that
window holds a holder's part of a full page. Since 374cea7 foreground frames use credit too. A warm read
of 2 MB takes 246 ms, which is one round trip and its packets at 100 Mbit/s, and a control call under a saturated
limit takes 0.4 ms. The window is not paid for in
advance, or 14 new connections would take 280 ms of the limit before any data. Its price is that the limit
no longer delays the first window of each connection, which let a download of 400 KB exceed the limit by 11%. The test of the limit now downloads 2 MB.

**The first 16 KiB are paid for afterwards.** Charging them at the read would let a burst of new
repair connections delay foreground reads. They are paid for when the receiver restores the credit.

**Turns of 8 ms and an overdraft, not tiny turns.** Each turn costs a wakeup and a system call at both
ends. The overdraft removes the rest of the wait in the limiter. On a physical link no faster than
the limit, a foreground chunk still waits in the router for up to one turn.

**Shortest first, not first come.** First come would put a small read behind a 1.7 MB fragment on
another connection, and needs a sequence number that the receiver does not have. Equal messages finish
in order either way. One turn in 8 is round robin, because callers time out a call without progress.

**A `Cancel` waits for its request to leave.** It is a control frame and would otherwise overtake the
request, and the source would have to remember calls that it has not seen.
