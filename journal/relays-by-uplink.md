# Choose relays by their uplink

## Problem

In the `field` setting, a fifth of the reachable peers have 5 Mbit/s up. Clients were balanced by count, and a
relay's load was its traffic over the configured limit of 20 Mbit/s. So a full slow relay reported 25%.

In one run of 35 peers on a shared machine, both slow relays had 2.5 clients and used 98% of their uplinks. Control
calls between fast peers had a p99 of 14 s when relayed and 0.3 s when direct. All 13 failed requests had
entered through peers behind symmetric NATs.

## Options

| Rule for a client's relay | Outcome |
| --- | --- |
| Clients in proportion to the uplink | Not built. With 25 clients on 10 relays, each slow one keeps a client, and its own traffic already takes 85% of its link. |
| The most free uplink | Not built. It changes within seconds, and each move changes a contact everywhere. All clients would also choose the same relay. |
| The lowest clients / uplink² | Built. It is proportional to the queueing delay, and changes only with the membership. |

The free uplink instead decides between the two relays of each connection, where a change costs nothing.
