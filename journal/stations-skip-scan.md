# Listing stations, and periods of every station

## Problem

The skip scan took one sequential step for each station. At 80 ms that is 53 minutes for 40,000 stations.
Retention across all stations needs the same list.

## Options

| Option | Result |
| --- | --- |
| Walk each range on its own | Not built. Finding the ranges is sequential too, and a 64 MB range has only 2 or 3 stations once they have a year of readings. |
| Cut the key space at fixed bounds | Not built. Names such as `station-000001` would all fall into one interval. |
| Split the rest of an interval at each step, at the end of the shortest prefix of the name just found | Chosen. It needs no knowledge of the names or the ranges, and a step adds at most one empty interval. |

The lowest intervals run first, 64 at once, and none begins beyond the page's last station.

Simulated, for 4,000 stations at 60 to 100 ms a scan, without the scans for their last keys
(`cargo test -p dorado-http --lib steps_overlap -- --nocapture`). Sequential steps would take 320 s.

| Names | Scans | Duration |
| --- | --- | --- |
| `1` to `3999` | 5,973 | 14.6 s |
| `station-000001` | 5,279 | 14.9 s |
| 16 random hexadecimal digits | 8,794 | 16.5 s |

The last keys add one scan for each station, 64 at once, which by calculation is 5 s more. So 40,000 stations
should take about 200 s. That was not measured, as the machine had no way to delay packets.

On loopback, with 10,001 stations, 20 peers and a load average of 150 on 32 cores, `dorado stations` took 14.7, 14.4
and 14.6 s before (release build), and 8.7, 9.6 and 6.5 s after (dev build), in alternation and with equal output.

What remains: a page starts again from one interval, so each 1,000 stations cost about 45 sequential steps.

## A period of every station

One scan of all keys with a filter would read the whole store to delete a day. The client instead lists the stations
and scans each period. It reads 32 ahead into memory, up to 2 MiB each. A larger period is dropped and scanned again
when it is next, because a peer closes a response that is not read, and only a summary names what a scan skipped.

The bounds `NAME/0` to `NAME/TIME` also contain keys such as `config/1` and `8812/1799334000`. `delete-range --station
8812 --before 2020-01-01` removed the second, whose Unix time is in 2027. A deletion by time now checks each key.
