# Two peers with forwarded ports on one router never connected

Found by an independent tester (a model).

## How it showed

The router had no hairpin NAT. Puts through either peer got at most 13 fragments, and with 2 other holders stopped, all were refused.

## Cause

The [fallback for such routers](bug-router-without-hairpin-nat.md) asked the dialler's own relay. A peer with a forwarded port has none.

## Fix

Such a peer asks a listener with another IP address that it has dialled, and prefers a public one. The destination sees that the dialler
has a port of its own router, and offers QUIC instead of dialling back. Peers of one machine are exempt: no router is between them.

The tester's script and both of its controls pass.

## Cost

Such a dial first waits for up to a fifth of the silence timeout. If the destination is silent, the dial fails after 2.2 silence
timeouts instead of one. The two peers still need a reachable peer outside their LAN.

## Test

`peers_with_forwarded_ports_on_one_router_connect_without_hairpin_nat`.
