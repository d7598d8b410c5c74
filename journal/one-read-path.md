# One read path

## The problem

A scan met five caches and six hedges, each added for one measurement. An upload limit, which is a cap, also
switched the reader to another algorithm: a spare holder and all 14 slots. So a volunteer on a home link who set no
limit got the algorithm that was tuned for loopback.

## What was merged

| Before | Now |
| --- | --- |
| A cache of pages for referrals, an optional cache for repeated reads, a queue of forwarded fragments, and a map of unverified values from other readers | `ReadCache`, with four kinds of item and one eviction. A segment from another reader is verified as it arrives, and then looks like a cached one. |
| Three rankings of holders, and a fourth for repair | `rank_slots`, with a cost as its argument. |
| Referred fetches with their own loop and timeout, before the fetch from holders | A referral is one more source in the list. |
| A hedge for pages, the eleventh request, and three timeouts in the fragment fetch | `Hedge`. |
| Counters for retries inside the read loop | `RetryBudget`. |

Two things stayed apart. The fragments of an attempt that an epoch has ended are unverified and belong to one page,
so they are not cached. And the first answer with a referral is still set aside while 10 others may come.

The old fragment fetch asked every source at its first timeout, and the page read only as many as were silent. The
first rule wastes up to four pages on a home link. With the second, a chain of silent earlier holders outlasts the
request. `Hedge` backs up the silent ones at the first timeout, and asks everyone at the second.

## Choosing the spare holder without the limit

| Option | Result |
| --- | --- |
| Always a spare, and always all 14 | One behaviour, but on a local network it adds a tenth to the bytes, and decodes parity for 100 KB values, where Dorado already trails its rival. Not measured. |
| By the round-trip time | Misses a slow link with a short round trip. |
| By the mean time of a page | Under CPU saturation pages get slow, which would switch to the mode that needs more CPU. |
| By the time of a quorum, following a faster sample at once and a slower one by an eighth | Kept, with a threshold of 20 ms. A peer without a sample assumes a home link. |

Four scenarios had home links and no limit, and counted 10 requests. They now count 11. Two of them silenced one
holder to cause a hedge, which the spare now absorbs, so they silence two.

That shows a gap: one silent holder causes no timeout, so reads do not learn to avoid it, and it uses up the spare
until the failure detector suspects it. Avoiding every holder that is outstanding at the end of a read would also
avoid the slowest of 11 healthy ones, and would open a twelfth connection.

## A fault that the merge exposed

A cache could return a value that had only 9 fragments left. That is a right answer to a read. But the tools that
list and clear unavailable keys took the key for healthy, so a restore skipped it, and closing the loss through
another peer then deleted it. With one cache, one flag lets those tools bypass it and refuse referrals.
