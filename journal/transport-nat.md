# NAT traversal: TCP where it can, iroh where it must

## Problem

Most homes forward no port. The direct path must stay as fast as it is, an idle peer must stay small,
and no third party's service may be needed.

## Options

| Option | Outcome |
| --- | --- |
| iroh for every connection | Not built. It sends a keep-alive on each path every 5 s, for up to 512 idle connections, and its 32-byte endpoint id would be in every slot of every descriptor. |
| iroh's relay server in each reachable peer | Not built. It needs a second port, admission and rate limiter of its own. |
| TCP simultaneous open, written here | Not built. It would work against Linux's NAT, and nothing here can test it against real routers. |
| TCP, with iroh between two NATs only, relayed over ordinary connections | Built. It uses iroh's custom transport interface, which is unstable, so the version is pinned. |

Contacts did not grow. A relayed peer advertises its relay's address, and the id in the handshake
shows the dialler that it has reached a relay. Remembered addresses are thereby all dialable.

Linking iroh raised an idle peer's resident memory from 11.6 to 16.2 MB in a build without LTO, with
the endpoint never started. Of that, 0.7 MB is private, and the rest is shared pages of the binary.
Its proportional share rose from 2.4 to 3.4 MB among 14 peers.

## The cost of the NAT paths

Each row is one run of the main job on 30 peers, beside its control without NAT. Other jobs kept the
load average at 100 to 200 on 32 cores, so only the ratios mean anything. Latencies are p50 / p99 in ms.

| Run | Scan, no NAT | Scan, 24 NATs | Write, no NAT | Write, 24 NATs | Cores |
| --- | --- | --- | --- | --- | --- |
| Small, 30 stations | 196 / 977 | 463 / 3,602 | 37 / 353 | 115 / 2,241 | 0.85, 1.64 |
| Small, 8 stations | 149 / 393 | 231 / 903 | 24 / 122 | 44 / 269 | 0.68, 1.42 |
| Large, 6 stations, quarter load, with retry | 399 / 2,598 | 4,687 / 34,878 | 125 / 1,838 | 818 / 11,019 | 0.22, 0.62 |
| Small, 8 stations, quarter load, `home` links | 779 / 1,787 | unfinished | 249 / 779 | unfinished | |

The first attempts with NAT preloaded 32 stations at a time and failed in the preload. At a load
average of 200, the large profile at the design load was invalid without NAT and did not finish with it.
A cluster with only punched paths was not run, so QUIC's own cost is not separated from the relay's.

## What failed

- **Port mapping never happened.** `portmapper` tries only UPnP unless its probe has finished first.
- **A mapped peer cannot report UDP addresses,** as only its TCP port is forwarded. Its clients were
  never punched. Any reachable peer now reports them.
- **Relays gave up under load.** Two lost probes demoted a relay and stranded its clients: 108
  registrations were lost in one run on `home` links. It now takes four, and any accepted connection
  resets the count.
- **The limits ignored headers.** On the wire, a saturated relay sent 115% of its upload limit and
  other peers 106%, over 2 s. With an estimate of headers and acknowledgements it is at most 99.8%,
  over 8 s. The download limit was still exceeded by 8.7% at a relay; see below.
- **Relayed connections go silent on a saturated machine.** A relay adds a third process that must be
  scheduled, and QUIC's retransmission timer follows round trips that had grown to 800 ms. Counting any
  QUIC packet as a sign of life, and sending through the destination's own relay, did not end that at
  a load average of 200, where the same cluster without NAT also had unresponsive peers.

## The download limit

The excess of 8.7% over 8 s is 700 KB, which fits in the receive buffers of 13 connections. The limit
only delays reads, so those bytes cross the link at any rate. Charging unread bytes on arrival was
considered and not built: it repays a burst afterwards but does not bound it. Buffers of 1/64 s of the
limit (d325b0e) gave 102.7% and 101.7% in two runs. The price is a cap on one connection's rate over a
long round trip, which was calculated and not measured. Foreground credit replaced them (374cea7); see
[transport-priorities.md](transport-priorities.md).

## `home` links

**Roofline.** Of 435 pairs, 210 are relayed (48%), and the 6 relays also originate 20% of all bytes.
Their uplinks total 15 MB/s, which carries 20 MB/s of traffic with 10% for headers. The design load
is 5.3 MB/s and a kill costs about 30 MB of repair. A kill every 10 s so uses 40% of the relays on
average, and 60% of one with 7 of the 24 clients. That leaves little for bursts or for a lost relay.

**The first cause was the testbed.** During a stalled run the shapers had no backlog and no drops,
while TCP's minimum round trip was 760 to 1,130 ms. One thread wrote every delayed packet to one TUN
device, and so ran the kernel's forwarding for all homes. With a device for each home (2496091) the
round trip was 90 to 125 ms and the relays' uplinks filled. The `home` row above is void.

All rows have 30 stations, and all but the last two ran at load averages of 50 to 110. Each is one run.

| NATs | Relay queue | Load | Kills | Preload concurrency | Result |
| --- | --- | --- | --- | --- | --- |
| 24 | FIFO | 1 | 5 | 32 | 93.8% of writes acknowledged. 47 connection timeouts in the preload. |
| 24 | FIFO, relayed delay less 250 ms | 1 | 5 | 32 | The preload failed. |
| 24 | Fair | 1 | 5 | 32 | 9 timeouts in the preload. Stopped in the recovery, with up to 10 fragments missing on a peer. |
| 0 | | 1 | 5 | 32 | Every request succeeded, but the backlog was growing. |
| 24 | FIFO | 0.5 | 5 | 3 | Valid. Scan p50 1,080 ms, p99 3,079 ms. |
| 24 | Fair | 0.5 | 5 | 3 | Scan p50 1,007 ms, p99 2,760 ms. The backlog was growing, and settled in 18 s. |
| 24 | Fair | 1 | 1 | 3 | Valid. |
| 0 | | 1 | 1 | 3 | Valid. |

- **A wrong guess: the pacer misreads relayed delay.** It was at its minimum only while the testbed was
  late. Afterwards its median delay sample was 1 ms and its median rate 146 KB/s. Subtracting 250 ms
  from relayed samples showed no benefit and was not kept.
- **One FIFO of 1 s for each connection** (until 2496091) made light flows wait behind bulk ones.
  A queue of 250 ms for each pair (b61d995) had fewer timeouts, and about the same latency. The second
  build also had other changes, so the comparison is weak.
- **Clients are spread 2 to 7 to a relay.** That was left, because a move changes a contact everywhere.

[transport-relays.md](transport-relays.md) continues from here, and
[transport-tcp-or-quic.md](transport-tcp-or-quic.md) has the cost of each transport.
