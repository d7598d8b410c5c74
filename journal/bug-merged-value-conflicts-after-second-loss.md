# A merged value did not return after a second loss

**Found by** an independent tester (a model), in a random campaign on real processes.

**How it showed.** Corrections were merged while some peers with their archived rows were off. A second `close-loss` deleted them as unavailable. With every peer back they stayed absent, and their complete copies were conflicts.

**Cause.** The remaining rows of the original superseded its own copy. But the first merge had released the other rows, so the original was undecodable, and often unconfirmed.

**Fix.** A confirmed copy takes the place of an unconfirmed original with the same value. A value is decoded from any archived write that has its hash.

**Tests.** `confirmed_copy_is_merged_although_rows_of_its_original_remain` and `value_is_decoded_from_the_fragments_of_its_copy`.
