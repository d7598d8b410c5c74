# The CPU time of a scan

## Problem

The goal is twice etcd's rate of scans on the same cores. Small readings just reach it, and large ones do not;
[earlier-results.md](earlier-results.md) has the figures. The first profile of a small scan was flat: holders 36%, decoding 23%,
peer sockets 9%, HTTP 8%.

## Faster loops per row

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

## A cost per block

Holders still paid 46 ns or more for each row, ten times over. Only the last option was built.

| Option | Fault |
| --- | --- |
| Holders keep finished segments in memory | 285 KB per station, where a full peer has 2 to 6 MB to spare. A station's first scan gains nothing. |
| A digest that is a sum of row hashes, stored per block | A segment whose last row is recent must be listed, and the sum of its earlier blocks has no entries. |
| One block per segment | Segment lengths are geometric, so a get would read 8 KB on average, and up to 32 KB. |
| Blocks of 4 KiB in the page's own encoding, divided into spans at segment ends | Chosen (92a173a). |

A holder appends a span's entries and fragments to its page, and packs only the first key again. The page is the same
to the byte as one built from rows, which a test checks on random stores, so the protocol and its model are unchanged.
No digest is stored: XXH3 over the entries is 1% of the profile. A bulk write leaves shadowed rows under most blocks,
because fragments are flushed before their entries arrive, so the merge skips those without splitting the block.

The reader decodes a segment on which all answers agree as one codeword. Parity then costs almost nothing, so small
scans can use any 10 holders (af5579e). With one thread per peer, the cluster went from 9.7 busy cores of 14 and 943
scans/s (one run, another machine) to 12.9 and 1,198.

CPU time of 14 peers per scan in ms, on a quiet machine with AVX2: three alternating runs of 500 scans through HTTP,
8 at a time, of 10 stations. None of these is the benchmark's workload.

| Scan | Tag `baseline` | 7483a7f |
| --- | --- | --- |
| 5,000 of 250 B | 17.4, 14.6, 16.2 | 8.4, 8.3, 8.3 |
| The same with 2 of 14 peers dead | 17.8, 15.6, 17.6 | 8.4, 9.7, 8.5 |
| In reverse | 17.4, 14.6, 15.3 | 11.1, 11.6, 11.0 |
| With a limit of 1,000 | 4.9, 4.2, 4.3 | 2.9, 3.4, 2.9 |
| Keys only | 10.2, 8.9, 9.1 | 4.2, 4.5, 4.4 |
| 5,000 of 40 B | 11.8, 10.8, 10.8 | 4.9, 5.5, 5.4 |
| 1,000 of 2 KB | 12.3, 11.1, 11.1 | 10.2, 11.8, 11.2 |

Reverse scans pack each key again, because a descending key has another neighbour. Values of 2 KB gain nothing: they
are too long for the SIMD lanes and too short for BLAKE3's own parallelism, and their cost is per byte.

What remains of a small scan is per byte too: the kernel 27%, `memmove` 11%, BLAKE3 8%, `malloc` 8%, AES-GCM 4% and
CRC 3%. No other symbol has more than 2%. I had estimated 3.5 to 4.8 ms for this design, and it takes 8.3 ms, or 11 ms
with 256 clients.

## Caches

`--read-cache` also keeps segments of small values (c1fc220). A read names their digests, and a holder whose own
digest matches sends nothing else, so the cache cannot be stale. A small scan falls from 11.1 to 7.2 ms. It falls no
further because holders still read and hash their blocks, and the reader still frames 5,000 records.

The cache stays off by default. 16 MB, which is 8 of 100 Zipf stations, gave large scans 1,903 a second against 1,700.
A peer with 700 MB of small values has no such room under 64 MB, and a volunteer's peer sees 40,000 stations.

## Large values

Nothing here made them cheaper: 8.1 ms against etcd's 4.4. The profile is the kernel 41%, `memmove` 18%, BLAKE3 8%,
AES-GCM 8% and CRC 2%. Each byte is copied four times by the kernel and six times by the peers: into the message, into
and twice out of rustls, into the received message, and into the value. Without every copy in the peers a scan would
still take 6.6 ms. A scan from the cache takes 2.9 ms, half of it in the kernel, where twice etcd's rate allows 2.2.

| Tried, one run each | Large scans/s | Small scans/s | Kept |
| --- | --- | --- | --- |
| No change | 1,770 | 1,279 | |
| jemalloc, preloaded | 1,867 | 1,374 | No |
| glibc keeps 32 MB of free heap | 1,947 | 1,364 | As 4 MB, which removes 84% of the page faults of a large scan and 65% of a small one's, with the median peak memory within 2 MB |

## Wrong guesses

- **Isolated loops predict the whole.** They sum to 3.3 ms for a scan that costs 13.8 ms. Faster hashing
  did not show in one cluster run at all (14.1 ms before, 15.0 after, on different machines).
- **A faster allocator.** glibc's was 12% of the profile. mimalloc (146c79b, removed in 9c31596) gave 753
  against 681 small scans/s, but 2,651 against 3,872 requests/s on the large mix, one run each.
- **A loose budget of pages.** With 1,024 clients, small scans fell from 747 to 230 a second. A budget of
  24 MiB that a page leaves after 250 ms still fell from 552 to 349, as saturated pages take longer than
  that. It is now 12 MiB and 500 ms, which was not measured with 1,024 clients.
- **Fewer allocations would shrink `malloc`.** Reusing the store's buffers and slicing listed entries from their message
  left `_int_malloc` at 9.1% against 9.4% on a busy machine. Its time goes to two loads in the walk of its bins.
  The pool of buffers (c1fc220) was removed again after the figures above were taken, as it could keep 0.5 MB per thread.
- **A format change costs no memory.** With 1.25 million small values on a busy machine, the median peer's peak was 35 to
  37 MB before these changes, 38 MB with packed blocks, and 40 to 46 MB in later builds, with or without glibc's
  thresholds. Those builds had other changes too, and the cause was not isolated. Disk bytes per value byte fell from
  3.86 to 3.77.
