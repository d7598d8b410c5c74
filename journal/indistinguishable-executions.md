# Faults that no protocol can tell from normal operation

Several scenarios are expected to fail, with the argument that no rule can fix them. An independent reviewer, a model, tried to
refute each argument by reading the code and the tests. It ran no scenario. What holds is now an
[assumption](../docs/design/guarantees.md#assumptions).

## Premises

1. A peer acts only on its data directory, its clock and the messages that it receives.
2. A silent peer may be destroyed or partitioned. Nothing bounds the duration of a partition or a power cut.
3. An acknowledged value is readable without an operator if at most 2 of its holders are lost, whatever happens to other peers.
   This is the guarantee of durable writes. Without it, refusing every request would fix all of these cases.

Each proof gives executions A and B with equal inputs at the serving peers. Premise 3 requires an answer in A, and that answer is stale in B.

## Rollback of every peer

`rollback_of_every_peer_is_recognized`. In A, all peers stop at time t and start at u. In B they run on after t, acknowledge a
write, and start at u from snapshots of t. Disks, clocks and messages are equal from u on. **It holds** if no state from after t survives.

- *Clocks, boot ids, and a mark of a clean stop* are equal in both.
- *Clients* may remember a later version, but a new client does not.
- **Refuted in part: a rollback of only the data device.** The tester who [found it](bug-rollback-of-every-peer.md) replaced one
  file system image, and the machine kept its other files. Premise 1 is a choice there. A peer now also keeps a
  [position record](machine-state.md#the-position-record) on a second device. The test remains for snapshots of whole machines.

## Witnesses that stay silent

`snapshots_wait_for_two_witnesses_that_stay_unreachable`. A and B are as above, but two witnesses without a slot are destroyed in A, and
keep their later state beyond a partition in B. No holder is lost in A. **It holds** for silent witnesses of which at most 2 are holders.

- *A longer timeout* only requires a longer partition. Without any, A never serves.
- *Asking other peers* is already done, and helps only if one of them has later state.
- With 3 to 5 silent holders, premise 3 requires nothing. The range [now refuses](bug-restart-beyond-the-loss-budget.md), unless all but 2 witnesses answer.

## A restart without witnesses

`intact_range_recovers_from_a_power_cut_that_destroys_its_witnesses`. This is the same pair with more silent witnesses, read in the other direction. In A, a power cut
destroys over 5 witnesses of each holder. In B, those run beyond a partition, and have declared the loss of the stopped holders and written. The holders' disks and
messages are equal, so a rule either refuses A or serves stale values in B. B needs no rollback, only holders whose power returns before their uplink. The refusal is the lesser fault.
The acceptance cannot know that nothing was lost either, so scans name a loss. No independent reviewer has checked this section.

Both other thresholds were built, and run with the scenarios of witnesses and former holders:

| Missing witnesses with which a holder resumes | Stale reads | Ranges that wait only for witnesses, if 25% or 35% of a large network stay off (computed) |
| --- | --- | --- |
| 5, as today | None | 1.9%, 40%. Another 11% and 36% have fewer than 9 holders. |
| 7, a minority | `former_holders_that_restart_in_a_long_partition_cause_no_stale_read` on 6 of 20 seeds, and `former_holders_serve_nothing_although_witnesses_beside_them_never_stopped` on 1 | 0.001%, 1.2% |
| All | Both of those, and `snapshots_wait_for_witnesses_that_stay_unreachable`, on the one seed that was run | None |

The last column leaves out the [rule for 3 silent holders](bug-restart-beyond-the-loss-budget.md).

- *Sessions of three hours* do not cause the wait by themselves. Answers add up while a holder runs, so a witness counts whenever it next starts. Only peers that are gone for good block a range.
- *Letting new neighbours inherit the positions of departed witnesses* was not built. Placement spreads a range over zones, so an outage of 9 of its holders is one of most
  peers. The survivors then cannot tell it from being the minority of a partition, whose new neighbours would inherit just as well.

## Clones beyond a partition

`ten_device_clones_do_not_fork_a_range`. In A, holders restart and the other side is destroyed. In B, their clones
start on one side, and the originals run on the other. **It holds** for clones that equal their originals in all that a process can read.

- *Larger quorums* change only the number. Premise 3 lets 12 holders serve, and two such sets share 10, so 10 clones fork any protocol.
  That [7, and sometimes 4](bug-restart-beyond-the-loss-budget.md), suffice is the cost of quorums of 9, with which a range recovers from 5 lost holders.
- *A lease on the peer's key* needs an authority, whose loss would break premise 3.
- **Refuted in part: a clone on another machine** usually has another SMBIOS UUID. The store's mark now has the
  [machine's identity](machine-state.md#the-identity-of-the-machine), so such a clone counts as restored. The test remains for clones with an equal identity.

## A holder that is lost just after its answer

`put_is_not_acknowledged_after_a_holder_is_lost_silently_just_after_its_answer`. A acknowledges a put with 12 reachable holders. B destroys one disk just after
that holder's last message. The coordinator's inputs are equal, so B acknowledges with 11 fragments. **It holds.** Here the premise is that a put
succeeds with 12 holders.

- *Another round* moves the last message. *Requiring 13 answers* refuses writes while 2 holders are down, and two losses still leave 11.
- *Waiting for 12 accepts* would prove that 12 fragments existed at one instant. Today a holder may be lost before the twelfth stores
  its fragment. But 11 remain at the acknowledgement either way, so every put would be slower and none more durable.

No guarantee is broken: each of the 12 fragments was durable, and this loss is the first of the 2 that the value survives.

## Stale reads after a declared loss

`forced_declaration_during_a_partition_causes_no_stale_read`. In A, every peer except the holders is destroyed, so the holders must serve. In C,
the holders are destroyed, and the operator declares the loss and writes. B is a partition, in which the holders see A and the others see C.
**It holds** if a declaration must be possible in C. *A lease from the root key or from witnesses* stops the holders in A. *A delay of the
declaration* only requires a longer partition.

`former_holders_that_restart_with_most_of_their_witnesses_cause_no_stale_read`. Stopped holders have the same disks whether or not a loss was declared.
In A none was, and two witnesses without a slot are destroyed. In B those two know the declaration and are partitioned. **It holds** for 12 or more returning holders, as above.

`peers_that_never_knew_the_silent_holders_declare_no_loss`. The operator's peers do see the same as if the last known holders had stopped without
successors. **It is refuted** that the command must then proceed without `--force`. If fewer than 6 holders of the last known descriptor answer at its epoch, 9 others
may have decided a later one, although they now refuse connections. The command can see that and require `--force`, which leaves the first
case. The cost is that every loss of 9 or more holders needs the flag.

The commands now do that. Three of the answers may come from old disks, so they require 6 synced holders or 9 stand-ins. A restored holder does not count, and
neither does a search that finds no descriptor. `partitioned_peers_declare_no_loss_while_holders_that_joined_later_are_silent` passes too.

## A declaration that is interrupted

`declaration_that_reached_only_an_isolated_holder_has_no_later_effect`. **It is refuted** that two isolated peers must be able to postpone a
declaration. With [offers](bug-failed-declaration-applies-later.md#offers), what remains depends on how many of the 14 new holders are cut off during the installation,
while the stopped holders restart on the other side:

| Cut off | Result |
| --- | --- |
| Up to 6 | The declaration takes effect within seconds or never. |
| 7 or 8 | It may take effect when they return. It then acknowledges no write, so requests fail, but no answer is stale and nothing is lost. |
| 9 or more | They can replace the others and acknowledge writes. This is execution B of `former_holders_that_restart_with_most_of_their_witnesses_cause_no_stale_read`. |

*Only errors with 7 or 8.* A write needs 12 synced holders. A holder is synced only if it learned the descriptor during its offer, or has copied from 9 that are.
If none on the connected side learned it in time, at most 8 are synced, for ever. The old holders archive their rows before they adopt it, and a second
declaration and `close-loss` merge those. `declaration_that_eight_isolated_holders_have_learned_acknowledges_and_loses_no_write` shows both.

*No rule avoids errors.* Divide the new holders into halves H and K, and cut a successful installation between them after its first i messages.
The stopped holders restart on one side, and the other side may be destroyed. So a rule without errors must let either side decide alone: for the old generation if the cut came before the
first message, and for the new one if it came after a write was acknowledged. One message changes the state of only one side, so there is an i at which, say,
H decides for the new generation and K for the old one. Let the stopped holders restart with K, which then serves. If H serves too, one side's reads are stale.
So H must refuse. It cannot tell that from the execution in which they restart with H, and K is destroyed, so there every request fails until an operator acts.
A rule can only choose the execution that has the errors. **It holds**, as the impossibility of non-blocking atomic commit in a partition.

- *Withdrawing a generation that has no write* when the partition ends would shorten the errors to the partition's duration. It needs a stored state in which the old
  holders are blocked but keep their rows, and a second agreement among the new holders. It was not built, so the errors after the partition are a known issue. A reviewer noted that stopped holders count as cut off, and that *only errors* is shown for a declaration, not for an accepted restore.

## Two declarations in the wrong order

`generation_of_an_earlier_time_loses_no_write_although_the_peers_clocks_are_behind`. Two groups of peers, P and Q, each declare a range lost and write a key while the other
is offline, from two copies of the network directory. P's clocks show t + 1 at its declaration, and Q's show t. In A the clocks are right, so Q was first. In B, P was first, and the clocks of Q and of
its operator were behind. No message passes between the groups until both have written, and all clocks are right by then. So the disks, clocks and messages are equal from there on.
In A, P's value is the latest and none of its holders is lost, so premise 3 requires it as the answer. In B that answer is stale. **It holds.**

- *Requiring `--force`* now applies to the test's second declaration, because no holder answers. It does not apply if 6 holders of the generation before both
  are in each group's view, and the operator's assertion is true in any case: the other group is not running.
- *Naming the replaced generation in each declaration* would show that neither knew the other, in A and in B alike. Refusing both breaks premise 3 in A.
- *A generation that is ahead of the peers' clocks* when the groups meet does not show B. In A, Q's clocks may have been set back after its declaration.
- *The highest time that each peer has saved* helps only if most of Q ran with right clocks after P's declaration. It would also make one fast clock permanent.

A second reviewer (a model) objected that an error is always allowed, and proposed a 503 once the groups meet and find that neither declaration names the other.
That was examined again, and not built:

- *It does not remove the stale read.* P's holders serve from their restart until they hear of Q, as in [a partition](#stale-reads-after-a-declared-loss).
- *An operator's command cannot end the 503 rightly.* It has the same inputs in A and B. If it keeps P's value, B's read is stale again. If it keeps neither, A has lost an
  acknowledged write with all 14 holders running.
- *A is a fixed bug.* It is [an older network directory](bug-generation-signed-twice.md) with right clocks. Its tester's reproduction counts unreadable writes as a failure, as does
  `generation_of_a_later_time_outranks_one_that_no_running_peer_knew`. That test and the failing one give the peers the same two generations in opposite orders, so a rule
  that refuses one refuses both. B needs the wrong clocks of the operator and of most peers in addition to all that A needs.

A [third reviewer](review-after-the-fixes-of-limits.md#two-declarations-with-skewed-clocks-the-added-argument-is-refuted) refuted the second point: the operator knows which declaration came first. So the proof holds only until the groups meet, and the refusal remains to be built.

It was designed once more, and no code was written. The parent needs no field in the descriptor, because the new holders' empty archive already names it. But a get consults no archive, so the keys
that both groups wrote would need a new state in their registers, which some peer must write when the groups meet. And that state would refuse A's keys too, which is the common case with right clocks.
The age of each declaration by its own group's clocks would order A and B correctly if no clock was set in between. It cannot be used, because the higher number has fenced the other group by then.

The write of the lower generation is not lost: `write_in_a_generation_of_an_earlier_time_stays_exportable`.

## A replayed upload

The premises are that an upload is stored after an outage, and that a purge frees all space of a key.

`replay_undoes_no_delete_whose_tombstone_is_purged` and `replay_undoes_no_delete_whose_tombstone_a_put_has_replaced`. A peer records an attempt and crashes. In A, its accept reaches no holder. In B it is chosen.

- In B the reading is deleted and purged. In A, a competing upload at that key is.
- Or in B the reading is deleted, and a put follows. In A, the same happens to a competing upload.

The spool, the entries and the purge counters are equal at the replay. Storing the reading undoes a delete in B, and discarding it loses the reading in A. So the replay
does neither: it sets the reading aside, and a person decides. This needs no assumption, and both tests pass.

`replay_undoes_no_purged_delete_after_an_unrecognized_restore`. At time t the spool has an upload without an attempt. In A, the peer stops at t, and its range purges the tombstone of another key.
In B, the peer stores its upload, that is deleted and purged, and the spool returns to its bytes of t without a restore that the store recognizes. The spool, the absent key and the purge counter
are equal. A is an ordinary restart during an outage, and must store the reading, so B stores it too.

- **Refuted in part** by an independent reviewer, a model: the first version of this argument also covered a tombstone that still exists. Such an upload is now set aside.
- **Refuted** for a spool that alone is rolled back: [the store now has its position](bug-restored-spool-undoes-delete.md). The argument still holds if the store could record nothing since t.

## A lost reply to an upload

`retry_without_a_time_is_stored_once_although_its_200_was_lost`. The premise is that equal consecutive readings are stored, as on a calm night. The peer stores an upload with `dateutc=now`, and sends 200.
In A the console receives it, and sends an equal reading 10 s later. In B the reply is lost, and the console repeats its upload 10 s later. The protocol has no request id, so the peer
receives the same bytes. A crash just before the reply is written to the socket, and one just after it, leave the same disk, so that is a case of B.

A further record after the reply would narrow the crash to microseconds, but a power cut loses it, and the peer would then have to set an ordinary reading aside. Taking the upload for a retry
loses A's reading, which [was a bug](bug-upload-after-restart-taken-for-retry.md). So B has a second row, with the values that the console sent and the time at which it sent them.
