# A peer aborted if no thread could start

**Found by** a model that read Tokio's blocking pool.

**Cause.** The pool ends a thread after 10 s without a job, and panics if a job finds none and none can start. The store's syncs, the spool and the logins all use it.

**Fix.** A peer starts one such thread at once, and they never end. With one thread, Tokio queues a job for it. A pool of our own for the store would have left the other callers.

**Cost.** An idle peer keeps up to 4 more threads.

**Test.** `blocking_job_needs_no_new_thread_after_an_idle_period`. It does not set a limit, because `RLIMIT_NPROC` does not bind root.
