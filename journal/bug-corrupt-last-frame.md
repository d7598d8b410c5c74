# A corrupt last frame was dropped as a torn one

**Found by** an independent tester (a model).

**How it showed.** After a power loss, one flipped bit in the last frame of each log gave a 404 for an acknowledged key.

**Cause.** Neither the end marker nor the mark was synced, so nothing durable said that the frame had been complete.

**Fix.** The mark is synced before a batch is reported as durable. A log that ends before it is flagged as truncated.

**Rejected.** A sync after the reply leaves a window. Syncing the end marker costs as much, and it shares a sector with the
frame. Judging by zeroed sectors misses a sector that was zeroed later.

**Cost.** Each group commit took two syncs, until [small ones were exempted](one-sync-per-commit.md). A loop of such writes on a busy ext4 took 3.2 to 3.5 ms for each, instead of 1.4
to 1.8 ms.

**Tests.** `continuity::corrupt_last_frame_after_a_power_loss_is_evident` of the store.
