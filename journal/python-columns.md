# Python scans: columns from the peer

## The problem

A scan through Python may take at most twice the raw HTTP scan. The peer delivers a 250 B reading in about
2 µs, and `json.loads` alone takes longer than that. So any design with Python code per record was likely to miss.

## Options

One station of 300,000 readings with 11 fields, 20 peers on one machine with a load average of 60 to 110. Times
are microseconds per reading: medians of 6 alternating runs, or 3 for the rows that parse in Python. CPU is that of
the process, so it is less noisy than the wall time.

| Records | Wall | Worst | Peer CPU | Client CPU | Wall / curl |
| --- | --- | --- | --- | --- | --- |
| curl, frames (two builds) | 2.46, 2.75 | 3.31 | 1.93, 2.13 | | 1 |
| JSON lines in Python | 11.0 | 12.5 | 2.43 | 10.2 | 4.2 |
| Frames in Python | 5.8 | 8.2 | 2.22 | 4.9 | 2.2 |
| Columns, zipped into tuples by C iterators (kept) | 2.49, 2.68 | 3.64 | 2.07, 2.10 | 0.7 | 1.0 |

| Readings as a DataFrame | Wall | Worst | Peer CPU above curl's | Client CPU | Wall / curl |
| --- | --- | --- | --- | --- | --- |
| Frames, `json.loads` and `DataFrame` | 18.0 | 19.6 | | 17.3 | 6.9 |
| Columns, built on the export's `Decoder` | 4.06 | 4.96 | 1.28 | 0.84 | 1.65 |
| Columns, parsed directly (kept) | 3.57 | 4.82 | 0.47 | 0.92 | 1.30 |

The direct parser (da1a731) and the export's `Decoder` were written at the same time, and both match known labels.
I replaced mine with the shared one (e12d7fe), expecting no difference, and put it back (d53b118). The shared one
allocates a vector per reading, returns numbers as text that is parsed again, and needs a second comparison of each
label to find its column. I did not measure those three apart. The export hides that cost on six threads, but a peer
has one, and every gain in the raw scan shrinks the margin. The price is a second matcher. A property test compares
it with `Reading::decode`, which stays the definition.

## Not built

- **Arrow IPC.** A stream has one schema, but a later reading may bring a new field, and the summary needs a place.
  It would take one IPC stream per block inside our frames, and the Arrow crates in every peer. Arrow's memory layout
  alone is 150 lines.
- **A native extension.** It would parse on the researcher's cores and share the export's code, but needs a wheel per
  platform and Rust for an install from git.

## Resuming

A stream that breaks after 90% looks as if only the last 10% were missing. That is wrong: the peer continues past an
unreadable interval and names it only in the summary. So the whole interval is missing.

I planned to page with `limit`, so that a break loses only one page. But a scan with a limit does not read ahead across
ranges, so every scan would pay for the rare break. Instead a resumed `Scan` may repeat records, and a resumed table
first drops its rows in the missing intervals. That also covers a missing hash partition, whose key interval contains
delivered records. Sending each missing interval when it is found would let a client keep the part before a break.
