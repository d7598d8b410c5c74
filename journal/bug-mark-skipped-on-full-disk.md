# On a full disk, batches were reported durable without their mark

**Found by** a developer (a model), by reading `write_mark`.

**How it showed.** While no file could be created, the mark stopped advancing after 244 commits. The loss of a later frame was
then [taken for a torn write](bug-corrupt-last-frame.md), so an acknowledged delete or vote could vanish without a flag.

**Cause.** `write_mark` ignored every lack of space, so that a full disk would not fail the store.

**Fix.** If a full mark file cannot be replaced, its last position is overwritten, which needs no space. A torn overwrite is harmless,
because its frame is durable but not acknowledged, and that frame's header reveals damage of the one before. If the position itself cannot be
written or synced, the commit fails. A store that cannot create its first mark file still commits, because its next start flags it anyway.

**Cost.** On a full file system that copies on write, a commit can now fail at its mark, as it already could at its frame.

**Tests.** `device_errors::mark_stays_current_while_its_file_cannot_be_replaced` and
`batch_is_not_durable_without_space_for_its_mark` failed without the fix.
