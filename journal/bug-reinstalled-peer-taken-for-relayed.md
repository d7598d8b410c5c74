# A peer with a new identity at an old address was taken for a relay's client

Found by an independent tester (a model).

## How it showed

Peers restarted with empty directories at their old addresses, without any NAT. After one was killed, `accept-restore` called it
silent and required `--force`, in 2 of 5 runs.

## Cause

A dial takes the last listener of an address for the target's relay, here the old identity. If the target dialled this peer
meanwhile, its session counted as the result of an introduction, and the target was remembered as relayed.

## Fix

Such a session counts as introduced only if there is an established connection to the supposed relay.

## Cost

None measured. A former listener that is still connected, from a new address, can still introduce its successor. That errs towards a refusal.

## Test

`peer_that_dials_during_a_dial_to_its_predecessor_is_no_client_of_a_relay`.
