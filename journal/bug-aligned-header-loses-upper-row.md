# The upper row of an aligned header was dropped

**Found by** an independent tester (a model), with exports of Davis WeatherLink.

**How it showed.** The outside temperature was named `Out`, and the interval's maximum `Temp`, which a question then returned as the temperature.

**Cause.** The `Hi` of `Hi Solar` lies above no name of the lower row. The upper row then had no alignment, and was skipped like a title. If two such
names made up for the blank cells above the date and the time, the row was matched by index instead, with the same result.

**Fix.** Such a word joins its neighbour on the side at which most words are aligned. The nearest column would be wrong, as in `Solar Hi Solar`. An
indented row is matched by position. If names repeat and an adjacent row of names still has no alignment, the file is refused.

**Test.** `row_units::upper_row_of_an_aligned_header_may_have_names_of_two_words`.
