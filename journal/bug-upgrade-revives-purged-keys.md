# Merges revived keys that d77054e3 had purged

**Found by** an independent tester (a model). Under d77054e3, 300 keys were deleted and purged after a loss. After the upgrade, `accept-restore --force` wrote their archived values back.

**Cause.** A merge takes an absent key without an archived tombstone for one that no client has deleted. That release archived none. So `close-loss` had the same fault with
holders that return only after the upgrade, whose archives are confirmed.

**Fix.** A store has a marker once this release has saved a region of a later generation. Without it, each region that has sealed a counter of its generation records its whole
interval as a span of purged tombstones. The archived values of absent keys are then conflicts: they can be exported, and no command writes them.

| Other options | Why not |
| --- | --- |
| Refusing archives without evidence once the range has purged anything | It also refuses them after an upgrade in an open loss, and misses the holders that return later. |
| A new metadata version | It rewrites every store, although few have had a loss. |

**Cost.** A value that nobody deleted is a conflict too, if its key is absent and its range purged any tombstone before the upgrade. d77054e3 did not merge such a value either, but its
`restore-archive` wrote it on request.

**Test.** `accepted_archive_of_d77054e3_revives_no_key_that_was_purged_before_the_upgrade`. Its earlier form had no store, so it could not tell the releases apart.

## The generations in between

A later tester (a model) got 200 of 200 deleted keys back, with an `accept-restore` between the purge and the upgrade. Each generation resets the counters, and the fix looked only at the last.

Each way to start a generation leaves other evidence. An acceptance keeps the earlier closed losses, a cancellation the purged counter, and a declaration makes the holders archive their generation with its settled counter.
The migration now uses all three. My first test of the third passed without the fix, because that counter already stands for the tombstones until `discard-archive` releases rows. To record the span for every generation above 0 would be simpler, but would make the ordinary case, one loss and holders that return late, export its values instead of merging them.

Test: `key_that_d77054e3_purged_in_an_intermediate_generation_is_not_revived`.
