# `leave` succeeded although the quarantine had required fragments

**Found by** a developer (a model), by reading.

**Cause.** A peer with quarantined files leaves a range only once that is healthy. A salvage that loses the manifest or a batch forgets the ranges. If the peer has been replaced, and its rows are
unreadable, nothing brings them back, so it had nothing to wait for.

**Fix.** That salvage leaves a metadata record. While it and a quarantined file exist, they count as one region of a leaving peer. The keys are unknown, so the peer surveys every range once, and deletes the
record when each has had 12 complete holders and no open loss.

**Rejected.** The network's totals are cheaper, but count a range as merely degraded while its new holders are still looking for fragments. Waiting for the release of the files takes 7 days after a permanent error.

**Cost.** Such a leave takes one survey for each range of the network, and waits for an unrelated damaged range too.

**Test.** `leave_waits_for_the_quarantined_fragments_of_a_forgotten_range`.
