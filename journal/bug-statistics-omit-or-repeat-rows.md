# Statistics omitted the hour before a gap, and repeated a day

**Found by** an independent tester (a model).

**How it showed.** An hour with no key in `missing` had no row. In Newfoundland in 2009, two rows had one time.

**Cause.** A bucket's keys ended at the next bucket's first key, and a range bound such as `8812/2026-06-24` sorts before that. Where clocks go back
across midnight, the bucket of a time's local date does not contain that time.

**Fix.** A bucket's keys end with its last millisecond. A day lasts from the first time with its date to the first with a later one.

**Wrong guesses.** Code for clocks that skip midnight from 23:30 was needless, because jiff returns the transition. The first test passed without the fix: the
day's first reading must be in the repeated hour.

**Tests.** `gap_overlaps_a_bucket_only_if_it_has_one_of_its_keys` and `day_has_one_row_if_clocks_change_across_midnight`.
