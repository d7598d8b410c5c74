# An often overwritten key was reported unavailable

Found by an independent tester (a model).

## How it showed

One holder missed the writes of a key. A scan through it took 92 s, and reported the key with 9 fragments.

## Cause

Each attempt asked the same 10 holders. The tenth fragment was fetched afterwards, when the next write had released it.

## Fix

A read counts, for each slot, the attempts in which its answer lacked a fragment of an unavailable key. Later attempts
ask those slots last.

## Cost

None for a read that succeeds at once.

## Test

`needless_gaps::overwritten_key_is_scanned_through_a_holder_that_misses_its_writes`.
