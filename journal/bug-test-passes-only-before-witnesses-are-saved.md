# A test passed only if its peers were killed before they had saved their witnesses

**Found by** CI, where `start_with_too_few_file_descriptors_loses_nothing` failed after it had passed five full runs in a row.

**How it showed.** In 1 of 3 runs on its own, a get failed after 60 s with "4 unreachable, 10 not synced".

**Cause.** The test killed all 14 peers and restarted 10. Since the [rule for restarts](bug-restart-beyond-the-loss-budget.md), that state is refused, because it equals
10 snapshots whose 4 current holders are off. So the failure was the designed behaviour, and the passes were the accident. A peer saves a new witness at its next tick, and
the test killed the peers so soon after they had joined that most awaited fewer than 3 of the absent ones. My first guess, a starved machine, was wrong.

**Fix.** The test now stops peer 0 and 4 others, and leaves 9 running. As before, every read needs the fragments of peer 0, and nothing can repair them.

**Other forms.** The process tests that kill peers ran once with a delay of 4 s before each kill, so that every list of witnesses was complete.

`.ci/run` also runs its three steps in real time one after another now. Together they had raised the load of 32 cores above 100, and they end before the scenarios either way.
