# The slots of slow holders moved into a zone that already had 2

**Found by** an independent tester (a model), in [the fix for slow disks](bug-slow-disks-block-puts.md). Three slow holders among 7
zones gave their slots to the only zone with free peers. When that zone failed, 10 of 10 gets failed.

**Cause.** A slow holder reported itself as full, and a full holder's slot may move to any zone.

**Fix.** It also reports that it is only slow. Its slot then moves only to a zone that has room, or that is no more crowded than
its own. I did not apply that to full holders, which can store no new fragment at all.

**Cost.** An added field. Without a suitable peer, three very slow holders still block puts. A leader of an older release ignores
the field.

**Test.** `slow_holder_moves_only_within_the_zone_limit` failed without the fix.
