# A repeated upload is stored twice if its first attempt commits late (open)

**Found by** an independent tester (a model), on real peers with aimed pauses, in 6 of 151 trials. It did not show in 1,117 random races.

**How it shows.** Uploads X and A have one time. A outbids X, and both stall before their commits. X's arrives. A is repeated through another peer,
finds X, and is stored 1 ms later. Then A's first commit replaces X, which gets a 503.

**Cause.** An upload goes on to the next key for any other value, although a higher pending ballot can still replace that value.

**Fixes that were considered, and not built.**

- A 503 while a higher ballot is pending. An upload that loses a plain race often leaves such a ballot itself, and
  identical puts draw the same ballots, so it would block itself until garbage collection.
- Writing X again above that ballot. A guarded put outranks a guarded delete of the same base, so X could outlast a `delete-range`.
- A new epoch, at which the stalled attempt inspects the holders again. That costs an epoch for a plain race, needs 12 synced holders, and
  misses a commit that has already reached a few holders. It is the most promising one.

**Test.** The scenario `repeated_upload_is_stored_once_although_its_first_attempt_commits_late` is expected to fail.
