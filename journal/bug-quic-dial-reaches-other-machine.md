# A dial over QUIC reached another machine of the home

Found by an independent tester (a model).

## How it showed

A router forwarded TCP port 7400 to one peer. Another peer of the home had sent from UDP port 7400, so it got that port's QUIC packets.
Diallers took the first peer for stopped.

## Cause

The QUIC handshake won the dial. Its peer was taken for the destination's relay, and its "not connected" for evidence that the destination is absent.
But probes and mappings verify only the TCP port.

## Fix

- A peer refuses QUIC handshakes if others do not dial its port: it has a relay, or a mapping to another port. TCP then wins the dial.
- If the peer that answers does not claim the dialled address, the dialler asks again over TCP. That covers a peer that has no address yet, or an older release.

Letting QUIC win only with the expected peer would be simpler. But every first dial to a relay has another peer answer, and would cost a round trip more.

## Cost

A dial to an outdated address whose peer has moved makes one more TCP connection.

## Tests

`peer_is_not_absent_if_another_machine_answers_on_its_udp_port` and `relayed_peer_leaves_a_dial_of_its_udp_port_to_the_owner_of_the_tcp_port`.
