# The health of a whole network

## The problem

Status, `doctor` and the dashboard each described one peer. A routing table has 256 peers of a large network, and `doctor` surveys at most 512 ranges,
so nobody could see that a tenth of the peers had left, or when the disks would be full. Any peer has to answer, at a cost for each peer that does not
grow with the network.

## Options

| Option | Verdict |
| --- | --- |
| Extrapolate from the table's sample | Not built. It estimates the peers within about 10%, which hides a lost tenth, and it cannot find one unreadable range. |
| Averages and sketches in every gossip exchange | Not built. An idle peer would pay all the time, and a value that has been mixed in cannot be withdrawn when its peer dies. |
| The asking peer surveys every range | Not built. That is 14 calls for each range, from one home link. |
| A tree over the ids, on request | Chosen. It is exact, and costs nothing while nobody asks. |

A table has the peers nearest in id, and its neighbours by position have random ids. So it already has the links of a Chord ring, and no new
state is needed. With tables of 32 among 600 peers, a collection reaches each peer once with under 2 requests for each. If every peer were scraped,
each collection would still cost every peer a request. So the totals are also shared down a second tree, with a lifetime of 3 failure timeouts.

## A gap in the ids

With 14 of 48 peers dead, the scenario counted 33 of 34 live peers on seed 10. The first guess was that small tables refill slowly, and the scenario
was relaxed to accept a partial census (0af803d). That guess was wrong. The peer with id `56…` had a radius of `21…`, and the next live id was `7b…`.
Its sample was large enough on the lower side, so it never widened, and it knew no peer nearer to the gap than itself.

| Option | Verdict |
| --- | --- |
| Ask a peer on the far side of the gap | Not built. If the gap is empty, the request passes back and forth until its timeout. |
| Widen a sample that lacks the adjacent id on one side | Chosen. It also restores the gossip link to the next id. The exact count holds on seeds 0 to 39. |

## A range without any holder

Holders report their ranges, so a range whose 14 holders are all gone would vanish from the totals, and the network would look healthy.

| Option | Verdict |
| --- | --- |
| Add up hashes of the ranges' bounds, which cancel if the ranges tile the keys | Not built. Any split during the collection is a false alarm, and the sum names no keys. |
| Each peer checks the keys from its position to the next | Chosen. It has their descriptors for lookups anyway, and surveys only those without a live holder in its table. |

## The forecast

| Option | Verdict |
| --- | --- |
| The gossiped rate of writes | Lost. It ignores deletes and expiry, and would predict a full network that is in fact level. |
| Samples of each peer's stored bytes (6bc2353) | Lost. A peer that dies takes its decrease with it, so all repair counts as growth. With sessions of three hours that is a fifth of the data each hour, and the network would always be about to fill. |
| A counter of the changes to synced slots, sampled once a minute for an hour | Chosen. Sync, spares and handoffs do not change it. |

## A network that refuses writes

| Option | Verdict |
| --- | --- |
| The sum of the free bytes is 0 (6bc2353) | Lost. A range refuses once 3 of its holders are full, and other peers then still have room. |
| Peers count the refusals that their clients got | Not built. The count falls to 0 as soon as the writers give up. |
| Each leader applies the store quorum to the free bytes in its last survey | Chosen. It needs no further message. An idle range is surveyed rarely, so a census that finds it full asks for the next survey. |

`doctor` takes this from the census and not from its own survey, which stops after 512 ranges.

## Measured

`dorado-bench health` ran 60 peers as a debug build on a busy machine. All of 20 random peers showed a killed tenth after 9.1 s, a full network after
0.2 s, and an unreadable range after 9.2 s. The 9 s are the lifetime of the shared totals, which the preceding step had just requested.
