# A slow batch was sent repeatedly, and then refused

Found by an independent tester (a model), in simulator seeds. A batch sent 40 fragment messages instead of 14, and was refused with
"6 unreachable" although every holder answered. A scenario with an uplink of 10 kB/s sent 93.

## Causes

1. Garbage collection took the batch's first fragments for abandoned. It gave a large fragment more time, but not many small ones.
   It ended the epoch, and then removed them.
2. After an epoch change, the requests for confirmation overtook the queued fragments, which were then sent again.
3. A fenced holder was sent the whole payload again.
4. Answers to a large commit, and to resent fragments, did not count as progress.

## Fix

A holder postpones garbage collection after a group of 32 rows or more, and while a long round sends it keepalives. A round waits
for its queued fragments if the next epoch has no quorum without them. It sends nothing more to a fenced holder once it knows the
newer descriptor. Each holder's first answer to a large request is progress. The simulator's limit for a batch is 8 timeouts again,
whatever its number of ranges.

Keepalives alone did not suffice: on a first-in, first-out uplink they wait behind the fragments. With the writer's full proof they
also took a large share of that uplink, so they carry only its id.

A holder that lacks one fragment of a group is still sent the whole group.

## Cost

The fragments of a group whose coordinator crashed stay 90 s longer. Under steady batches, abandoned fragments stay up to 5 minutes
longer. Holders of the previous release ignore keepalives.

## Test

`slow_batch_sends_its_fragments_once`.
