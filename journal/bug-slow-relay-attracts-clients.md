# One slow relay made other peers' requests fail for good

Found by an independent tester (a model).

## How it showed

A reachable peer with 512 kbit/s joined 19 others with 5 Mbit/s. It became the relay of up to 8 of them, and 248 of their 912 requests failed
a minute later. A relay whose link fell had the same effect.

## Causes

1. It offered its upload limit of 20 Mbit/s, which nothing had confirmed.
2. Its probes confirmed that limit. A marker that is lost is answered together with the next one, so the delay did not seem to grow, and
   that counted as a fast link. A probe that timed out changed nothing.
3. Clients compared offers, and never what they got.

## Fix

| Part | Change |
| --- | --- |
| Offer | It says whether it is measured. If not, it counts as a sixteenth. |
| Probe | A third set of markers precedes the train. A train without growth counts only if its markers had no delay. A timeout counts as a late answer. |
| Overflow | A standing queue on most QUIC connections, with heavy loss on several, replaces the estimate by the carried rate. |
| Client | It times empty calls to its relay and to another, and leaves if only its own is late. That also covers a relay without a limit or without UDP, and a slow downlink or CPU. |

## Options that were rejected

These were reasoned, not measured.

| Option | Verdict |
| --- | --- |
| Halve the estimate at each late or failed probe | Starved CPUs delay markers too, and would throttle a whole network for minutes. Loss tells the two apart. |
| Count the round trips of all connections together | The traffic to one slow receiver, or through one slow relay, would lower a fast peer's estimate. Each connection has one vote, and those through NATs have none. |
| Only the client's measurement | A slow relay is fast without clients, and would attract each of them again. |
| A lower rate in the offer, in place of a flag | The client's [send rate](bug-small-put-behind-relayed-put.md) follows that field. |

**A failed attempt.** The first detector required heavy loss in total, and any loss on 3 connections. While a build starved the testbed's CPUs, relays with 20 Mbit/s
lowered their estimates step by step, one to 0.4 Mbit/s. That run had no log. The likely cause is that one connection's lost burst was most of the total, and that
delayed acknowledgements gave most of the 35 ms that counted as a queue. A third of the connections must now each have heavy loss, and the queue must be 60 ms. Two runs beside
another build then had no false detection.

## Results

One run each, on a shared machine.

| Case | Result |
| --- | --- |
| The tester's | 0 of 2,312 requests failed. The slow peer had no client. |
| 22 peers with the links of `field`, puts of 100 KB and scans. A relay with 3 clients falls from 20 to 0.5 Mbit/s. | 0 of 2,306 requests and 0 of 267 scans failed. All 3 left by their own measurement. |
| The same with a relay that has no upload limit, and so 10 clients | 0 of 2,186 requests and 0 of 253 scans failed. |
| The same, and the slow peer joins as a reachable one, or holds slots behind a NAT from the start | In 5 runs, 0 of about 2,200 requests and 270 scans failed in each. |

## Cost

- On the link of 512 kbit/s, the estimate is 260 to 310 kbit/s, so that peer uses only part of its link. The likely cause is that a probe counts
  frames, and that headers and acknowledgements weigh more on a slow link.
- A client makes an empty call three times a second while its packets are relayed, and otherwise every 15 s.
- At the start of a network, clients move to the relays that measure first, and later back.

## Tests

`client_prefers_a_measured_uplink_to_a_higher_upload_limit`, `client_leaves_a_relay_with_the_best_offer_if_its_answers_are_late`,
`lost_marker_does_not_confirm_the_probe_rate`, and those of `quic/overflow.rs`.
