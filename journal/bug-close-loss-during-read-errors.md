# `close-loss` deleted intact values while every read of their holders failed

**Found by** an independent tester (a model), with real processes.

**How it showed.** `strace` failed every read of 5 holders with `EIO` during `close-loss --yes`, without `--force`. It deleted all 6 values and exited with 0.

**Cause.** The holders' syncs succeeded, so they took each error for a bad sector and reported the fragment as absent. This became reachable with 4e3230d,
since which the command reads ranges whose holders know of no loss.

**Fix and cost.** Those of [the salvage during read errors](bug-salvage-during-read-errors.md), which had the same cause. The holders now answer that a read
has failed, and so count as having their data.

**Test.** `fragment_is_not_corrupt_while_every_read_fails` failed before the fix.
