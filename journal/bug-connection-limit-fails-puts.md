# A low connection limit makes puts fail behind NATs

Found by an independent tester (a model). It remains from [an earlier bug](bug-connection-limit-false-deaths.md), and is still open. A later regression of it is fixed.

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

## The regression's causes

Both releases dialled as often: 258 and 261 dials/s in the whole network, of which 101 and 108 were refused. So the control traffic had not grown. Once the slots had stopped moving, neither
failed a put. d77054e3 was just below the timeout while they moved, and several small costs had pushed its successor over it.

A temporary build logged every dial, handshake and eviction, and the state of each pool 4 times a second. Peers behind NATs refused 39% of the dials to them, with 25 of 32 sockets in use on average.

| Seen | Cause | Change |
| --- | --- | --- |
| 6 handshakes a second stayed silent for 6 s, which is 1.6 sockets of each peer behind a NAT. | After simultaneous dials, a peer takes the other's connection and withdraws its own offer. It then ignored the answer to that offer. Since the direct start, the target also took that silence for a one-way path, and started later connections relayed. | The answer is refused. |
| Peers refused from 26 sockets on, with 5 idle connections. | Each introduction, also one for gossip, lowered the thresholds for dials and for other peers. | Only foreground introductions count. Other peers yield only while a dial waits, or a dial-back is due. |
| Connections lasted 2 s. | Each refusal or blocked dial closed one more connection for each introduction, even if those had room. Control introductions and background dials closed others in advance. | Only missing sockets are freed, and one at a time for all background dials. |
| 4.5 connections to relays were exempt from eviction. | Any relayed packet exempted them. | Only handshakes and foreground calls do: 1.0 are. |
| A quarter of the dials to reachable peers were for announcements. | The target of each relayed connection dialled the dialler's relay, which helps only a transfer to that target. | Near its limit it does so only for a transfer, or without a working route. |
| Relays dropped packets for closed connections. | By reading: a relay's connection to a dialler is idle between its introduction and the target's first packet. | It counts as relaying from the introduction on. |

Each row below is one network on 4 cores that were 55 to 67% busy. The load starts 7 s after the fill, while the slots still move, and lasts about 20 s. A round lasts as long as its slowest put.
Runs of one build differ about as much as neighbouring rows do, so the table does not rank single changes.

| Build | Failed puts | Rounds, s |
| --- | --- | --- |
| d77054e3 | 1 of 180 | 4.4 to 5.6 |
| Before, with the load starting 6 s later | 24 of 144, and 17 of 108 | 4.8 to 9.9 |
| Rows 1 to 4, without the change of advance evictions | 2 of 144 | 4.1 to 6.8 |
| Also row 5 | 1 of 144, 1 of 180, and 0 of 216 | 2.4 to 6.6 |
| All changes | 0 of 252, and 0 of 180 | 2.7 to 5.8 |
| Rejected: handshakes wait up to 1 s for a socket, instead of being refused | 13 of 144 | 6.2 to 8.6 |
| Rejected: a connection is closed as soon as a handshake or dial starts | 11 of 108 | 6.1 to 8.1 |
| Rejected: the same, and connections with foreground calls are closed last | 12 of 108 | 6.2 to 8.1 |
| Rejected: background dials close no connection that relays packets | 0 of 252, twice | 2.1 to 4.3 |

The final build, run in alternation with the others:

| Build | Failed puts | Rounds, s |
| --- | --- | --- |
| d77054e3 | 0 of 216, and 1 of 144 | 3.2 to 7.5 |
| Before | 8 of 144, and 6 of 108 | 5.0 to 7.7 |
| After | 0 of 252, and 0 of 216 | 2.5 to 3.9 |

**Wrong guesses.** I expected more headroom, or a queue in place of refusals, to help. Both made it worse, probably because both evict more. The last variant was
slightly faster, but it made fewer moves in the same time, and could starve repair at a busy relay.

The cold scans of the [order of sockets](bug-cold-scans-wait-for-connections.md) were run once with each build, with 52 peers and 4 readers at 15% of the design load. The slowest of 62 scans took
1.52 s before and 1.35 s after, and the median 0.78 and 0.75 s. They were not measured at full size.

## Cost

A packet with the forged source address of one of the last 1,024 punched paths can take a handshake slot.

## Test

`redial_of_a_punched_connection_leaves_no_incomplete_handshake`.
`relayed_peer_keeps_a_write_quorum_connected_at_a_low_connection_limit` is expected to fail. It shows the cycle of evictions that remains.

A test of the whole network would depend on the machine's speed, so each cause of the regression has its own, except the last: `handshake_for_a_withdrawn_offer_is_refused`,
`introductions_exclude_no_peer_while_no_dial_waits`, `control_introductions_delay_no_dial`, `control_introductions_close_no_connection_in_advance`,
`no_connection_is_closed_for_introductions_that_have_room`, `background_dials_close_one_connection_at_a_time`, `only_foreground_calls_exempt_the_connection_to_their_relay`
and `full_pool_dials_a_relay_for_an_announcement_only_without_another_route`.
