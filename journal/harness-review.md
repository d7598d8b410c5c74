# Review of four changes to the fault tests

A model that did not write these changes read each diff against the
[guarantees](../docs/design/guarantees.md). It did not rerun the seeds that had failed. None of the changes
touches the check of the history, so none can excuse a wrong answer.

| Change | Commit | Verdict |
| --- | --- | --- |
| The budget is 2 disk losses, not 2 peers | 2af20e0 | Strict enough |
| A peer that has not joined is restarted | 2af20e0 | Strict enough for the guarantees, but broader than its reason |
| A probe key avoids the next range's start | 98a0d84 | Stricter than before |
| Cancelled calls are not in flight | de77ff8 | Right for responses, too lenient for requests |

**Disk losses.** A peer that is emptied, is handed another slot's fragments and is emptied again has
destroyed two slots. With a second peer that makes three, so the old test demanded more than 12
fragments can give. The new one matches the loss budget, which counts holders. The guarantee's words
"more than 2 of those peers" can be read as the old rule, and should count losses. A run no longer loses
more than 2 disks in a round, so it never reaches the 3 old disks that the guarantees allow.

**Joiner.** A peer whose addresses are all dead cannot join, and nothing promises that it does. But the
harness does not check that they are dead. In a plan with excess deaths it restarts every peer that has
not joined, in the earlier rounds too, and that includes a restarted peer with saved addresses. That
could hide a peer that stops retrying. The other plans would still show one. The restart should be
limited to the round with the deaths.

**Probe keys.** The old key of the range `[k, k!)` was in the next range, so that range was never
written or declared lost. Now it is. Two gaps are older than the change: a range that ends before `k!`,
and a start that is not UTF-8, whose probe key is built from a lossy copy.

**Cancelled calls.** For a background call, the real transport sends `Cancel`, which discards a response
that has not left. It still sends the whole request. The measurement leaves out both, so repair that
queued requests without limit and dropped their futures would pass. A cancelled call should count until
its request is delivered. No guarantee depends on this bound.

## Follow-up

The joiner is now restarted only in the round with the deaths, and a cancelled call counts until its
request is delivered.

## A retry period for each located value

A model that did not write the change (8ccb49f) read it, and did not run the benchmark. **Verdict: as
strict as "afterwards every value has 14 fragments on distinct peers" requires, but looser about time.**

The condition is unchanged: 14 distinct fragments on 14 distinct live peers. A value that never meets it
still fails the run, and so does a fragment that is missing at the end. The old check could fail a
correct slot move, because a value located after the first 30 s had one attempt.

The retries of one check used to end after 30 s. Now each group of 128 concurrent values may take 30 s,
so a repair that is still running after `--recovery-timeout` can pass, unless the run expects outages
and so requires recovery before the audit. Retries also use up `--locate-budget`, which shrinks the
sample. A passed audit therefore gives no repair time. Reporting the number of retried values and the
longest wait would show both effects.
