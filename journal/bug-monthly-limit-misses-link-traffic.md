# `--monthly-limit` missed much of the link's traffic

Found by an independent tester (a model), who compared the totals with the counters of a peer's link.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An idle peer behind a NAT counted under half of its traffic. | Only frames were counted, with an estimate of their headers. QUIC's keep-alives and hole punching carry no frame. | A QUIC connection counts at least the bytes of its packets, every 10 s while it is idle. | `packets_without_frames_count_as_link_bytes` |
| A peer that had handed off its slots stayed a relay, and its clients used up what it had kept for its own station. | Registration ignored the mode. | Its offer is then worse than any other. Refusing clients would cut them off where it is the only relay. | `client_leaves_a_withdrawn_relay_for_a_slower_one` |
| Others' dials cost an offline relay 2.5 GB a day. | Each dial sent a QUIC packet of 1,200 bytes, which the kernel answered. | After 6 rejections, a dial first tests the port over TCP. A longer backoff would delay every return of a peer. | `closed_port_gets_no_quic_handshake_once_its_backoff_is_full` |

## Cost

An idle QUIC connection wakes its task every 10 s. The first dial to a peer that was down for over a second takes one more round trip.

## What remains

The dials of an offline peer's former clients still cost its link some traffic, which it cannot count or stop. Failed dials are not counted, and relayed packets are counted twice.
