# A Python thread could not fail over once the main thread had returned

**Found by** an independent tester (a model). Every request raised `RuntimeError`.

**Cause.** An executor refuses work from then on.

**Fix.** Each probe has a plain thread. It was tested on Python 3.11 only.

**Cost.** None.

**Test.** `test_thread_finds_a_peer_after_the_main_thread_has_returned` in `python/tests/`. It failed before the fix.
