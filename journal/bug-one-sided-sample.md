# A routing table's sample lost one side

A developer (a model) recorded it as a known issue. After the deaths of all sampled peers on one side of a peer's id, gossip crossed
that gap late.

**Cause.** The sample widened only once it had too few peers. If ids were dense on the other side, it never did.

**Fix.** It also widens while the adjacent id on either side is outside it.

**Cost.** While it widens, a peer asks its partners for their whole tables. By calculation, about 1% of the peers with a table of 16
keep doing so, because their 8 nearest ids are all on one side. With the default size none does.

**Test.** `sample_widens_after_the_deaths_of_all_its_lower_ids` failed before the fix.
