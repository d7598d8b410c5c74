# Sync by differences, and repair by pages

## The problem

A holder that restarted with every entry downloaded them all again: 0.55 bytes for each byte on its disk with
250-byte readings. And a rebuild of such readings moved 17 times the slot's bytes, because a request named each key
and write id to each of 10 holders, and each 25-byte fragment came back in its own frame.

Both readers already have the entries. Pages already have a digest for each segment. So both now give the read
their own page, and nobody lists an entry that it has.

## Options for Sync

| Option | Result |
| --- | --- |
| Compare the range's running digest from the survey, and skip Sync if it is equal | That digest is a 64-bit sum of write ids, meant as a hint. It would have become a safety rule, and one missed write would cost the whole range again. |
| Send the digests of the own segments, as a cached read does | By calculation 13 holders send 21 bytes for every 64 entries, 8% of the disk, and the request uploads as much again. |
| One digest for the whole page, then the segments' digests from the holders that differ, then the differing segments from one of them | Kept. |

The quorum rule is untouched. "My page has your digest" is an answer like any other, and the reader substitutes its
own page for it. The answer has no page at all, and not an empty one, so that a reader without a page cannot take it
for "no entries".

A holder that may not stand in still discards its entries first, and so copies everything.

## Measured

In the simulator, with 4,000 readings of 250 bytes in one range, so 100 kB in a slot. Bytes sent and received by
the holder, without control messages (`scenarios/return_cost.rs`):

| | Before | Now |
| --- | --- | --- |
| Restart | 139 kB | Under 10 kB |
| Rebuild on an empty disk, with Sync | 1,743 kB | Under 1,300 kB |

A real idle peer among 20, with 5.5 MB on disk, received 0.02 bytes for each of them in the 10 s after its restart.

## What is left

- Holders that rebuild jointly divide the values by write id, so their rows are not adjacent, and they still name
  their keys. That is the common case in a storm. Dividing by segments would fix it.
- A start still reads every row to compute the ranges' totals.
- After 16 peers have stayed away the return grace is zero, and a restart of half a second then cost 3 of 16 slots.
  A minimum wait for a lone failure outside a storm would end that. It lengthens every lone repair by the failure
  timeout, and its effect on losses has not been measured.

## A trap

A page of values counted as client traffic, so a rebuild could have made its range look hot and split. A request
that names no reader is no longer counted.
