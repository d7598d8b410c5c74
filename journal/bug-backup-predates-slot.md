# Restored holders did not count in ranges that their backups predate

An independent tester (a model) suspected it from the code, and a scenario confirmed it. With 8 current holders and 6 restored ones, a
range should recover by itself. It refused requests for good.

**Cause.** A restored peer flags the regions that are on its disk. A range that it had entered after the backup arrived without the
flag, so the peer counted in no quorum there.

**Fix.** A peer whose disk was rolled back also flags a range that is new to it, if the slot records an earlier process of its own as
synced.

**Cost.** None.

**Test.** The scenario `holders_whose_backups_predate_their_slots_catch_up` ended with `NoRecovery` before the fix.
