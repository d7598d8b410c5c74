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
| Stop uploads while the store cannot record the count | A full or failed store is one of the outages that the spool is for. See [below](#a-store-that-cannot-count). |

**Cost.** One commit of the store for each upload, which was not timed. The spool's format has two optional members more, and keeps version 1.

**Tests.** `replay_undoes_no_purged_delete_after_an_unrecognized_restore`, and `renamed_spool_is_compared_with_its_own_position`.

## A restore while the peer runs

**Found by** an independent tester (a model), in this fix. The next upload appended the current position to the backup, so the next start saw no rollback, and stored 10 of 10 deleted readings again.

**Fix.** Before each update, and so at least once in each replay pass, the spool compares the file's inode, length and modification time with those after its own last write. If they differ, it replaces the file from memory.
The length alone is not enough, as records often have equal lengths.

**Cost.** Two `stat` calls for each update.

**Test.** `spool_that_is_restored_while_its_peer_runs_undoes_no_purged_delete`.

## A store that cannot count

**Found by** a reviewer (a model). If the store was full or had failed, the write went ahead without its count, so a backup from that time passed for current.

**Fix.** An upload that a backup could show as unattempted is written only once the store has its count. An upload that arrives while the store cannot count is saved without a restore rank, so
every copy of the file takes it for attempted. It needs no count, and gets its 200. Making all writes wait, as the review proposed, would refuse every upload through a peer whose own store is full.

**Cost.** Uploads from before the store's failure wait for its end. Later ones that a restart finds unwritten are set aside if their range has ever purged a tombstone.

**Tests.** `replay_undoes_no_purged_delete_after_a_restore_from_the_time_of_a_full_store` and the one after it.

## A copy inside an append

A copy between the check of the fingerprint and the append gave the backup the current position. Each attempt raises the count by one, so such a file has a gap, and the entries before a gap now count as attempted.
That also covers a corrupt record of an attempt. An append that finds another length fails, and the file is then replaced from memory. A backup from a release without positions has no count to compare.

**Test.** `entries_before_a_gap_in_the_attempt_counts_count_as_attempted`.
