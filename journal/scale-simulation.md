# Running the peer itself at 10,000

## Problem

Every figure beyond 1,000 peers came from one of three models that restated the peer. They were wrong by a factor of 2
to 30 wherever they could be compared. The simulator ran the real peer, but 10,000 idle ones took 12 GB and 12 minutes
to join, and its network had no connections, although handshakes and slow start are most of a scan's time.

## Speed

The design load of 10,000 peers is 420,000 messages and 1.6 GB of scans per virtual second. At 40 µs a message, one
thread needs about half a minute for that second, so no profile of a single thread could have been enough.

Chosen: one executor for each peer, and a barrier after every 40 ms, the one-way latency. A host takes only the packets
that arrive within the step, sorted, so threads do not change the result. The seeded simulator keeps its own network,
because its faults and filters need one global order. In a profile of 1,500 peers no function of the simulator's network
or executor reached 1%. The time went to the peer, the allocator and the disk.

| 10,000 peers | Time, on 16 to 20 threads of a busy machine | Memory |
| --- | --- | --- |
| Joined | 13 to 21 s | 6.6 GB |
| Preloaded and settled | 120 to 180 s | 25 GB |
| Each second of the design load | 6.5 s | 1.2 to 1.6 GB more, in the readers' caches |

## Reaching a preloaded network

| Attempt | Result |
| --- | --- |
| Create all ranges, and preload them over 20 s | The empty ranges began to merge: 1,221 reconfigurations among 150 ranges. |
| Create each range just before its preload | Some never started. A peer that has removed a region does not start another one empty at a lower epoch. |
| Create and preload all at once, by signed descriptors | At 10,000 peers some lookups failed for over 60 s. A descriptor is published only near its start, and reaches the peers further inside its range by one neighbour after another. A grown network has an older descriptor there. |
| The same, but publish each descriptor to every peer around its keys | Chosen. |
| Start with ranges of 2.6 times the limit, and let the peers split them | The same latencies within 1%. |

## Data

Exact small readings cost 120 s and 4 GB more than joined ones for 1,000 stations, and large ones would take 1 GB for each second of load.

- Dividing values and link rates by one factor was rejected without a run. It would have moved the thresholds of the
  Clay code, of forwarding and of the request overhead.
- Values of mostly zeros on a compressing disk change nothing that a peer can see. LZ4 spent 10% of the run on
  expanding zeros, and a bitmap of the nonzero blocks replaced it.
- Entries do not compress, so preloaded small readings are joined. Joining those of every station changes the
  referrals, which depend on whole segments, so popular stations keep theirs.

## The comparison with 1,000 real peers

No parameter of the network has changed since the first run, except the
delay after a refused dial, which does not occur at this size. Each cell has the three periods of 45 s.

| Run | p50, ms | p99, ms | p50 with a cached descriptor | p50 of the top station |
| --- | --- | --- | --- | --- |
| Real, at a979d28 | 760 to 830 | 1,810 to 1,920 | 790 to 890 | 1,170 to 1,400 |
| Simulated | 781, 637, 628 | 1,805, 1,686, 1,603 | 364, 424, 530 | 1,347, 919, 927 |
| 50 readings per value | 745, 626, 600 | 1,809, 1,653, 1,563 | 359, 408, 504 | 1,249, 810, 720 |
| Ranges that the peers split, 20 readings per value | 746, 626, 597 | 1,797, 1,638, 1,566 | 389, 404, 493 | 1,199, 857, 731 |
| Simulated, with the single read cache | 780, 627, 623 | 1,711, 1,029, 1,018 | 98, 210, 227 | 827, 331, 253 |
| The same with writes through random peers, 50 readings per value | 628, 588, 586 | 1,708, 881, 871 | 345, 346, 385 | 808, 264, 257 |

The first three simulated rows ran the peer of 8c7f481, and are the ones to compare. The last two ran it after its read path
was rewritten. Readers then fetch less of a popular station again, which probably explains the lower p99.

Cold scans agree: 785 ms, against 810 ms for real scans of uniform stations. What differs is that simulated scans get
faster as connections and caches warm up, and the real ones did not. A cached descriptor saved them nothing. Three guesses
at the missing mechanism were wrong:

- Stations that a split has cut in two, and writes that evict connections, have rows of their own. Neither made scans slower.
- BBR might drop to 4 packets to probe the round trip, after more than 10 s of idleness. `cold-reads` with 15 s of
  idleness took 204 ms for 1.25 MB, against 185 ms just after use.

What remains is the processor. The real machines each ran 4 peers, the load generator and a tunnel, and a scan with a
cached descriptor is mostly one of a popular station, whose holders are the busiest. That run's command and traces were
not kept, so this was not tested, and no constant was added for it.

## What 10,000 peers showed

When the top station's 122 scans/s began at once, 74% of them still failed from 12 to 27 s later, and 7% of all scans. Its holders
had no caches to name yet, their uplinks filled, and 1.3 million dials were refused at connection limits. The simulator then
redialled without a delay, which inflates that count. With a ramp of 24 s no scan failed. `--warmup` is now that ramp,
and `--warmup 0s` gives the sudden start.

## A mistake

The simulator was merged after a rebase without running its tests again. The peers' wire encoding had just changed, so every
run panicked until the next commit.
