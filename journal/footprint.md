# A peer's memory

## Problem

A peer with 700 MB should stay within 64 MB under load. `dorado-bench footprint` showed 44 MB with values of
100 KB. With 10.5 million values of 250 B it showed 61 MB, and 66 MB at the worst peer. All runs shared the
machine with other work, so only the memory figures are comparable.

## What was tried

| Change | Gain by itself | Cost | Kept |
| --- | --- | --- | --- |
| mimalloc instead of glibc | None: 54 MB against 35 with 136 MB of large values, 48 against 35 with 1.5 million small ones, and 1.4 MB more when idle | | No |
| Bloom filters only for a run's first 16 tables | 17.6 MB against 20.1 of anonymous memory, and a peak of 20.7 against 25.7, in the store alone with 7 million rows | In that store, 9.8 µs against 2.4 for an absent key, and 12.6 µs against 10.2 per batch | Yes |
| One allocator arena | 32.9 MB against 37.5 with 2.5 million rows, and 35 against 44 at the worst peer | 9% fewer puts in one run and 70% fewer in another, both on an overloaded machine | No |
| Two arenas | 34.1 MB against 37.5, and 36 against 44 at the worst peer | None measured | Yes |
| Stalling writers at three memtables | See below | Acknowledgements wait for a flush at saturation | Yes |

Together they give 58 MB, and 62 MB at the worst peer. The filters gained less than the 7 MB that I calculated
for that size: the peer went only from 61.4 to 60.6 MB, while the binary grew by 2 MB of resident pages. They
stay limited because of the default quota of 10 GB, where they would take 150 MB. Block indexes still take about
100 MB there. A two-level index on disk would bound that too, and was not built.

After the work on scan speed, three runs gave medians of 61 to 62 MB, and 62.8, 66.9 and 65.2 at the worst peer, although
the linker had saved over 3 MB. The cause is not established. One candidate is the 4 MiB that each heap now keeps for scans.
A run without that setting was stopped at a timeout of 340 s, where the others took about 270 s, and gave no figure.

## The profile that found something else

heaptrack slowed one peer so much that its flushes fell behind, and its memtable took 99 MB of a 152 MB heap. A
slow disk would do the same. The only bound was the backlog limit, which counts 64 MiB of changes and then refuses
batches. Lowering it would turn a slow peer into one that reports itself full. Instead the store now withholds
"durable" from later batches until the next flush starts, which slows every writer that waits for its
acknowledgement. A flush that lacks space ends the stall, because the deletions that would free space wait too. A
test covers both cases. I did not repeat the profile.

The rest of that heap was 9 MB of HTTP read buffers, 8 MB of batch bodies, 7 MB of encoded requests, 4 MB of
repair, 6 MB of garbage collection, and 2.5 MB of range tasks.

That run also ended with writes refused for 120 s, with 9 of 14 holders reported unreachable. Its logs were
deleted, and it did not recur in the runs without the profiler. The cause is unknown.

## Idle memory

An idle peer has 2.2 MB of its own, but was at 15.9 MB once Parquet and iroh had grown the code to 20 MB. Callgrind shows
that it runs 1,875 functions of 2.6 MB. They kept 9.4 MB resident, because the kernel maps at least 64 KiB around each
fault. I expected the unused libraries to be the cost. The page map showed them almost absent: the peer's own crates are
simply touched everywhere.

The figures are the median MB of 20 peers, one run each, and differ by about 0.4 between runs. A binary that was just
copied, as by `cargo install`, is in larger units of the page cache and maps more.

| Change, by itself | As linked | Just copied | Kept |
| --- | --- | --- | --- |
| None | 15.9 | 18.3 | |
| Fat link-time optimization: 2.7 MB less code, twice the time to link | 16.4 | 17.8 | No |
| Moving the code of 41 unused libraries and modules away, by name | 15.9 | 18.2 | No |
| Packed relocations: 15 KB instead of 961 | 15.1 | | Yes, from glibc 2.36 on |
| Linking the functions that run next to each other | 12.2 | 14.1 | Yes |
| Both | 11.2 | 12.4 | Yes |

The list of functions has no hashes, so that it survives a new compiler. A name therefore selects every instance of a
generic function, 7.7 MB in all. No attempt to narrow that was worth its code:

| With the list | As linked | Just copied |
| --- | --- | --- |
| Without the names that select over 30 KB of unused code | 12.9 | 15.6 |
| Whole names, or 32 characters, instead of 64 | 12.0, 12.5 | 13.7, 14.1 |
| Folding identical functions, which only LLD can | 11.9 | 13.6 |
| One section statement for each name, with packed relocations; links in 14 s instead of 2 | 11.6 | 12.3 |
| GNU ld instead of LLD | 12.6 | 13.5 |

Excluding the object files of the unused libraries gained 0.2 MB, which is noise. The list ages: after 45 commits the same
list gave 12.6 MB instead of 12.0.

Not built: a position-dependent binary would save 0.6 MB of relocated data, but loses address randomization. Dropping the
mappings after the start would lower the figure and free no memory.

The largest of 1,000 idle peers has twice the anonymous memory of the median. Among 300 that was the first peer, which had
144 connections against 40, at about 17 KB each.

A peer behind a NAT also runs iroh, which is not in the list. It took 24 MB with the list and without it.

## Anonymous memory

The list of functions and its linker script are deleted. They saved pages of the binary, which every peer on a machine
shares and the kernel can drop, so no user gained anything. The goal is now 6 MB of anonymous memory (`RssAnon`).

One release build without the script, one run each:

| MB, median (maximum) | Anonymous | Peak resident | Peak resident with the script |
| --- | --- | --- | --- |
| 1,000 peers on loopback | 2.99 (5.67) | 20.9 (23.6) | 12.2 (15.2) |
| 20 peers, 15 behind cone NATs | 5.41 (6.95) | 29.1 (30.6) | 24 (26) |

The peers behind NATs missed the goal. I expected iroh's connections to be the cause. A preloaded library that called
`mallinfo2` after 35 s showed that they explain the median but not the spread: every such peer had 3.1 to 3.2 MiB in use,
against 1.3 to 1.4 with a public address, and between 0.4 and 2.2 MiB free but resident. glibc returns only the top of
a heap, and only beyond the 4 MiB that scans reuse.

One `malloc_trim` from that library brought the 20 peers from a median of 5.1 MB and a maximum of 6.4 to 4.6 and 5.3.
A peer now calls it every 10 s. In two development builds that ran side by side, that took the 20 peers from
6.15 MB (7.60) to 5.41 (5.82). A lower trim threshold was not tried: most of the free memory of the largest peers was
not at the top, and scans would fault their buffers in again. The cost under load was not measured. It is at most one
refault of the free pages in 10 s.
