# Damage to a part of a store

## Problem

Release a979d28 had one answer to damage: erase the store. Three faults followed from it.

- The scrub read rows and fragments, but not the manifest, the unflushed log or the table indexes,
  which only an open reads. A test with real processes flipped one bit on 2 of 14 running holders at a
  time, three times over. Status stayed clear, and a restart then erased 6 stores and lost the range.
- One flipped bit in a block of 4 KiB cost every fragment of the peer.
- A region record, manifest or index that passed its checksum but did not decode counted as damage. One
  added field without a new version would have erased every peer at once.

## The scrub heals from memory

A running store has the manifest, the memtable and the indexes in memory, so their damage need cost
nothing. The manifest is written again, the log is made obsolete by a flush, and a table is rebuilt.
The steps run in the maintenance task, which alone replaces the manifest and removes files, so they
need no new lock. The log is verified by the function that replays it, so the two cannot disagree.

Two things would have made the scrub pass on a store that does not open. The page cache hides what is
on the device, and the cache of open files hides a removed file. The scrub evicts both first.

`peer.key` has no checksum, and a flipped bit in it gives a valid key of a stranger. The peer therefore
compares it and `format.json` with what it read at its start. It leaves the network directory alone:
an operator may overwrite a token there while the peer runs.

## What a lost block costs

Rows in older runs reappear in place of the lost ones, and a lost deletion brings back a value.

| Option | Why not |
| --- | --- |
| Delete the block's interval from all older runs | It discards the intact fragments of every other key in that interval. A block of a young run has about one row per station, so its interval can span the whole store. |
| Keep serving, and refuse only the lost interval | It needs a third state between synced and unsynced in every quorum and in the model check. |
| Correct single bits with the CRC | Damage of several bits is taken for one bit with a probability of the bit count over 2^32: 8 in a million for a block, 2 in a thousand for a frame of 1 MB. That would be a wrong answer. |
| **Keep the older rows, and drop the synced marks of the overlapping ranges** | Chosen. |

An unsynced holder with stale rows is a state that the protocol already has: Sync discards the entries
first and keeps the fragments as pending. So the protocol did not change.

The marks must go no later than the rows. The store does not know regions, and a callback into the peer
would have had to migrate old records inside a salvage. So the manifest that drops the rows has a
record of the loss, and the peer consumes it in one batch with the marks. The record has a random
name, because the log that is replayed next may hold the deletion of an earlier one.

## What a lost frame or manifest costs

A frame can have had any entry, vote or fence, so no mark survives. The first plan kept the region
records without their marks. But a lost frame can leave a parent's record beside its children's, or
records of two metadata versions, and nothing in them counts without a mark. All are dropped, which
leaves a peer with an empty disk's standing and all its fragments.

Rows then lie outside every region. Those of a range that still names the peer get their region when
the descriptor arrives. The others would have stayed for ever, so the peer looks up their descriptors
and hands them off as any former holder does.

Without the manifest nothing says where a table's index starts. A block ends in its own checksum, so a
running CRC finds the blocks, and the index is a function of them. If the manifest is intact and the
rebuilt index has its checksum, the table is proven whole, so a damaged index costs nothing even on a
stopped peer. The salt of the log is in the tag of any segment's first header.

A second copy of the manifest would also have saved the marks. It costs two more syncs per flush and
does not remove the need for the rebuild, and the scrub already limits this case to stopped peers.

## Live byte counts

The counts that decide when a segment is removed are exact only if each replaced row was counted. A row
that reappears was not, and replacing it would have subtracted from a segment that other rows need. A
salvage therefore counts again. That exposed the opposite case: a row in the log can be the only one
left that refers to a flushed segment, which the open would have removed before the replay counted it.

## Crashes during a salvage

Writing all new tables before the manifest could double the store. Removing each old one early would
let a power loss drop its intact rows. So a table is replaced under its own name. The old manifest then
does not match it, the next open reports damage, and the second salvage keeps the same rows but must
assume that any key between the neighbouring tables is lost. The first version missed this: the replaced
file was self-consistent, so the second salvage found nothing and the store never opened. A test that
cuts the power after every operation found it.

## A disk that is mounted again

The store synced a descriptor of the old directory and created files by path, in the new one. Opening
the directory again would have ended the failure, but the lock on `peer.lock`, the key and `peer.json`
belong to the old mount too, and the new one may be another peer's. So each operation on a name checks
that the path still names the locked directory, and otherwise the process exits with the cause.

## Evidence

The storage tests flip every seventh byte of a store with several runs. An index or the manifest costs
no row, a frame its one row, and a block at most its 7.

With an intact manifest a salvage read 23 MB of tables in 85 ms, and without one in 415 ms, because the
running CRC takes a call for each byte. Both are single runs from memory in a development build, on a busy
machine.

A test with random damage did not notice when the recount of live bytes was removed, so that rule has a
test of its own.

The first version of the simulator's fault stopped every peer and damaged all logs. Seed 21 then could
not recover: no peer knew any descriptor, and a loss can be declared only for a known range. That is so
for emptied disks too, and is not solved here. The fault now spares a third of the peers, as the fault
that kills peers does.

Three of the five mutations survived the first form of that fault. No client read the few entries of an
unflushed log while the damaged peers were cut off, and the lost blocks of one table cost the same marks
as another table's lost index. The fault now reads a key that it has damaged, and in half of the seeds
damages every index.
