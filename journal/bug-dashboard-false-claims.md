# The dashboard drew across gaps, and named false causes

**Found by** an independent tester (a model). The curve ran through an unreadable interval. Pairs of readings 1 ms
apart, or a change of rate, gave hundreds of "periods without readings". A revoked peer had "Too few peers", a full one
was "Ready", and an open loss was "Healthy".

**Cause.** A run ended only where a gap starts. One median served the whole period. The overview had none of those three
states.

**Fix.** No line joins a point to one inside a gap. The median is that of the readings on either side, without intervals
under 10 ms. `/v1/overview` has `revoked`, `full` and `open_loss`. A share of the peers is no longer called a share of
the data.

**Cost.** Three fields.

**Test.** `test_curve_has_no_line_inside_an_unreadable_interval` and `test_regular_readings_have_no_silent_period` and
`test_health_names_the_condition` in `python/tests/`. It failed before the fix.

**What a further tester (a model) found.** Six readings in a day had too few on either side, and two senders a second
apart still gave gaps. Both have tests now.
