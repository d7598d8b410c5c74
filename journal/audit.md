# Audit

## Problem

The project's tests share its client library and its reading of the promises. This audit checked the
[guarantees](../docs/design/guarantees.md) and the public interface with a separate client and checker, written
in Python from the documents. The scripts are not in the repository.

## Method

**Load.** 24 clients send puts, deletes, batches, gets and scans through random peers of a 19-peer cluster
with `--range-size 2MB`. Values have 0 B to 6 MB, including 40,949 to 40,951 B. Scans are forward, reverse,
limited, keys-only and paged, as JSON lines and as frames. Whole prefixes are filled and deleted in turn.
Capped runs add `--upload-limit 20Mbit`, and have values up to 2.5 MB.

**Faults within the budget**, in random order and aimed at the holders of one busy range: kill 4, SIGTERM 3,
pause 2 to 5, kill all, kill all twice, keep only 11, and `leave`. After a finished repair also: empty 2,
restore 2 old disks (alone, or during a restart of all), and replace 2. Then one scan must read every key.

**Faults beyond it:** a restart of all with 3 old disks, 2 emptied and 3 absent; then 7 emptied at once;
then all but 3 emptied.

**Checker.** For each key, a read must not be older, and a write must be newer, than every version that an
operation had revealed before it began. A value must be that of the write with its version. A scan is a read
of every key that it covers outside `missing`. An absence needs a delete that explains it. No write may be
acknowledged with more fragments than there were running peers. The checker rejects 10 constructed faulty
histories, and reported the stale read of a real cluster whose 14 disks were all rolled back.

## Counts

| Seed | Mode | Faults within the budget | Acknowledged writes | Gets with 200 or 404 | Complete scans | Other scans | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | plain | 11 | 17,431 | 4,833 | 7,172 | 109 | 0 |
| 2 | capped | 9 | 25,520 | 5,642 | 6,864 | 115 | 0 |
| 5 | capped | 10 | 24,621 | 6,665 | 6,516 | 147 | 0 |
| 11 | plain | 11 | 34,992 | 8,328 | 12,246 | 104 | 0 |
| 12 | capped | 10 | 27,076 | 6,595 | 6,732 | 108 | 0 |

Seeds 11 and 12 ran after the fixes below. In all, 2.5 million values and 3.1 million absences were checked.
Only a delete with an unknown outcome explained 22 of those absences. None of 152 writes sent while only
11 peers ran was acknowledged. Capped runs skipped 4 faults because repair was unfinished after 20 s.

Two more runs (seeds 21 and 22) on a heavily loaded machine had 17,421 acknowledged writes and no violation.

About 100 scripted checks cover the interface: status codes, fields, exit codes, limits, bad input,
`cluster.json`, restarts through `command`, timeouts, 16 MiB over a slow link, paging, rescanning `missing`
intervals, a declared loss, and the README's `dorado` commands. In a separate run at 4 Mbit/s, 140 scans
during overwrites and kills had no violation. Peers that held no slot sent 11% of what they received, against
0.14% without an effective limit, so readers did serve their caches.

## Findings

None broke one of the four promises.

| Finding | Measured | State |
| --- | --- | --- |
| Reads that shared a slow downlink timed out, because a reply queued behind another counted as no progress. | At 8 Mbit/s, 2 of 6 gets of 1.5 MB got a 503, and a scan of 12 MB received 26.6 MB. | Fixed: 8 of 8 succeed, and the scan receives 10.9 MB. |
| A scan waited a quarter of its timeout for each further unreadable range. | 7.1 s for 47 ranges with `timeout_ms=500` | Fixed: 1.3 s for 42 ranges |
| An epoch change restarts a large read from its beginning. | A get of 16 MiB at 20 Mbit/s received 45.4 MB in 18.7 s while its range went from epoch 1 to 4, against 15.1 MB in 6.2 s. | Fixed: see [transfers across epochs](protocol-transfers-across-epochs.md). |

## Not covered

Power loss and missing syncs, partitions, corruption, zones, and more than 20 peers. All traffic was on
loopback. Values were compared by length and CRC-32.

## Second audit

Another model wrote a new client and checker from the documents, with the same kinds of load and faults,
and added aimed checks. Its checker rejects 23 constructed faulty histories, and reports the stale read
and the omission of a real cluster whose 14 disks were all rolled back. It found no violation, and three
defects:

| Finding | Before | After |
| --- | --- | --- |
| Abandoned fragments of one key [grew without bound](protocol-rows-and-garbage.md) while a holder kept restarting. | 8 to 59 in 21 s | 10 to 28 |
| A slow read [repeated its transfer](protocol-transfers-across-epochs.md) if a replying holder restarted. | 1.92 times the bytes | 1.12 |
| `unavailable clear` handled one key at a time. | 27 keys in 10 s | 100 in 2.6 s |

I first ran 128 of those requests at once. The review showed that they then time out on a slow link, so
that `unavailable list` names readable keys. Both commands use 16, and list about 24 keys a second.

The whole audit was repeated at 5f85a8f, and passed with no violation and no finding: 26,490 acknowledged
writes, 6,296 complete scans, 237,000 values and 61,000 absences checked. None of 78 writes sent while
fewer than 12 peers ran was acknowledged. It does not cover power loss, partitions or corruption.
