# Revoked peers took over a range

Found by an independent tester (a model).

## How it showed

One invitation admitted 14 of 28 peers. After its revocation they replaced the other holders among themselves, returned
old values, and acknowledged writes that no admitted peer could read.

## Cause

A revocation is enforced before it is gossiped, so its subjects never receive it. They counted the peers that refused
them as dead.

## Fix

A peer that has been refused as revoked answers no request for a range. Only an alert that follows a completed handshake
counts, because anyone can send an earlier one. The refusal lapses when the peer learns of a revocation, so a peer that
is about to be revoked cannot stop others for good.

## What was considered, and what remains

Sending the signed revocation would reach only connected peers, which would then refuse each other instead of spreading
it. A revoked peer still serves until its first refused call, because no message has told it.
`revoked_peer_serves_nothing_before_its_first_refused_call` is expected to fail.

## Cost

One uncontended lock for each request.

## Test

`operator_mistakes::revoked_holders_stop_serving_among_themselves`. It accepted any error, and the actual one blamed unsynced
holders. The error now names the revocation, and the test requires that.
