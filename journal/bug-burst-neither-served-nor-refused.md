# A burst was neither served nor refused

Found by an independent tester (a model), on real peers. None of 500 simultaneous scans completed, and 100 batches of 10,000 writes took
1.8 GB and mostly timed out. The errors called live holders unreachable. 1,000 requests for the stations took 1 GB.

**Cause.** Load shedding starts only once requests are slow, so a burst on an idle peer passed entirely. A batch counted only for its
body, which is a small part of its memory if the values are short. The admitted work then timed out in the peer's own queues.

**Fix.** Scans, station lists and batches are charged for their work before they start, in the
[memory budgets](bug-slow-readers-exhaust-memory.md). A new large request may fill only two thirds of a budget. Otherwise all
admitted requests could hold their first charge and wait for a second.

No scan of the 500 is now incomplete, and no write has an unknown outcome: the excess gets `overloaded`.

A debug build with `RLIMIT_DATA` of 1 GB then got, at once and for 35 s: 2,100 connections without a token, unread gets and scans,
530 scans, 90 gets of 16 MiB, 1,000 station lists, 106 batches, large puts, abandoned requests and malformed batches. Its data segment
peaked at 562 MB, and every status, ranges and diagnosis request was served. With the writes and the unread responses alone and three
holders paused, it peaked at 683 MB. Both times it served large puts, gets and scans afterwards.

**Cost.** The budget for bodies falls from 512 to 128 MiB, because a write needs several times its length. About 5 batches of 10,000
writes run at a time on one peer.

**Tests.** `batch_counts_for_its_writes_and_not_only_for_its_body` and `stalled_scans_are_bounded_and_each_can_still_finish`. Both failed
before the fix.
