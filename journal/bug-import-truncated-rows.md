# A truncated 22.5 was stored as 2

**Found by** an independent tester (a model). The file ended inside a quoted cell, or NUL bytes had replaced the start
of a row.

**Cause.** The CSV parser closes a quote at the end of the file. NUL bytes at the start of a line were removed as
padding.

**Fix.** The source of lines tells whether the parser read past the end. A row after NUL bytes is accepted only if its
first cell is a whole time, or equals that of the row before.

**Cost.** After a power cut, the first row of a log that starts with a measurement or a record number is rejected.

**Test.** `truncated_number_is_rejected` in `crates/dorado-tables/tests/files/`. It failed before the fix.

**In an export.** A further tester (a model) found that the reader of exports rejected a whole row after NUL bytes, and
counted it as one with the row that they had cut off. It now splits the line there, if a JSON row or a row of the previous
station follows. It also counts each line that an unmatched quote has joined. The test is
`whole_row_after_nul_bytes_is_restored`.
