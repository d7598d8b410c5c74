# The mirror

## The problem

A nightly export of the last day misses late readings, corrections and deletes. A full one moves the whole store. And a copy that simply follows the network
would delete the last copy of a row after a loss.

## Finding what has changed

The costs are for readings of 250 B, by calculation except for the last row.

| Option | Verdict |
| --- | --- |
| A log of changes | Not built. There is no order across ranges, and tombstones are purged. |
| Hash a scan of keys and versions | Kept for holders that disagree. The entries still cross the network, at about 40 B each. |
| Every holder sends the digests of its segments | Not built. That is 3 to 4 B for each key, which with three changed chunks is at the target of 2%. |
| One holder sends them, and nine confirm one digest of the page | Chosen. Sync's `known_page` already does that, so the wire format is unchanged. 0.73 B for each key. |

Ten synced holders with equal pages at one epoch are a read quorum, so a scan would return exactly those entries.

## Chunks, not files

One digest for each file was the first plan. It needs the list of stations at each run, and with many small stations the requests alone exceed 2%. Chunks cover the whole key
space instead, so a new station is a changed chunk. Three changed chunks of 10,000 keys would be 3% of a million, so a chunk has 2,048.

The digest is read before and after the scan. With only the first, a row that was written during the scan, then deleted and purged, would stay for ever.

One run of a debug build with 14 peers on loopback, on an overloaded machine, so the times are only leads. 100 stations had 10,000 synthetic readings each. The bytes are the sum of
`foreground_sent_bytes`.

| Run | Rows fetched | Bytes | Time |
| --- | --- | --- | --- |
| First | 1,000,000 | 226.9 MB | 32 s |
| No change | 0 | 0.73 MB | 0.8 s |
| A late reading, a correction and a delete | 6,144 | 2.36 MB, or 1.04% | 2.7 s |
| `dorado scan` to Parquet | 1,000,000 | 231.0 MB | 3.6 s |

DuckDB found no difference between the last two. The first run is slow because each chunk's end is known only from the previous digest, and because it syncs each file.

## What must not be removed

| Option | Verdict |
| --- | --- |
| Never remove a row inside a closed loss | Not built. A loss stays on its range, so deletes would never reach the mirror again. |
| Ask for a tombstone before each removal | Not built. Most are purged by the next night. |
| Keep each row's version, and refuse a lower one | Not built. A backup that is imported after a loss has old values under new versions. |
| Protect a chunk from the first run that sees a new loss until it equals the network again | Chosen. Another network, or an absent state file, counts as a loss of everything. |

An unchanged chunk is never scanned, so it would first learn of an old loss at its next real correction, and keep that out. The digest therefore names the losses too.

## Following

`--follow` polls the last hour. A subscription at the holders would have to survive splits and moves of ranges, and was not built.

## A run during `close-loss` removed the only copy

An independent tester, a model, ran the mirror while `close-loss` was deleting 8,000 unavailable keys, and the next run removed all 8,000 rows with exit code 0.
A chunk with an equal digest had counted as compared with the new loss. But the loss is recorded before its keys are deleted, and a digest covers only entries.
Such a chunk is now fetched. Its unavailable values are then missing, which protects it.

The same tester replaced a file from a snapshot, and the next run deleted its rows that the network lacked. A file with another hash now protects its chunks.
The first version of that rule also protected the files of a killed run, so that 486 of 4,465 keys stayed wrong. `mirror.pending` now lists a run's hashes before it writes the files.

A scan reports one expiry time, the latest of its stations. The mirror could read each station's period, but a period may have been lengthened since the expiry, and a wrong guess would remove the only copy.
So it keeps such rows, which is a known issue.

## One expiry time for a whole chunk

The known issue above was wider than its test. With one station on a short period, an independent tester's run kept 74 deleted rows of other stations, with exit code 0.

| Option | Verdict |
| --- | --- |
| Read each station's period from the policy | Not built, for the reason above. |
| List the cutoffs in the summary of a scan | Not built. A scan of all keys would list a step for each range. |
| Return them with the digest | Not built. A digest may end before its chunk, and its fallback is a scan. |
| Scan the keys of each station that has a file from before the chunk's expiry time | Chosen. It needs no change of the peer. A cutoff never decreases, so the later scan gives no lower time than the first. |

`/v1/readings` had the opposite error. A station whose readings had all expired was not listed, so a question about all stations named no expiry. The listing now reports it.

## `unavailable clear` removed the only copy

The tombstone of a cleared key looked like a delete. It has the next write id after the value's, but a purge removes that evidence before the next night.
A clear now first records a closed loss of its one key, as `close-loss` does for an interval.

- A record of the whole range would need fewer epochs. But a table that overlaps a closed loss needs `allow_losses`, so every station of the range would pay for one key.
- Holders unite the requests of one epoch, so concurrent clears share their epochs.
- The mirror knows a loss by its time. If the range has a record with a future date, the new one is dated a second after it.

A search by region had a related gap: it read each entry with a get, which names no closed loss. An absent entry is now scanned.

## One station stopped the whole mirror

A month of one station with over 4,096 different fields ended every run with an error, so no later key was copied. Any station's credential can write that.
Such a file now has each value in the column `$text`. Skipping the file was rejected, because those readings would have no backup.
