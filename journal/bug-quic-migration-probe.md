# A peer was probed at its old address after QUIC had migrated

Found by an independent tester (a model).

## How it showed

A relay with a forwarded port got a new address, and became `relayed` although it could be dialled. When the only other
relay stopped, every put failed.

## Cause

QUIC moves a connection to the new address of its client. The transport kept the address of the handshake, and sent
every probe there.

## Fix

The driver reads the current address before each read. Turning migration off would also work, but would fail the calls
on that connection.

## Cost

Two more locks for each read on a direct QUIC connection. It was not measured.

## Test

`nat::probe_goes_to_the_address_to_which_a_quic_connection_has_migrated` of the transport.
