# A relay handed out its old address

Found by an independent tester (a model).

## How it showed

The provider changed the address of a relay with `--advertise NAME`, and DNS followed. Its 15 clients found it again,
but advertised its old address. Puts failed at 15 of 16 peers.

## Cause

The name was resolved once, while parsing flags. A first peer without `--advertise` had the same fault: it kept the
first address at which it was dialled, and had no other reachable peer to correct it.

## Fix

The name is resolved every 5 s. The address changes only if the answer lacks it and has another of its family. A peer
that nobody can probe takes the address at which a later peer has dialled it, once the connection that confirmed the old
one has ended.

The report also suggested that a client advertise the address that it has dialled. That is wrong for a client on the LAN
of its relay.

## Cost

One DNS query every 5 s on a peer that advertises a name.

## Test

`join::tests::advertised_address_follows_its_name`, and
`nat::peer_without_a_helper_takes_the_new_address_at_which_it_is_dialled` of the transport.
