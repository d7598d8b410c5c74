# A backup of a979d28 was trusted after a failed first start

**Found by** an independent tester (a model), with real processes.

**How it showed.** 14 directories were restored with `cp -a`. Their first start ended before its first commit, by a full disk or SIGKILL. The second
start flagged nothing, and a complete scan returned 600 old values. A salvage at the first start had the same effect.

**Cause.** Without a mark, only file times show a copy. Recovery rewrites the end of the log before the `rollback` record is durable, and a salvage
replaces the manifest. Both reset those times.

**Fix.** Before their first change, recovery and salvage create `store.anchor` in such a copy and sync the directory. An anchor without a mark was already
evidence of a copy. The mark is written only after the `rollback` record.

**Cost.** Such a copy does not open on a file system that cannot create an empty file. The failed open changes nothing.

**Tests.** `copy_without_a_mark_stays_evident_through_a_crash_at_any_operation_of_its_first_start` and
`copy_without_a_mark_stays_evident_through_a_salvage` of the store failed before the fix.
