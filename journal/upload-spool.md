# The upload spool

## The problem

While a home's link was down for 153 s, WeeWX got 503 three times and gave up, and those readings were gone. In RapidFire mode it sends each
reading once. A refusal also took 4 s, and WeeWX drops the packets that arrive while it waits.

## Options

A first spool is in 6bc2353. It recorded no progress, on the wrong assumption that writing the same bytes to the same key is harmless: its replay
after a restart brings back deleted readings. It would also discard an upload after a conflict, and lets a console's retry race the replay.

| Question | Option | Verdict |
| --- | --- | --- |
| When to write to disk | After the refusal | Not built. A crash during the 4 s of waiting loses the reading. |
| | After 0.5 s | In 6bc2353. It saves the syncs of a quick upload, but a crash loses that upload, and its attempt is sent unrecorded. |
| | On arrival | Chosen. It has one code path, and costs three syncs for each upload: the upload, the attempt and the acknowledgement. Concurrent uploads share them. |
| The form | A file for each upload | Not built. A day of RapidFire would take 140 MB in blocks of 4 KB. |
| | The peer's store | Not built. A full or failed store is one cause of refusals. |
| | A file for each credential | In 6bc2353. One unwritable upload blocks its station, and one damaged record loses the credential of all. |
| | One log with compaction, and its uploads in memory | Chosen. Each upload has its credential. A failed disk leaves the memory. |
| Which errors are retried | A list of temporary ones | In 6bc2353. Each new error discards readings. |
| | All but a list of final ones | Chosen. |

## What cannot be told apart

An attempt records its key, the version of that key's tombstone if it has one, and the lowest counter `w` that the write can take. The replay reads the key:

| The key has | Conclusion | Result |
| --- | --- | --- |
| The reading | It was stored. | Acknowledged |
| Another tombstone | A delete followed the attempt, but perhaps of a competing upload. | Set aside. It was discarded at first, which a reviewer showed to be a loss. |
| No entry, and `purged <= w` | Its delete would have a counter above `w`, and would be visible. | Stored |
| Another value, with a counter up to `w` or a `conditional_counter` below `w` | The attempt is no ancestor of that value. | Stored 1 ms later |
| No entry or another value, otherwise | [None is possible](indistinguishable-executions.md#a-replayed-upload). | Set aside in an importable file |

The first version stored the reading in the last case too, which revived deleted readings. It had rejected a recorded counter, because it recorded each attempt
during the store round: in a full network every upload had one, and the purge after the delete that frees space would have affected them all.
Now the attempt is recorded between the store round and the accept. A refused store round leaves no record, so an outage puts at most the writes in flight in doubt.
The cost is that the record's sync no longer overlaps the holders' syncs. That was not measured.

| Other option | Why not |
| --- | --- |
| Record early, and retract the record after a refused store round | A crash during the 4 s of a refusal still leaves an attempt. |
| Keep tombstones for a stated time | It needs clocks, delays the space of deletes, and a longer outage has the same problem. |
| Keep the hash of each deleted upload | The space of deleted readings would never be freed. |

A spool from a backup lacks its later attempts. Each upload therefore records the store's `flagged_rank`, which a recognized restore changes and a confirmed move keeps.
If it differs after a restart, the upload counts as attempted at all 8 keys with `w = 1`. The replay first waits for the witnesses, which may reveal a snapshot.
A flag of the process would not do: a second restart, or a run without `--uploads`, would clear it.

A tombstone that precedes the first attempt has no time and no hash, so it may be from the delete of this reading, which the console also sent to another
peer, or of a different one. The upload is stored, for the same reason.

An upload with `dateutc=now` has no identity. One that equals the previous upload, within 30 s and without a 200, is taken for its retry. That would merge
the equal readings of a calm night in RapidFire mode, so there the period ends before the next reading is due.

## What the tests changed

- The replay is concurrent, and starts each pass at another entry. So two readings with one time were stored with their milliseconds swapped. An entry now waits
  for the earlier entries of its station and time. A strict order for each station was rejected: one unavailable range would block the station, and a day of
  RapidFire would take 35,000 sequential writes.
- The start of a pass first advanced by one entry, so 10,000 entries in an unavailable range blocked the rest for 10,000 passes. It now advances by the golden ratio.
- If a delete freed an earlier key, a retry wrote there while its last attempt could still take effect at a later one. The last attempt's key now comes first.
- A replay read its key and then wrote it unless it was occupied, which undid a delete between the two. A repeated write now has the base that it read as its
  condition. The condition "no entry" was rejected: it fails for a tombstone that preceded the upload. The test stops the replay between the two steps, by making the spool's new file a pipe.

## Measurements

Real processes of a debug build, on a saturated machine with 32 cores.

WeeWX 5.5.2 ran unmodified in RapidFire mode, with its simulator in real time, against 20 peers. nftables dropped all peer traffic of its peer for 300 s, and
that peer got SIGKILL and was restarted after 150 s. The reference is WeeWX's own list of LOOP packets.

| Build | Readings during the outage | Lost | Duplicates | Time from the link's return until all were stored |
| --- | --- | --- | --- | --- |
| Without the spool | 120 | 118 | 0 | |
| With it | 120 | 0 | 0 | 2 s |

The restart took less than the 2.5 s between two readings. A reading that WeeWX sends while no process listens is lost, as it does not retry.

20,000 refused uploads of 31 fields made a spool of 14 MB, with a peak RSS of 91 MB, and were replayed at 142 a second. Six SIGKILLs interrupted the replay, and after
each some readings with an unrecorded acknowledgement were deleted. None was lost, stored twice or brought back.
