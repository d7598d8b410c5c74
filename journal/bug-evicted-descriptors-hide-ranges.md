# Holders evicted the descriptors of their own ranges

**Found by** an independent tester (a model).

**How it showed.** 16 peers held 3,400 ranges, and 8 more joined. Gets of some keys then failed at every peer, and `declare-lost --force`
declared a healthy range, of which it said that no holder answered.

**Cause.** Lookups are answered from the directory, which kept only 1,024 descriptors outside the peer's arc. When positions changed, the
former neighbours evicted theirs, holders included. The new neighbours copied only the first 256 of their arc, and an idle leader publishes
rarely. The confirmation of a gap assumes that holders know their ranges.

**Fix.** A descriptor that names the peer as a holder is never evicted. Neighbours compare their whole arc, 256 descriptors at a time.

**Cost.** One more gossip exchange of 1 KB for every 256 descriptors of an arc, at each refresh.

**Tests.** `directory::tests::holder_evicts_no_descriptor_of_its_own_ranges` and `pages_of_an_arc_cover_all_of_its_descriptors`.
