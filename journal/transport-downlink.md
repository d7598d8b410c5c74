# Sharing a downlink that is slower than its limit

## Problem

A fifth of the `field` homes have 25 Mbit/s down and a limit of 100. Each connection had credit for 20 ms of the limit, so eleven
holders sent 2.2 MB at 220 Mbit/s into a buffer of 310 KB. Those routers dropped 3 to 5% of all packets, and pages took twice as long
as to a fast reader. [A faster sender](transport-congestion.md) makes that worse.

## Options

| Option | Verdict |
| --- | --- |
| Lower the download limiter to a measured rate | An estimate that is 15% too high overflows the buffer within one scan. |
| Tell each sender a rate | The reader does not know which of its calls have long responses. |
| Detect the queue from timestamps | They travel in the stream, and so include up to 45 ms of the sender's own burst. |
| Bound the credit of all senders together | Built. Credit is renewed only as bytes arrive, so the link sets the rate, and the estimate may be wrong by a third. |

Credit cannot be revoked, so the standing credit of an idle connection must be small enough for all holders to use at once. 10 ms of
the downlink for each of 11 senders just covers the round trip until the first grants take effect.

The estimate is the highest arrival rate. The first flight of a read is a packet train, so it raises a low estimate within 30 ms.
That is why the estimate starts low: the error costs one round trip, once.

## Measurements

These are leads; [the table of the controller](transport-congestion.md#measurements) has the reads. With the new controller on a 25 Mbit/s
downlink behind a NAT, shared credit took the second read of 2 MB from a median of 1,238 ms to 867, and the first from 2,160 to 1,633.

It also made the peer a better guest, which I had not expected. In `dorado-bench shared-link --direction download`, a Reno download beside a
saturated peer kept 4% of the link before, and 56% after.
