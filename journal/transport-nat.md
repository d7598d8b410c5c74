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
  over 8 s. The download limit is still exceeded by 8.7% at a relay.
- **Relayed connections go silent on a saturated machine.** A relay adds a third process that must be
  scheduled, and QUIC's retransmission timer follows round trips that had grown to 800 ms. Counting any
  QUIC packet as a sign of life, and sending through the destination's own relay, did not end that at
  a load average of 200, where the same cluster without NAT also had unresponsive peers.

## Open

- On `home` links, repair through relays did not catch up in any run, and the cause is not isolated.
  A relay sees no classes, so repair competes with reads there. The pacer's one rate for all relayed
  connections may also sit at its minimum whenever the relays have a queue.
- A cold dial between two NATs takes about 9 round trips by calculation, against 3 for TCP. Starting
  TLS in QUIC's first flight would save 2.
