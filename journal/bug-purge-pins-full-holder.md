# A purge and the move of a full holder waited for each other

An independent tester (a model) found it on real processes. After deletes, a full peer kept its slot although empty peers had
joined, and new values had 13 fragments.

**Cause.** A purge needs all 14 holders to have every entry, and the full one refused them. The planner allowed no move until the
purge had ended.

**Fix.** The planner searches for a move whenever a holder is full, also during a purge or a merge.

**Cost.** Such a move can set a merge back by one step.

**Test.** The scenario `full_holder_moves_although_a_purge_waits_for_it` timed out before the fix.
