# A bad sector that failed slowly was never repaired, and stopped the scrub

**Found by** an independent tester (a model), with a FUSE disk that took 0.5 s for each `EIO`. Three holders kept a bad fragment through 6 scrub
intervals with a clean status, and the loss of two other disks then lost the value. The [read timeout](bug-hung-read-stops-peer.md) had introduced it.

**Cause.** The result of a read that exceeded 1 s was dropped, on the assumption that the read had filled the page cache for a retry. That is false for a read
that fails, and on a file system without a cache. So the scrub, the log collection and every other caller repeated the same read for ever.

**Fix.** The store keeps late results, errors included (`late_reads.rs`), so every caller's retry gets at least one read further. They are dropped when the scrub evicts
their file, and after 10 minutes without a late read. An error that is no damage is dropped once the disk check has repeated a failed read with success.

**The same mistake elsewhere.**

- The scrub skipped a corrupt fragment for a whole pass if a read timed out during its removal. It now retries.
- A log collection started over after each timeout, and maintenance took the timeout for the end of all garbage, which can raise the storage limit.
- A read that hung for good made all uncached reads fail, but the disk check repeated the last of those instead, and passed. It now waits for the hung one.
- Two concurrent probes of the device used one name, and the second removal failed. A bad sector then counted as an I/O error of the disk.

**Rejected.** A timeout that grows with the disk's latency would stop the peer again. A queue of the refused reads can stay full for good under load, because
their callers no longer wait. An untimed scrub alone would leave handoff, Sync and the collection stuck.

**Cost.** Up to 64 MiB of memory on a slow disk. After a late read, the next one is abandoned after 0.1 s: the scrub's retries would otherwise stop the peer for most
of the time. A bad sector that takes over 6 s to fail makes its holder count as failed meanwhile.

**What remains.** Without a page cache, one scan that needs over 64 MiB of late reads never ends. That is at least 1,000 reads of over 1 s each.

**Tests.** These failed without the fix: the scenario `bad_sector_that_fails_slowly_is_repaired_and_does_not_end_the_pass`, and in `device_errors`
`bad_sector_that_fails_slowly_is_damage`, `reads_and_writes_end_although_every_read_is_slow`, `log_collection_ends_although_every_read_is_slow`,
`disk_check_does_not_pass_while_one_read_hangs` and `concurrent_probes_of_the_device_find_a_bad_sector`.
