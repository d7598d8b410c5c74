# A running predecessor blocked both recovery commands for ever

**Found by** reading the trace of simulator seed 55000972 at commit 506cb9a5, which ended with `NoRecovery`.

**How it showed.** A range had lost 5 holders just after a replacement, and most of the others had restarted. It never recovered, and every declaration failed because
the replaced holder "is running". `accept-restore` has the same check, and `--force` covers no running peer.

**Cause.** The commands wait while the holders and the predecessors could form a quorum. They counted stand-ins in full, whereas the leader
[discounts](bug-restart-beyond-the-loss-budget.md) those that lack witnesses. So they waited for a recovery that could not happen.

**Fix.** If every absent holder has stopped, the check uses the discounted roles. Silent witnesses could still end the discount, so they are then the obstacle, which `--force` covers.

**Test.** `only_missing_witnesses_are_an_obstacle_if_a_predecessor_cannot_complete_a_quorum`. That seed passes with this change alone.
