# Archives of superseded generations

## Problem

`declare-lost` deleted a range's rows on every peer that learned of it. That is safe only if the silent holders are dead, which no peer
can know. Scenario tests showed lost acknowledged writes after a forced declaration in a partition, after a declaration that arrived late,
and after two declarations in the wrong order.

## Decision

A peer copies its rows before it adopts a higher generation. `close-loss` merges the copies, and what it cannot merge stays exportable.
The options were reasoned and model-checked, not measured.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where | The same store, under keys that start with `0xFF` | Metadata is held in memory. A second store needs its own quota, scrub and salvage. Rows that stay in place need a rule in Sync, handoff, spares and garbage collection. |
| When | Inside the adoption, which every path to a higher generation passes | Four paths delete rows. Each would need its own copy. |
| Copy or move | Copy | A move frees space, but a crash in the middle leaves a synced holder of the old generation without rows. |
| Who merges | `close-loss` | A leader has no credential, and holders refuse a store round without one. A background merge gains nothing while reads hide its values. |
| Version of a value | Its original one | See below. |
| Version of a delete | `(sealed + 1, 0)`, the lowest of the new generation | Its original counter is at most `purged`, so the tombstone would count as absent, and a holder that missed it would bring the value back. |

### The version of a merged value

1. **A new version, by a conditional put.** This was built first. The value then cannot be told from a client's put of the same bytes, so a later
   archive could not replace or retract it. The history checker could not explain its version either.
2. **A band of counters for merges**, with the original version mapped into it. 128 bits do not fit in order into 94, and a second merge loses more.
3. **A declaration with `sealed = purged = 0`.** Merges are then ordinary late writes, also tombstones. But so are writes that were in flight
   in the old generation, the planner keeps the holders of a range whose counters are not idle, and an open loss of an earlier release could not merge.
4. **The original version under the unchanged descriptor.** Chosen. Its cost is one rule: a holder that misses a merged value still has the
   generation's first counter as settled, so an archive must not take that counter as evidence of a delete.

With 4, a merged delete outranks every archived version. If outdated spares record a delete, and holders that return during a later run of
`close-loss` have a newer put, that put is only exportable. In one run the put wins.

### An upload that takes the key of an archived reading

An upload in an open loss finds its key empty, and its version then outranks the archived reading, which was only exportable.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Which reading moves | The archived one | The upload is acknowledged and readable at its key. Moving it takes two writes that are not atomic. Refusing uploads would stop a station until the closure. |
| How an upload is recognized | One bit of the write id of a conditional write, and the generation's first counter | Any conditional write would include imports. An operator who imports the lost readings again, with other fields, would get each twice. |
| Which bit | Bit 32 | The lowest was tried first. It selects page segments and the shares of a repair. |
| When | After the closure | In an open loss, a later archive may still retract the value, and later milliseconds are not merged yet. A provisional copy would be retracted as a key that the archives lack. |

The copy is itself a marked upload, so a repeated merge finds it by its hash. The archived rows are deleted next. The first version took every absent key for free,
so spares that returned late, or a run that stopped between those two steps, could store a deleted and purged copy again. Now a reading does not move once
its range has purged a delete of this generation, and stays exportable. The model check does not cover the move.

## Model check

`crates/dorado-model/tests/archive.rs` has one key, spares that stop following and come and go, and merges that overlap. It calls the
functions of `dorado_core::archive`, and has no fragments or quorums. Two generations with 4 writes have 94,000 states, and three with 3 writes
2.2 million. It requires a counterexample for each of 14 omitted rules.

It has two stated exceptions. Both need two runs of `close-loss` at once:

- One run merges a value from spares that the other cannot reach, after the other has listed the merged keys.
- A superseded generation, in a partition, closes its loss and deletes archived rows after a higher one has begun to merge.

## What failed

- The first version deleted an archive's record with its last row. With three generations the model then found an undone delete: outdated
  spares returned during the second loss, and nothing recorded the tombstone. Keeping the entries would keep most of the bytes of small
  readings. So the record stays, with the generation of the closure, and no later loss merges an earlier generation.
- An archive without rows had no record, although its settled counter is the only evidence that every key was deleted.
- Discarding a merged write in an open loss would have made its archive look like a purged delete, and the next merge would have retracted
  the value. So discarding waits for the closure. Salvage clears the settled counters for the same reason.
- Deleting a whole row also deleted the fragments of a newer write whose entries were on absent peers. Deletion now names a write id.
- 13 scenarios failed at first, because `stored_bytes` left out the archived fragments. The simulator compares it with the disk.

## A full network

A merge was admitted as a client's write. On 22 full real peers `declare-lost` failed four times, `close-loss` six times, and 681 of 833 values
stayed unreadable. The space class was only one of three causes:

| Cause | Fix |
| --- | --- |
| The archives had the space for clients. | A store round says that it is a merge, which a holder accepts only with an operator's credential. It skips the slot limit, has the class of repair, and a refusal evicts spares. |
| Archives can take 80% of the capacity, so no class has space for a second copy. | When the holders are full, the range splits at the first unmerged key, the part before it is closed, and its archived rows are deleted. `close-loss` also finishes each loss before it merges the next. |
| A full peer moves its rows one step for each request, which took longer than the installation's timeout. | The installation and the search for archives repeat their request while a peer answers that it is full, for up to 20 T. |

The first plan was to delete each key's archived fragments once it is merged, while the loss is open. It was dropped unbuilt. The entries must
stay, because an absent one shows a delete, and they are most of the bytes of small readings. A write in the open loss would also destroy a
merged value that is exportable otherwise. Closing a prefix needs no new rule: a split and a closure are existing decrees, and the model is
about one key. Its cost is that a failed `close-loss` may have closed some keys, whose archives on absent peers are then `late`.
That was listed as a known issue, but is no wrong answer. The operator has confirmed the closure of those keys, each is merged first, and scans name the loss. They are in the state
that a successful run leaves, from which `archive_that_is_found_after_the_closure_is_late_until_the_next_merge` merges them.

A holder refuses a batch as a whole, and one page can exceed its free space. So the batches of a request double from one write.
Each refusal costs one timeout.

Afterwards each command needed one run, on real peers with limits of 12 MB. With 22 full peers, of which 14 were replaced by 8 and then returned,
`close-loss` merged all 821 values of 31 ranges in 35 s. With 14 peers and one range it merged all 3,793 values in 32 s.

On 1 of 20 seeds with 28 peers, a store of 500 KB never finished its archive. It had 90 KB of garbage, but 3,400 bytes for relocation, less
than one fragment. The likely cause is a pass of garbage collection that selected files for all of its space, lost some to other writes, and freed
no file. A pass now selects further files for only half of that space.

Deletes and expiry never needed client space, and the survivors of `accept-restore` keep their rows in place.

## Limits

- The copy holds the lock of the regions.
- `restore-archive` writes as a client, so a full network needs `discard-archive` first.
- A merge closes only the ranges of one generation for space. Overlapping hash partitions of several generations need space for the others.
- Archives are neither repaired, scrubbed nor handed off by `leave`.

## Faults in the last step of the guide

An independent test followed the recovery guide word for word on real processes, and ended with wrong data in three ways.

| Fault | Cause | Fix |
| --- | --- | --- |
| 14 holders returned in two groups of 7 after the closure, with an export, a restore and a discard after each. No value could be decoded again. | The first export had no values, and `discard-archive` deleted those fragments. | It keeps a write whose line lacks its value, unless `--force` is set. |
| After `accept-restore` in a partition, a key kept its old value although the other side had overwritten it. | Any current entry made a write a `conflict`, even an earlier one. | A conflict needs a later version. `restore-archive` replaces an earlier value by `If-Match`, and applies late deletes. |
| In a run with writes on both sides of two partitions, all 52 values that `restore-archive` wrote had been deleted since. | A value that lost to a delete was a `conflict` only until the purge, seconds after the closure. It was then `late`. | The merge stores that tombstone in the archives, under the current generation. No tombstone is released while an earlier value remains. |

A first idea for the third was to call a write late only outside the span of its archive's released rows. That span also covers values
that had too few fragments at the closure, which must stay restorable. Discarding the deleted values at the closure would lose a write that
its deleter never saw. The model check now has the rule and its counterexample.

The stored tombstones add no format: they are rows of an archive without a settled counter. An export leaves them out, and a discard of a
key's last write deletes them. A full peer may refuse them. An archive that first appears after the purge is still `late`.

One expired reading also ended every later `restore-archive` of its file with a 409. That was found by reading, and is now counted.
