# A restore dropped -9999, renamed labels and turned text into numbers

**Found by** an independent tester (a model). `tempf` came back as `tempf[degF]`, `"12.50"` as 12.5, and a stored -9999
not at all, with exit code 0.

**Cause.** The rules for missing values, units and numbers in strings applied to exports too. CSV also did not record
whether `12.50` is text.

**Fix.** The [reader of exports](bug-backup-not-importable.md) applies none of them. A CSV export quotes text that
spells a number or a boolean, which no other CSV reader notices. The `csv` crate does not report quotes, so that reader
splits its rows itself.

A number that no float has cannot be a Parquet double, and in an earlier CSV export meant text. Naming such keys in a
warning was considered. Putting the stored form in `$text` as well restores them, and took less code.

**Cost.** In a CSV export of an earlier release, text such as `12.50` still returns as a number: the file does not have
the difference.

**Test.** `arbitrary_records_are_restored_byte_for_byte` and `numbers_that_no_float_has_keep_their_digits` in
`crates/dorado-tables/tests/files/`. It failed before the fix.
