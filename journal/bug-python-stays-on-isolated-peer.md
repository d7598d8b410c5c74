# Python stayed on a peer that had lost the network

**Found by** an independent tester (a model). The peer's API answered, so a client with two URLs failed for as long as the partition lasted.

**Cause.** Only a failed connection led to a new selection, and that took the first peer to report `ready`, which the isolated one does.

**Fix.** `unavailable`, `not_initialized`, a proxy's page and an incomplete answer are failures of the peer too. A selection probes the
peers that have not failed, and then takes the ready one whose last failure is the earliest.
`overloaded` and `backlogged` cause no selection, because its probes and connections would add load.

| Also considered | Verdict |
| --- | --- |
| Move the failed peer to the end of the list | Not built. Probes are only 50 ms apart, so a near peer would win against a distant one. |
| Avoid only the last peer that failed | Not built. Two isolated peers would alternate. |
| Once all have failed, race them again in a new round | Built first. The test showed that two near peers starved a distant one for ever. |
| Rely on `ready` | Not built. A peer can reach some peers and miss the holders of one range. |

**Cost.** While a range is unreadable for every peer, each failed request costs a status request and a new connection, and up to 3 s if a
preferred URL drops packets. The failed request is not repeated.

**Tests.** `test_next_request_leaves_a_ready_peer_that_cannot_serve` and `test_slowest_peer_is_selected_even_after_every_peer_has_failed`
in `python/tests/`. Both failed before the fix.
