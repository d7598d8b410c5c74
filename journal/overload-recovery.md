# Coming back from an overload

## Problem

After an overload on capped links in which writes were refused, 30 peers sent 411 MB of control traffic in
60 s, and some kept a few missing fragments for minutes. In another run, writes were refused for 120 s.

I looked for states that outlast their cause: 30 processes with links of 3 Mbit/s up and 15 down and ranges of 4 MB,
a burst of 30 s, and then one put a second. Each figure from processes is one run, at load averages of 50 to 200 on 32
cores. The links were the bottleneck in all of them. There were four such states.

## Requests that nobody waits for

A call was sent even if its caller had gone. The foreground queue holds 448 MiB, which is 20 minutes of
this uplink, and every refused write left its 140 KB there. The shortest message goes first, so small writes
still succeeded, and the state looked healthy from outside. Repair got only its share of the link.

| Burst of 100 KB puts | Foreground traffic ends, after the burst | No degraded range, after the burst |
| --- | --- | --- |
| 4 peers with 128 clients each, 3 kills: before | Links still full at 70 s, and in another run at 90 s | Not within either run |
| The same, with withdrawal (f8217b5) | 20 s | 30 s |
| 30 peers with 32 clients each: before | 90 s | Not within 90 s |
| The same, with withdrawal | 45 s | 60 s |

What remains is mostly writes that are still within their timeout, which restarts with each chunk.

- **Discarding the request of every dropped call** would lose the last two fragments of each acknowledged write.
- **An age limit in the queue** has the same fault under load, when those two are as old as any.
- **Withdrawal by the write** is exact. It is checked when a message has its turn, so it costs no scan of the queue.
  Discarding only unstarted messages would have needed no new frame, but the round-robin turn starts
  many large messages, and each would have had to finish.

The other operations do not withdraw: the parts of a scan share one progress counter, and their requests are small.

## Responses that nobody waits for

Reads had the mirror image. 480 clients scanned 2.2 MB each and gave up after 15 s, twice. The holders'
uplinks were still full 60 s after the burst, with about 2 GB requested. Only background calls were cancelled.

A `Cancel` for every dropped foreground call would add up to 7 frames to each put, whose quorums leave calls behind. The
caller now cancels them when a response on that connection arrives in several chunks (825f22c). The links were
idle 10 s after the burst.

## Garbage collection

The suspect for the 411 MB was the new holder's listing of loose fragments. That guess was wrong: it sent
1 MB. Each of the 14 holders inspected every pending row on all the others, in the control class, in every pass
and twice if a holder was down. That is exactly when nothing can be removed. With small values the
inspection is far larger than the data. The original run was not repeated, so this is the cause only as far as
the size fits.

| Simulated, one range on the same links | Before | After (9cdc301) |
| --- | --- | --- |
| 8,000 refused writes of 250 B, a holder down for 60 s | 102 MB control | 0.11 MB control |
| The same without a failure, until they are removed | 27 MB control, 34 s | 0.10 MB control, 3.2 MB in the lowest class, 18 s |
| 400 refused writes of 100 KB, a holder replaced | 17 MB of repair, 32 s | 4.7 MB, 14 s; with bfe59bd under 0.5 MB |

- A pass asks only about fragments that the answers could free. Those of the current epoch are counted locally.
- Its request returns entries alone. The old one read and verified every fragment of the row.
- One timer for each peer replaces a countdown in each epoch, a limit of 8 epochs, and a rule for busy rows. The timer
  alone failed the test with short epochs twice: it kept falling in epochs with an unrecorded holder, and a peer that
  restarted every few seconds never reached it. A pass that could not finish is therefore repeated when an epoch records
  every holder, and a process starts with one due.

It still costs 14 × 13 inspections for each row. One holder could inspect and tell the others, but
the removal rule that the model check covers has each holder see the answers itself.

## Rebuilding garbage

A new holder rebuilt every pending write, at 10 times its fragment's size, 7 to a round trip, before it looked at
missing fragments again. That explains the few that stayed missing. It now skips the writes that garbage collection would
remove, and repairs committed writes meanwhile.

Larger pages made it worse at first: the holder rebuilt 50 writes in the second before the leader recorded it. It now asks
for that record and waits one failure timeout. A test then showed that the record ended the repair of a restarted holder for good,
without the check, so an unfinished first repair now continues in the next epoch.

## A full quota

With 3 MB for each peer and one range, the full holders fetched their missing fragments at every retry and could
not store them: 0.3 MB/s in all, without end. They now check for room first. With 8 MB and ranges of 4 MB, writes
succeeded again 20 s after the burst, and the cluster was idle after 40 s.

A burst with 3 kills and 4 pauses of 12 s left no such state. Its 4,500 missing fragments were down to 24
after 85 s.

## Open

A read overload has almost no goodput while it lasts: 13 of 968 scans finished within 15 s, because all of them share the links.
