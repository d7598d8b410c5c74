# A handshake between two relayed peers sometimes never ended

Found by a developer, in a new test for [the false deaths at a low connection limit](bug-connection-limit-false-deaths.md).

## How it showed

Two relayed peers dialled each other at once. In 13 of 150 runs, a call hung. With the default timeouts, the dial would
have failed as silent, and counted against a live peer.

## Cause

iroh passes one array of `RecvMeta` to its UDP sockets and to the relay transport. The relay transport set only the
lengths, so a relayed packet kept the local address of an earlier UDP packet. QUIC discards the packets of a handshake
whose local address changes. The first guess, that closing the duplicate connection disturbed the other, was wrong. The
library's debug log named the cause.

## Fix

The relay transport resets each `RecvMeta` that it fills.

## Cost

None.

## Test

`relayed_packet_does_not_take_the_local_address_of_an_earlier_udp_packet`. `relayed_peers_can_dial_each_other_at_once`
then passed 150 of 150 runs.
