# The limits of a reading

The store takes any value of 16 MiB, and the export, the columnar scan and the import each had their own idea of a reading's size. The
questions had none. See [how that blocked peers](bug-large-reading-blocks-peer.md) and [broke tables](bug-one-station-breaks-tables.md).

| Decision | Options | Why |
| --- | --- | --- |
| Where | In the decoder, not at the put | Values are opaque to the store, and released networks may already hold such values. |
| 1 MiB | The 16 KiB of an upload | An import already stored rows of up to 1 MiB. |
| 2,048 fields | 1,024 or 4,096 | An upload has up to 512 fields. With 4,096, one reading takes every column of a table. |
| Labels of 512 bytes | | Loggers put serial numbers in headers, and CJK text has 3 bytes for each character. |
| From the year 1 | Changing `split_reading_key` | Retention, the mirror's file names and old backups use the year 0, so only `decode_reading_key` excludes it. |
| Half of the columns for each station, in the order of rows | Columns for the most common fields | That needs two passes, and an export streams. |

The quota is sequential, but an export encodes its blocks on 6 threads. So a worker encodes with all columns, and the caller decodes a block again only if
it has a column that the table lacks. Only a block with a refused reading is encoded twice.

**A regression.** Rows of statistics are in the stored form too, and the first version decoded them with the limits of a reading. An independent tester (a model) found that
683 fields with three statistics, or a label of 508 bytes, then gave a row in `$text`. They now have limits that follow from those of a reading, `RowLimits::STATISTICS`.
A station's 4,096 columns are what a whole table had before. `statistics_of_a_valid_reading_have_their_own_limits` shows it.
