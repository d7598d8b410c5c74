# One hung read of the disk stopped the whole peer

**Found by** an independent tester (a model). With 10 s for each `pread64`, one get kept a peer from answering even a status request.

**Cause.** Handlers read the store on the peer's only thread, under the locks that make them atomic.

**Fix.** A cached read still runs there, with `RWF_NOWAIT`. Any other runs on a worker thread, and the handler abandons it after 1 s.
Until that read ends, uncached reads fail at once, and the disk check repeats it, so a disk that stays hung is replaced. A visit during which a
fragment timed out fails as a whole, so no answer reports that fragment as missing. Adoption, garbage collection and the scrub retry.

**Rejected.** Running handlers as blocking jobs would hold the same locks, and the peer's thread would wait for those. Awaiting the
disk and repeating the handler would make about 25 synchronous callers asynchronous, and repeat a scan for each uncached block.

**Cost.** A read of over 1 s, as of a disk that spins up, is now a refusal by that holder instead of a delay. An uncached read takes two
thread switches and a copy, as does every read on a file system without `RWF_NOWAIT`. On tmpfs, an independent tester (a model) once
measured 19 s of CPU for scans that took 2 s before, and on a disk 2.7 against 2.2 s.

**What remains.** Each read below the timeout still delays the peer. The timeout also
[stopped the scrub](bug-slow-bad-sector-stops-scrub.md) at first.

**Reopening.** A failed store was still opened again on the peer's thread. That is now a blocking job, so the failed peer keeps coordinating requests. A timeout was rejected,
because a slow disk would never open. A commit can now end while the regions are loaded, so the store records the end of the log that it found.

**Tests.** `device_errors::hung_read_times_out_and_loses_nothing` and the scenario `reads_of_the_disk_are_blocking_jobs` failed without the
fix. The scenario used to infer the reading thread from a get that succeeded, and now records it.
`reopening_on_a_hung_disk_does_not_stop_the_peer` failed before the reopening moved. The opening of a file was [fixed later](bug-hung-open-stops-peer.md).
