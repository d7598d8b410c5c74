# The mirror deleted the only copy, or refused real deletes

## Symptoms and causes

Independent testers (models) found five cases. In each, the mirror drew a conclusion from something that it had not seen.

| Effect | Cause |
| --- | --- |
| Lost rows were removed after one `close-loss` on a fast clock. | The later date included the next loss, which was therefore not recorded. |
| Every row was removed after `init --force`. | The network was known only by its root key. |
| Lost rows were removed after a short outage. | They counted as expired while their station's expiry time was unreadable, which ended their protection. |
| Deletes were refused after a run during an outage. | The summary of an unreadable interval names no loss, so the known ones were forgotten. |
| Deletes were refused beside an old loss. | A joined chunk compared the loss with chunks that it had never overlapped. |

## Fix

One rule decides each row: it is removed or replaced only if a scan without the cache has read its key, it cannot have expired, and its own previous
chunk knew every loss of that key. Known losses have their bounds, and an incomplete scan forgets none. Protection belongs to spans of rows, not to
a chunk, and does not depend on why else a row is kept. An unreadable expiry time makes the run incomplete.

A peer dates a closure or an acceptance after every record of its ranges. A forced initialization starts a generation from the clock, and the mirror
protects all rows if no range has any of the generations that it remembers.

At first it remembered only the lowest. An independent tester (a model) then lost the last range of that generation, and the mirror refused 20 real deletes
in another range. `loss_of_the_last_range_of_a_generation_is_no_initialization` checks the comparison of sets, but no test of the project has two such losses.

| Other ways to recognize a new initialization | Why not |
| --- | --- |
| A closed loss of all keys in the first descriptor | A copied directory is the usual reason for `--force`, and its tables would need `allow_losses` for ever. |
| The versions of a few rows as witnesses | An import with `--overwrite` replaces them all. |
| Epochs or purge counters that have decreased | A new network catches up. |

## Cost and limits

Each run lists one page of ranges. `mirror.json` has version 2, which earlier releases refuse. A directory that a snapshot of its machine returns to
before its first `init` needs no `--force`, and starts generation 0 again. [A later fix](bug-mirror-after-second-initialization.md) recognizes that.

## Tests

The tests in `mirror/chunk.rs`, `mirror_keeps_its_rows_after_a_forced_initialization` and `test_mirror_notices_a_loss_after_one_with_a_later_date`.
