# `close-loss` merged outdated spares

**Found by** an independent tester (a model).

**How it showed.** Gets returned overwritten values and deleted keys.

**Cause.** The newest archived entry is the last write only among 6 of the last holders, and nothing checked that.

**Fix.** An archive records whose it is. Other writes are `unconfirmed`, and need `accept-restore --force`. The same holds while the holders of a
generation in between are absent. [Merges at any time](merges-at-any-time.md) has the options, the failed attempts and the costs.

**Test.** `outdated_spares_are_not_merged_and_their_holders_are_after_the_closure` and
`writes_are_not_merged_while_the_holders_of_a_later_generation_are_absent`.
