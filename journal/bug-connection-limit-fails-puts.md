# A low connection limit makes puts fail behind NATs

Found by an independent tester (a model). It remains from [an earlier bug](bug-connection-limit-false-deaths.md), and is still open.

## How it showed

36 peers, 24 of them behind NATs, had `--max-connections 32` and 60 ms of delay in each direction. Without any fault, 2 to 3% of puts
were refused after their timeout of 4 s. On overloaded CPUs, 10 to 93% were. With the default limit, 0 of 1,008 were there.

## Cause

A peer closes its least recently used connection. If it uses more peers in turn than it has room for, it keeps closing those that it
needs next: a run closed 10,000 to 17,000 connections, against 850. A dial between relayed peers takes 10 round trips, and needs room at
both ends and at the relay.

## An attempt that did not suffice

iroh sends the first packet of a redial both on the earlier punched path and through the relay. The receiver answered the first copy with
a Retry, so the second started a handshake of its own. That never completed, and counted as a socket for 2 silence timeouts.

An address that has had a punched path now gets no Retry. The change was kept, but its effect on puts is within the noise. These are two
pairs of simultaneous runs on overloaded CPUs:

| | Before | After |
| --- | --- | --- |
| Incoming QUIC handshakes that timed out | 475 and 498 | 92 and 99 |
| Dials that failed at the other end's limit | 1,001 and 1,544 | 867 and 664 |
| Failed puts | 29 of 288, and 124 of 180 | 39 of 252, and 121 of 216 |

Another eviction order has not been tried, such as one that keeps the connections to holders before those of gossip and witnesses.

## A regression, and a second attempt

The same 36 peers, on 3 cores that were not saturated where that was sampled. Each row is one run, and a round is one put through each peer.

| Build | Round trip, ms | Load | Failed puts |
| --- | --- | --- | --- |
| With the [order of sockets](bug-cold-scans-wait-for-connections.md), on 5 cores | 40 | 60 s | 0 of 1,044 |
| d77054e3 | 120 | 60 s | 0 of 504, in rounds of 4.3 s |
| f68c0efd, before that order | 120 | 60 s | 146 of 216 |
| With it | 120 | 60 s | 91 of 216 |
| d77054e3 | 120 | 2 or 3 rounds, while the ranges still spread | 2 of 108 |
| With that order | 120 | The same | 30 of 72 |
| Without 5e1afca4's faster eviction | 120 | The same | 30 of 72 |
| Without its room for introductions and its exemption of relays | 120 | The same | 25 of 72 |
| Without its faster eviction and its room for introductions | 120 | The same | 11 of 72 |

So it is worse than in d77054e3, and no single change explains that. In a trace, all peers were at their limits at once: of 8,800 dials, 7,200 were in the control class, and 4,700 connections were refused.
Most connections had calls in progress, so another eviction order would not have helped. Live peers were then reported dead, and the reconfigurations made more control dials.
Whether the control traffic has grown since d77054e3 was not measured.

## Cost

A packet with the forged source address of one of the last 1,024 punched paths can take a handshake slot.

## Test

`redial_of_a_punched_connection_leaves_no_incomplete_handshake`.
`relayed_peer_keeps_a_write_quorum_connected_at_a_low_connection_limit` is expected to fail.
