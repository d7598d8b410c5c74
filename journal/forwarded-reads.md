# Forwarding a read instead of looking its range up

## Problem

With QUIC and no slow start, a cold scan still waited for two handshakes in turn: 160 ms for the lookup, 160 ms until
the first byte from the holders, and then 110 or 185 ms of transfer. The simulator put its median at 438 ms (`small`)
and 510 ms (`large`) among 1,000 peers, and its p99 above 1 s.

## Options, in one-way trips of 40 ms until the first byte

| Design | 1,000 peers | Verdict |
| --- | --- | --- |
| Iterative lookup, then the reader dials | 8 | The old one |
| Recursive lookup on open links, then the reader dials | 8 | The way back costs what the handshake did. Not built. |
| Forwarded, but the last hop dials the holders | 8 | Again. So the last hop must already be connected. |
| Forwarded through the range's leader, which has those connections | 7 | One hop more. Not built. |
| Forwarded, and the peer before the key keeps connections to the holders | 6 | Chosen |
| The same, and the last hop but one keeps them for popular ranges | 5 | Chosen. It pays for the hop to a mirror. |

Only the arithmetic rejected the unbuilt rows. I had assumed that the routing links were the gain. At 1,000 peers they
save 40 ms against one cold hop. The other 40 ms come from the holders dialling the reader, and only if the last hop is connected.

## What the design forced

- **Any ten answers must suffice.** Each holder used to list a part of the entries that the reader assigned to it. The last hop
  substitutes holders without the reader, and a mirror needs equal bytes for all readers. So the entries are now
  Reed-Solomon coded like the values. That also removed the double listing for the spare answer, 190 KB of a small scan by calculation.
- **A delivery comes in parts.** A reader sees no progress of an incoming request. With one message for each page, a reader
  with 25 Mbit/s would have hedged in the middle of every scan.
- **The last hop hedges, not the reader.** It knows of a silent holder after one round trip.
- **A page counts only for a query with the same first key.** The existing check accepts a page that starts earlier. The merge stops at
  the first key outside its interval, so the late spare of page 1 would have answered page 2 with no entries. I found that while
  designing the inbox, and it now has a mutation.

## Results, simulated

1,000 peers at the design load, both with the QUIC model. The old peer is `1f17a2d` without the admission and spares that
precede it there, and the new one an early form of `4eb42c0`, so each row is one run and not of a named commit. The old runs had
periods of 30 s, and the new ones of 20 s. Mirrors are part of the new figures. Cold scans mostly show forwarding, and the top station the mirrors.

| p50 / p99, ms, in two periods | Old `small` | New `small` | Old `large` | New `large` |
| --- | --- | --- | --- | --- |
| All | 412 / 1,043, 376 / 593 | 330 / 418, 321 / 406 | 492 / 1,031, 463 / 950 | 394 / 565, 384 / 602 |
| Cold | 438 / 1,164, 431 / 895 | 352 / 465, 350 / 432 | 510 / 1,076, 507 / 1,034 | 415 / 576, 412 / 634 |
| Top station | 462 / 1,257, 252 / 1,030 | 321 / 446, 316 / 400 | 678 / 1,195, 499 / 1,034 | 379 / 518, 374 / 505 |
| With a cached descriptor | 97 / 726, 96 / 374 | 276 / 400, 269 / 388 | 285 / 771, 313 / 867 | 347 / 563, 366 / 668 |

The last row is the price. A reader that had just read the top station used to have it in its cache.

## Mistakes

- A hop without a further candidate waited a second for its silent call, although it could have asked the holders itself. And the second
  route went through the same silent peer, until requests named the peers that were tried.
- Two peers whose tables disagreed passed a read back and forth until the hop limit, in one of 20 seeds. Requests now name their earlier hops too.
- With the reader's own entries, every holder with a differing segment was asked to list it at once. A returning spare then cost 145 KB instead
  of under 60. One holder is asked first again.

## On 1,000 real peers

[docs/results.md](../docs/results.md#scans-on-home-links) has the final figures.

- **One core for four peers was too little.** The tunnels of the virtual network took as much processor time as the peers, sockets overflowed, and single
  machines stalled for 10 s. With two cores the same workload was valid.
- **The slowest scans were the warm ones.** At `4eb42c0`, `small`, the p99 of the last three periods was 819, 744 and 719 ms, but 676, 532 and 555 ms without a
  descriptor. The slowest 1% had almost no lookup, 500 ms of queue and 14 dials. I read that as a direct request with an old descriptor, to former
  holders that were still connected. A reader now trusts a descriptor only if it has read the range within 15 s.
- **That fixed only a part.** With the read path of `684196f` the slowest 1% looked the same. A peer also trusted any descriptor that named it as a holder, and any that
  overlapped a recent read. Both are true of the network's first descriptor, for the 1.4% of the peers that founded it. Now the peer must hold the
  region, or have read at that epoch. That took the p99 of the later periods from about 655 to 450 ms, in one run each.
- **The first `large` run was invalid** (`0af803d`, p99 865 to 993 ms, 10% of the writes refused). The benchmark sent the busiest station's 54 Mbit/s
  through one peer. It now uses as many peers as keep each under a quarter of its uplink.
- **In the second `large` run (`511dab9`) the p99 rose to 1.4 to 2.3 s.** I first suspected the busiest writer's partitions, but removing its scans changed nothing.
  All scans with over 60 dials were of the last 20 stations in key order, none of them busy: 222 scans with a median of 2.2 s and up to 466 dials. The other
  14,772 had a p99 of 764 ms. So that interval was partitioned, and stayed so for the whole run. Two guesses, neither traced:
  - The preload starts the stations in order, which makes the end of the key space an append point.
  - The partitions cool only when their load falls, not when the append point goes. These stations had 11 writes/s, or 117 KB/s for a slot, and the threshold is 78 KB/s.

  This is open. An interval whose load a key can divide should merge its partitions and split by key.

## Left open by a review

- Each read may buffer 64 MB of delivered parts and 56 pages outside `--memory-limit`. Incomplete payloads stay until the scan ends.
- A completed checksum is ignored for the rest of the read, so an identical page that is delegated again costs a hedge delay.
- A holder records a write's load on every attempt, so a write to cold rows counts more than once. That could cause early splits.
