# Questions across stations

## The problem

A question about several stations was a loop in the client. It took a round trip or more for each station, and stations that use different protocols
or units gave columns that could not be compared. The command line had its own concurrent loop, and Python had none.

## Where the logic runs

| Option | Verdict |
| --- | --- |
| In each client | Not built. It would exist in Rust and in Python, and `curl` would have nothing. |
| At the holders | Impossible. A holder has a fourteenth of each value. |
| At the peer that is asked | Chosen. Its answer is a stream of records in the stored form of a reading, so the frames, columns and exporters of scans carry it unchanged. |

The cost is that statistics still transfer every reading to that peer. By calculation, a month of 200 stations at 5 minutes is 430 MB, or 35 s at 100 Mbit/s.

## Wrong answers that a gap could cause

A scan's records are right even if it is incomplete. A mean over them is not, and neither is "the latest". Such rows are omitted, and only those, so
one unavailable key does not hide a station's other days. The gaps are known only at the end of a scan, so the rows wait until then.
Resuming only the missing keys would compute a mean of a part of a day, so Python reads those stations again.

Bounds between two milliseconds are rounded up in `Period`, which the command line shares. The first version, in 6bc2353, truncated them, as in
[bug-time-bound-truncated](bug-time-bound-truncated.md).

## CSV, Arrow and Parquet

They have no room for a summary, and need their columns before their first row.

| Option | Verdict |
| --- | --- |
| Spool to a temporary file, and stream the result | Not built. It needs no small limit, but the file lies outside the storage limit. Also, HTTP/1.0 cannot tell a stream that was cut off from one that ended. |
| Build the table in memory | Chosen. An incomplete answer is a 503, and the response has a `Content-Length`. |

A closed loss and an expiry leave a scan complete, and are only named in its summary. The first version dropped that silently. It is now a 409, which a retry cannot cure, so `allow_losses` accepts it.

The first version limited only the readings, to 32 MiB. Rows with different fields make CSV far longer than that, so the output has the limit too.

Arrow shares the columns of Parquet. Its messages come from `polars-arrow-format`, which import already uses. The `arrow` crates were not tried: they would
lengthen every build for four column types.

## Memory

The first version ran 24 scans outside every budget. A request's account stops counting at 80 MiB, so charging the scans to it is not enough.

| Option | Verdict |
| --- | --- |
| One account for each station | Not built. It counts exactly, but later stations could take the memory that the first one needs, and the answer would be incomplete on an idle peer. |
| One account, and further stations only as read-ahead | Chosen. A station starts beside others only while under a quarter of the budget is in use. So questions slow down before they take memory from scans. |

A station counts one page of 2.5 MB besides its scan's reservation. By calculation, the default budget then sustains 6 to 8 stations at once, and 24 only for
the latest readings. Stations whose readings have several MB each can still exceed the 80 MiB.

Statistics held all rows of a station until its scan ended, which is 87,600 rows for 10 years by hour. They are now computed in scans of 10,000 readings.

## A first run

One run of a debug build with 14 peers on loopback, on a busy machine, so the times are only leads. 200 stations had 30 days of hourly readings in Fahrenheit.

| Python call | Time | Result |
| --- | --- | --- |
| Daily means in Celsius | 1.3 s | All 6,000 within 1e-6 of a calculation in Python |
| The same, 8 at once | 6.6 s | All complete and equal |
| The latest readings | 0.16 s | 200 rows |
| All readings | 0.65 s | 144,000 rows. They exceed the limit of CSV, and one field of them does not. |

Nothing has been measured on `home` links.

## What stays in the clients

`scan` and `delete-range` with a time and no station still loop over the stations, because `delete-range` reports its progress and its gaps from that loop.
Python sends a long list of stations in several requests, because the peer and proxies limit the length of a URL.
