# `close-loss` reported success, and the loss stayed open

Found by an independent tester (a model).

## How it showed

A range with an open loss went through `accept-restore`, on a peer whose clock was ahead. `close-loss` then changed
nothing.

## Cause

The acceptance adds a closed loss with the peer's time. The closing took that later record as its own.

## Fix

A range with an open loss is always asked to close it.

## Cost

None.

## Test

`loss_evidence::loss_is_closed_although_an_accepted_restore_has_a_later_date`.
