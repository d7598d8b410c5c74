# Calls hung on a path that dropped long UDP packets

Suspected by an independent tester (a model), from reading the code.

## How it showed

In a test, a proxy began to drop packets of 600 bytes or more after the QUIC handshake. A call had not ended after 60 s,
with a silence timeout of 1.8 s.

## Cause

Any packet counted as a sign of life, so that a retransmission is not taken for silence. Short packets still passed,
although the stream could never advance.

## Fix

Packets stand in for input on the stream for at most 3 silence timeouts. The connection fails one timeout later. A QUIC
handshake needs long packets, so the next direct dial uses TCP.

## Cost

A connection whose stream has no input for 4 silence timeouts fails, even if it might have recovered.

## Test

`nat::call_ends_on_a_path_that_starts_to_drop_long_udp_packets` of the transport.
