# Cold scans waited for connections at a low limit

Found by the [runs on 32 cores](runs-of-the-hard-cases.md#field): in `field`, scans through readers with `--max-connections 32` took up to 9.8 s, where d77054e3 took 2.1 s.

## Measurement

A temporary build logged each dial of a reader, and the state of all its connections whenever one had to wait. With 40 peers no reader reached its limit, and 63 saturated
3 cores. 52 peers and 4 readers at 7% of the design load showed the waits without saturation.

| Seen in a trace | Cause | Change |
| --- | --- | --- |
| A reachable reader's dials waited 1.0 to 1.6 s, while it accepted about 20 connections of other peers and closed each at once. | 5e1afca4 made dials stop up to 4 sockets early, to leave room for dial-backs. Accepted sockets kept their threshold of 30, so any peer could take that room, and every socket that a dial had freed. This is the regression. | Other peers stop before dials do. The reader asks the relay for the target's address, and admits only that one in the room for introductions. |
| A dial for a block waited 0.9 s behind 12 later ones for gossip, probes and a survey. | Control dials went first. | The two classes alternate. A dial to the relay of an introduction precedes both. |
| 11 dials whose callers had left were ahead of those that a scan awaited. | One queue | They come last, and reserve no connection. |
| Up to 12 connections to relays and 20 reserved ones left nothing to evict. | 5e1afca4 exempted the first kind, beside the second. | Both together stay within the idle limit. |
| A holder's connection was evicted just after a second one had replaced it. | The reservation stayed with the first. | It moves. |
| Blocks were requested from spares without a connection, whose dials then evicted others. | The schedule expected a dial of 3 round trips. | With a low limit, such a source counts as 600 ms later. |

**Wrong guesses.** The crowd's forwarders (57f897a7) and the downlink's estimate (5929d319) were suspects, and no trace pointed to either. Closing a connection through NATs
looked slow in one trace, but its median is 0.1 to 0.2 s.

## Result

One run each at that small scale, on a shared machine, with 36 scans through readers. The changes were not measured apart.

| Seconds | Before | After |
| --- | --- | --- |
| A foreground dial: median, 98%, maximum | 0.31, 1.40, 1.92 | 0.26, 1.07, 1.44 |
| A scan: median, 90%, maximum | 1.47, 2.33, 2.55 | 0.99, 1.81, 2.89 |

The slowest scan after the change crossed two ranges, and dialled the holders of the second only after the quorum of the first.

## Cost

A dial-back costs one more small call to the relay. A peer at its limit refuses other peers up to 1/8 of the limit earlier while it waits for introductions.

## Tests

`other_peers_take_no_socket_that_a_dial_waits_for`, `dial_back_gets_the_room_that_other_peers_are_refused`, `awaited_dial_overtakes_those_whose_callers_have_left`,
`control_and_foreground_dials_share_scarce_sockets` and `reserved_connections_and_those_to_relays_leave_room_for_a_dial`. The moved reservation and the later source have none.
