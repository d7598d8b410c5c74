# Importing and exporting files

All times are from 32 cores that other jobs kept at a load of 50 to 150, so only large differences mean anything.

## Finding two rows with one key in constant memory

| Option | Assessment |
| --- | --- |
| A set of all keys | Memory grows with the file. |
| Check each batch against the store, in file order | Overlaps reading with writing. But in a file of 1,000 stations by time, each row of a batch needs a scan of its own, and an ambiguous date in the last line is found after everything was written. Not built. |
| Sort externally, then merge with a scan of the store | Chosen. Reading, sorting and comparing a million rows takes 3.1 s, beside about 28 s of writes. Peak memory is 36 MB at 1 and at 10 million rows. |

I expected sorted writes to lose with many stations, because they all go to one range at a time. With 1,000 stations on
60 peers the import reached 36,500 rows/s, and batches in file order 16,300 and 33,100. So I built no parallel cursors.
This may change on separate machines, where a range's 14 holders are the limit.

A checkpoint file was the other way to resume. It goes stale when the file or the store changes, whereas comparing with
the store is needed anyway.

## Writing a table whose columns are known only at the end

Taking the columns from the first rows drops a sensor that was added later. Two scans double the time. So each block is
encoded with its own columns during the scan, into a temporary file, and is copied or widened at the end. Parquet column
chunks do not contain their column's name, so they are spliced into the final file without being encoded again.

The first version parsed each reading with `serde_json`. A profile showed most of the time in work on labels: finding
their ends, checking them and comparing their order. `Decoder` matches a reading against the labels of the previous one
instead, and JSON Lines copies the matched bytes. User CPU seconds for a million readings, one run each, with
link-time optimization only in the second:

| Format | `serde_json` | `Decoder` |
| --- | --- | --- |
| `raw`, which decodes nothing | 0.61 | 0.46 |
| `jsonl` | 3.02 | 1.06 |
| `csv` | 3.59 | 1.54 |
| `table` | 3.97 | 1.82 |
| `parquet` | 4.19 | 1.50 |

## What files found

- The `csv` crate reports a record's line before it skips the LF of a CRLF and any empty lines, so every rejected row of a
  Windows file was off by one or more. Line ends are now normalized first.
- 192 automatic respellings of three sample files found that `(1.5)`, `1.5-` and full-width digits silently became text. They
  still do, but a column with both numbers and text now gets a warning with the row. Python's bare `NaN` and CR line ends
  in JSON Lines were rejected, and are now read.
- Choosing the widest row as the header skipped the first of two concatenated tables without a word. The header is now the first
  that a time follows, and a second one is an error.

## The cost to a peer

The binary is also the peer. Parquet was then built without Arrow, Brotli and LZ4. The file formats still grew it from 13.5 to
18.2 MB. I had assumed that code which never runs is not resident. It is: the kernel maps the cached pages around each fault.
Anonymous memory stayed at 1.7 MB. Resident MiB of an idle peer of 20, for a binary that was just copied, which is the
worst case that I found:

| Build | Resident | Clean build, CPU seconds |
| --- | --- | --- |
| Before the file formats | 12.8 to 13.0 | |
| With them | 14.6 to 14.8 (13.3 to 13.6 from a cold cache) | 681 |
| `opt-level = "s"` for Parquet, Zstandard, clap and utoipa | 14.6 to 14.7 | |
| 1 codegen unit for dependencies, 4 for the workspace | 13.8 to 14.1 | 581 |
| `opt-level = "s"` as above, and 1 codegen unit | 12.9 to 13.1 | 524 |

The release profile now has 1 codegen unit. That needs less CPU, but with many cores the build takes longer: 234 s
against 68 s in these runs.

## Not solved

`dorado stations` finds each station with a scan that depends on the last one: 1,003 stations took 2.8 s on one machine,
and each takes a round trip on a real network. A scan also passes over tombstones until they are purged, so the list
took 13 s directly after a million keys were deleted.

## Files that were imported wrongly

An audit with files that the importer was not written for found these. All but the last two exited with 0.

| File | Result before | Now |
| --- | --- | --- |
| Two concatenated files, the first with an empty row below its header | The second header was chosen, and the rows above it were skipped as a title | The first equal header is chosen, and a data row above a header is rejected |
| An unmatched quote in two adjacent rows | One row with the first's time and the second's values | Rejected |
| `Date;Heure`, `Date UTC,Time UTC` | Readings at midnight | An error that names `--time-column` |
| The hour `15.5` | 15:05 | An error |
| `--repeated-hour file-order`, newest row first | Readings in the wrong one of the two hours | An error, and the order is followed for each station |
| `--missing -999` and the cell `-999.0` | Stored as a measurement | Missing |
| Unpadded `HHMM`: `15`, `130` | `15` was stored at 15:00, and `130` rejected | An error before any write |
| An export with a field named `date` | Every row rejected | The first row shows that `time` is the whole time |

## A point with two meanings

A second audit found that `48.137` in a file with decimal commas was stored as 48137, and that the decimal hour `15.25` was
stored as 15:25. Both came from evidence of the wrong scope: the whole file for the first, and one cell for the second. Now
the column decides, in one more pass that only such files need. The options were assessed on test files, and not timed.

| Option | Assessment |
| --- | --- |
| A column that always has three digits after a point has decimals | Wrong for a whole-number pressure that stays above `1.000`. |
| Always an error | Refuses the usual pressure column of `998,5` and `1.013,2`. |
| Any integer in the column proves thousands | Wrong for a column with `0` or `999` as its missing value. |
| An integer from 100 to 998 proves thousands, with a warning | Used at first. A spreadsheet writes `120.000` as `120`, so `48.137` beside it was stored as 48137. A column of `998` and `1.013` now needs the flag. |
| Evidence in the column, or a coordinate's header, or else an error | Chosen. It needed a flag for one column, as no mark for the file reads both `48.137` and `1.013,2`. |
| A column named `hour` is decimal | Loggers write HH.MM under the same header. |
| One fraction of `.60` or more proves decimal hours | One typing error would move every row. A quarter of the fractions is required. |
| No fraction of `.60` or more proves HH.MM | Wrong for hourly rows at `.25`. The minutes must be periodic modulo 60 instead. |

## A measurement that seemed to hang

`measure.py import` printed nothing within 80 s. It writes three million rows, not one: two baselines come first. It also
spent 54 s of CPU on generating them, and now spends 12. The import itself took 33 s, with 4.3 s of its own CPU and 300 s of
the peers', at a constant rate. A profile of the holders showed the memtable and the allocator, as for any batch.
