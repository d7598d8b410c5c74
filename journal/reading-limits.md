# The limits of a reading

The store takes any value of 16 MiB, and the export, the columnar scan and the import each had their own idea of a reading's size. The
questions had none. See [how that blocked peers](bug-large-reading-blocks-peer.md) and [broke tables](bug-one-station-breaks-tables.md).

| Decision | Options | Why |
| --- | --- | --- |
| Where | In the decoder, not at the put | Values are opaque to the store, and released networks may already hold such values. |
| 1 MiB | The 16 KiB of an upload | An import already stored rows of up to 1 MiB. |
| 2,048 fields | 1,024 or 4,096 | An upload has up to 512 fields, and its row with three statistics 1,537, which must be a reading too. With 4,096, one reading takes every column of a table. |
| Labels of 512 bytes | | Loggers put serial numbers in headers, and CJK text has 3 bytes for each character. |
| From the year 1 | Changing `split_reading_key` | Retention, the mirror's file names and old backups use the year 0, so only `decode_reading_key` excludes it. |
| Half of the columns for each station, in the order of rows | Columns for the most common fields | That needs two passes, and an export streams. |

The quota is sequential, but an export encodes its blocks on 6 threads. So a worker encodes with all columns, and the caller decodes a block again only if
it has a column that the table lacks. Only a block with a refused reading is encoded twice.
