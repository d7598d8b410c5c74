# Partitions turned hot and cold in alternation, and never merged

**Found by** the scenario `partitions_merge_when_a_key_divides_their_remaining_load`, with seed 8, and later with seed 86. Two of four partitions changed their activity about 20 times in 330 s.

**Cause.** Each had one request a second, and 2.5 make a partition warm. The leader judged that by one period of a second, which has 3 random requests 8% of the time.
A partition that turned hot spread its slots again, which undid the alignment for its merge. The same noise ended a merge that was under way.

**Fix.** A cold partition becomes hot, or stops merging, only if each of the last 4 periods is warm, as for a split. It still starts a merge only while no recent span is warm.
So there is a band of loads in which neither state changes.

**Cost.** A partition whose load returns spreads 3 s later.

**Test.** `partitions_merge_although_they_cool_at_different_times` was an expected failure with a pinned seed, which each change of the protocol shifted.
It now writes a burst every 2 T, so that its cause does not depend on the seed. The scenario with the steady load remains.
