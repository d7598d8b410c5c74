# A relay with an IPv6 address hid its IPv4 clients

Found by an independent tester (a model).

## How it showed

One of 47 peers advertised an IPv6 address and had the best uplink. 11 to 18 of 44 dual-stack peers behind NATs, which listened on IPv4, took it as their relay, and so advertised
that address. At a peer without IPv6, 6 of 50 puts failed in one run, and none in 5 others.

## Cause

Clients compared relays only by their offers.

## Fix

A client that listens on IPv4 moves to no relay that advertises an IPv6 address. It may still take one as its first, and then leaves it for any other, whatever the offers are.

## Cost

In a network with only IPv6, clients that listen on IPv4 stay with their first relay. A peer without IPv6 still cannot dial that relay itself.

## Test

`ipv4_client_leaves_a_relay_with_an_ipv6_address_for_a_slower_one`.
In one run of the tester's network, no peer took that relay.
