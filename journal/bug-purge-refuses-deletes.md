# Batches of deletes were refused by the purge that they started

Found by an independent tester (a model), on real peers. Of 40,000 deletes through a home uplink, about half got "a tombstone purge
overtook it", without any fault.

**Cause.** The first tombstones started a purge. The leader sealed their counter one failure timeout after it had raised the floor,
assuming that earlier writes had ended. But the other groups had chosen their versions, and their commits were still queued.

**Fix.** Each commit that the seal would refuse postpones it, also if the commit is fenced. The delay grows with the age of the epoch,
because a slower writer needs longer to repeat its rounds.

That alone passed on real peers, but failed 19 of 30 seeds of the scenario, whose uplink is far slower. So a sealed delete no longer
gives up. It waits for the end of the purge, when all 14 holders have every sealed entry, and reads its key. If the key has a lower
version, nobody has seen the tombstone, and the delete takes a new version. Otherwise it has taken effect, and is acknowledged.

**Cost.** A purge may seal up to a minute after its last such commit. A sealed put is still refused: if its key is absent afterwards,
it may have been deleted or never written. Its fragments could tell, since 6 that are still pending show that no reader has returned it. That was
judged by reading and not built: garbage collection removes them meanwhile, and a late store can make a released one pending again, so that the put would take
effect twice.

**Test.** `deletes_on_a_slow_uplink_outlast_the_purge_that_they_start`.
