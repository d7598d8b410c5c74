# A range was lost while 11 of its holders ran with intact disks

An independent tester (a model) found it on real processes.

## How it showed

One holder was lost. Three crashed for 1.5 s and were replaced. Two more were lost before the new holders had finished
Sync. Every request then failed with "8 of 14 holders answered", also after a restart of all peers, although every value
had 11 fragments. A routine move followed by 5 losses had the same effect.

## Cause

A replacement took the outgoing holder's vote and entries out of every quorum before the new holder had either. The new
holders needed 9 sources for Sync, and only 8 were left.

## Fix

- If Sync lacks sources, and a joining slot's holder answers that it is not synced, Sync reads the slot's earlier holders,
  newest first. It skips one that has no entries, and waits for one that does not answer.
- Such a predecessor keeps the range until the new holder is synced. One without fragments used to forget it at once.
- The holder of a joining slot votes in Paxos as a restored holder does. Without that, a new holder that restarts before
  its Sync could never enter its slot again.

Both count within the limit of 3 restored members, so each quorum still has 6 holders that cannot have forgotten anything.

## Designs that were dropped

| Design | Defect |
| --- | --- |
| Let unsynced holders fill a Sync quorum | With 6 stand-ins as the only sources, one unrecognized old disk can hide a write. The model's `IgnorePredecessorEntries` shows it. |
| Let 6 synced holders be a Sync quorum | It does not help after a power cut. It also lets a range move on while 8 holders of an old epoch are not fenced, and those could revive that epoch. |
| Ask a predecessor without the new holder's refusal | The new holder may be synced and have acknowledged writes. `PredecessorOfSyncedHolder` shows it. |
| Record the last synced holder in the descriptor | Peers sign and vote on its encoding, so a rolling upgrade would break. |

## Cost

No format and no message changed. `ReadPage` with the role `Unsynced` has a new meaning. An outgoing holder of wire version 3
refuses it, so a range has the protection once its peers are upgraded. A leaving peer keeps an empty range a little longer.

A descriptor does not say which earlier holder was the last synced one. If a new holder was synced and then lost the range but
kept its identity, its vote and its predecessor's entries are outdated. It then counts as a recognized old disk in the
guarantees' limit of 3. Such an outdated predecessor could also bring back an uncommitted write whose fragments were
collected, which would make that key unavailable. Both are reasoned, and no test has produced them.

## What remains

If the new holders are lost too, so that 6 slots have no holder, the range does not recover by itself, because a predecessor has no vote.
A second tester (a model) showed that. `accept-restore` now counts the predecessors, and recovers the keys.
`range_recovers_by_itself_after_the_loss_of_its_new_holders` is expected to fail.

A developer (a model) examined three fixes on paper, and built none. Call the 8 remaining holders R, and the 6 silent ones S.

| Fix | Defect |
| --- | --- |
| A predecessor votes for its silent successor | S may only be partitioned. R decides a successor without fencing any of S. If 3 of R later return to old disks, which the guarantees allow, those and S are a quorum of the old epoch, and the range forks. |
| 8 holders decide if none has restarted, so that none can have an old disk | That proves only the past. The same fork follows. |
| A slot's vote passes to the new holder only once it is recorded as synced | It is safe, but the predecessors are usually dead. Three further failures would then block a range that now recovers, and that is the common case in a storm. |

The first defect applies to every rule under which R decides without S, as long as S and 3 of R are a quorum. They must be one,
or a range with 3 joining slots would not survive 5 losses and a power cut. So a fix would have to give up that promise, or tolerate
only 2 old disks.

## Tests

The scenarios in `interrupted_sync.rs` each ended with `NoRecovery` before the fix. The model check has a new property,
`RECOVERABLE`, which runs a fault-free recovery from every state at the end of a script. `tests/cluster/recovery.rs` requires a
counterexample for each of the three rules.
