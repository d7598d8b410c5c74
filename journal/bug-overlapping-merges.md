# Overlapping merges undid a delete, and lost a put

**Found by** the model check, once a reviewer (a model) had removed an [assumption that no code enforced](review-of-tests-changed-since-d77054e3.md#dissent-on-the-archive-model).

## How it showed

An acceptance read outdated spares. The holders returned, and another merge found that the key already had their last write, a delete. It wrote nothing, and
released their rows. The acceptance then wrote its value, and no later merge could tell that it was outdated. The simulator shows the same.

The reviewer's lost put needs a generation that the merge does not know of, because an unconfirmed write no longer replaces an import. The model now has that case, and found
the reviewer's schedule in 484,562 states.

## Causes and fixes

| Cause | Fix | Scenario |
| --- | --- | --- |
| A merge that wrote nothing left the base of the other one valid. | It writes the key's state again if any archive differs from it. | `acceptance_that_overlaps_the_merge_of_returning_holders_undoes_no_delete` |
| A merge read the archives before the base, so it could replace the other's result. The model had one step for both reads, and missed this. | It searches again after reading the base, and starts the page anew if it finds anything new. | `acceptance_that_reads_its_keys_after_the_merge_of_returning_holders_undoes_no_delete` |

Each scenario failed with its fix disabled, and passed without the other fix. Each rule has a counterexample in the model.

The unknown generation showed a third fault, which needs no overlap. Generation 1 accepts outdated spares. Generation 2 does not know of it, and merges and releases the newer put of the holders.
Generation 1 returns, and its copy of the older value replaced that put. Such a copy now yields to a merged value. Only the model tests this.
Letting it yield to an import too was wrong: the model then kept a backup beside a newer write.

## Options

They were reasoned, and only the last was model-checked.

| Option | Why not |
| --- | --- |
| A lock or a lease | A paused peer outlasts it. |
| Writes that are valid only in one epoch, which a release ends | A write that has reached 2 holders can be completed by a later read. Epochs change all the time in a full network. |
| An origin for confirmed writes, which no acceptance replaces | It does not order two confirmed generations. |
| Releasing nothing after a late merge | The space stays in use until step 7, and the wrong value is readable until the next merge. |
| Rewriting every key before its release | It doubles the writes after an import, and needs space in a full network. |
| Rewriting only keys for which some archive differs | Chosen |

A rewrite of an open loss's tombstone would have the second counter of its generation, whose purge stops the move of displaced readings. That would affect every loss with
outdated spares. So there the rarer side pays: a late value first replaces that tombstone with an ordinary one, and then searches again.

## The model

| Case | Before | Now |
| --- | --- | --- |
| 2 generations, 4 writes | 304,000 states | 498,000 |
| 3 generations, 2 writes | 499,000 | 1,075,000 |
| The same with unknown generations, for lost puts only | None | 1,550,000 |
| 3 generations, 3 writes, no acceptance or import | None | 1,830,000 |

It omits no overlapping release any more. A late write no longer excuses a wrong read until the next merge, unless the newest write was unconfirmed. Without acceptances and imports, a put that
has lost a conflict must stay exportable, as it had to in d77054e3. CI lacks the complete case of 3 generations and 3 writes. With one rule omitted, it was still growing at 3.8 million states and 93 s.

## What remains

Two schedules still let an accepted value stay beside a merged delete. Neither loses a put. Both were [fixed later](bug-accepted-value-outlasts-merged-delete.md).

- The spares stop between the read and the write of the acceptance, so the other merge finds no archive that differs. The acceptance could first copy its entries to the range's holders. That was not built.
- A superseded generation, in a partition, releases rows while a higher one merges. The two have no register in common.

## Costs

- Each page with late writes costs a second search, and a read without fragments.
- A rewritten value gets a new version, and needs space. If the archives cannot decode it, its rows stay until they are discarded.
- A deleted key that outdated spares still have gets a tombstone in each late merge until its holders' rows are released. Those count towards the 8,192 that a range archives.
