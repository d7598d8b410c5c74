# A returning holder hid a repaired value behind a refused write

An independent tester (a model) found it on real processes.

## How it showed

A put failed between its rounds: 12 holders had a fragment, and only one had the entry. That holder stopped, and kept its slot because
there was no spare peer. Two other disks were lost and repaired, and then a third. When the holder returned, the key became
unavailable with 9 fragments, although the acknowledged value had 14.

## Cause

New holders rebuild pending writes, because a reader may still choose one. After the first two losses this write had 9 reachable
fragments, so they skipped it. The absent holder kept its standing, so its entry, the highest, spread on its return.

## Fix

A replaced holder cannot do this, because its Sync drops the entries that no source has. If the leader finds no replacement for a
failed holder, it now demotes it: the holder enters its slot again, and is listed as its own earlier holder. That happens only if the
range has pending fragments and another slot is unavailable or joining. The holder returns as a stand-in, even if it never restarted.
Every Sync with 9 other sources leaves out its entries, and its own Sync drops those that the sources lack.

A developer (a model) found that the write still came back with fewer than 9 other sources, as when peers start one by one after a power
cut. Now 6 synced sources suffice, because none of them has an old disk. Otherwise Sync does not copy an entry that only demoted holders
have while fewer than 10 holders have their disks, or while a ninth other source is starting. No value could be decoded in that time anyway.
An empty or new holder counted as one of the 10 at first, which ended the wait too early. Sync does not wait if all 14 answer and none is
joining, because no source can then return.

## Failed attempts

The first version made the slot a joining one, with the holder as its own predecessor.

- It failed on 4 of 25 seeds. After a partition the holder suspected all others, and finished Sync with 8 of them and itself. Since
  then a suspicion alone does not make Sync ask a predecessor, and its entries are left out if 6 sources are synced.
- It took away the holder's standing, which a tester (a model) turned into two failures on real processes. Demoted holders of 3119c58
  erased their entries, so 3 lost disks lost the range. And 3 demoted holders with 6 restored ones left no quorum.

Waiting alone did not help. The first guess was that a restarted holder answers a survey before it is a source. But the 5 late holders
had been demoted too, and so did not count. A demoted holder now counts as a source unless it has an entry that only such holders have.

Waiting for a holder that had been replaced meanwhile never ended, because the demoted holder completed the quorum, and so no predecessor
was asked. Sync now reads the page again without that holder. Restored holders then count as sources too.

Rebuilding the write on the 2 holders that missed it would not help against two losses before that. Keeping the slot incomplete would
report every write that was refused before its store quorum as damage.

## Cost and limits

One more epoch, and the holder runs Sync on its return. No format or message changed. The write still comes back if 10 holders have their disks
and the other sources are too few, if the holder runs 3119c58, or if it was never recorded as synced.

If the absent holders never return, the range waits for ever instead of taking writes after their replacement. Its values are lost then.
A warning names the demoted holders, and once the operator has stopped them, `declare-lost` accepts the range.
`range_with_a_demoted_holder_takes_writes_although_five_holders_never_return` shows that wait, and is expected to fail.

In the first case, 8 stand-ins lack the entry. They would answer the same if the write had been acknowledged by the demoted holder, the 5
that are no sources, and 3 whose disks were since rolled back. Dropping the entry could thus cause a stale read. Waiting would block the
whole range, whose other values are readable, possibly for ever, to save one key. A source that has run Sync since the demotion would
be proof enough, but the descriptor loses the epoch of the demotion when the holder restarts, and that source may be absent too.

## Tests

The scenario `returning_holder_drops_a_write_that_repair_could_not_keep` failed with the tester's error before the fix.
So did `returning_holder_drops_that_write_as_one_of_nine_restarted_holders` and `..._while_only_eight_others_are_running`.
`..._with_eight_restarted_holders_and_an_empty_one` and `..._although_absent_holders_are_replaced` cover the empty and new holders.
`two_returning_holders_drop_that_write_with_eight_restarted_holders` showed the first limit, which [complete epochs](design-complete-epochs.md) have narrowed.
`demoted_holders_count_among_the_six_that_restored_holders_need` and the model's `demoted_holder_still_stands_in` cover the standing.
