# A delay of every `pread` stopped a peer's status

**Found by** a tester's regression script, which delays each `pread64` of one peer by 10 s with strace, and requires an answer to a status request. It passed at d77054e3.

**Cause.** No read of the disk had returned to the thread of the tasks: `reads_of_the_disk_are_blocking_jobs` still holds. The detection of [overload](cpu-overload.md) reads
`/proc/thread-self/schedstat` on that thread, and did so with the same system call. That file never waits for a device, so no user was affected. But every test that fails or
delays `pread64` had stopped testing only the disk.

**Fix.** The statistics are read with `lseek` and `read`, which costs one more system call for each sample. The script passes again.
