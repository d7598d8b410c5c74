# Flags missed the text of a field in a Parquet export

**Found by** an independent tester (a model) as a lead, which a developer confirmed on the real program.
`--ignore-column t` and `--missing t=ERR` both kept the value `ERR`.

**Cause.** An export puts it in the column `$text:t`, which the name `t` did not match.

**Fix.** A name also matches its `$text:` and `$boolean:` columns.

**Cost.** None.

**Test.** `flag_applies_to_every_parquet_column_of_a_field` in `crates/dorado-tables/tests/files/`.
