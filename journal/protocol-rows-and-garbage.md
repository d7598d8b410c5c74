# One entry per key, and when a fragment may go

## Problem

The starting protocol keeps every entry until a later one is on 9 holders. Answers need only the
highest, and a list of entries per key would cost space in the common row of 59 bytes.

## Options

1. **Keep every entry.** Simple to argue, and larger on disk and in the answers.
2. **Keep the highest entry, and no version with a fragment.** A writer would name the versions that it
   replaced. Two concurrent writers do not see each other, so the loser's fragments would leak until the
   next epoch.
3. **Keep the highest entry, and tag each fragment with its counter once it is committed.** Chosen.

## The hole in option 3

The original rule removes a pending fragment when all 14 holders answer without an entry for it. With
one entry per key, on paper:

1. `v1` is committed only on holder A, which has no fragment of it. A reader sees it there.
2. A gets `v2`, and forgets `v1`. Now nobody reports `v1`, so its fragments are removed.
3. The reader commits `v1` on 9 holders, and A dies. `v1` is the newest version, and has no fragments.

My first fix required that all 14 holders report the *same* entry. In step 2 A differs from the others,
anti-entropy spreads `v2` first, and `v1` is then superseded for good.

That never holds for a key that is written constantly, so its abandoned fragments piled up. All that the
argument needs is that the highest reported entry reaches 9 holders. A second inspection shows that,
however busy the key is.

## Forgetting a region

A former holder must eventually forget a range, or its memory grows with the age of the network. My
first plan was to forget as soon as it had no fragments. That also forgets its Paxos votes. Shown the
old descriptor again, it would run Sync there and vote a second time, which is one more "old disk"
against a budget of 3. It now waits until 9 holders have answered at the later epoch.

The same amnesia affects the first descriptor, whose holders mark themselves synced without copying
anything. A process does that only if it has never removed a region at that epoch or later.

## Epochs that are shorter than a pass

The audit restarted a writing holder every 6 s, and the abandoned fragments of one key grew without
bound. There were two causes, and fixing the first alone changed nothing.

1. The countdown to a pass began again with each epoch. A fragment that is 8 epochs old is now collected
   at the start of an epoch.
2. Removal requires that every holder is recorded as synced, and the leader delayed that record until the
   restarted holder had settled. That holder was busy rebuilding the very fragments that waited for it.
   With 16 loose fragments the leader now records it at once.

Over 21 s with a failure timeout of 500 ms, a holder's fragments had grown from 8 to 59. They now level
off at 20 to 28.

The rule of 8 epochs has since given way to [one timer for all ranges](overload-recovery.md#garbage-collection).
