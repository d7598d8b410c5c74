# `(UTC-08:00) Pacific Time` was read as a fixed offset

**Found by** an independent tester (a model) as a lead, which a developer confirmed on the real program. That header
overrode `--time-zone America/Los_Angeles`, so summer readings were one hour late.

**Cause.** Unknown words made `UTC` doubtful only if it had no offset.

**Fix.** The flag must confirm an offset before an unknown word, or beside a region such as `Pacific`.

**Cost.** Such a header needs `--time-zone`, and another name if its times include daylight saving time. An unknown word
before the bracket, as in `Berlin (UTC+1)`, leaves the offset fixed.

**Test.** `offset_beside_a_region_in_a_header_does_not_override_the_flag` in `crates/dorado-tables/tests/files/`.
