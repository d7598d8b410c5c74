# `doctor` missed archives

**Found by** an independent tester (a model).

**How it showed.** At half of the peers it was silent about 2,000 writes that existed only in archives.

**Cause.** Its survey starts at the position of its peer and wraps around. The check took the first and the last range for the bounds of one
interval. It also gave up if any range was unreadable.

**Fix.** It examines each interval of readable ranges that have been replaced. The guide no longer depends on the warning, because `close-loss`
always merges.

**Test.** `every_replaced_range_of_a_survey_that_wraps_around_is_examined`.
