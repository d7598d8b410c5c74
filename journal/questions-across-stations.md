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

The cost is that statistics still transfer every reading to that peer. A month of 200 stations at 5 minutes is 430 MB, or 35 s at 100 Mbit/s.

## Wrong answers that a gap could cause

A scan's records are right even if it is incomplete. A mean over them is not, and neither is "the latest". Such rows are omitted, and only those, so
one unavailable key does not hide a station's other days. The gaps are known only at the end of a scan, so a station's rows wait until then.
Resuming only the missing keys would compute a mean of a part of a day, so Python reads those stations again.

CSV has no room for a summary, and needs its columns before its first row. It is built in memory, and an incomplete answer is a 503.
