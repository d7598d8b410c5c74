# Telling a refused first write from an acknowledged one

## Problem

A key's first put was refused, with its entry on 2 holders that then fell silent. Three disks were lost, so it had too few fragments.
After a power cut, those 2 returned with 8 others. Sync copied the entry, and the key was unavailable instead of absent.
Repair preempts such a write by accepting the key's entry again, but this key had none.

The [earlier argument](bug-returning-holder-hides-value.md#cost-and-limits) was that 8 stand-ins answer the same if the put was acknowledged by the
2, the 4 absent holders, and 3 whose disks were rolled back. That is no proof. Those 8 had kept running for several epochs after the put, and a
disk that is rolled back to before the put cannot know those epochs. They only had to say so.

## Options

| Option | Result |
| --- | --- |
| Preempt with a tombstone | Not built. A replayed upload takes it for a delete, it breaks an import's base, and in an open loss it blocks a merge. |
| A new kind of entry for "still absent" | Not built. Every reader, digest, purge and archive would have to know it. |
| Use the epoch of the disk's descriptor | Unsound. A rolled-back disk adopts new descriptors as a stand-in, and may restart again. The model's `RaiseWithoutSync` shows it. |
| Ask for the evidence in a survey | Unsound. The page and the survey can come from different states of one disk. |
| Each region stores the last epoch at which its holder was synced, and sends it with its page | Chosen. Adoption writes the region anyway. |

## Why it is safe

A holder that is synced at epoch X accepts no earlier ballot, and has what its slot accepted before X. The log is ordered, so every earlier
state of the disk that has the record has those entries too. Such a disk is therefore not old for any ballot before X.

Any 6 slots overlap every commit quorum. So if 6 sources have a complete epoch above an entry's ballot, they show every write that was chosen up to that
ballot. A write that was chosen later is above the entry, and the whole quorum of 9 would show it as the highest. Sync checks the highest entry
of each key that only excluded holders have, and so copies only the keys that all answers cover.

The rule is off while survivors of an accepted restore run Sync, because they may have changed slots. Regions of earlier releases start at 0.

`complete_epochs.rs` checks the rule for 4 holders and a rollback, in 828,554 states. Its first version found a violation that was its own: a second rollback
lowered the highest decided epoch. Each of its 3 mutations leaves out a chosen entry.

## What remains

Sync still copies the entry if fewer than 6 of its other sources have such an epoch, and 10 holders have their disks.
`first_write_stays_dropped_with_four_absent_and_three_restored_holders` shows that, and is expected to fail. Its 7 missing holders exceed the loss
budget, and the answer is an error. A new kind of entry would fix that schedule, because one of the 5 others would have it.

No protocol fixes every schedule. In A, 2 holders accept a first put, and it is refused. In B, 7 more accept it, and it is acknowledged. In both,
before any further message, 3 of those 7 are rolled back to before the put, and the other 4 fall silent for ever. The remaining peers have equal inputs, and
"absent" is a wrong answer in B. So the guarantees say that a failed write which loses over 2 holders can leave its key unavailable.

## A test whose fault has changed

`range_that_waits_for_absent_holders_can_be_declared_lost_without_the_returning_one` had 8 other stand-ins. That range now recovers by itself.
The test restores 3 of them, so that Sync still waits.
