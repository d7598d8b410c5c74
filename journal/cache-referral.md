# Reads of a popular station

## Problem

Scans follow Zipf 0.99, so one station takes over a tenth of them. On capped links its 14 holders then
have nothing left for repair. In the flow simulation of the storm lab, that raised the share of
unreadable ranges from 0.004% to 0.046% ([repair-simulation.md](repair-simulation.md)).

## Options

| Option | Why it lost |
| --- | --- |
| More copies of a popular range | They would have to be kept current, which changes the write quorum. |
| A cache at the reader only | A scan's peer has usually not seen the station before. |
| Readers find caches through the ring | One more lookup for every scan, and a new hotspot at the peer that lists them. |
| The holder names a recent reader | Chosen. The holder already knows who read what, and the name travels with its digests. |

Only the last was built. The quorum still decides the version, and the value hash checks the bytes, so
a cache needs no invalidation. The named reader encodes the fragment of that holder's slot, which lets
the ordinary fetch and decoder serve both sources, and spreads one scan over 10 readers.

A referral costs a round trip and often a handshake, so it starts only above 30% of `--upload-limit`.
A peer without a limit at first never referred: see [below](#peers-without-a-limit).

## Entries from the cache

At 40,000 peers the top station has 425 scans/s, which leaves a holder 5.9 KB for each. For 5,000 small readings,
its tenth of the entry list is 18 KB, and the indexes of the fragments that it leaves out are 5 KB more. The reader
also named every row to each of 10 caches, which was 750 KB of its uplink.

A holder now sends only the digest of a segment that the named reader has, and the caches send whole segments by
digest. The first and last segments are still listed, since a query's bounds cut them differently each time. The
named reader is one of the 32 youngest that have their page, because everything written since must come from the holder.

p99 of the top station in the flow model, against 820 to 880 ms for the median station:

| Peers, readings | No cache | Fragments | Segments |
| --- | --- | --- | --- |
| 300, 100 KB | 1,047 ms | 1,245 ms | 1,245 ms |
| 300, 250 B | 906 ms | 1,153 ms | 1,142 ms |
| 40,000, 100 KB | overloaded | 4,411 ms | 4,411 ms |
| 40,000, 250 B | overloaded | overloaded | 1,220 ms |

I expected caches to lower the p99 at 300 peers. They raise it by a handshake and a round trip, and buy uplink for repair: 28% busy
in place of 47%.

Large readings at 40,000 peers still miss. Each new one goes to every scan for 0.9 s, and a few in a row fill the
uplink. A lower minimum age would fix that in the model only because the model has no misses, each of which costs the
holder a whole page. The real fix is a second referral for the new rows alone, to a cache that holds the request until
it has them. [Relays](#relays-for-new-readings) came of that.

## A reader's age is no evidence

In one of three storm runs with 1,000 peers, the top station's scans took 3 s at the start, 19 s after a minute, and
then never ended, while the second station stayed at 0.9 s. A holder named a reader once it was old enough to have its
page. Behind a queue of several seconds none had, and each miss made the holder send the whole page after all, so the
queue grew. The flow model could not show it, because a named reader always has its page there.

A reader now confirms its page to the holders that it asked, and only confirmed readers are named.
On the same seed, that station's
scans then took 7 s at the start and 1.2 s after 30 s. After the warm-up its p99 was 2.7 s in 570 scans, against
2.5 s for the median stations. That is one run, and the build had other changes too.

## Relays for new readings

Before the fix I rewrote the model, because it had left out two loads of the product.

- **The caches' uplinks.** Each reader passes on a page on average, 0.8 s of its uplink. The 32 youngest of 425 readers a
  second got those requests within 75 ms.
- **A spare.** The fetch of referred fragments was the ordinary one, which asks one source more than it needs. The
  eleventh source was a parity holder, which so sent its whole 200 KB for every scan.

| Option for the new rows | Why it lost |
| --- | --- |
| No minimum age, since readers now confirm | By calculation a reading still goes to every scan for 0.5 s, and two in a row queue for over a second. |
| Name an unconfirmed reader, which holds the request until it has its page | The 10 holders choose independently, so two readers can wait for each other. |
| The named cache fetches what it lacks from the holder | A holder names each cache about once, so it saves nothing. |
| A few relays that fetch from the holder, each named for 3 s | Chosen (08fa345). Nothing waits for another reader. |

Only the last was built. p99 of the top station at 40,000 peers with 100 KB readings, against 872 ms for the median:

| Step, each added to the one before | p99 | What the model showed |
| --- | --- | --- |
| Caches named for 2.4 s, and relays | Failed | The model starts with empty caches. Unconfirmed readers displaced the confirmed ones from the holder's one list. |
| Separate lists | 882 s | The first cache got all requests, and had a backlog of minutes. Every later scan used one such cache among its 10. |
| A cache is named at most once in 0.8 s | 1,402 ms | The last scan fails after 19 s. |
| The same without relays | Failed | The holder's uplink is 93% busy, and 48% with relays. |

I had expected only the relay to be needed. The two failures at the start are those of a sudden crowd, and the product
had both. With one write a second the model does not recover from its start. Its first-in, first-out queue is harsher than
the transport, which lets a short answer pass a full page, so the true limit may be higher.

These figures predate slow start in the model and referrals from 55% (87d86b3). Later ones are in [earlier-results.md](earlier-results.md).

Not listing the unsettled segment under referral would save 1 MB/s for small readings. It was rejected on paper: each
mismatch repeats the request without a referral, which costs a holder 200 KB for large ones.

## Peers without a limit

Assuming 20 Mbit/s for them, as the splits do, would add a round trip to scans on fast links. A long send queue alone
is no evidence either, since one slow reader makes one. The queue must have stood for 3 s, with 0.25 s of at least
20 Mbit/s in it. This has a unit test, and has not run on a saturated real link.
