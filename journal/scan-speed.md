# The CPU time of a scan

## Problem

The goal was twice etcd's rate of scans on the same cores. It was not reached; docs/benchmarks.md has
the figures. The profile of a small scan was flat: holders 36%, decoding 23%, peer sockets 9%, HTTP 8%.

## What each change gained

Times per row are the minimum of 1,500 passes over 5,000 readings of 250 B, in isolation.

| Change | Alone |
| --- | --- |
| BLAKE3 of 16 values in SIMD lanes | 405 to 66 ns per value. Merging and decoding: 538 to 143 ns. |
| The same as plain loops, for the compiler to vectorize | 131 ns. Replaced by explicit SIMD. |
| Overlapping moves for short copies | A holder's page: 49 to 47 ns per row. |
| Packing rows without serde | It was 25% of a profile without inlining. Not timed alone. |
| Data fragments before the reader's own parity | Removes Clay decoding, 13% of the profile of large scans. |
| Fragments as slices of their message, large values sent without a copy | Not timed alone. |
| `--threads 2` | 747 to 949 small scans/s, and 1,559 to 1,891 large, one run each. Only 10 of 14 peers serve reads. |
| `--read-cache 256MB` | 1,851 to 4,943 large scans/s. Off by default, as it costs memory. |

All changes together took a small scan from 18.8 to 13.8 ms of CPU, and a large one from 9.6 to 7.4 ms.

## Wrong guesses

- **Isolated loops predict the whole.** They sum to 3.3 ms for a scan that costs 13.8 ms. Faster hashing
  did not show in one cluster run at all (14.1 ms before, 15.0 after, on different machines).
- **A faster allocator.** glibc's was 12% of the profile. mimalloc (146c79b, removed in 9c31596) gave 753
  against 681 small scans/s, but 2,651 against 3,872 requests/s on the large mix, one run each.
- **A loose budget of pages.** With 1,024 clients, small scans fell from 747 to 230 a second. A budget of
  24 MiB that a page leaves after 250 ms still fell from 552 to 349, as saturated pages take longer than
  that. It is now 12 MiB and 500 ms, which was not measured with 1,024 clients.

## Not built

Holders still pay 46 ns or more for each row, ten times over. Blocks that end at segment boundaries,
with a stored digest and contiguous fragments, would make that a cost per block. It needs a new table
format, and would remove about a third of a scan.
