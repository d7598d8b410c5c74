# A guarded write replaced an acknowledged put that it had not seen

Found by a developer (a model), as an exemption in the model check. Scenarios confirmed it for guarded deletes, and for unguarded
deletes as the replaced write.

## Symptom

Two puts of a key overlapped. An import read the first, and passed its inspection. The second put was then acknowledged and read,
and the import's commit replaced it.

## Cause

Both puts had the same counter, and the slower had the higher write id. A guarded write of an unguarded base took the next counter,
which outranks both.

## Fix

The protocol has four more rules. A guarded put waits for a pending unguarded put of
this epoch, and asks for a new epoch in case that put was abandoned. An unguarded put that crosses an epoch looks for ballots before it
commits again. Each side stores before it inspects, so one finds the other. A guarded delete keeps its base's counter. An unguarded
delete loses to every unguarded put with its counter.

## Rejected designs

- A version just above the base for guarded puts too. The ballot needs the upper bits of the write id for the epoch.
- Waiting for every pending fragment. Garbage collection needs all 14 holders, so one refused put would block a key's imports.
- An inspection after every unguarded commit. It adds a round trip to each put.

## Failed attempts

A store round for every unguarded put gave the model 26 million states. It now has one such put, and writes the base in one step.
A mutation that survived showed that the old exemption was still in the property.

## Cost and limits

Wire version 5 adds two fields to the inspection, and `RequestEpoch`. Older holders report no pending fragments, so the race remains
until they are upgraded. An import that overwrites a key just after an abandoned put waits for an epoch. A put whose commit an epoch
change interrupts takes one more round trip, and is refused if a guarded put of its key has started meanwhile. Unguarded write ids have
62 random bits.

An unguarded delete could at first still be replaced by a guarded put whose base was in the upper half of the ballots. Keeping the counter there
would give one ballot two counters among coordinators with different rules. A marker for each delete would need space on a full holder, and an
inspection after each delete a round trip. Instead a put now commits no ballot of the upper half, and asks for a new epoch. So a key takes about
32 guarded puts in an epoch instead of 64, and successive ones wait up to a failure timeout for the next. A put whose base is a tombstone can still
replace a concurrent tombstone with that counter, which is then ordered before the base.

The inspection of an interrupted put also ignores rebuilt
fragments, so it can miss a ballot after 7 holders were replaced during that one put.

## Tests

The three scenarios `late_*_that_began_before_its_base` and `late_commit_does_not_replace_a_put_that_began_at_an_earlier_epoch` failed
before the fix. The model has no exemption any more, and three more mutations.
`late_commit_does_not_replace_a_delete_that_overlaps_many_guarded_puts` and the model's mutation `CommitAnyBallot` cover the upper half.

The four scenarios of equal counters did not check that their race took place. Counting showed that the one with a short wait got a new epoch
in time, and so repeated another. It now blocks epochs, and each requires 5 races with its outcome in 40 rounds.
