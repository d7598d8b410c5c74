# A merge of archives dropped a put that a purge had overtaken

A tester (a model) suspected it from the code. `merge_keeps_a_slow_put_that_a_purge_has_overtaken` confirmed it: after `close-loss`, an
acknowledged key was absent, and its write counted as superseded.

## Cause

A settled counter says that a disk has the newest entry of every key up to it. With registers, the seal refused only tombstones, because
linearizability needs no more. So a slow put could be chosen with a sealed counter after the holders had settled it. A holder that missed
the put had no entry, and its archive stood for a purged delete. The survivors of an accepted restore, and spares, rely on the same counter.

The register model had a settled counter, but no property about it. The archive model assumed that property. The register model now checks it,
and its mutation `SealOnlyTombstones` is the old rule.

## Options

| Option | Result |
| --- | --- |
| The seal refuses every version | Chosen. It restores the invariant for every user of the counter. |
| Compare ballots with the epoch of the seal | Not built. Marks and archives would need that epoch, and each user its own rule. |
| Require 14 accepts for a sealed put | Not enough. A reader can choose it with 9. |

A sealed put of a key with an entry preempts its proposal, and starts again with a new version. For an absent key its outcome is
unknown, as it already was one epoch later, when the counter is purged. The leader postpones the seal while such entries arrive.
Values that a merge restores stay exempt, because a generation's first counter does not count as settled.
