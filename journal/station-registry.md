# The station registry

## The problem

Stations had no coordinates, so "within 50 km" could not be asked. The answer has to be right while updates race or are interrupted, and batches are not atomic.

## Where it is stored

| Option | Verdict |
| --- | --- |
| `8812/meta`, among the station's keys | Not built. A station's credential could write it unchanged, but it would appear in that station's tables, and reading all entries would be a skip scan. |
| Keys that scans hide | Not built. Every backup would need a flag, and a scan would omit a key that a put has acknowledged. |
| Ordinary keys under `/.registry/` | Chosen. No station has a key that starts with `/`. Exports, import and repair need no change, and holders check the station in the key. |

## The index

| Option | Verdict |
| --- | --- |
| None: scan all entries | Kept for large regions. 40,000 entries are about 4 MB. |
| Z-order or Hilbert cells | Not built. A circle needs up to 4 cells of a suitable level, and the poles need their own case all the same. |
| Rows of one degree, sorted by longitude | Chosen. 50 km is one or two scans, and twice that at the date line. A region that touches a pole takes whole rows. |

An index key could hold a copy of the entry, which would save one get for each candidate. But an interrupted move leaves the old key, and the station would be found at
its old position for ever. So the index only proposes, and the entry decides.

The first plan deleted the old index key unconditionally. A move from A to B that races with a move back then deletes the key that the second one has just written, and the station
vanishes from its region. The delete is therefore conditional on the version that was read before the entry changed. The argument is at the top of `routes/registry/mod.rs`.

## Gaps

A gap in the registry can hide any station. Reporting the registry's own keys as missing would be wrong: Python resumes a question within the missing keys, would find no station there, and
would call the answer complete. So the whole requested interval is reported.
