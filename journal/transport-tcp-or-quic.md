# TCP or QUIC for the direct path

## Problem

TCP was chosen for its CPU cost, before anything was measured on `home` links. The main number is the p99 of a
cold scan at a round trip of 80 ms, where round trips matter more than CPU.

## The main job

A cluster with 27 cone NATs runs four in five connections over iroh's QUIC, with no relay in the path. Its twin
without NAT runs all over TCP. The figures are in [docs/results.md](../docs/results.md#behind-nats), three runs each.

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

`dorado-bench cold-reads` isolates them; its table is in [docs/results.md](../docs/results.md#cold-reads-over-tcp-and-quic).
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

## Decision

TCP stays. QUIC more than doubled the CPU on `home` links and added a third to the memory. The design that these figures
point to is QUIC with a large window for a first call, and TCP for connections that stay busy. It is not built. It
needs the UDP port forwarded too, and a handshake that does not know the other end's key, which iroh's does.
