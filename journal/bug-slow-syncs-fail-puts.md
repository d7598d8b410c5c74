# Puts missed their timeout on disks with syncs of 1 s

**Found by** a run of 60 real peers with such disks, which acknowledged 100 values of a bulk load.

**Cause.** A put has two rounds. Each waits for the commit that is running and then for its own, and a commit has up to two syncs. The timeout of 4 s
bounds the time without progress, but a commit was no progress.

**Fix.** A holder whose disk is slow says so in its answer to a store. Its first such answer restarts the timeout, and so do the answers to the accept.
That applies only to timeouts of at least the failure timeout. At first it applied to all, and a put with 1.5 s then ran for over 12 s.

| Option | Verdict |
| --- | --- |
| Count every answer | Not built. A put to a range with 11 fast holders and 3 dead ones would fail half a second later. |
| Count every late answer | Not built. Overloaded coordinators would keep their requests for longer. |

**Cost.** With a slow holder, a put that cannot succeed fails later. A disk counts as slow only about 10 s after its first slow answer.

| 14 real peers, 14 writers, runs of 35 s | Failed puts before | After |
| --- | --- | --- |
| 3 disks with syncs of 1 s | 0 of 170 | 0 of 170 |
| All with 1 s, two runs | 7 of 70, 11 of 70 | 4 of 75, 1 of 76 |
| All with 1.4 s | 23 of 79 | 0 of 33 |

So fewer puts fail, but no more succeed: a put that used to be repeated now waits. The last row even has fewer successes, which I did not trace.

**Still open.** The first answer must arrive within the timeout. The one remaining failure whose error I read had none.

**A test that could not fail.** My first scenario had commits of 2.4 s, and passed without the fix. A round whose answers are spread out already restarts the timeout when it asks again.

**Tests.** `puts_succeed_although_their_commits_together_exceed_the_timeout` has commits of 3.6 s, with which 17 of 40 puts failed before.
`puts_succeed_although_one_commit_takes_longer_than_their_timeout` is expected to fail.
