# A slot alternated between two failed peers

An independent tester (a model) found it on real processes. Two peers with failing disks kept running. Every 18 s one slot
passed from one to the other, and healthy peers never got it.

**Cause.** A replacement always preferred an earlier holder of the slot that answered a probe, even one that reported no space.

**Fix.** An earlier holder comes first only if it has space and is the slot's only one. A slot with several has failed twice
without being filled, so they then come last. That ends the cycle even if a peer does not know that it is broken.

**Cost.** A slot that failed twice is copied to a new peer, although an earlier holder could have kept it.

**Test.** The scenario `slot_leaves_two_peers_that_fail_in_turn` timed out before the fix.
