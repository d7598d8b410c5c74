# A header offset without a sign was read as UTC

**Found by** an independent tester (a model). `Date.Time..GMT.07.00` overrode `--time-zone=-07:00`, so every reading was
7 hours early. Release 3119c58 did not have it.

**Cause.** Only a space could separate `GMT` from a number without a sign.

**Fix.** Other punctuation can too, if the number may be an offset. The flag then decides.

**Cost.** `time_utc_2` needs `--time-zone`.

**Test.** `header_offset_without_a_sign_does_not_override_the_flag` in `crates/dorado-tables/tests/files/`.
