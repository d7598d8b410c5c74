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

## A first run

One run of a debug build with 14 peers on loopback, at a load average of 190 on 32 cores, so the times are only leads. 40,000 stations had 20 readings each, and a quarter lay within 2° of the pole.
Each region equalled a calculation with chord lengths in Python.

| Python call | Stations | Time |
| --- | --- | --- |
| Within 50 km, the first call of its process | 1 | 1.2 s |
| Within 50 km | 1 | 0.04 s |
| Within 500 km, across the date line | 58 | 0.43 s |
| Within 50 km of 88.5°N 179.9°E | 352 | 0.88 s |
| Within 50 km, across the pole | 2,270 | 3.0 s |
| The latest reading of all | 40,000 | 84 s |
| The list of all | 40,000 | 55 s |

The last two miss their targets of 10 s and 2 s by far. Each station costs two or more scans of ten holders. Longer steps of the skip scan would help only stations with few readings, so
that was not built. The fix is a page in which each holder skips from station to station itself. It needs a rule for holders whose last entries differ, or are tombstones.
