# One impossible date moved a whole file to other years

**Found by** an independent tester (a model). A template row `29/02/26` ruled out day-first, so 28 readings were stored
in 2001 to 2028.

**Cause.** Any date that was invalid in one order excluded that order.

**Fix.** The days 29 to 31 are valid in every month for that purpose.

**Cost.** None.

**Test.** `impossible_day_does_not_decide_the_date_order` in `crates/dorado-tables/tests/files/`. It failed before the
fix.
