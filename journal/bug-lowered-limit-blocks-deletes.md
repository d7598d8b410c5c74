# Under a lowered storage limit, deletes failed or the directory doubled

Found by an independent tester (a model), on real processes.

## Symptom

At 1.5 times the store's size, deletes filled it and were then refused. At 100% to 105%, reads failed too. At half its
size, the directory doubled.

## Cause

A compaction frees an input table only after copying all of it, and the tables of the higher limit were too large for
the headroom. Only a store that opened above its limit was allowed to exceed it.

## Fix

`table_split.rs` copies the end of such a table to new ones and truncates it, in steps that fit. A store whose deletions
have no space once its garbage is first reclaimed gets the allowance too.

## Failed attempts

Splitting only when a compaction was due found the free space used up, and the many small steps each wasted part of a
block. Tables of 8 KiB also overflowed into a third block, because the estimate used the mean size of a row instead of
the next row's.

## Cost

Lowering the limit below 256 MiB rewrites the tables once. A table file is no longer immutable, so a backup by hard
links can change. The format is the same, but an earlier release takes an interrupted split for damage.

## Still open

A store above its limit grows by about a tenth before it shrinks, because a tombstone is written before its row is
freed. `reclamation::store_above_a_lowered_limit_does_not_grow` is expected to fail. Some growth is unavoidable in this format:
a store without garbage or a reserve file has no block that it could free first, so it could only refuse every deletion.

## Tests

`reclamation::every_row_can_be_deleted_under_any_lowered_limit` failed without the fix.
`power_loss_while_a_table_is_split_is_no_damage_and_leaks_no_space` covers the new step.

After this fix, the mutation `never_exceed_allowance` survived, and limits of each percentage from 102 to 117 did not change that. That
test's store opens with a large memtable, and so gets its allowance at once. One that was flushed needs `allow_excess_if_blocked` at 102% to
105%, which `every_row_of_a_flushed_store_can_be_deleted_under_a_limit_just_above_its_size` covers. In the same search a store of 376 KB
refused deletions at 115% even without the mutation. That limit is below the smallest that a peer accepts, and was not examined.
