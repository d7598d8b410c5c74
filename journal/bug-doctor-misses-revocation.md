# `doctor` missed a revocation while a second revoked peer ran

Found by an independent tester (a model).

## How it showed

It reported working connections and too few peers.

## Cause

Revoked peers never learn of the revocation, and answer each other. The diagnosis called only live peers, and one answer
hid every refusal.

## Fix

A peer remembers the last call that was refused because it is revoked. The diagnosis
includes it, and `doctor` reports it whatever the other probes say.

## Cost

One uncontended lock for each control call.

## Test

`operator_mistakes::invitation_of_six_holders_is_revoked_only_by_force_and_doctor_then_keeps_their_data`.
