# A full holder repeated Sync every second

A developer (a model) recorded it as a known issue.

**Cause.** Sync had one retry delay of T/3 for every failure. A full holder without a replacement read a page from 14 holders each
time, and then could not store it.

**Fix.** After a refusal for space, the delay doubles up to 4 T. Other failures keep the short delay, so that a range recovers from a
power cut as quickly as before.

**Cost.** Sync starts up to 4 T after space is freed.

**Test.** The scenario `full_holder_repeats_sync_with_a_backoff` failed before the fix.
