# An upload stored the code `007` as 7

**Found by** an independent tester (a model). An import of the same reading was then a conflict.

**Cause.** Every parameter was parsed as if it had a unit.

**Fix.** Only a measurement that the protocols define loses its zeros.

**Cost.** A padded number in an unknown field is text.

**Test.** `test_code_keeps_its_zeros_and_no_spelling_of_the_passkey_is_stored` in `python/tests/`. It failed before the
fix.

**What a further tester (a model) found.** The first fix made `UV=05` text, because it took "has a unit" for "is a
measurement". The protocols' other measurements are now listed.
