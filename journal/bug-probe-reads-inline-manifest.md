# On btrfs, the device probe read no device

**Found by** an independent tester (a model), with btrfs on loop devices that failed every read for 5 s.

**How it showed.** Despite [the probe's read](bug-salvage-during-read-errors.md), 5 holders discarded their intact tables, and 0 and 200 of 16,000 values stayed readable. ext4 and XFS kept all.

**Cause.** btrfs stores a small file in its metadata, which the eviction of the file's pages leaves cached. The manifest had about 1,150 bytes.

**Fix.** The probe reads the manifest only if it has a page. On a full disk it reads a file of a page, or else the largest. The page that it writes is now incompressible, because btrfs also inlines a page that compresses well.

**Cost.** A small store writes and syncs one page for each `EIO`.

**Test.** `inline_manifest_does_not_show_that_the_device_serves_reads`. No test covers compression.
