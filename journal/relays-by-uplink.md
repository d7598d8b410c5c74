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

## Results

Each row is one run of `field` with 35 peers and 3 readers, for 45 s with seed 1, on a machine with a load average of 90 to 190.
They are leads. No run separates the relay rule from the measurement of the uplink, which it needs.

| Build | Mbit/s through each slow relay | Relayed control call, p99 | Failed requests | Scan p50, p99 | Write p50 through a symmetric peer with 5 and 20 Mbit/s |
| --- | --- | --- | --- | --- | --- |
| Before | 1.47 | 14 s, in an earlier run | 13 | 2.2 s, 36 s | 12.9 s, 3.0 s |
| Measured uplinks, this rule and the [shorter handshake](relayed-handshake.md) | 0.03 | 0.53 s | 0 | 1.6 s, 7.9 s | 1.9 s, 0.66 s |
| Also slots by uplink, and the three changes below | 0.06 | Not measured | 0 | 0.75 s, 2.3 s | 0.74 s, 0.48 s |

Most of the last row's gain in scans is that of the slots: without any change to relays, they gave a median of 0.83 s.

## What the second run showed

- **A wrong assumption: a relay without clients is the best one.** 13 of 46 moves in 45 s went to one reachable peer that
  restarted every few seconds, and most others followed from its stops. A peer that has just started has no clients, takes its limit for
  its uplink, and is the most likely to stop. Its delay now counts 1 + 60 s / uptime times.
- **Relayed background traffic had the highest priority at its sender.** Its packets were foreground frames, and so short that they
  went before any page. A relayed connection now waits for the upload limiter in its messages' classes, and its packets are refunded.
- **An idle connection depended on the receiver's relay alone.** This was found by reading. If that relay was silent, only the receiver's
  next keep-alive, up to 5 s later, showed another route. The sender now asks for an announcement through its own relay.

## Not built

- **Punching between a symmetric and a port-restricted NAT.** With 256 sockets at one end, 1,000 probes from the other meet one
  with a probability of 98%. That is 1,256 router entries for each pair, and a port scan of an address that a carrier-grade NAT shares with
  strangers. It would help only lasting pairs, and a cold scan has none.
- **More port mapping.** A router that grants a mapping already makes its peer reachable, and those of `field` grant none.
- **A third relay for each connection.** With both ends on fast relays, the relays used under half of their uplinks.
