# Changed units in a comment were skipped

**Found by** an independent tester (a model). After `#UTC,degF,mph`, values were stored under the header's `degC` and
`m/s`.

**Cause.** A comment could give the units, but was exempt from the check for a second header. So was an aligned row of
units with a blank cell.

**Fix.** Each row without values is compared with the header's rows of units, without comment markers. Another unit is
an error.

**Cost.** Such a file must be split.

**Test.** `changed_unit_row_is_refused_in_the_form_of_a_comment_or_a_note` in `crates/dorado-tables/tests/files/`.
