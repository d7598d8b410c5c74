# A stale descriptor made a scan wait for damaged ranges in turn

## The problem

`scan_does_not_wait_for_each_damaged_range_in_turn` took 32 s for 31 damaged ranges with seed 9, and exceeded its first limit with two other
seeds. The limit had been raised from 350 to 500 ms a range, on the wrong guess that the read-ahead window widened too slowly.

A log of each page showed that the window was wide enough. But a scan is cut into parts by the *cached* descriptors, and one of those was from before
the splits, and covered 17 of the ranges. One task read that part, range after range, at 0.9 or 4 s each.

## The fix

Once a scan has had a failure, each part is cut again at the bounds that its peer has learned meanwhile, and the pieces are read at once. A piece is cut further only once the
consumer has taken its first page, so the number of tasks stays bounded. At first every part waited for the consumer, and for a failure of its own. Seed 9 then took 17.5 s
when other changes gave it several stale parts.

Looking up every range before the scan would avoid the first wait too. It was rejected, because it adds a round trip to each healthy scan.

The limit is 350 ms again. Two successive timeouts are 8 s.

## The rest of the cause

The scenario still exceeded its limit on about 1 seed in 20, and every change of a message's length chose other seeds. A log of each page's
start and end showed two more waits, both in parts that were planned with a stale descriptor. Times are simulated.

| Wait | Change | Seeds over the limit, and the slowest scan |
| --- | --- | --- |
| | None | 2 of 46, 17.9 s |
| If one range was left after a part's first page, it was read only once the consumer had taken that page. | A single remaining range gets its own task too. | 1 of 48, 14.6 s |
| A part's further ranges started only after its first one had failed, which takes 4.5 s. | The part is divided as soon as its ranges are known, and its first read starts again. | 0 of 48, 13.6 s |

The scan now takes two or three timeouts: one to see the first failure, and one or two while its window widens. The expected failure
`scan_of_thirty_damaged_ranges_stays_within_its_limit` is deleted. Its seed, 14, is one of those on which CI runs the scenario.
