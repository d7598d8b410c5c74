# A guarded put through a peer with an old descriptor got a false conflict

Found by an independent tester (a model), on real peers, before guarded writes were released.

After an epoch change, most guarded puts of an unchanged key got `conflict` if their base had been read through another peer.

**Cause.** The coordinator drew the ballot at its cached epoch, so it was below a base from the newer one. The put committed a version
below its base, and only the inspection after the commit refused it. The model has no outdated descriptors, and so missed it.

**Fix.** Before the commit, a put whose ballot does not outrank its base draws a new one.

**Cost.** Such a put stores its fragments twice.

**Test.** `put_through_a_peer_with_an_old_descriptor_outranks_its_base`.
