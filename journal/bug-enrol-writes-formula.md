# `enrol` wrote a formula into the file of codes

**Found by** an independent tester (a model). A spreadsheet that splits at semicolons or tabs got the cell `=A3&A4` from the name `Ann;=A3&A4;`.

**Cause.** `enrol` had its own, older copy of the exports' rule.

**Fix.** It applies the exports' `needs_apostrophe` to each part of a cell between semicolons, tabs and line breaks. Quoting, as exports do, protects only the
first column from such a spreadsheet, and nothing reads this file back.

**Test.** `no_part_of_a_cell_is_a_formula`.
