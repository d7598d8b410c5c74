# Punching the hole during the introduction

## Problem

A connection between two peers behind cone NATs started relayed. iroh exchanges addresses only after its handshake, through the relay,
so the hole opened 400 to 900 ms after the dial had ended. A cold reader behind a NAT therefore had its first answers from 10 of 14
holders after 400 ms, counted each of them as slow, prefetched from none, and then received their blocks through relays.

## Options

Times are in one-way delays of 40 ms from the start of the dial. The dial to the relay takes 2 of them.

| Option | First answer | Direct from | Outcome |
| --- | --- | --- | --- |
| Punch after the handshake | 10 | 16 or later | The earlier design |
| Both addresses in the offer and its reply, and the dialler as the QUIC client | 10 | 6 | Not built. A pair that stays relayed would answer at 14. |
| The relay names the target's address, and the target sends its first packet on both paths | 8 | 5 | Built. A pair that stays relayed still answers at 10. |
| Punch the listener's UDP port, and make an ordinary QUIC dial | 8 | 5 | Not built. It needs a second handshake in case the punch fails. |
| Replace iroh and the inner TLS by one QUIC handshake on a socket of our own | 7 | 5 | Not built. It gains 40 ms, and makes us write path validation and migration. |
| Send the introduction in the first packet to the relay | 6 | 3 | Not built. The relay would act for a peer that it has not authenticated, or need a new signed message. |

The order of the packets needs no timer. From the relay, its answer reaches the dialler in one hop, the target's direct packet in two, and the
relayed copy in three. So the dialler's NAT is open in time, and the direct copy wins, unless a detour is faster than the direct path.

## The limit of 32 connections

With holes punched in time, traces of the slowest cold scans showed readers that waited for themselves. A reader has room for 31 sockets, and up to 25 are
in use when its scan starts. The scan needs 14 holders and about 10 relays. Many readers began with a stale descriptor, which added about 7 former holders.

| Seen in a trace | Cause, from the code | Change |
| --- | --- | --- |
| Dial-backs took 1.4 to 1.5 s | New dials took each free socket, so the targets were refused and backed off. | Dials leave a socket for each introduction, up to 1/8 of the limit. |
| Punched dials took 660 ms | Each blocked dial asked for one socket, less those that were closing. So all of them together freed one in each round trip. | One socket is freed for each introduction. A blocked dial looks again after 50 ms, not 1 s. |
| Nothing could be evicted | Dials to former holders reserved their connections for 1.5 s. | A connection whose callers have left before its handshake is not reserved. |
| A reader behind a symmetric NAT took 2.8 s, and dialled relays 18 times | The connections to its holders' relays were evicted while they carried blocks. | A connection that has carried this peer's packets in the last second is not evicted. |
| Dials to relays that no scan used | Each keep-alive of a punched connection made both ends dial the other's relay. | Punched connections send no announcements. A target that tries the direct path skips its first. |

The default limit of 640 leaves 127 free sockets, so only the last row matters there.

## Results

All are leads from single runs on a shared machine. Times are in ms.

`cold-reads --reader-router cone --holder-router cone --runs 4`, on 3 cores. The second build also had the changes for the limit, and the first ones of [slow-downlinks.md](slow-downlinks.md).

| Bytes | Cold, before | Cold, after | The next read, before | The next read, after |
| --- | --- | --- | --- | --- |
| 1,000 | 376, 415, 343, 347 | 368, 261, 263, 262 | 242, 163, 163, 163 | 163, 81, 81, 81 |
| 2,000,000 | 879, 827, 844, 820 | 551, 568, 588, 564 | 249 to 254 | 265 to 292 |

The first run after the change was relayed, probably because its holders had not yet renewed their registrations.

For each change's own gain, every reader drew at its start whether it had the change, so both arms shared one network and one load. The runs had 7 readers in
`field` with `large`, about 1 scan/s, and a twentieth of the usual writes. Times are from the first request to a holder until the last block, so without the lookup.

| Change, and run | Reader: NAT, downlink | Without: scans, median, maximum | With: scans, median, maximum |
| --- | --- | --- | --- |
| Direct start. 35 peers on 3 cores, and readers closed 85% of their connections before the scan. | Cone, 100 | 14, 1,018, 1,617 | 12, 802, 1,081 |
| | Cone, 25 | 11, 1,288, 2,003 | 9, 1,125, 1,370 |
| Direct start. 70 peers on 7 cores that also ran a build. | Cone, 100 | 14, 841, 1,081 | 11, 873, 1,194 |
| | Cone, 25 | 12, 1,382, 1,644 | 14, 1,188, 1,663 |
| The five changes for the limit, which were not measured apart. 70 peers on 7 cores, about 90% busy. | Cone, 100 | 17, 566, 1,738 | 21, 595, 1,000 |
| | Cone, 25 | 15, 1,069, 1,402 | 25, 985, 1,338 |
| | None, 100 | 29, 567, 1,269 | 21, 587, 1,167 |
| | Symmetric, 300 | 13, 957, 2,487 | 6, 980, 1,298 |

In the second run, the direct start gained nothing at 100 Mbit/s. The arms without it are also too fast, as 20 to 45% of their dials through NATs started on a direct path,
probably one that iroh remembered from an earlier connection. The last run's 147 scans, both arms together and with their lookups, had a median of 898 and a p90 of 1,256. Five took
over 1.4 s.

With 28 peers, writes at a fifth of the design load and 4 silent departures in 60 s, a run was valid and no scan failed. `nat-faults` recovered from a changed address
in 5.2 and 5.4 s, against 10.5 s in one run before.

One run on a quiet machine with 32 cores had 70 peers at the design load, on 7f6f7d6f. That commit has the direct start and other work on downlinks, but not the changes
for the limit. Its 47 cold scans had a median of 912 and a p99 of 1,631, against 1,116 and 1,817 in [scan-overlap.md](scan-overlap.md). So the goal of 1.4 s was missed.
The slowest scan of all took 3,102 through a reader behind a symmetric NAT, and spent 2,119 of that on connections.

## What failed

- **Leaving out the direct address after a failure.** iroh remembers every address of an endpoint for 60 s and sends to all of them, so the test of a
  one-way path took a minute. The target now marks its handshake, and the dialler ignores the direct copy.
- **70 peers on 3 cores.** They collapsed at a fifth of the design load, and still saturated the cores almost without writes. So the design load was not traced.

## What remains

| Obstacle | Measurement |
| --- | --- |
| The downlink of 25 Mbit/s | Its first blocks are requested 115 to 270 ms after the lookup, and 2 MB take 680 ms. The medians were 985 behind a cone NAT and 1,030 behind a symmetric one, among 30 peers. |
| The lookup | About 85 ms at the median, and up to 378. It adds to every figure above. |
| Stale descriptors | Each costs a round trip and dials to former holders. One trace followed two before the current one. A new epoch during a scan also discards its prefetched blocks. |
| The next range's holders are dialled only after the first range's quorum | 460 ms in one trace, where the first answer had come at 85. Dialling them from that answer was not built: at a limit of 32 they would evict the first range's holders. |
| A symmetric NAT stays relayed | Its quorum takes 400 to 450 ms. Guessing its port would take hundreds of packets for each pair. |
| A silent departure | One scan through a symmetric NAT took 2.8 s at the time of one. It was not traced. A sender leaves a silent relay only after 1.5 s. |
| A reachable reader waits for dial-backs | Their first answer takes 9 one-way delays, and 12 to 15% of them fell back to TCP, which took 75 to 145 ms more. |
