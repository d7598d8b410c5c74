# Puts missed their timeout on disks with syncs of 1 s

**Found by** a run of 60 real peers with such disks, which acknowledged 100 values of a bulk load.

**Cause.** A put has two rounds. Each waits for the commit that is running and then for its own, and a commit has up to two syncs. The timeout of 4 s
bounds the time without progress, but a commit was no progress.

**Fix.** A holder whose disk is slow says so in its answer to a store. Its first such answer restarts the timeout, and so do the answers to the accept.

| Option | Verdict |
| --- | --- |
| Count every answer | Not built. A put to a range with 11 fast holders and 3 dead ones would fail half a second later. |
| Count every late answer | Not built. Overloaded coordinators would keep their requests for longer. |

**Cost.** With a slow holder, a put that cannot succeed fails later. A disk counts as slow only about 10 s after its first slow answer.

**Still open.** The first answer must arrive within the timeout, so syncs of 2 s or more need a longer `timeout_ms`.

**Tests.** `puts_succeed_within_the_default_timeout_although_syncs_take_a_second`. `puts_succeed_although_one_commit_takes_longer_than_their_timeout` is expected to fail.
