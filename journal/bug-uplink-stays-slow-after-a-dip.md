# After a dip of its uplink, a busy peer stayed at 1.5% of the link

Found by an independent tester (a model). A peer's uplink had 100 kbit/s for 10 s. Its estimate then stayed at 32 to 50 KB/s for as long as it was observed, 203 s, and its puts took 3 to 5 s.
d77054e3 did not lower its estimate during the dip.

## Cause

The [detector of overflows](bug-slow-relay-attracts-clients.md) rightly lowered the limiter to its floor. A probe's markers then waited in that limiter, for the debt of its padding and of
the peer's backlog. At 32 KB/s one grant takes 64 ms, and 15 ms count as a queue at the link. So each probe measured the limiter, and confirmed it.

## Fix

Markers are charged, but do not wait. While the samples rise, a probe follows after 200 ms instead of 2 s, and does not count towards the bound on short intervals. Seven doublings would otherwise
have taken over half a minute.

In one run of the tester's script, the estimate was 2.0 MB/s at 7 s after the link's return, and puts took 0.1 s from 6 s on.

Another form showed on busy CPUs: the first probes gave a peer 6% of its link, and the next was due after 5 minutes. Any fall of the estimate now restarts the long intervals at 8 s, which costs a slow peer 6 more probes.

## Tests

`marker_of_an_uplink_probe_does_not_wait_for_the_upload_limit` and `estimate_recovers_soon_from_a_slow_start_and_is_then_probed_rarely`.
