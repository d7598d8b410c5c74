# An accepted value stayed beside a merged delete

**Found by** the model check, as the two schedules that [an earlier fix](bug-overlapping-merges.md#what-remains) left. The simulator confirmed both, and showed
that the second needs no partition and no overlap.

## Cause

A merge of the holders releases their rows. After that, no disk has a delete for which the range needed no tombstone. If outdated spares are accepted without
that merge noticing, no later merge can tell the accepted value from one that the holders had.

| Form | Fix | Test |
| --- | --- | --- |
| The spares stop between the read and the write of the acceptance, so the other merge finds no archive that differs. | The acceptance first archives its entries on 9 of the range's holders. The other merge then rewrites the key, which fails the pending write. | `acceptance_whose_spares_stop_before_its_write_undoes_no_delete` |
| A superseded generation releases those entries. The model found this in the first version of the fix. | A range releases no row of an archive that names a higher generation. | The rule `KeepRowsOfHigherGenerations`, only in the model |
| Generation 1 merges the holders, and all of them stop. Generation 2 accepts the spares of generation 0. | Spares are not accepted while their own holders and those of a later generation are both absent. | `accepted_spares_revive_no_key_that_an_absent_generation_has_merged` |
| Fewer than 6 of the merged holders remain, so they do not prove the release. | One released holder keeps a spare's value from an absent key, unless a holder has that value. | `spare_is_not_accepted_for_an_absent_key_that_fewer_than_six_holders_have_released` |
| Generation 2 releases the spares' rows of an accepted value. That looked like a confirmed merge, which outranks the retraction of generation 1. | It does not if the holders' records show an earlier release. | `merged_delete_replaces_an_accepted_value_whose_spares_a_later_generation_has_released` |

Both scenarios failed with their fix disabled. The last two rows have unit tests. A scenario for 9 failed holders passed without the fix on 7 seeds, because
repair had copied the holders' evidence, and was not kept.

The model no longer excuses any race. Its case of 3 generations and 2 writes has 763,000 states. That also refutes a suspicion from reading, that a release in a
superseded generation makes a later merge prefer the wrong write, for generations that know their predecessors.

## Options

They were reasoned, not built.

| Option | Why not |
| --- | --- |
| A second search after the accepted write, which retracts it | The wrong value is readable in between, and for good if the command stops. |
| A marked tombstone before each accepted write | It deletes an earlier accepted value if the command stops, and counts towards the 8,192 archived tombstones. |
| Keeping the entries of released rows | An entry is as large as the fragment of a reading, so a merge would free only half of its space. |
| Taking the absence of a key in generation 1 for a delete, if that has released it | A discard by name looks the same, so a restored export would be deleted. |
| An origin for accepted values, which a merge deletes unless it confirms them | It refuses nothing, but each confirmation is a rewrite, a discard must keep such rows, and each later generation must carry the origin. |

## Costs

- An acceptance outside an open loss stores one entry for each key on each holder, and reads each page twice.
- After two losses of one range, the spares of the first stay `unconfirmed` until 6 holders of either generation return. `export-archive` prints their values.
- The last fix holds only while the later generation has released no other key of those holders, because a record has one span and its highest generation.
