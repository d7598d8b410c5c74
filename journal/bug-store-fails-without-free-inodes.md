# A store without free inodes serves no reads

**Found by** a developer (a model), on rerunning a tester's upgrade without free inodes.

**How it showed.** 14 peers restarted on file systems without free inodes. Each store failed with "cannot create store-00000002.log" after every reopening, and
scans were incomplete. Once inodes were freed and the peers restarted, every value was readable.

**Cause.** Admission counts only bytes, and a failed creation of a log file fails the store. After a restart, the failed creation of a mark also counts as a lack
of blocks, which uses up the reserve and makes a flush urgent.

**Failed attempt.** The empty reserve file was removed, to give its inode to the log file. The flush then failed on its table.

**Fix.** Offsets in the next log file are assigned when a batch is queued, so the store must know beforehand that it can create one. A flush first creates and removes
an empty file. The log is not rotated while the last creation has failed, which the replacement of the mark shows at the first commit and every 244th. If the inodes
run out between that and a rotation, the store fails once and reopens. A failed creation of a table only abandons its step.

**Result.** Five of 14 processes ran on ext4 without free inodes. Before, gets failed after the sixth restart. Now 3,000 deletes and the gets after each of 6 restarts succeed.

**Tests.** `store_without_free_inodes_only_refuses_batches` of the node, and `store_without_free_inodes_stays_readable_and_flushes_once_some_are_freed` of the store.
