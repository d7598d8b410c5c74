# The scrub never reached the last keys

Found by an independent tester (a model), on real processes.

## Symptom

Three runs of 10 scrub intervals each did not find a corrupt fragment of the last key.

## Cause

The pause after each 64 KiB was fixed, and every process started at the first key. The interval also began only at the
end of a pass.

## Fix

Each pause is at most the batch's share of the time until half of the interval has passed. The position is saved in the
metadata record `scrub` every 1/64 of the interval, and a pass wraps around from there. The interval runs from the start
of a pass.

## Cost

A large store is read faster. The new record needs no migration: earlier releases ignore it. A process that lives for
less than 1/16 of the interval still starts no pass.

## Tests

`scrub::pass_ends_within_the_interval_although_its_default_pauses_would_not` and `pass_continues_after_a_restart` failed
without the fix.
