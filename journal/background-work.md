# Background work after a bulk load

## Problem

In `field` with 70 peers, a slot had 1.6 spares, the network decided about 20 descriptors a second under load, and it had not settled 45 s after
its preload. The debug events `decided a descriptor` and `chose a move` now give the cause of each epoch.

## Method

Unless it says otherwise, every figure here is **simulated**, by a temporary program on the simulator's `Cluster`. Bytes and link rates were a quarter of the real ones.
It preloaded the stations in key order, 32 at a time, and waited until nothing changed. It had no NATs and no scans. Most comparisons have 1 to 3 seeds.

| Network | Peers | Data |
| --- | --- | --- |
| Small | 70, of which a fifth have a quarter of the uplink | 70 stations and 49 MB of fragments, and then 45 s of the design load's writes |
| Sparse | 200 on equal links | 50 stations in about 20 ranges |
| Large | 300 on equal links | 200 stations in about 43 ranges |

## Causes, and the gain of each fix

| Cause | Fix | Its own gain |
| --- | --- | --- |
| A former holder offered its copy as a further spare during the first 20 T of its process, and after any epoch that it had not been sent. Splits inherited those spares. | It offers only a copy that it has from an earlier process, or whose range skipped an epoch while it was a member. | Small: 1.46 spares for each slot fell to 1.00, and updates under load from 120 to 85 MB. |
| Sync and the first repair marked every row of a new holder as changed, so it sent the whole slot to a spare that had it. | Those rows are not marked. The comparison finds any that the spare lacks. | Small: updates during and after the preload fell from 72 to 46 MB. |
| In a bulk load an epoch lasts under a second. It fenced the updates in flight, and a comparison then sent them again. | The spare keeps the new keys of an update that is up to 2 epochs late, from the same holder, and above the floor. | Small: copies fell from 45 to 15 MB, and the preload from about 24 to 16 s. |
| The gossiped mean was extrapolated by a write rate that falls only as 1 / t. It was 3 times too high 80 s after a preload. Balancing stopped, and resumed move by move as the estimate fell. | Each peer adds the bytes that writes have really added to its slots, and counts by its weight. | Small: max/mean of the stored bytes was 2.2 to 3.0 after the first burst of moves, and is 1.5 to 1.7. With these weights the floor is 1.18. See the cost below. |
| A peer's write rate included the slots that it had given up. | It forgets those writes. | Small, 3 seeds: 808 to 947 epochs instead of 816 to 1,205. That is within the noise. |
| Peers drew their first positions from the first keys of a load, or minutes later. Either made holders misplaced, which caused most of a preload's moves. | A peer without a position is a candidate for every range, and takes its position with its first slot. | Sparse: the last move came after 22 to 28 s, instead of 108 to 267 s. Large: 813 epochs instead of 1,141, and 0.96 fragments moved for each one written instead of 1.37. Small: none. |
| A slot went to its spare although that was overloaded, and then moved again. | No exchange if the next move would follow. | Sparse, on top of the last row: 333 to 346 epochs instead of 505 to 509. |
| The parts of a split inherit their spares, so the first 14 spares had most copies. | An outgoing holder replaces a spare that has more spares. That needs no copy. | Small: max/mean of the spares' bytes fell from 4.6 to between 2.9 and 3.8. |
| A relayed peer's address is that of its relay. Real peers on a busy machine changed relays 1.3 times a second, and each change ended an epoch in all of that peer's ranges. | While the routing table has every peer, an address waits for another change, or for 100 T. | Real peers, one run each: 967 epochs in 45 s without it, and 650 with it. The first ran beside another benchmark, and the second also had faster cold scans. |

Together, in the large network: spare traffic fell from 173 to 56 MB, the whole lowest class from 247 to 105 MB, and the epochs from 1,250 to 813.

## Real peers

`field`, `large`, 70 peers, seed 1, one run each on a quiet machine. The last row also has the changes to [cold scans](cold-scans.md), which account for most of its gain in scans.

| Build | Epochs in 45 s | Lowest class, MB | Write p99, s | Scan p99, s |
| --- | --- | --- | --- | --- |
| Before | 891 | 717 | 1.5 to 1.7, in earlier runs | 2.8 |
| The first fix alone | 1,092 | 547 | 1.70 | Not recorded |
| All fixes | 650 | 406 | 1.61 | 1.93 |

With the first fix, peers had 28.2 spares for 28.4 slots, instead of 41. The last run was valid, but it had still not settled 45 s after its preload, and missed the write p99 of 1.2 s. Its
650 epochs were not counted by cause. At bd50a4c8, seeds 1 to 3 were all valid, with a write p99 of 1.41, 1.57 and 1.70 s.

## The cost of a correct mean

The overestimate had also suppressed relocations. Without it, 0 to 12 of the 70 peers relocate in a run, and each costs about 30 moves. The small network now moves 0.55 to 0.82
fragments for each one preloaded, instead of 0.44 to 0.47, and needs about 50 s instead of pausing after 10 to 20 s. In the load and its settling it decided 360 to 1,022 descriptors,
instead of 384 to 400, and ended with a max/mean of 1.3 to 1.5 instead of 1.4 to 1.6. It was kept because spare budgets, admission and the size filter use the same estimate.

## What lost

These were switches of the temporary program, and none was landed.

| Variant | Result |
| --- | --- |
| No mixing of adjacent ranges' holders | 271 epochs under load instead of 349, but load moves replaced most of the mixing, and the write p99 was the same. It would also make adjacent ranges fail together. |
| 8 candidates for a move instead of 4 | No fewer epochs: 318 to 390 against 333 to 346. |
| Relocation attempts soon after the first position, or every T while the network grows | Up to 30 relocations, up to 1,574 epochs, and the same balance |
| 16 peers in the sample of a window instead of 4 | 9, 0 and 1 relocations instead of 10, 9 and 0. Three seeds cannot show whether that is a gain. |
| 2 concurrent updates and 2 copies instead of 8 and 4 | Copies fell from 15 to 8 MB, but the preload was no faster. |

Several moves in one epoch were not tried. That changes the protocol, and would use the joining slots that failures need.

**Wrong guesses.** Evictions of inherited spares were expected to cause most epochs, and caused almost none. So was an oscillation between the rules for moves, and none was found.
The simulator showed only 8 epochs a second, because it has no relays: the other cause was found in the logs of real peers.

## Tests

The new scenarios and unit tests were not run against the code without the fixes. The temporary program showed the old behaviour instead.

| Changed test | Why |
| --- | --- |
| `holder_that_is_killed_during_a_survey_and_a_put_is_replaced_at_once` | This expected failure shows in about 1 seed of 100. Its pinned seed changed from 6 to 68. |
| `silent_holders_that_keep_their_slots_count_in_their_zone` | In 1 seed of 500 the silent zone was replaced first, so its situation did not arise. It now blocks Paxos for the first 3 T, so that all five failures are confirmed. Its assertions are unchanged. Varying the zone or the other failed holders did not help that seed. |

## What still stands in the way

- **Write p99.** With no scans and no NATs it is already 0.9 to 1.4 s, and none of these changes moved it. By calculation, a put takes 224 ms of a 5 Mbit/s uplink, and a few percent
  of those peers' puts overlap with two others. Serving them in order instead of together was not tried.
- **Relocations in a small network**, as above. A window is then 40% of the peers, and moves alone might do.
- **A network larger than the routing table** still ends an epoch for each new address. The addresses of spares are never updated.
- **Spares are still uneven**, at 3 times the mean in the small network and 10 times in the sparse one, where the budget's allowance of one full slot exceeds the mean.
- If over a quarter of the peers are too small for any slot, they never take a position, and stay among the candidates of every range.
- The placement model with 40,000 peers no longer exists, so its figures were not repeated with the new mean.
