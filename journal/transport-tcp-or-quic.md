# TCP or QUIC for the direct path

## Problem

TCP was chosen for its CPU cost, before anything was measured on `home` links. The main number is the p99 of a
cold scan at a round trip of 80 ms, where round trips matter more than CPU.

## The main job

A cluster with 27 cone NATs runs four in five connections over iroh's QUIC, with no relay in the path. Its twin
without NAT runs all over TCP. The figures are in [the earlier results](earlier-results.md#behind-nats), three runs each.

| QUIC against TCP, `small` profile | Unshaped links | `home` links |
| --- | --- | --- |
| Scan p50 | 41 against 35 ms | 316 against 375 ms |
| Write p50 | 6 against 3 ms | 172 against 167 ms |
| CPU of all peers | 1.6 against 1.3 cores | 2.9 against 1.3 cores |
| Median RSS | 36 against 31 MB | 43 against 32 MB |

QUIC here carries a second layer of TLS and passes through routers, so this overstates its own
CPU. Why its scans are faster on `home` links was not examined. Among 30 peers nearly every connection is open, so
these runs say nothing about cold ones.

## The direct path before and after NAT support

bce4e09 is the last commit without it. Three alternating runs each, on an overloaded machine:

| | bce4e09 | fdb77f1 |
| --- | --- | --- |
| CPU per 100 B call, one and 16 at a time, µs | 19.6 to 22.9, 2.4 to 2.5 | 20.9 to 23.5, 2.3 to 2.7 |
| CPU per 10 KB call, the same, µs | 22.7 to 27.7, 9.1 to 10.0 | 26.2 to 28.3, 8.1 to 11.1 |
| CPU per 1.7 MB call, ms | 1.6 | 1.8 to 2.2 |
| The same as a process's only measurement, five runs, ms | 0.92 to 1.41 | 0.92 to 1.35 |
| Idle connection, both ends, KiB | 32 | 37 |
| Main job on loopback, 8 stations, 15 s: scan p50, ms | 41, 35, 17 | 43, 24, 15 |
| Its write p50, ms | 14, 11, 6 | 15, 8, 5 |
| Its cores, and median RSS in MB | 0.30 to 0.63, 19 | 0.45 to 0.66, 24 |

No loss of speed shows above the noise, and memory has grown. The main job's rows include every other change
between the two commits.

## A cold scan

`dorado-bench cold-reads` isolates them; its table is in [the earlier results](earlier-results.md#cold-reads-over-tcp-and-quic).
A cold read of 2 MB takes 573 ms over TCP: 246 ms that a warm one takes too, 160 ms of handshakes and 167 ms of slow start.
A lookup adds 240 ms for each hop without a connection.

| Two cold hops and a read of 2 MB, calculated from those parts | ms |
| --- | --- |
| TCP | 1,053 |
| QUIC with its default window | 867 |
| QUIC with a window of 224 KB | 668 |

So TCP cannot keep a scan under 1 s when both hops and all holders are cold. With one cold hop it takes 813 ms.
I had expected QUIC's shorter handshake to be most of its gain. On the read itself that gains only 26 ms, because its
slow start is slower. The gain is in the initial window, which a QUIC process may choose and a TCP process may not.

## What could cut TCP's share

| Option | Verdict |
| --- | --- |
| The request with the handshake's last flight | It already is: a small call takes 3 round trips. |
| TLS resumption | It saves no round trip without early data, and a cold reader has no ticket. Not built. |
| TCP Fast Open | One round trip, but Linux accepts it only after root has changed a sysctl. Not built. |
| A larger initial window | 119 to 149 ms, measured. It is a property of the route, which takes root. |
| Padding the server's first flight, to start slow start early | 80 ms by calculation, for 13 KB on every connection. Not built. |
| No slow start after idle | Reno loses 158 to 178 ms after 2 s of idleness, and BBR nothing. Both remedies take root. |

CUBIC, the usual default, was not available to the testbed's namespaces.

## First decision

TCP stays. QUIC more than doubled the CPU on `home` links and added a third to the memory. The design that these figures
point to is QUIC with a large window for a first call, and TCP for connections that stay busy. It is not built. It
needs the UDP port forwarded too, and a handshake that does not know the other end's key, which iroh's does.

## QUIC with the peer's own certificate

The design above was then built on noq, the QUIC library under iroh, whose rustls configuration takes the same certificate
verifier as TCP. A connection has one stream with the existing frames, so the outbox, credit, limiters and liveness checks
are shared, and only the layer under the driver differs. A stream for each call would have avoided head-of-line blocking
after a loss, but would have needed a second implementation of priorities and limits. It was not built.

All figures below are from the dev profile on a shared machine, at load averages of 50 to 110 on 32 cores. They compare the
protocols, and are not results of the product.

`dorado-bench cold-reads`, three alternating runs, both protocols with Dorado's frames and home limits, in ms:

| 10 holders, 80 ms, 20 Mbit/s up, 100 down | New connections | Just used | Idle for 2 s |
| --- | --- | --- | --- |
| 1 KB, TCP with BBR | 252, 258, 255 | 81, 87, 82 | 83, 81, 86 |
| 1 KB, QUIC | 185, 180, 190 | 83, 83, 83 | 105, 85, 83 |
| 1.25 MB, TCP with BBR | 532, 543, 549 | 189, 194, 190 | 188, 187, 206 |
| 1.25 MB, QUIC | 308, 282, 279 | 193, 207, 187 | 186, 188, 187 |
| 2 MB, TCP with Reno | 586, 602, 589 | 247, 247, 249 | 410, 419, 405 |
| 2 MB, TCP with BBR | 593, 597, 631 | 246, 254, 969 | 261, 258, 285 |
| 2 MB, QUIC | 350, 346, 347 | 269, 249, 258 | 258, 254, 261 |

Two round trips and 2 MB at 100 Mbit/s are 330 ms with headers, so a cold read is within 20 ms of the links. The row of 1 KB shows the
handshake's gain alone, about 70 ms. The first window gains the other 180 ms.

The main job with 24 peers on home links, `--cold-scans --readers 4 --churn-interval 15s --range-size 3MB`, for 45 s. Each pair ran
at the same time with one binary. For TCP the network dropped all UDP, so this also tests the fallback, and each TCP dial includes
its 18 ms. A run has only 42 to 45 scans, so the maximum stands in for p99. No run had a wrong answer.

| Three pairs | QUIC | TCP |
| --- | --- | --- |
| Scan p50, ms | 505, 615, 531 | 723, 893, 731 |
| Scan p90, ms | 679, 951, 682 | 1,073, 1,219, 906 |
| Slowest scan, ms | 793, 1,599, 1,006 | 1,185, 1,320, 1,220 |
| Write p50, ms | 194, 262, 198 | 190, 247, 188 |
| Write p99, ms | 412, 750, 436 | 380, 597, 376 |
| Cores of all peers | 1.53, 1.55, 1.74 | 1.04, 1.20, 1.04 |
| Median RSS, MB | 37.2, 36.9, 36.2 | 36.6, 36.3, 35.5 |

Writes are slower over QUIC in every pair, by 2 to 6% at the median and 8 to 26% at p99. The cause was not examined. Candidates are
the CPU time on a loaded machine, and that a killed process resets its TCP connections but leaves its QUIC connections silent.

### Where TCP wins

With QUIC forced on loopback, and ten requests of 200 KB in flight on one connection, three runs:

| Both ends on one thread | TCP | QUIC |
| --- | --- | --- |
| CPU seconds per GB | 1.64, 1.32, 1.46 | 7.73, 7.77, 7.63 |
| MB/s | 604, 380, 499 | 31, 28, 24 |

The low rate is probably that of the poll that bounds the unsent bytes of a stream, 48 KiB for each timer tick. At 20 Mbit/s the CPU time is
2% of a core for both ends. So QUIC serves only diallers with an upload limit of at most 100 Mbit/s, and only beyond a round trip of 3 ms.

### A link that is slower than its limit

The holders' uplinks had 5 Mbit/s and a 50 ms buffer, while their limit stayed at 20 Mbit/s. The queue was on the holder's own
interface, which favours TCP, because the kernel holds TCP back before such a queue overflows.

| 2 MB, ms | New connections | Just used | Idle for 2 s |
| --- | --- | --- | --- |
| TCP with BBR | 672, 668, 661 | 397, 392, 398 | 396, 392, 391 |
| QUIC | 620, 565, 649 | 513, 394, 408 | 596, 463, 524 |

One holder's queue dropped 16 of QUIC's writes, each a batch of packets, in 3 MB, and none of TCP's. So a wrong limit causes losses
and costs QUIC most of its gain, but no collapse. The start rate is shared and halves on a loss for this case. A reader whose downlink is
slower than its limit, and a competing download, were not measured.

### Choosing the protocol

| Option | Verdict |
| --- | --- |
| QUIC first, TCP after a timeout | Every cold dial to a router that forwards only TCP would wait for the timeout. |
| State the protocol in the contact | Contacts are in signed descriptors, and a peer does not know whether its UDP port is open. |
| Both at once | Chosen. Both handshakes take one round trip, so the TCP connection shows how long to wait for QUIC. It costs a TCP connection without data. |

iroh had the UDP port of `--listen`, and cannot share a socket. It now takes any port. It had learned its public address from
another peer's iroh endpoint on that port. Now it sends a nonce as the protocol name of a handshake, which the other peer's
direct endpoint records and refuses. `dorado-bench nat-faults` passes with routers that change the port.

## Second decision

QUIC is the default between peers with open ports and home limits. Peers behind NATs still dial over TCP, and still run two layers of TLS
between each other, so the `field` setting gains little so far.
