# Scans that waited for the syncs of appends

## Problem

Among 1,000 processes on one disk, a write took 392 ms at the median, nearly all of it in two syncs. The slowest 1% of the scans spent 460 of their 524 ms waiting for the holders' responses.
A holder answers only once every entry in its page is durable, so a scan of a station with an append in progress waited for the slowest of 10 such syncs.

## Options

| Option | Verdict |
| --- | --- |
| Answer at once with the entry | Wrong. A power cut could lose an entry that a reader has returned as chosen. |
| The holder leaves a key out while its first entry is not durable. | Chosen. No answer has shown that entry, so the execution equals one in which the read overtook the accept. The protocol does not change. |
| The same for overwrites | The holder would have to keep the earlier entry and its fragment. Stations only append. |
| The reader ignores an entry that at most 4 of 10 answers have, because it cannot be chosen. | It gives up the slack by which one intact holder among 10 preserves a write. Not built. |

The equivalence holds only within one state of the region. An accept that a holder took before it adopted a new epoch would have been fenced if it had come later, so a read at the new epoch still waits for it.

## Result

Simulated, with syncs of 0.5 to 1.5 s: a scan that starts just after the accept takes under 0.25 s (`scan_does_not_wait_for_the_sync_of_an_append`).

Among the 1,000 processes, a scan's median and p99 went from 65 and 456 ms (f4e33ca0) to 45 and 288 ms (7f6f7d6f), in one run each. Other changes lie between those commits, so that is not this change's own gain.
The slowest 1% still waited 390 of their 413 ms for responses.

The wait does not vanish. Once the first of the asked holders has synced the entry, the reader must have it chosen, and waits for the ninth. Two seeds of my first test hit that case. So the gain is large
where syncs end together, and small where their times differ widely.
