# One wire break, and explicit stored types

## Problem

To keep metadata version 3, a spare was stored as an earlier holder that is listed twice, and a region's partial marks as
optional trailing bytes. Retention needs a further descriptor field, and a new write protocol cannot share quorums with the old one.

## Options

| Option | Verdict |
| --- | --- |
| Keep wire versions 3 to 5 | Two write protocols on one key, and a branch for each absent field. Not built. |
| A list of tagged extensions in the descriptor, as in 6bc2353 | It saves a migration for a field that older peers may ignore. They may ignore neither spares nor cutoffs. Not ported. |
| Plain fields, and one type and one migration for each released version | Chosen. Version 2 migrates to 3, and 3 to 4, with accepted proposals. |

Signed descriptors name no version, so fields are only appended: exactly one encoding then fills the bytes.

## Surprises

- Three planner tests failed once `PeerLoad::spares` was no longer optional. Their default load had stood for a release without
  spares, so they had never seen the step that appoints them.
- `generate.py` timed out while declaring a loss with c30ed86, probably because spares repair the range. That release has no
  pinned cluster with a declared loss. A pinned region and the cluster of 3119c58 cover the same encoding.
- `If-Match` cannot be built on guarded writes. They acknowledge both of two equal puts with one base, so two clients that
  increment a counter would lose an increment. Without a register, the header has to be refused.
