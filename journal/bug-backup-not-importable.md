# Ordinary field names made a backup refuse to import

**Found by** an independent tester (a model). Fields named `date`, `time` and `epoch`, `tempf` with and without a unit,
or a first key that is no reading gave 0 restored readings. The station `#4` lost its rows as comments, with exit code
0.

**Cause.** An export went through the code that guesses at foreign files. It was recognized from its first row, after
the columns had been guessed, and each guess had to remember to exempt it.

**Fix.** `import/restore/` is a separate reader that infers nothing, and is chosen first. It also restores `$key`,
`$text` and `$base64`, and has no limit of 1 MiB or 4,096 labels.

A marker in text exports would make recognition certain, but earlier exports lack it, and a comment line or a column
would break programs that read them. So text is an export if all its intact rows have that form. A cut-off row does not
count against that, or a truncated backup would be guessed at again.

The property test found what I had missed: text with a NUL byte was written without quotes, and looked like a damaged
log.

**Cost.** A text export is read twice. A foreign file in exactly the form of an export is restored verbatim. The last
row of a CSV export needs its line break.

**Test.** `arbitrary_records_are_restored_byte_for_byte` and `limits_of_other_files_do_not_apply` in
`crates/dorado-tables/tests/files/`. It failed before the fix.

**What a further tester (a model) found.** One repeated header, comment or short row sent a whole text export back to
the guesses. Such lines are now skipped or rejected. In the other direction, a logger's file in that form ignored
`--decimal-mark` and stored `NA`. Both now show that it is no export, and an export quotes `NA`. A valid row
that was edited out of that form is [another bug](bug-edited-export-is-converted.md).
