# A replaced passkey stayed valid

**Found by** an independent tester (a model). `login list` showed both.

**Cause.** A passkey's file is named by the passkey, so the new one replaced nothing.

**Fix.** `login add` removes the station's other passkeys, after it has written the new one. It has to list the logins
for that, so a damaged file is now a warning. It used to block `login remove` too.

**Cost.** Two Ecowitt consoles need two stations.

**Test.** `test_passkey_replaces_the_one_before` in `python/tests/`. It failed before the fix.
