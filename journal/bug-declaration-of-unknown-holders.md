# Peers declare the loss of a range whose silent holders they never knew

**Found by** a developer (a model), as the remaining case of [an earlier fix](bug-restart-forgets-silent-peers.md).

**How it shows.** In the simulator, 14 peers are stopped or partitioned. Meanwhile 14 new peers join, and the holders hand the range to them and stop.
The first 14 then reach the former holders' hosts, but not the new peers. They propose a declaration without `--force`.

**Cause.** A closed port shows that a holder has stopped, but not that it had no successor.

**Failed attempt.** An observer reported a stop only for a peer in its routing table. That refused the declaration after a restart, but not after a partition.
It also made two scenarios of `accept-restore` need `--force`, so it was not kept. Beyond loopback, a restarted observer
[already reports no stop](bug-restarted-relay-counts-as-loss.md). So the case of a restart needs loopback addresses, and the simulator's count as those.

**Why no fix seemed to exist.** Suppose that no peer had joined, and the holders had been destroyed during the partition. The 14 peers would have the same
state and get the same answers, and there the declaration must succeed. A rule that refuses the one refuses the other, so it would demand `--force`
for an ordinary loss, and could name no peer for the operator to check.

**Fix.** That cost was accepted: the commands [require `--force`](indistinguishable-executions.md#stale-reads-after-a-declared-loss) unless enough holders exclude a successor.

**Tests.** `partitioned_peers_declare_no_loss_while_holders_that_joined_later_are_silent` and `peers_that_never_knew_the_silent_holders_declare_no_loss`.
