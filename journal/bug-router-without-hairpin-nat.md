# A peer on a relay's LAN could not reach that relay's clients

Found by an independent tester (a model).

## How it showed

In a network of 40 peers, one relay had a forwarded port on a router without hairpin NAT. A second machine of that home knew only 36
to 39 live peers in most samples, and its puts failed in 3 of 12 rounds.

## Cause

A relayed peer's only address is its relay's public one, and a dialler asked only that relay for an introduction.

## Fix

If a relayed peer cannot dial an address with its own public IP, it sends the new service request `Dial` to its own relay. That
connects to the destination from outside the LAN, and introduces it.

An inbound connection from the relay on the LAN cannot serve for this: it traverses NATs, so it carries no service request.

## Cost

Each such dial first waits 1 s. A relay of an earlier release refuses `Dial`, and the dial then fails as before.

## Test

`peer_without_hairpin_nat_reaches_the_relay_on_its_lan_and_its_clients`.
