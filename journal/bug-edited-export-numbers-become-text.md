# Values that a spreadsheet had respelled in an export became text

**Found by** an independent tester (a model). `.5`, `−1.5` and `TRUE` in an edited CSV export were stored as text, with the exit code 0.

**Cause.** Such a row still had an export's form, in which they are text.

**Fix.** An export now quotes these spellings, like `NA`. Without quotes they show another program, so the file is converted if that changes no
other row.

**Cost.** An export of 3119c58 with such text needs `--file-kind export`, which rejects those rows. No upload and no CSV import stores them as text.
`"1,013.25"` and `9.6 degC` stay text, because an export writes text exactly so.

**Test.** `value_that_a_spreadsheet_has_respelled_in_an_export_keeps_its_type` failed before the fix.
