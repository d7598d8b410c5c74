# An integer of 16 digits was wrong as a time or a station

**Found by** an independent tester (a model). The station became `1.234567890123456e15`, and times in microseconds were
rejected.

**Cause.** The canonical text of a number has an exponent from 10^15 on, and was used for every column.

**Fix.** The station and the time take its digits. Changing the canonical text instead would have made stored readings
differ from the same rows imported again.

**Cost.** None.

**Test.** `long_integer_keeps_its_digits_as_a_time_and_as_a_station` in `crates/dorado-tables/tests/files/`. It failed
before the fix.
