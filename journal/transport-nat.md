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

- A relay sees no classes, so relayed repair competes with reads there.
- A cold dial between two NATs takes about 9 round trips by calculation, against 3 for TCP. Starting
  TLS in QUIC's first flight would save 2.
