# One CASPaxos register for each key

## Problem

Guarded writes had 17 rules and four known wrong answers, and each patch had left a narrower one. They rejected stored rows once
over 3 slots had moved, and an upload took 6 round trips. Five of the rules existed only because writes without a guard ignored
ballots. So every write now goes through the register, with or without a condition.

## Design

- **A ballot is `(epoch, round)`.** The first design had a nonce too. It needs none: a holder promises each round once, so one proposer
  at most gets 9 equal promises. The holder chooses the round, so the prepare fits in the store round.
- **Promises are in memory.** Durable ones would add a row for each delete and each false condition. A restart ends the epoch anyway.
- **Old rows decode with ballot 0.** The new fields follow a 0, which is no valid counter, so no store is rewritten.
- **A write id has one version.** A write takes another version, with a new id, only after a chosen entry shows that the first is
  dead. Otherwise a reader could return one version and the receipt name another. Fragments are still released by version.
- **`conditional_counter`** is the counter of the last conditional ancestor. An unconditional write is acknowledged once a higher
  version is chosen with no conditional write since, so unconditional writers cannot starve each other. One flag on the last entry was
  rejected: the acknowledged version could then sort between a conditional write and its base.
- **A preempted writer polls** before it prepares again, because a read preempts nobody.
- **A reader** includes the entry that it saw in its ballot, or a quorum without that entry would make it loop.
- Sync flags copies, anti-entropy spreads only chosen entries, and repair preempts undecodable pending writes.

## Two round trips for an upload

A repeated upload must find its value up to 7 ms later, if a delete has freed its own key. The spool must also record the attempt
before it can take effect. Both preceded the write, which made 3 round trips.

| Option | Result |
| --- | --- |
| Write first, and read the other keys only if the key has a tombstone | After a purge, the reading is stored twice. |
| The same, unless the range has ever purged | Splits inherit the counter, so one `delete-range` slows all later uploads. |
| Holders report the neighbouring keys with their promise | Those can be in other partitions. |
| Read concurrently with the store round, and accept only afterwards | Chosen. It sends the same messages, but shares no batch with other writes. |

## What went wrong

- **Livelock with slow accepts.** The backoff followed the store round, and ended at an eighth of the failure timeout. Two writers whose
  accepts took a whole one preempted each other until their timeouts. The backoff now starts with the duration of the refused accept.
  That delays a write whose accept was held up by a fault, and whose competitor has gone.
- **Evicted promises made every write retry.** A false condition leaves a promise. At 100,000, a holder keeps only the highest round of each
  epoch, and holders then differ for every new key. A coordinator now starts at the highest round that it has seen for a key without an
  entry of that epoch. It adds no margin and ignores contended entries, so that one hot key cannot use up the rounds of others.
- **Endless garbage inspections**, in 2 of 122 simulator seeds. The first guess was a loop of preemptions. The traces had only tiny replies
  without entries, on peers that had restored a quarantined file. Its fragments kept their counters after their keys were purged, so they
  were neither pending nor below any entry. They now become pending.
- **The tombstone that clears an unavailable key** has the value's counter and the next write id. A conditional writer of that value took it
  for a competitor, and would have reported a false condition. It now recognizes that id.
- **The model was written after the peer**, against the plan. It found no bug.

## The model

Seven of its ten checks first grew past 1.4 GB. A state kept every proposal and its acceptors, although most could never be accepted or
learned again. Without those, the restart check fell from 179,935 states to 64,283, and the others have 11,000 to 503,000. The check of four
clients has 1,472,388, and is not in the default run. Each of 14 omitted rules gives a counterexample.

Anti-entropy and garbage collection are one atomic step in it, and an epoch ends on all holders at once. The model of rows covers the
fence, but writes without ballots. Writes with a fixed version, which clear a key or merge an archive, are in neither.

## Contention

In the simulator, 8 clients that each read and replace one key for 120 s got 24 to 55 acknowledgements each, and no 503.

## Tests whose fault has changed

| Before | Now | Why |
| --- | --- | --- |
| Three scenarios with colliding ballots, and `put_is_the_successor_of_its_base_only` | The same races with equal bases | A write id is random, and no longer a hash of the base. |
| A put whose competitor was replaced had a conflict | It is not acknowledged, and never takes effect | A conflict is now final, and the entry does not show which of the two it replaced. |
| A delete had a conflict until a retry's ballot was collected | It succeeds | That was a known issue. |
| `retried_write_keeps_its_version` saw a commit at the later epoch | It sees a store round there | The retry finds the overwrite, and sends no accept. |
| A range waited for absent holders after a refused overwrite | After a refused first put | Repair preempts the overwrite, so the range recovers. |

## Limits

- Repair cannot preempt the first write of a key. A tombstone would do, but a replayed upload takes a tombstone for a later delete, and in an
  open loss it would turn a missing key into an absent one. So demotion and the garbage rule of 14 holders remain, with
  [complete epochs](design-complete-epochs.md).
- A conditional write gets a 503 if two later versions follow its base before it learns its outcome.
