# A read error counted as proof that a fragment was lost

**Found by** an independent tester (a model), on real peers, after a reviewer had suspected it. The file systems of 5 holders failed with `EIO`,
and spare peers took their slots. `close-loss` without `--force` deleted 50 keys, whose fragments were intact when the disks were mounted again.

**Cause.** `ListFragments` and `InspectRows` found the row in memory, and reported a fragment that they could not read as absent. The search for
delisted holders also dropped a peer that refused the request. A timeout of a read was not affected, because the store fails the whole visit then.

**Fix.** Both requests are refused after a read error that may pass, and while the store has failed. Such a peer counts as silent. The search keeps every
peer that does not answer that it has nothing.

**Other places.** Handoff and the scrub already tell a read error from corruption. Fetches leave the fragment out, so the reader asks another source or
reports the key as unavailable. An offer then asks for the fragment again. None of these discards anything. A new holder skips a pending write whose sources
cannot be read, as it does if they are silent.

**Cost.** Deleting such keys needs `--force`. `locate` shows such a holder as not answering.

**Tests.** The scenarios `value_whose_fragments_are_on_dead_disks_is_not_deleted` and
`value_whose_tenth_fragment_is_on_the_dead_disk_of_a_delisted_holder_is_not_deleted`.
