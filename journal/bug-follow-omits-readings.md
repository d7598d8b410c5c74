# `--follow` silently omitted readings

**Found by** independent testers (models).

**How it showed.** With `--latest` it printed 1 of 6 readings that were stored together. It never printed one that a spool stored over an hour late.

**Cause.** Every question kept `latest`, and covered only the last hour.

**Fix.** `latest` applies only to the first answer, before which the last hour's keys are listed as known. The earlier keys of the period are listed for at most
a twentieth of the time, and a question starts at the first new one. Digests of intervals would be cheaper, but do not know stations, regions or which rows were printed.

**Cost.** About 50 bytes of memory for each row of the period, up to 2 million, and the listings.

**Test.** `readings::follow_prints_each_reading_that_is_stored_after_its_first_answer`.

**A tester's further form.** The first fix dropped `latest` only after a complete answer, so one station's lasting gap hid the others' readings. Both questions now run side by side.
