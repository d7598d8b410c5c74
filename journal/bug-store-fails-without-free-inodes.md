# A store without free inodes serves no reads (open)

**Found by** a developer (a model), on rerunning a tester's upgrade without free inodes.

**How it showed.** 14 peers restarted on file systems without free inodes. Each store failed with "cannot create store-00000002.log" after every reopening, and
scans were incomplete. Once inodes were freed and the peers restarted, every value was readable.

**Cause.** Admission counts only bytes, and a failed creation of a log file fails the store. After a restart, the failed creation of a mark also counts as a lack
of blocks, which uses up the reserve and makes a flush urgent.

**Failed attempt.** The empty reserve file was removed, to give its inode to the log file. The flush then failed on its table.

**Test.** `store_without_free_inodes_only_refuses_batches` of the node is expected to fail.
