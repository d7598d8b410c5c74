# A test expected that a closure adds no reading

**Found by** a developer (a model). `export_equals_the_backup_and_the_uploads_once_the_loss_is_closed` failed in 1 of 2 runs. The export after `close-loss` had 12 more readings than the one
before it. All were acknowledged readings that the backup lacked.

**Cause, inferred.** The test destroys 7 of 16 disks. A range that loses 6 holders keeps 8 and may have 2 spares, so its archives have 10 fragments, and `close-loss` merges them. The test is older than that merge.

**Fix.** The test now requires that the open export has the backup and the upload, and that the closed one has the open one. Each late reading that the open export lacks must lie in a closed loss, where before
only those that the closed one lacked had to.
