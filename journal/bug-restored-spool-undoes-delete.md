# A spool that alone was rolled back stored a deleted reading again

**Found by** a reviewer (a model), who showed that the argument for its expected failure was incomplete.

**Cause.** A backup of the spool lacks its later attempts. Only a restore of the store was recognized, so the replay took such an upload for one that had never been written.

**Fix.** The spool counts its attempts, and gives the count to the store after its own sync and before the write. A file with a lower count is from a backup, and its uploads count as
attempted. In that order no crash leaves the store ahead. The verdict is saved with the new count, in one replacement of the file. A renamed unreadable file goes on as a spool of its own,
so each spool has an id. One counter for all would have taken every such file for a backup.

| Other option | Why not |
| --- | --- |
| A second file beside the spool | A restore of `uploads.*` takes both back. A restore of the store is already recognized. |
| Save the count in the background | A crash in between, and then a restore, would be missed. |
| Stop uploads while the store cannot record the count | A full or failed store is one of the outages that the spool is for. So a rollback within such a period is still missed. |

**Cost.** One commit of the store for each upload, which was not timed. The spool's format has two optional members more, and keeps version 1.

**Tests.** `replay_undoes_no_purged_delete_after_an_unrecognized_restore`, and `renamed_spool_is_compared_with_its_own_position`.

## A restore while the peer runs

**Found by** an independent tester (a model), in this fix. The next upload appended the current position to the backup, so the next start saw no rollback, and stored 10 of 10 deleted readings again.

**Fix.** Before each update, and so at least once in each replay pass, the spool compares the file's inode, length and modification time with those after its own last write. If they differ, it replaces the file from memory.
The length alone is not enough, as records often have equal lengths. A copy between that check and the append is missed.

**Cost.** Two `stat` calls for each update.

**Test.** `spool_that_is_restored_while_its_peer_runs_undoes_no_purged_delete`.
