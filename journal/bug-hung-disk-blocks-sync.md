# One hung disk blocked the Sync of restarted holders

**Found by** an independent tester (a model). One holder's file system was frozen, and 6 others restarted. Gets failed for as long as it
stayed frozen, although 13 holders were intact. Killing the hung peer ended that in 4 s.

**Cause.** With fewer than 9 synced sources, Sync waits for every holder that has not failed. The hung one refused only surveys. Its
page waited for the disk, so it never failed.

**Fix.** Once the disk counts as hung, every request that waits for it is refused, also those that were already waiting. The range was
readable after 10 s.

**Test.** `hung_disk_does_not_block_the_sync_of_restarted_holders`.
