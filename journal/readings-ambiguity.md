# Readings that were misread without a message

Files in the forms of weather services, loggers, R and spreadsheets showed values that were stored wrongly with exit
code 0. Each rule below was assessed on small constructed files, which are model-labelled. None was tried on an archive.

## Time zones

`--time-zone UTC+1` went to a POSIX parser, where it means one hour west. An offset is now parsed with the grammar of
offsets in times. `Etc/GMT+1` and `EST5` are refused: either reading surprises some of those who type them.

| Option for `Date/Time (LST)` with a named zone | Assessment |
| --- | --- |
| Use the zone's standard offset | LST is also local solar time, and zones change their standard offset. |
| The database's daylight saving flag | Europe/Dublin has it in winter. |
| Refuse a row whose offset is not the smaller of January's and July's, and name that offset | Chosen. A winter file needs no second run. |

An abbreviation is checked against the flag, and never replaces it: `CST` has four offsets, and people write `CET` in July.

`13/01/27` still needs `--date-order`. I considered dropping year-month-day for slashes in a European zone. A logger that
writes `27/01/08` would then be stored 19 years early, and nothing in a file of one day tells the two apart.

## Sentinels

| Option | Assessment |
| --- | --- |
| A longer list of missing numbers | Drops the pressure 999.9, the signal level -99 and the visibility 9999. |
| Refuse every listed number | Refuses almost every year of pressures. |
| Refuse a listed number that is far outside its column | Chosen. It needs each column's minimum and maximum. |

The first version had only the distance rule. One unlisted code, -6666, then widened the range and hid -8888. So listed
numbers from -999 down are always refused. The advice names the column for any other number, since `--missing 999.9`
for a gust would also drop pressures. An export only gets a warning, because a restore must not need decisions.

## A comma before a quality code

`+0096,1` is 9.6 °C with code 1 in NOAA's ISD. No cell decides that: `0998,5` is a padded pressure. The column does, by
its fixed width and its padding, and an unpadded column such as `10132,1` follows its padded neighbours or the
separator. The warning names no flag, because the old message's flag was what produced 96.1.

## Aligned columns

| Option | Assessment |
| --- | --- |
| Split at every space | The old `--separator ' '`: values changed column with their width. |
| Split at runs of spaces | A blank cell shifts the rest of its row. |
| Fixed widths from the header | Fails for R and `awk`, which do not pad. |
| Runs of spaces, and positions only for a row with too few words | Chosen. A row that positions do not explain is rejected. |

With `--columns`, the line `2027-01-10  1,5  2,5` was first split at its commas, as `2027-01-10  1` is a valid time. A cell
with two integers now counts against the comma. A row with a blank cell also matched a header in which two close names
were taken for one, so spacings are ranked by the rows that are too wide for them. Still open: a row with both a blank cell and a name of two words has
the expected width, and only gets the warning about text among numbers.

## Text among numbers

One `8s` made a Parquet column strings, with the maximum `'9'`. Dropping the text loses data, and renaming the field at
import does not help stored readings. So a table has one column for each type of a field. That also deleted the code that
decoded finished chunks to encode them again as text. The split made `045` beside `180` worse, as the column would
silently lack the padded directions, so those are now numbers if their column has a plain one.

## A row for each variable

The first row of a key was stored and the others rejected. Pivoting needs to know which other columns belong to the
variable (unit, flag) and which to the reading, which is a guess. The import refuses instead, after one more pass over
the sorted rows. Names of columns alone would miss `channel`, and the share of conflicts alone would miss a rare
variable, so either suffices.

## Consoles

The HTTP library answers a request target without `/` with an empty 400, before any handler. The listener therefore reads
the first request's head, repairs its target, and closes such a connection after one response.

## Libraries

`lzma-rust2` enabled a feature of `sha2` that rebuilt the network stack, so xz uses `liblzma`. The unit of a Parquet
duration exists only in Arrow's schema; `polars-arrow-format` reads that without the array crates of `arrow-ipc`.

## Cost

`dorado import --dry-run` of a million clean rows with 11 fields, in the dev profile, on 32 cores with a load of 40 from
other jobs. The builds ran alternately, and the figures are user CPU seconds.

| Build | Before these rules | With them |
| --- | --- | --- |
| The rules as first written, and no search for conflicts in sorted input | 5.03, 5.05, 4.62 | 6.15, 6.14, 6.27 |
| A plain number is tried before any other rule | 5.16, 4.84, 5.29, 3.75 | 5.31, 4.52, 5.46, 4.89 |

I expected the second pass over the sorted rows to be the cost. The profile instead showed the checks of every cell, and
about 3% for the ranges of the columns.
