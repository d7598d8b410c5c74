# `accept-restore` said that no range waits while its spares were silent

**Found** as an unverified lead, which a developer (a model) reproduced in the simulator.

**How it showed.** A range had 8 holders, and the 2 spares that would complete its 10 slots were unreachable. The peer proposed nothing and reported nothing, so
the command would print "No range waits for a restore to be accepted" and exit with 0. That suggests `declare-lost --force`, which discards the data.

**Cause.** The listing dropped the ranges with too few survivors before it checked their silent peers.

**Fix.** It runs the check of `declare-lost` on them, and lists each that fails as an interval that it cannot examine, with those peers.

**Cost.** The command takes as long as that check, and exits with 1 in this case. It still accepts the other ranges.

**Test.** `acceptance_reports_a_range_whose_spares_are_silent`.
