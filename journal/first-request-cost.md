# The cost of a first request between two peers

## Problem

Among 1,000 peers, most requests are the first between their coordinator and a holder. Each end of the handshake verified three Ed25519 signatures with ring, and a
holder verified two more for the writer's credential: 8 for one call, and 112 for a cold write. In a collapsed run, curve arithmetic was a third of all CPU time, and
verification alone 19%.

The figures are leads: shares of a `perf` profile of 188 peers on 6 saturated cores of a shared machine, with `--max-connections 96`, through random peers.

## Changes

| Change | Gain by itself |
| --- | --- |
| Verify with ed25519-dalek, which iroh already links, and which uses AVX2 | By the profiles, one verification fell from 6.3% to 3.7%, counting both ends. |
| Remember valid signatures of certificates and credentials | The two certificates then take 0.9% instead of 7.4%. Among 1,000 peers only the invitation repeats, which saves one verification of three. A credential's root signature is saved too: 1.9% fell to 0.9%. |
| Derive the default zone only after the routing table changes | It read 1,000 records four times a second, which was 0.7 cores among 1,000 peers, and 70% of a gossip tick. Under churn and overload it is 0.08. |
| Read a first page in one step where links are fast | A peer without samples fetched [blocks](scan-blocks.md), and in a short run of many peers a quarter of the scans are such first ones. The cluster used 3.95 cores instead of 4.59, the readers' part fell from 5.0% to 2.0%, and the scan p99 from 308 to 120 ms, in one run each. |

The first two, with [a generator that is not starved](cpu-overload.md), made the scaled-down run valid, with a scan p99 of 1.6 s on 5.3 cores. The run before them is no fair baseline, because its directory was removed during its load.

## What lost

| Option | Result |
| --- | --- |
| One step for a first page wherever no peer has a bandwidth limit | Six scenarios failed. A link without a limit can be slow: with 6 such holders a simulated scan took 4.1 s. The rule now also requires short round trips. |
| TLS resumption | Not built. Among 1,000 peers or more, nearly every handshake is the first of its pair. |
| A faster provider for X25519 and signing | Not built. They are 7% of a cold cluster together, and forwarded calls removed four fifths of the handshakes. |
| Another allocator | Not tried again: see [footprint.md](footprint.md). |

## What remains

With forwarded calls, the 188 peers use 4 cores for 165 requests a second, or 24 ms each, as 1,000 peers do on 32 cores. No part dominates:

| Part | Share of the busy time |
| --- | --- |
| Connections: socket calls, TLS records and frames | 20% |
| Commits, of which `fdatasync` is half | 14% |
| Holders' pages, a quarter of it for rows that are still in the memtable | 6% |
| Holders' stores and accepts | 5% |
| The load generator | 4% |
| `epoll_wait` | 4% |
| Handshakes and the keys of pairs | 3% |
| Decoding pages | 3% |

A write takes 32 syncs where none is shared. On this machine's ext4, which has no journal, each is three requests to the disk: the page, its inode and a flush. One disk gives
1,000 peers about 9,000 syncs a second, so commits share them, and a write takes 0.4 s. No sync was removed, because each carries a promise.

On the quiet machine, station peers need 21.6 of the 32 cores, and writes through random peers about 8 more for the second hop, the keys of pairs and lookups. A profile of that run at 1d213f46 is flat too:
system calls 23%, HTTP 8%, the allocator 6.5%, page faults 5.4%, copying 5%, the keys of pairs 3% and signatures 2.5%. The page faults probably come from the `malloc_trim` every 10 s, which is about a peer's time between
two scans. Skipping it under load was not tried: it would gain at most that 5%, and raise the [resident memory](footprint.md).
