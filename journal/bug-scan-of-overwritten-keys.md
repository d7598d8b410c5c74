# A scan of keys that were being overwritten never ended

**Found by** an independent tester (a model).

**How it showed.** 500 keys were each overwritten about every 1.25 s, on home links. A scan that takes 2 s without those writes sent
nothing for minutes, and then called healthy keys unavailable.

**Cause.** A page succeeded only if all of its keys did in one attempt. There were three ways to discard its verified records:

- A key failed with another version than before, which restarted the whole page.
- A competing write was chosen for one uncommitted entry, which counted as a change of epoch.
- A resumed attempt chose the newest version of every key, also of those that it had already verified.

A page that takes longer than the interval between two writes therefore never succeeded. The transfers counted as progress, so only
the limit of 256 attempts ended it.

**Fix.** A scan is not a snapshot, so each key may come from another read. A draft keeps the verified records, and a reread contributes
only its own keys. Overwritten keys are read in small groups, with entries and fragments in one answer. Each key counts its own
failures, so one that is really unavailable does not use up the attempts of the others.

A key that is still being overwritten at the timeout is `unreadable`, and no longer `unavailable_values`. Operators may clear the latter.

**Options not built.** A request that names several keys would save messages, but needs a second form of the digests. Holders could keep released
fragments for some seconds, which would make one round enough. That costs a disk read at each overwrite, or a second rule for garbage.

**Cost.** None for a page that succeeds at once. Holders cannot refuse a reread as overloaded, since that would discard the page.

**Tests.** `needless_gaps::scan_of_overwritten_keys_keeps_its_verified_records`, and
`key_that_is_overwritten_faster_than_it_is_read_is_not_called_unavailable`.
