# `unavailable clear` and `close-loss` deleted values on a slow holder

Found by an independent tester (a model).

## How it showed

A value had 10 fragments, one of them on a holder that needed over 1 s. A get failed before its timeout, and both
commands deleted the key.

## Cause

A fetch dropped its last calls after a quarter of the timeout. Its result did not distinguish a source without the
fragment from one that had not answered, and the tombstone rested on that result.

## Fix

A client's fetch waits for unsuspected sources until 7/8 of its timeout has passed without progress. Before a tombstone,
`operator/fragment_evidence.rs` asks every present and earlier holder which fragments it has, and then the present ones
again, so that a handoff hides none. A source that does not answer counts as having its fragment. The [check by other
peers](bug-declaration-with-stale-descriptor.md) can show that it has stopped. A closing does this before it records a
loss.

## What was considered, and what remains

Waiting for the whole timeout was rejected: the read would then time out, and lose the readable records of its page.

## Cost

A read of an unavailable key takes most of its timeout while an unsuspected source is silent. A deletion takes two more
round trips for each 256 keys, twice in a closing.

## Test

`loss_evidence::value_whose_tenth_fragment_is_on_a_slow_holder_is_read_and_not_deleted` and
`value_whose_tenth_fragment_is_on_an_unreachable_holder_is_not_deleted`.
