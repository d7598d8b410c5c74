# `declare-lost` took one check of silent peers for each lost range

**Found by** a developer (a model), with seed 9100146 of the simulator at a92d2a4.

**How it showed.** 16 of 26 peers were silent. The proposal for 17 ranges had not ended after 8 timeouts.

**Cause.** The ranges of one request share their checks of peers, one check at a time. Each range checked only those of its own
peers that had no recent result. A check of silent peers took 1.5 failure timeouts and a result is kept for 5, so results expired
while the other ranges waited, and each peer was checked again and again. `accept-restore`, `close-loss` and
`unavailable clear` use the same function.

**Fix.** A check includes the peers of every caller that is waiting. Keeping results for longer would have been simpler, but a
peer that had returned meanwhile would then count as stopped.

**Cost.** A check may repeat a peer whose result has not expired.

**Test.** `peer_checks::ranges_with_different_silent_holders_share_their_checks` ends with `RequestHang` without the fix.
