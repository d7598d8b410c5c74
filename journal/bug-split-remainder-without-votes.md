# Half of a split stayed unreadable while slots were joining

[The fix for a lost sibling](protocol-lost-sibling.md) left this gap, by reasoning. A scenario has now shown it: with 2 joining
slots, the loss of the proposer and 3 other holders left the second part unreadable for good, although its values had 10 fragments.

**Cause.** The read of the parent's votes needs 9 answers. It counted neither new holders, nor holders that had missed the parent
and adopted only its first part.

**Fix.** The holder of a joining slot fills that quorum as a restored one does. The reader also shows each holder the parent first,
and learns any part that the holder knows. The read now succeeds whenever a decision of the parent would.

**Cost.** One more control message for each holder and read.

**Test.** The scenario `second_part_of_a_split_is_found_with_two_joining_and_four_lost_holders` ended with `NoRecovery` on 3 of 6
seeds before the fix. No test covers the holders that missed the parent.
