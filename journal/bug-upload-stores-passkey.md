# A passkey in another letter case was stored

**Found by** an independent tester (a model). Any reader could then upload with it.

**Cause.** The login ignores letter case, and the filter of fields did not.

**Fix.** The filter ignores it too.

**Cost.** None.

**Test.** `test_code_keeps_its_zeros_and_no_spelling_of_the_passkey_is_stored` in `python/tests/`. It failed before the
fix.
