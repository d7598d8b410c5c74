# Error messages repeated a misplaced secret

**Found by** an independent tester (a model). `node --join CODE` and `revoke TOKEN` printed it.

**Cause.** Each message had to omit its argument by itself, and those of the argument parser cannot.

**Fix.** `main` removes the payload of every code from an error before it prints it.

**Cost.** Usage errors have no colours.

**Test.** `test_error_omits_a_misplaced_secret` in `python/tests/`. It failed before the fix.
