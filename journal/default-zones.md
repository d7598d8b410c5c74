# Zones from address prefixes

## Problem

Few volunteers set `--zone`, so placement ignored that a provider's outage or a power cut takes neighbouring addresses together.

## Options

They were reasoned, not measured.

| Option | Verdict |
| --- | --- |
| Always the /16 | A network on one campus would be one crowded zone, which makes every range search for moves and undoes the placement of hot ranges. With a few peers elsewhere, those would get a slot of every range. |
| Always the /24 | It has the same problem in one data centre, and misses a provider's region. |
| Autonomous systems | They need a database that the peers would have to keep current. |
| The shortest prefix with at most a seventh of the peers | Chosen. The limit of 2 slots can then be met with even loads. |

Each peer derives its own zone and publishes it like a configured one, so placement is unchanged.

## Limits

- A provider with over a seventh of the peers is divided into smaller zones, so a range may have more than 2 slots there.
- A relayed peer knows its own public address, but others count it at its relay's. The shares are right only if relays are spread like their clients.
- The simulator's transport reports no address, so only `peers_without_a_zone_are_spread_over_their_address_prefixes` tests this, on real processes.
