# `close-loss` deleted keys that its prompt did not list

Found by an independent tester (a model).

## How it showed

Five holders stopped between the prompt and the answer. All 200 restored keys were deleted.

## Cause

The request had only an interval, and the peer deleted whatever was unavailable when it arrived.

## Fix

The request lists each key with its version, in batches that fit a body. The peer deletes no others. The command then
lists the losses again, and exits with 1 if any remain.

## What was considered, and what remains

A count or a digest would be smaller, but would refuse the closing whenever a listed key has been written again.

## Cost

One more listing. A request without `versions` still deletes every key that is confirmed lost.

## Test

`loss_evidence::closing_deletes_only_the_versions_that_were_listed`.
