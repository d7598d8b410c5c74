# One outdated holder's delete removed readings from the network and the mirror

**Found by** an independent tester (a model), on real processes.

**How it showed.** A holder stopped between a mistaken delete and the import that undid it. It returned after an accepted restore. `close-loss` deleted the 100 readings without a message, and the next `mirror` removed them too.

**Cause.** A merge copied an unconfirmed delete over a value like a confirmed one. Only a retraction records a closed loss, archives the value and is counted.

**Fix.** An unconfirmed delete over a value is a retraction, also with `accept-restore --force`. Keeping the value was rejected: it is known to be outdated, whatever followed the delete. A purged delete is [copied instead](bug-retracted-delete-is-revived.md).

**Cost.** A mirror keeps the rows of such deletes until `--prune`, even if they were the last writes.

**Test.** `unconfirmed_delete_of_an_accepted_value_is_a_new_closed_loss`, which failed before the fix.
