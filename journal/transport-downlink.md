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

Credit cannot be revoked, so the standing credit of an idle connection must be small enough for all sources to use at once. It was 10 ms of
the downlink, which for 11 senders just covers the round trip until the first grants take effect. Scans then began to fetch blocks
of 24 KiB from up to 28 sources, which needed two changes: a window of 7 ms, and a `Backlog` frame, because the receiver sees only the
first of several short messages. The gain of those two was not measured by itself.

The estimate is the highest arrival rate. The first flight of a read is a packet train, so it raises a low estimate within 30 ms.
That is why the estimate starts low: the error costs one round trip, once.

## Measurements

These are leads; [the table of the controller](transport-congestion.md#measurements) has the reads. With the new controller on a 25 Mbit/s
downlink behind a NAT, shared credit took the second read of 2 MB from a median of 1,238 ms to 867, and the first from 2,160 to 1,633.

It also made the peer a better guest, which I had not expected. In `dorado-bench shared-link --direction download`, a Reno download beside a
saturated peer kept 4% of the link before, and 56% after.

In a `field` run of 35 peers with scans in blocks, the seven downlinks of 25 Mbit/s had median estimates of 22 to 25, and brief peaks of 35 to
76. Two cone peers with at least 100 Mbit/s had 81 and 83, a symmetric one 51. The slow routers still dropped 1 to 4% of their packets.

## What failed

**A window from the estimate for connections that carry relayed messages.** They keep 20 ms of the limit, which direct responses can use
too, so I suspected them of those drops. With 20 ms of the estimate, the drops of slow cone peers fell from 2.7 to 1.4%, but their median scan went from 1.11 to
1.27 s, in one noisy run each. A busy relay's estimate also decayed to 19 of its 100 Mbit/s, as split datagrams counted as long messages. It was
reverted before it was committed to main, and datagrams no longer count.

## Not built

- **A stream for each class.** A lost packet delays the control messages of its connection by one round trip, 0.2% of the time for each
  packet ahead of them. Queues do not delay them, as the backlog is in the outbox.
- **Faster recovery of a lost last packet.** QUIC's probe timeout is a round trip and 25 ms at least. A trailing packet after each response would
  save about that, for one message in 500, and reads already hedge.
