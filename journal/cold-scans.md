# The tail of a scan on home links

## Problem

The main number had only been measured on loopback and in namespaces. On 25 separate machines with 100 peers and a
round trip of 80 ms, a scan of 2 MB took 207 ms on an idle cluster, which is the floor. At the design load its
median was 850 ms and its p99 1.9 s, against a goal of 1 s.

## What the traces showed

A build that logged the arrival of each holder's answer separated three causes.

| Cause | Evidence |
| --- | --- |
| Slow start | Most answers arrived at 325 to 345 ms: 4 round trips, as a connection is idle between two scans. |
| Referrals | 286 of 500 scans had one, mostly from only 1 to 4 holders. The reader waited for the other holders, and then spent 340 to 500 ms on a second slow start, with a cache. |
| One slow holder | 9 answers by 420 ms and the last at 900 to 1,100 ms. It kept sending chunks, so the hedge, which waits for silence, never fired. |

I had expected the queue at the holders to be the cost, and referrals to be the cure. At 30% of an uplink the queue is
under 100 ms, and a referral costs five times that.

## Options

Each row is one run of the `large` profile, in its second period of 30 to 45 s.

| Variant | Stations | p50 | p90 | p99 |
| --- | --- | --- | --- | --- |
| BBR, referrals from 30% | 200 | 850 ms | 1,267 ms | 1,899 ms |
| CUBIC | 100 | 620 ms | 967 ms | 1,197 ms |
| CUBIC, 12 holders asked | 600 | 605 ms | 967 ms | 1,259 ms |
| CUBIC, any 10 of the 14, referrals from 55% | 600 | 538 ms | 704 ms | 1,043 ms |

Asking 12 took the median stations' p99 to 718 ms and did nothing for the top station, because the first 10 answers
still included the quick referrals. The last row's two changes were measured only together.

Chosen (87d86b3, 7ab222a), for a peer with an upload limit:

- Scans use all 14 holders. Decoding parity costs milliseconds that a home link never notices.
- The first page asks 11. The entries are listed twice over, so that any 10 answers are complete. That costs a tenth more
  fragments, so later pages, which are bound by the downlink, ask 10.
- A lone referral is set aside while 10 other answers may come.
- Referrals start at 55%. They still start at 30% while repair is busy, which was their purpose.

With all of these, the `small` profile had a p99 of 761 ms among 100 peers. No run isolates the eleventh holder.
A review found that the first version counted failed holders among the answers that may come, and so waited a second for the
hedge before it used a referral that it needed (fixed in e9e0272).

## What remains

[earlier-results.md](earlier-results.md) has the figures for 300 peers. At 40,000 no choice of holders helps: the handshakes alone are
480 ms. [transport-tcp-or-quic.md](transport-tcp-or-quic.md) has the design that would meet the goal. Fetching from a
cache as soon as it is named, instead of after the last answer, would save a referred scan up to 250 ms. It is not built.

## Runs that gave nothing

- **A storm right after a bulk load.** 300 stations of small readings were still mostly on the 14 founders, half of the peers
  held nothing, and the backlog of moves took about 5 minutes to drain. Scans took 1.3 s at the median, and the storm made
  ranges unreadable. A ramp of 45 s was too short to prevent that.
- **A storm of 15% in 50 s with ranges of 64 MB.** One range lost a fifth fragment. That storm is 12 times as fast as the real
  one, and the storm lab shrinks its ranges for this reason.
- **Six runs on a fixed timetable.** One slow audit made seven hosts late, and spoiled every later run.
