# A comment with an open quote dropped the rest of the file

**Found by** an independent tester (a model). 9 of 10 rows were in no count, with exit code 0. A comment that NUL bytes
had cut off lost the row after it.

**Cause.** A comment was recognized after quotes had been parsed, and skipped before the checks for contained rows and
NUL bytes.

**Fix.** The parser gets one line at a time, and a closing quote if it asks for more within a comment. Removing the
quotes of comment lines would have broken a header that starts with `#`. Both checks now come first, which also covers
prose with an open quote, and each swallowed line is rejected and counted.

**Cost.** One more copy of each line.

**Test.** `comment_ends_with_its_line` and `each_line_after_an_open_quote_is_rejected` in
`crates/dorado-tables/tests/files/`. It failed before the fix.
