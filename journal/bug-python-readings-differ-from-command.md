# Python's `readings` differed from the command's

**Found by** independent testers (models). It returned the key `8812/1799334000` as a row. `fields="tempf[degF]"` and
`fields="temperature,humidity"` matched nothing.

**Cause.** For one station without options the client scans, and bounds cannot exclude a key that starts with a digit. The peer compares
each `field` with names only, and only the command split at commas.

**Fix.** The client drops the rows to which the peer gives no time, with or without a period. It still scans, because a question resumes only
whole stations. The peer now matches each `field` as it is, by its parts and without its unit, for every client, because a stored name may have commas or brackets.

**Cost.** A table no longer has `$key`: `scan` returns such keys. `fields="soil, north"` also selects a field `soil`.

**Tests.** `test_keys_that_are_not_readings_are_omitted_as_by_the_command` and `test_fields_may_be_labels_or_separated_by_commas` in
`python/tests/`, and `query::field_may_be_a_label_or_a_list`. The first two failed before the fix.
