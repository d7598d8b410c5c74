# Two stations could block all writes through a peer

**Found by** a model, while it gave each station a share of the budget of writes.

**How it showed.** Two stations each stalled 16 bodies. A third station's put of 5 bytes got 503, for as long as their `timeout_ms`, which may be an hour.

**Cause.** A share was half of the budget, and nothing bounded their sum.

**Fix.** All shares together get three quarters. Beyond that, a new body evicts the newest bodies of the largest share, if that is larger than its own.
An evicted body has not been written, so it gets 503 `overloaded`. That works for any number of stations.

**Rejected.** A share that is at most the free part halves that part with each station, so about ten stations would fill it. A minimum rate would end the
uploads of slow links, which the manual allows.

**Large writes.** A write of over 256 KiB starts only within two thirds of the budget, which two stations can fill. Evicting for it would also end honest
uploads whenever large writes compete, because a slow body looks like a stalled one at first. So a write that lacks room evicts only the bodies that have had no byte for 5 s. Slower ones that never pause still block it.

**Tests.** `stalled_bodies_of_two_stations_leave_room_for_others`, which was expected to fail, and `stalled_bodies_of_many_stations_leave_room_for_others`.
`stalled_bodies_of_two_stations_leave_room_for_a_large_write` now repeats its put until the bodies have stalled. `slow_bodies_of_other_stations_leave_room_for_a_large_write` is expected to fail.
