# One round trip to connect two relayed peers

## Problem

Half of all pairs in the `field` setting are both behind NATs. Their first call took four round trips through the relay, of
160 ms each: the introduction, the QUIC handshake, the TLS handshake inside the stream, and the call. A cold scan needs
such a connection to most holders, and so does a write after a split.

## Options

| Option | Round trips through the relay | Outcome |
| --- | --- | --- |
| Send the TLS flights with the introduction | 3 | A part of what was built. |
| Also derive the endpoint's key from the peer id, so that QUIC need not wait for the introduction | 2 | Not built. iroh keeps paths for each key, so anyone could disturb the connections of a peer. |
| Use the peer's key for the endpoint, and sign the session's exporter in place of the inner TLS | 3 | Not built. It is a new authentication protocol. |
| Relay a byte stream without QUIC, and replace it when a hole is punched | 2 | Not built. Such a connection fails with its relay. |
| Send the TLS flights with the introduction, and let the target be the QUIC client | 2 | Built. |

A QUIC server may write as soon as it has the client's first packet. It does not know the client then, but the
stream is encrypted by the inner TLS session, whose server it has already verified.

The dialler's nonce also replaced QUIC's Retry and the list of punched addresses that was exempt from it. The
endpoint now accepts only handshakes that this peer has asked for.

## Result

One run of 35 peers in `field`, on a shared machine, so these are leads. A dial between two relayed peers took 168 to 174 ms
at the median and 290 ms at p90, against 480 ms by calculation before. Most first calls ended after 350 ms.
A hole was punched 330 ms after the dial at the median, so the first response of a new pair is relayed.

## Dials that still took seconds

Cold readers restart before each scan, and have a limit of 32 connections.

- **A mistake in the new handshake.** Some dials took 1.2, 3.3 or 6.3 s, which are the sums of QUIC's first retransmission timeouts. All
  those that were traced had started before their reader had a relay. The first packet now comes from the target, and it went through the relay of the
  reader's earlier process. Such dials also held up to 9 of the 32 sockets when the scan began. A route now uses the relay of its introduction
  until an announcement arrives.
- **No room for the target.** A dial that waits for an introduction has no socket, so nothing was closed for it. A reachable reader at its limit then
  refused the targets that it had asked to connect. Such dials now count against the idle limit at once.

One pair of runs with 35 peers, before the first of these fixes, at a load average of about 230:

| Introductions count against the idle limit | Dial to a cone NAT, p90: reachable reader, reader behind a cone NAT | Cold scan p50, maximum |
| --- | --- | --- |
| No | 1,442 ms, 1,356 ms | 1.04 s, 2.0 s |
| Yes | 398 ms, 361 ms | 0.98 s, 1.6 s |

With 70 peers, the same build had cold scans of 1.2 s at the median and 6.0 s at most. A scan there needs 14 holders and about 10 of their
relays beside the routing links, so some dials wait 1 s for room.

With both fixes, one run of 35 peers at a load average of about 40 had cold scans of 0.79 s at the median and 2.3 s at most.
The slowest spent 0.25 s on connections. No run with 70 peers has both.
