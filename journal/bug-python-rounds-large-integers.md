# Python's tables rounded large integers silently

**Found by** an independent tester (a model), as a lead. A stored `9007199254740993` came back as `9007199254740992.0`, without the `$text`
column that the manual promises and a Parquet export has.

**Cause.** The peer's column encoder lacked the check that the exporters had.

**Fix.** Both use `Reading::has_inexact_number`.

**Cost.** None for numbers of up to 15 digits in a reading whose labels the block already has.

**Test.** `test_reading_with_an_integer_that_no_float_has_keeps_its_text` failed before the fix.
