# Small requests failed behind a large put through relays

Found by an independent tester (a model).

## How it showed

A peer with 20 Mbit/s behind a symmetric NAT put 8 MiB through relays with 3 Mbit/s. About 40% of its small requests timed out meanwhile.

## Cause

The peer sent at its own rate, so the backlog moved from its outboxes into 14 QUIC streams and the relays' queues, where nothing overtakes it. A trace
showed windows of 200 to 450 KB on connections that carried 30 KB/s, a second of queue, whole flights lost, and then stalls of 2 s.

## Options

Each cell has the failed small requests of one writer, and the time of its large put. They are single runs of two or three puts, on a shared machine.
The writers together put 8 MiB.

| Design | 1 writer, 4 relays | 4 writers, 3 relays | 8 writers, 2 relays |
| --- | --- | --- | --- |
| Before | 23 of 190, 22 s | | |
| A: a stream's unsent bytes follow its rate | 27 of 210, 23 s | | |
| A, and B: relayed connections share a limiter at the relay's uplink | 0 of 522, 40 s | 21 of 158, 25 s | |
| B, and C: that limiter slows while frames arrive late | | 0 of 312, 20 s; p99 of 5.4 s | 47 of 190, 43 s |
| A, B and C, which is the fix | 0 of 720, 39 s | 0 of 402, 13 s; p99 of 1.4 s | 36 of 212, 45 s |

**Wrong guesses.**

- That the 48 KiB of unsent bytes in each stream were the main delay. They matter only once the windows are bounded.
- That in the last column, long frames starve behind short ones in the relay's limiter. Ranking all full packets equally gave 47 failures of 236, and was not kept.

A window that shrinks with the delay was not built. The controller cannot tell a relayed path from a punched one, where it would starve behind a competing flow.

## Cost

A peer's relayed traffic is at most the uplink of its own relay, although it could also use those of its receivers.

## Many writers

The last column stayed open at first. With 8 writers on 2 relays, the failures lasted as long as the puts, while the relays were often half idle. A trace showed why:
the senders learned of the overload from delay reports that waited in the same queue, so they took 6 s to slow down. The relays dropped whole flights meanwhile,
and single streams then stalled for 5 to 12 s, which kept the rates at their floor.

These are single runs. Each writer puts 1 MiB once in the first three rows, and 512 KiB in the others.

| Design | Failed small requests | Their p99, s | Large puts, s |
| --- | --- | --- | --- |
| A, B and C | 53 of 324 | 7.5 | 26 to 56 |
| And D: a long message does not use the rest of a short one's grant | 49 of 310 | 8.0 | 29 to 64, and one failed |
| And E: the relay tells its senders their shares, after 120 ms of overload | 2 of 549 | 2.0 | 49 to 55 |
| And F: a relay drops after 750 ms, not 250 | 0 of 271, 0 of 339 | 1.2, 1.4 | 12 to 26 |
| E and F without D | 0 of 179 | 5.6 | 8 to 21 |

D was the first guess, and gains nothing alone. At a sixteenth of 3 Mbit/s, a round of 14 short calls took 14 grants of 2.8 KB, or 1.8 s.

A lower first rate after idleness was not built, because it would slow every relayed write and block in a network that has no overload.

**Cost.** The senders of an overloaded relay use 65 to 90% of its uplink. A sender that uses its receiver's relay still has only C, and can now queue for 750 ms there.

## Tests

`small_call_overtakes_a_transfer_through_a_slow_relay`, and those of `nat/relay_share.rs` and `quic/send_backlog.rs`. For many writers: `overloaded_relay_divides_its_uplink_among_its_senders`,
`long_message_does_not_use_the_grant_of_a_short_one`, and those of `nat/relay_overload.rs`.
