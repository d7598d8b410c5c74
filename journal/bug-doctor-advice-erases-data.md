# `doctor` told a revoked peer to empty its directory

Found by an independent tester (a model).

## How it showed

The owner of 6 holders followed the advice, and the range was lost.

## Cause

One text served for a revocation and for another network.

## Fix

A revoked peer is told to keep its directory, and to restart with a new invitation. No advice on admission empties a
directory.

## Cost

None.

## Test

`operator_mistakes::invitation_of_six_holders_is_revoked_only_by_force_and_doctor_then_keeps_their_data`.
