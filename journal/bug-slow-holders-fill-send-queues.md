# Two slow holders filled the send queues of all connections

Found by an independent tester (a model).

## How it showed

2 of 14 holders had a downlink of 2 Mbit/s, and 4 clients put values of 500 KB through one peer. After 0.7 to 0.9 GB, their rate
fell from 25 or more puts/s to 5, and nearly every put of 4 MB got a 503 that called up to 12 holders unreachable.

## Cause

A request stays queued after its quorum has answered, so each slow connection grew to its limit of 64 MiB. Two of them filled the
[lower bound of 128 MiB](bug-send-queue-on-slow-link.md) on all connections, and calls on the empty connections were refused too.
The measured upload then stayed too low to raise the limit.

## Fix

A connection's foreground queue may hold only as much as is free of the limit of all connections, which is unchanged. Two slow
connections leave at least 32 MiB free, and a put of the largest value needs 24 MB. Messages of up to 4 KiB are exempt.

A measured limit falls much faster than a slow connection drains. Beyond 32 MiB, a connection's share is therefore computed
from the lower bound.

With downlinks of 1 Mbit/s, 0 of 2,856 requests failed, against 13 of 1,777 in a simultaneous run without the fix.

## Cost

By calculation, long messages on n equally busy connections fill only n / (n + 1) of the limit. With 5 or more backlogged
connections, the rest of 128 MiB is less than a put of the largest value. With 3 or more, a fall of the measured limit can leave too
little until they drain. The calls beyond that are refused and repeated. The other traffic classes have no such share.

## Test

`two_slow_connections_leave_foreground_capacity_for_the_others`,
`two_slow_connections_leave_foreground_capacity_after_the_measured_upload_falls`.
`five_slow_connections_leave_foreground_capacity_for_the_largest_put` is expected to fail.
