# A name of two words filled a blank cell of an aligned row

**Found by** the author of the reader of aligned columns (a model), who recorded it as open. The row had the expected
number of words, so its second word was stored as a temperature.

**Cause.** Positions were examined only in rows with too few words.

**Fix.** A full row is rejected if a word is one space from the next, and either lies outside the median position of its
column beside a gap. The union of the positions, which short rows use, does not serve: the faulty row itself widens it.

**Cost.** Such a row is rejected, and not rearranged.

**Test.** `name_of_two_words_does_not_fill_a_blank_cell` in `crates/dorado-tables/tests/files/`. It failed before the
fix.
