# `file-order` took a reading for a duplicate

**Found by** an independent tester (a model). In 01:00, 01:20, 02:00, 02:00, 03:00 with equal fields, the second 02:00
was counted as `repeated`.

**Cause.** 4f0a3b5 decided by the last interval alone.

**Fix.** The file is refused unless the station steps back after the duplicate.

**Cost.** Such a file must be split. An hourly file with one 02:00 twice and the other absent stays open: its bytes are
those of a complete file.

**Test.** `file_order_requires_a_transition_after_a_duplicate_row`,
`file_order_refuses_an_hourly_duplicate_if_the_other_occurrence_is_absent` in `crates/dorado-tables/tests/files/`.
