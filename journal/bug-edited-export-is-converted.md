# One edited row changed how all others of an export were restored

**Found by** an independent tester (a model). After a row with the time `16:00Z` was added to a CSV export, the other
rows got units, lost -9999 and had text turned into numbers, with exit code 0. A comment above the header, an empty row
and a `null` in JSON Lines did the same.

**Cause.** The first row in another form made the whole file an ordinary one.

**Fix.** A file with rows in both forms is read in both ways. If each row in an export's form gives the same record, the
difference does not matter, and the file is imported. Otherwise nothing is written until `--file-kind` decides.

Deciding for each row was rejected: a logger's file with one `NA` would then store -9999 in its other rows, and have two
labels for one column.

**What has no fix.** A logger can write the same bytes as `dorado scan` writes for a stored -9999. One file must be
converted and the other restored, and an export is promised to need no flag. `--file-kind other` converts it.
[Marks in the export](import-literal-marks.md) later made a refusal possible.

**Cost.** Such a file takes one or two more passes, and 8 bytes of memory for each line. Any other JSON Lines file, and a
CSV file with an export's header, takes one more pass.

**Test.** `edited_row_of_a_text_export_does_not_change_the_others` in `crates/dorado-tables/tests/files/`.
