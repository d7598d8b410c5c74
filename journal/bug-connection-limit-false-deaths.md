# A low connection limit made live peers behind NATs seem dead

Found by an independent tester (a model).

## How it showed

36 peers, 24 of them behind NATs, had `--max-connections 32`. Without any fault, peers were reported dead in almost
every round of puts. A rerun on a busy machine had 580 reports of deaths, and 146 of 180 puts failed.

## Cause

There were several:

- A dial that waited for an introduction counted as a socket. Such dials filled the limit, so the peer refused the very
  connections that it had asked for. It also dropped new sessions with relays.
- Two relayed peers that dialled each other at once each claimed the other's session, and then dropped it. That needs no
  low limit.
- A connection that carried only relayed packets counted as idle, and so did that of a relay's client between two
  renewals.
- An eviction reached the other end as a broken connection, which the failure detector counts.

## Fix

A waiting introduction takes no socket, and the dials through one known relay share a connection. A dial stops claiming
sessions when the relay has answered. A client's connection is never evicted, and one with relayed packets is evicted
last.

A connection that breaks after the other end's `Close`, or before its first frame, fails its calls as `Refused`. So does
one between two relayed peers, because it depends on the limits of third peers. The next dial shows whether the peer is
dead.

The first attempt changed only the errors, and protected the clients. It left 316 reports of deaths, and 180 of 216 puts
failed. Counting the causes of failed calls then led to the other changes. With them, two runs had no report of a death.
9 of 504 and 14 of 468 puts failed, and there were 5 and 9 reconfigurations.

## Cost

A relayed peer can need one more silence timeout to find that another relayed peer is dead. A limit below the number of
peers in use still causes constant dials, and some puts fail.

## A failed attempt at the remaining failures

A developer (a model) repeated the run on a shared machine. With 20 ms of delay in each direction, 0 of 864 puts failed.
With 60 ms, 8 of 396 and 7 of 504 did. Slow calls were mostly waiting for dials, while their peers had about 20 idle
connections and up to 6 incoming handshakes. Hundreds of handshakes ended only at their timeout.

Closing one idle connection for each incoming handshake near the limit made it worse: 59 and 60 of 180 puts failed, and
over three times as many connections were closed. That change was dropped. A [later attempt](bug-connection-limit-fails-puts.md) found why most of those handshakes timed out.

## Test

In `nat` of the transport:

- `dials_that_wait_for_introductions_leave_room_for_their_targets`
- `dial_through_a_relay_does_not_hold_up_a_connection_from_its_target`
- `connection_limit_does_not_detach_a_client_from_its_relay`
- `call_on_a_connection_that_the_other_end_evicts_is_refused`
- `only_the_relay_shows_that_a_relayed_peer_has_failed`
