# Parquet's local times ignored the zone, and a duration got a false unit

**Found by** an independent tester (a model). PyArrow 21 marks every time of day as UTC, and so does `INT96` a naive
timestamp. 5 minutes in `sunshine [min]` became 300,000,000 minutes.

**Cause.** Only the Parquet type was read for times, and a unit in the name won over that of the type.

**Fix.** A time without a zone in the Arrow schema is local. A duration has the unit of its type. A time of day of over
24 hours is an error.

**Cost.** Those files need `--time-zone`.

**Test.** `python/tests/test_parquet_types.py`. It failed before the fix.
