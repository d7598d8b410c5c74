# The round trips of a scan

## Reading ahead within a range

A page begins where the last one ended. At 100 Mbit/s a page of 2.5 MB takes 200 ms, and the round trip of 80 ms
between two pages limits a long scan to 71% of the link, by calculation. Reading other ranges ahead does not help,
because each holds only one page.

| Option | Fault |
| --- | --- |
| Longer pages | 85% needs 5.7 MB, for every scan that a peer serves. |
| Guess the next bound from the keys so far | Keys are not evenly spaced, so parts would be empty or several pages long. |
| List the keys first, from a quorum | For small readings that sends every entry twice, and finds only one page's end. |
| One holder lists the ends of the pages | Chosen, and the only one built (c1fc220). |

The ends only divide the interval, and each part is read from a quorum, so a wrong answer cannot change a result. They
are requested once a first page has proved the scan long, and the scan never waits for them. Four pages are then in
flight. They share one progress counter: a connection sends its shortest message first, and a page that waits behind
another would otherwise look stalled and be requested from the spare holders too.

Simulated on home links, a scan of 500 MB uses 91% of the link forward and 92% in reverse, and one of 40 MB 86%. A run
with real peers in network namespaces did not settle after its preload on a machine at load 200, so it gave no figure.
Scans with a limit, and partitions, still read their pages in sequence.

## A cold scan

With no descriptor and no connection, over TCP with an initial window of 10 packets:

| Step | Round trips |
| --- | --- |
| Each hop of the lookup | 3: TCP, TLS and the query |
| The holders' handshakes, in parallel | 2 |
| An answer of 150 KB (250 B readings) or 200 KB (100 KB readings) | 4, as the window doubles from 14.6 KB |

That is 9 round trips, or 720 ms, with one hop, and 12, or 960 ms, with two. The transport alone measures 525 and 573 ms
for the last two steps ([earlier-results.md](earlier-results.md)), so two cold hops leave no room under 1 s.

It was one round trip more for small readings. One holder listed all entries, so its answer had 335 KB: a fifth round of
slow start, and 134 ms on its uplink. Now each holder lists the segments whose digest falls in its tenth (22d1aee), and a
spare takes over the tenth of the holder that it replaces. That gain is calculated. A scenario checks the bytes that each
holder sends, and that a failure adds one request and no further round.
