# Peers behind NATs got no default zone

Found by an independent tester (a model). Five of 35 peers in one /24, all behind NATs, held more than 2 slots of many ranges.

## Cause

A peer compared its own source address with the addresses in its routing table. That of a peer behind a NAT is its relay's. So it found no neighbour, and a relay
counted all its clients as neighbours.

## Fix

A ring record has the peer's source address, if that differs from the advertised one. It is an added field, so other records keep their length.

**Cost.** About 9 bytes in the record of each relayed peer. Every member learns the public address of a home that has no `--zone`, which before only its connections showed.

## Test

`clients_of_one_relay_get_the_zones_of_their_own_addresses`.
