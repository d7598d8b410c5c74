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
