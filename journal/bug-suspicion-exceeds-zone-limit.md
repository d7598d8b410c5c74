# A replacement put a third slot into a zone although suitable peers were alive

An independent reviewer (a model) found it in the simulator, by dropping the probes of all spare peers for some seconds.

**Cause.** A lost probe makes its target suspected, and suspected peers were no candidates. The leader probes the suitable zones first,
so after the fault only peers of full zones were left.

**Fix.** Before it exceeds the limit, the leader probes up to 8 suspected peers of suitable zones, also those reported dead. It waits
for them only once, so a zone that is really down does not hold up repair.

**Cost.** Such a replacement takes up to T/3 longer. The limit is still exceeded if no suitable peer answers, because a missing
fragment is worse.

**Test.** The scenario `zone_limit_holds_after_dropped_probes` failed on 7 of 20 seeds before the fix, seed 0 among them.

## The fix was incomplete

That scenario still failed on 9 of 100 seeds, and so in CI whenever another change moved the timing.

**Cause.** The first probes go to peers that are not suspected, and the second to those that are. A peer whose suspicion ended between
the two lists was in neither.

**Fix.** The second probes go to any peers of suitable zones that have not answered the first. All 9 seeds then passed.
