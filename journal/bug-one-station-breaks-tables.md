# One station's value broke the answers for all stations

**Found by** an independent tester (a model).

**How it showed.** A reading with 4,097 fields failed every table and Parquet backup. A key of the year 0 made pandas raise. A registry entry of 9.6 MB took 460 MB in
each listing. The number 4e-320 hung the dashboard.

**Cause.** Each consumer had its own limit or none, and a limit failed the whole answer. Serde buffers a flattened struct's unknown members as a tree.
The step of the plot's axis rounded to 0.

**Fix.** A value beyond the [limits](reading-limits.md), or beyond its station's half of the columns, is a row in `$text`. That replaces the mirror's fallback
to a file without columns. A key of the year 0 is no reading's, and an entry has at most 4 KiB. The axis has a smallest step.

**Other forms.** Many narrow readings with new fields did the same, also in the columns that Python reads and in statistics. 16 MiB of quotation marks
doubled in CSV, beyond the limit of a table, so such text is now in base64.

**What remains.** A station within the limits still widens every row of a table by up to 2,048 nulls, and two such stations can use all columns. Later
stations' new fields are then in `$text`. CSV and Arrow need a cell for each null, so only fewer columns help. A quota that shrinks with the number of rows would move ordinary readings of a long
table to `$text` without an error, and a fixed lower one only moves the limit. So the 400 stays, and names the formats that work.

**Tests.** `large_readings`, `readings_without_room_for_columns_are_exported_and_restored`, `registry::long_value_is_no_entry` and
`test_value_at_the_limit_of_floats_is_plotted`.
