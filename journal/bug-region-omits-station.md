# A complete region omitted a registered station

**Found by** independent testers (models), on real peers, in three forms.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A first `set` was paused while another `set` and a `remove` ran. | The `remove` deleted the index key. The paused `set` then wrote its entry, because the key was absent again. | The entry is written with the base of that absence. |
| A station moved within the region during the search. | The search passed the new cell before the move, and the old one after its key was deleted. | A move deletes no index key. |
| An export that ran during a `set` was imported. | The export read the index before the entries, so it had an entry without its key. | A batch writes the index key of each entry first. |

## Other options

| Option | Verdict |
| --- | --- |
| Search the entries, without an index | Exact, but each search of 40,000 stations would read 4 MB. |
| Scan the cells until two passes agree | Not exact: a station that moves back and forth can evade both. |
| Export the entries before the index | It misses the key of a station that is removed in between, and mends no existing backup. |

**Cost.** A first `set` takes one more round trip. A station keeps one empty key for each cell that it has left, and each costs a search of that cell one get.
An import writes each index key twice.

**Tests.** `station_whose_update_is_paused_across_a_removal_stays_in_its_region`, `move_keeps_the_index_key_of_the_old_cell` and
`entry_that_a_batch_restores_without_its_index_key_is_in_its_region`.
