# The send queues aborted a home peer under overload

Found by an independent tester (a model).

## How it showed

A peer with an upload limit of 20 Mbit/s and a memory cap of 1 GB aborted in 3 of 4 runs. Its load was 3 clients that sent
batches of 20 MB and disconnected after 1 s, stalled scans, idle connections, and abandoned gets at other peers.

## Cause

A write's charge to its budget ends when its client leaves. Its withdrawn requests stayed in the send queue until their turn,
and that queue could hold 448 MiB at any upload rate. Resends that did not count as progress could not be withdrawn at all.

## Fix

Each liveness tick frees a connection's withdrawn requests. With an upload limit, the foreground queues of all connections hold
4 s of upload, but at least 128 MiB. That also bounds responses, and the last fragments of acknowledged writes. Every call of a quorum
round is withdrawn with its operation.

The margin is small: under that load, a debug build still reached 909 to 963 MB of data in 5 runs, and aborted in none.

## Cost

A scan of each busy connection's queue twice a second. A peer with an upload limit refuses calls earlier. One on a slow link
without a limit needed [another fix](bug-send-queue-on-slow-link.md).

## Test

`withdrawn_requests_are_freed_before_their_turn`, `foreground_queue_limit_follows_the_upload_limit`,
`long_transfers::refused_put_withdraws_fragments_that_it_has_resent_many_times`.
