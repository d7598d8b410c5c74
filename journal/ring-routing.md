# A bounded routing table that stays current

## Problem

The first table kept 256 neighbours and 768 peers of a pseudorandom rank that was different at every
peer. It was never full in a test of 1,000 processes. Reading it for 40,000 showed four defects:

- Gossip forwards only the records that a table keeps, and a partner had 2% of the same sample. The
  sample was thus refreshed by one ping per 18 s: once in 5 hours, with sessions of 3.
- A window was the 256 nearest *entries*. For a leader near its edge, half were samples, thousands of
  ranks away.
- A neighbour that relocated was evicted before its new record was forwarded.
- A search gave up after 6 queries, however much nearer they got.

## Options for the sample

| Option | Outcome |
| --- | --- |
| Ping the sample | 1.3 handshakes a second for a sweep of 10 minutes, about 4 KB/s. Not built. |
| The same sample at every peer | Gossip keeps it current, but those peers answer every first hop, which grows with the network. Not built. |
| The peers nearest in id | Chosen (efd3894). Adjacent ids have the same sample, so the flood that serves the neighbours serves it too. The radius also gives the network's size, to 3%. |

Simulated at 40,000 peers with sessions of 3 hours, 0.02% of the entries are stale. The first table was
not simulated.

## What went wrong

| Failure | Cause | Change |
| --- | --- | --- |
| With a table of 28, 99.5% of the lookups of 300 processes took 1 hop. | Any peer answered with whatever it had cached, usually an ancestor of the range. The rest of the work was hidden in redirects. | A first lookup prefers the answer of a peer near the key. The same run then showed 11% in 1 hop and 71% in 3. |
| A dead holder was never replaced, with a table of 16. | Probably that the table, trimmed to 15/16, had only holders after two deaths. The seed did not reproduce after other changes. | It widens when it has at most 14 peers. |
| The first simulation of 2,500 peers with 10-minute sessions seemed to storm. | Nothing stormed. Each relocation exchanges whole tables, and the simulator is slow. | None |

## Idle cost

300 processes with 118 slots each sent 2,949 B/s per peer with headers, and used 0.43% of a core
(fde3eaa). Frames were only 1,279 B/s of that, so the counters in the status hide more than half. The
shares below are estimates from message sizes, and the changes were measured only together.

| Source | B/s | Change |
| --- | --- | --- |
| Surveys every 30 s, and publication at every fourth | 1,500 | The interval grows with the slots per holder, up to 2 minutes. Gossip reports failures anyway. |
| Two pings a second | 630 | The second partner is pinged every 3 s, unless the load grows fast. |
| Neighbours resend up to 32 descriptors a minute | 500 | They send fingerprints first. |
| A handshake with a distant peer every 6 s | 400 | Rarer in a larger network. Seeds get a constant total. |

The same data then took 85 slots per peer, because ranges split before their append points, and an idle
peer sent 1,276 B/s and used 0.28% of a core. That run waited 120 s before it measured, and the first 60 s.
An idle peer of the first version woke 16 times a second, mostly for timers. A gossip tick that sleeps until
there is news would remove about half of that, and was not built.

The simulator at first counted gossip alone. With the other periodic jobs added by calculation (f9c6089), it gives
1,195 B/s for that run. Writing them down showed that a range searched for a move at every survey once its window of 256 had any new
peer, which under churn is always. It now waits until a sixteenth is new. By the same calculation, a peer's searches fall from 5.4 to 3.3 a minute.

With sessions of 3 hours, a peer still sends 2,340 B/s at 40,000 peers and 2,077 at 1,000. A run of 1,000 peers for 300 s
gave 2,377, from only about 10 departures. Delaying joins
and relocations until the next ping would save most of the 720 B/s that churn adds to gossip. It would make the start of a cluster
slow, and was not tried.

## Healing

Two scenarios partition 30 peers, kill the seed, and let enough peers come and go that the tables can forget the
other side. With complete tables the rings stay apart unless each peer keeps a sample of all the deaths that it
has heard of. With bounded tables the scenario heals without that sample too, so it does not test it.
