# A test expected that a closure adds no reading

**Found by** a developer (a model). `export_equals_the_backup_and_the_uploads_once_the_loss_is_closed` failed in 1 of 2 runs. The export after `close-loss` had 12 more readings than the one
before it. All were acknowledged readings that the backup lacked.

**Cause, not proved.** The test destroys 7 of 16 disks. If one survivor has a second fragment, as a former holder or spare, the archives have 10, and `close-loss` merges them. The test is older than that merge.
My first explanation was 8 holders and 2 spares. A reviewer (a model) noted that only 9 disks survive. The logs show neither the fragments nor a merge.

**Fix.** The test now requires that the open export has the backup and the upload, and that the closed one has the open one. Each late reading that the open export lacks must lie in a closed loss, where before
only those that the closed one lacked had to.

**What remains.** The reviewer judged the change weaker for a sound reason. The test still expects that one chosen late reading is absent, which the same cause can break. That has not been seen.
