# The error for one malformed batch had 220 MB

Found by an independent tester (a model), with a string of 30 MiB as the `size` of a write.

**Cause.** Serde's error quotes an unexpected string, with escapes of up to 7 bytes for each byte.

**Fix.** Every error message loses its middle beyond 2,048 bytes. That alone would still build the long text, so the two routes with
large bodies give serde no such string. `/v1/bases` also counts its keys before it allocates them: 32 MiB hold 11 million empty ones.

**Cost.** None.

**Test.** `error_does_not_repeat_a_long_part_of_the_request`, which failed before the fix.
