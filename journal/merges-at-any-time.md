# Merges at any time, by recorded origin

## Problem

Independent testers (models) followed the recovery guide and ended with wrong data in ten ways. All had one of three causes:

1. A merge took the newest archived write for the last one, although only outdated spares had returned.
2. A merge ended at the closure. Later writes needed an export and a restore, which a command line judged by a status in a file.
3. Every entry with a version of the new generation counted as a client's write: a merged delete, a restored value, an imported backup and the
   tombstone of a closure. A purged delete counted as no write at all.

The aim was one property. After the guide's steps, with peers returning in any order, each key has its last acknowledged write if 10 of its
fragments have returned, and otherwise none. An older value returns only from a backup that the operator imported or accepted.

## Options

They were reasoned and model-checked, not measured.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Is the newest archived write the last? | 6 archives of holders that may stand in for the newest known descriptor | 6 holders of any epoch: 3 that were replaced and 3 that were replaced later look the same. 6 of one epoch: a power cut during a change leaves two epochs. |
| Who accepts the others | `accept-restore --force`, which would have taken the same spares before the declaration | `restore-archive`: the earlier guide runs it routinely. A new flag adds a step. |
| Version of a late write | A new one, by a conditional write | The original one cannot follow a tombstone, and would break the meaning of settled counters. |
| Where the origin is | 23 bits of the write id | A field in the entry changes tables, logs, pages and digests. A released write has one of the 3 tags with a probability of 1 in 2.8 million, and that matters only if its key also has another archived write. |
| Which imports yield to archives | Those of exports, without `--overwrite` | Any put with a base: a client's acknowledged write would be undone. Changing the guide's order does nothing for holders that return later. |
| A delete that is purged before an archive returns | Its holders archive the tombstone, up to 8,192, and then a span | Never purging has no bound, and stops ranges from merging. Treating every absent key as possibly deleted after any purge blocks nearly all late merges, because a merge of ranges purges too. |
| A copy of an archive | An archive of its own, with an id | Uniting rows needs a rule for each pair of settled counters and released spans. An outdated row inside a released span looked like a live one. |
| Durability of archives | Handoff and repair | Refusing the leave does nothing for failures. A background merge has no credential, and cannot save values with under 10 fragments. |

The statuses `mergeable` and `late` now get the same treatment. Both names stay, because scripts read them. `unconfirmed` is new.

## What the model check found

The model has 304,000 states for two generations with 4 writes, and 499,000 for three with 2. Each of 18 omitted rules has a counterexample.
All faults of the first design needed three generations:

| Counterexample | Rule |
| --- | --- |
| A delete was merged and released, and the next generation's accepted older value then counted as the newest. | A row stays while it supersedes one that stays. |
| A late copy of an accepted value was released, so a newer write of the generation before could not be ordered. | Only a client's write of that generation is released behind a copy. |
| An import equal to the last write released that write, and an earlier generation then replaced it. | An earlier generation does not replace a backup if a later one has released rows. |
| A second generation's import outranked a value that the third had merged and released. | A copy or a backup does not replace a value that was released later. |
| An implied tombstone hid the stored one, which was released. | Tombstones of later generations are released only by name. |

One more fault showed only in the simulator, because the model has no ballots. A value that was archived before its retraction had a ballot of the
new generation, and outranked the holders' newer write.

The first run of the complete model did not end, and took 46 GB: spares that come and go cause late writes without limit. It now allows three.

## Exceptions that the model states

- Two merges overlap, and holders return and are released between the read and the write of one. That was [fixed later](bug-overlapping-merges.md).
- A superseded generation, in a partition, releases rows after a higher one has merged.
- A backup undoes a delete whose tombstone was purged before the loss. No disk has that delete, and an absent key may never have existed.
- After two losses, a backup stays if the second generation has released the key.

An import also writes a key that its range knows as deleted, and that write stays. Otherwise no import could undo a delete.

## Real processes

A driver made random losses of 6 to 14 holders and 0 to 14 spares among 28 peers. It followed the guide after each group of returning peers, with
imports, writes, interrupted commands and leaves between them. Its only findings were those imports of deleted keys. A tester then found
[four faults](bug-late-merge-destroys-values.md) that need outdated holders or lost records.

## Costs

- The wire version is 7. The records of d77054e3 have no holders, so their values need `accept-restore --force`. That release refuses a store with a new record.
- A peer with archived fragments asks a range's holders and the other peers with archives every 3 failure timeouts. With only tombstones it asks every 63.
- A range that has had a loss keeps up to 8,192 purged tombstones on each holder for good. They are rewritten by no purge.
- `close-loss` lists the keys of a range whose archives have a settled counter, and merges the whole interval once more at its end.
- Peers that return a few at a time delete outdated accepted values before they can supply the newer ones.
