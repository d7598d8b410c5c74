# Congestion control that random loss does not throttle

## Problem

In `field`, which loses 0.2% of its packets, a page of 200 KB between fast peers took 342 ms at the median and 615 ms at p90 on direct
paths, and 478 and 1,480 ms on punched ones. The links allow 165 ms. There were three controllers:

| Path | Controller | Defect |
| --- | --- | --- |
| Between public peers | CUBIC with a first window from a shared start rate | Any loss in a first window halved that rate, and a quarter of all pages lose a packet. |
| Punched or relayed | CUBIC, 56 KB first window | By Mathis's formula, its window settles near 35 KB at that loss. |
| A peer behind a NAT and a public one | The kernel's TCP | Slow start on every new connection, and with CUBIC after every pause. |

## Options

| Option | Outcome |
| --- | --- |
| noq's BBRv3 | Not measured. It learns a rate for each connection, in several round trips, and most connections carry one page in many seconds. |
| A fixed large window | Rejected: it collapses at a bottleneck that is neither of the two access links. |
| A window from the upload limiter's rate, and CUBIC only after heavy loss | Built. It is the controller of 6bc2353, without that commit's link estimates. |

The peer knows more than a connection can learn: the upload limiter has the uplink's rate, and the receiver's credit has
[the downlink's](transport-downlink.md). So the controller only has to notice other bottlenecks.

Peers behind NATs now dial public ones over QUIC too. The price is CPU time, and that a killed process is noticed after the silence
timeout and not at once, as a machine that loses power always was.

## Measurements

These are leads, from the dev profile on a machine with a load average over 100. The command is
`dorado-bench cold-reads --sizes 2000000 --holders 11 --loss-per-mille 2 --runs 6`, with the routers and the downlink below.
Each cell has the median and the worst run in ms, for a new reader and then after 2 s without traffic. The links allow 250 ms at
100 Mbit/s and 780 ms at 25, without handshakes.

| Reader, holders, downlink | Before | The controller alone | With QUIC from behind NATs, and shared credit |
| --- | --- | --- | --- |
| Public, public, 100 | 415, 445; 336, 385 | 439, 447; 367, 373 | 451, 487; 308, 338 |
| Public, public, 25 | 997, 1,375; 820, 954 | 975, 1,090; 890, 901 | 936, 995; 830, 877 |
| Cone, public, 100 | 617, 658; 560, 851 | 592, 616; 412, 879 | 485, 495; 304, 330 |
| Cone, cone, 100 | 1,038, 1,202; 274, 357 | 1,164, 1,211; 372, 417 | 1,053, 1,134; 319, 344 |
| Cone, cone, 25 | 1,764, 1,801; 830, 952 | 2,160, 2,262; 907, 1,012 | 1,633, 1,714; 913, 994 |
| Symmetric, cone, 100 | 1,306, 1,337; 579, 636 | 1,164, 1,261; 453, 479 | 1,364, 1,439; 558, 637 |

- **The controller alone is a loss for punched readers.** Eleven holders that all start at full rate overflow the reader's router, which
  slow start had hidden. It needs the shared credit.
- The third read of a connection is too early to show CUBIC's decay, so this benchmark favours the old punched path.
- Shared credit took back the gain of relayed readers. They now have a window twice as large, and no share.

With that window, the symmetric reader took 1,218 and 1,362 ms when new, and 431 and 483 ms after the pause.

With all UDP dropped, the same read took 0.76 to 1.16 s when new and 0.32 to 0.50 s later, with a cone NAT at one end or at both.

## Sharing the uplink

Connections that ignore random loss leave a competing flow nothing, and so did eleven CUBIC or BBR flows. `dorado-bench shared-link
--tcp-direction upload` saturates 5 Mbit/s on 11 connections beside one Reno upload. Each cell has the peer's part of the link when
alone, and Reno's part. They are single runs unless a range is given.

| Design | The limiter has the link's rate | The limiter has 20 Mbit/s |
| --- | --- | --- |
| Before | Not measured | 97%, 1% |
| The limiter slows to half while three quarters of all round trips have a queue | 93%, 48% | 93%, 3% |
| The same, and heavy loss replaces the limiter's rate by the carried rate | 93%, 53% | 91%, 19% |
| The same, slowing at once after that loss | 93%, 61 to 62% | 27 to 81%, 42 to 87% |

The second design is in use. The last column is a peer that is saturated from its start, so that its probes of the uplink show nothing.
The last two designs were for that case, and the last is in cda60e2f. fcd12e37 removed it, because one run in three left the peer
27% of an idle link. The likely cause is that the limiter's turn stayed at 8 ms of 20 Mbit/s, which is a queue of 32 ms by itself.
The fix belongs in the uplink's estimate, which sets the turn too.
