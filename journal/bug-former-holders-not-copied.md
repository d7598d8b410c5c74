# A new holder asked only once for the record of former holders

**Found by** a developer (a model), from the code.

**How it showed.** In the simulator, once those requests had failed and the older holders had left, a key was deleted as unavailable although a
silent former holder had its tenth fragment.

**Cause.** `copy_former_holders` dropped a source after one failed call.

**Fix.** After a failure it asks one of the range's longest-serving holders again, for as long as this peer holds the range.

**Cost.** Up to 3 small calls a second while none of those answers.

**Test.** `loss_evidence::silent_delisted_holder_counts_although_the_first_copies_of_its_record_fail`.
