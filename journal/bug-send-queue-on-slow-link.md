# A slow link without an upload limit filled the send queues

Found by a developer (a model), while [fixing the case with a limit](bug-send-queue-memory.md).

## How it showed

14 peers without an upload limit had links that were shaped to 20 Mbit/s up and 100 down, and the load of that earlier bug.
A debug build peaked at 746 MB resident, and large requests still timed out 90 s after the load. The machine was busy, so the
clients applied only a part of that load, and no peer reached its cap of 1 GB. With only one slow link, the peak was about 530 MB.

## Cause

Only a configured upload limit lowered the bound on the foreground queues from 448 MiB.

## Fix

Without a limit, the bound is the foreground bytes that the peer has sent in the last 4 s, between 128 and 448 MiB.

In a simultaneous run, the peak was 433 MB, and all requests had succeeded 55 s after the load.

## Cost

On a fast link, a burst can queue only 128 MiB until as much has been sent. The calls beyond that are refused and repeated.
Each foreground message and batch takes one more lock.

## Test

`foreground_queue_without_an_upload_limit_starts_at_its_minimum`, `foreground_queue_limit_follows_the_measured_upload`.
