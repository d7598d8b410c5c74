# Two aligned names were taken for one

**Found by** an independent tester (a model). Below `vent neig`, with a blank first cell in every row, the value was stored as `vent neig`. A list of quantities split `wind rain`, but it also split `snow temp`.

**Fix.** The list is gone. Two words are one name if a value lies below both, if the second is a unit or a number, or if the rows are not aligned. Otherwise nothing is written, and the message has the
`--columns` for both meanings. That flag could not name a column that is blank in every row, so it now uses the positions of a header with the same words.

**Rejected.** Accepting the name if all other columns are two spaces apart: `%5s` gives two spaces before a name of three letters, and one before a name of four.

**Cost.** A table with `Wind Dir` above short values needs the flag. One case of `rows_around_the_header_give_names_and_units` had `1.5 NW` exactly below `Air Temp`, and now has an unaligned row.

**Tests.** `aligned_words_that_no_value_spans_may_be_one_name_or_two` and the test after it.

## Rows without padding

An independent tester (a model) found that `wind rain` was joined again if the last column was blank and no row had two consecutive spaces. Such rows counted as unaligned. The header's padding now
counts too, unless a name has more values below it than there are rows. The case is in `aligned_words_that_no_value_spans_may_be_one_name_or_two`.

## A value that overflows

A reviewer (a model) noted that `1013.25` in a column of four characters lies below `wind rain` too. Such a value starts with its column. It now shows one name only if no other value under one of the words has another
alignment, if the next value of its row has not moved by its excess, and if it does not end early in a table whose other numbers are aligned on the right (`value_that_overflows_its_column_beside_a_blank_one_joins_no_names`).
Without any of these, the file has the positions of `Wind Dir` above `270.25`. Refusing it would refuse every left-aligned table with such a name, so that case is an expected failure.
