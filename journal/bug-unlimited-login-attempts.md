# Upload logins allowed unlimited attempts

**Found by** the author of the threat model (a model), who documented it. A passkey derives from a MAC address, so it
can be enumerated.

**Cause.** Nothing counted failures.

**Fix.** An address gets 100 different wrong logins an hour, and then 429 for right and wrong ones alike. A plain count
of failures would let one console with a typing error lock out every other behind the same router. So repetitions count
once, and a login that has worked from the address keeps working.

**Cost.** A new console behind a guessing neighbour waits for up to an hour. Many addresses still multiply the rate.

**Test.** `test_guesses_are_limited_and_a_working_console_is_not` in `python/tests/`. It failed before the fix.
