# Random losses on real processes

## Problem

The archives must keep one property: after the recovery guide's steps, each key has its last acknowledged write if 10 of its fragments have returned, and an older value returns
only from an accepted or imported backup. The model has one key and no fragments, and the scenarios have fixed orders.

## Method

A driver, which a model wrote, runs 28 peers of a release build on one machine with a failure timeout of 1 s. It writes 300 keys of one range, exports them, stops 0, 6 or 14 spares, changes 60
keys, and stops 6 to 14 holders. It then follows the guide, and again after each random group of peers has returned. It reads every key after each round. At the end
every peer has returned or left, and each key must have its last write.

One case is excused: a deleted key that read as absent when the backup was imported. An import writes such a key by design.

## Results

| Build | Seeds | Result |
| --- | --- | --- |
| Before the last fix | 1 to 4 | Seeds 1 and 4 ended with 30 and 33 older values: [an import hid a closed value](bug-import-hides-closed-value.md). |
| With it | 1 to 20 | No violation |

Of the 20 runs, 10 had a declaration, 10 an accepted restore, and 3 an acceptance of archives. Together they had 9 imports, 60 interrupted commands, 16 leaves, 50 returning
groups and 31 rounds of writes. The excused case occurred in 5 runs.

## Limits

Each run has one range and one loss, and a seed does not fix the timing: an earlier campaign had passed seeds 1 and 4 with that bug.

A tester's driver has two losses of many ranges. Of three runs, one ended with 2 keys absent although every peer had returned. Their range had kept its quorum, and
`close-loss --force` had deleted them as unavailable. Only a new generation creates archives, so the returning holders adopted the tombstones. That is [open](closure-without-a-generation.md).
`value_that_a_closure_has_given_up_without_a_new_generation_returns_with_its_holders` is expected to fail.
