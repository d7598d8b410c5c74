# Refused writes saved or withheld a station's rate

An independent tester (a model) stored 11 times a station's rate at once, after one refused batch in each period. One refused put of 600 KB also
cost a station with 1MB/day 14 hours at every other peer.

The bytes of a write that proposed nothing went to the coordinator's lease, which had no limit. A lease now takes them only up to 1/64 of the rate.
The coordinator settles the batch's reservation when the batch has ended, without the rest.

## A first fix that lost refunds

The first fix settled before the write, and lowered the settlement afterwards. Its test then failed once in CI, and the cause was real.
A second coordinator that asked in between was told of 600 KB of settled usage. Its own ledger adopted that figure, and its settlement
passed it back to the holders, which had just received the refund. Nothing lowers adopted usage, so the station lost the bytes after all:
in 5 of 40 races of two puts on 14 real peers.

I considered a counter of refunds in every report, and a memory of recent refunds at each holder. Both fail for a holder that receives
the two coordinators' messages in the opposite order. With one settlement, only final usage is ever reported, and the holders need no rule for refunds.

A settlement is now as late as its write is long. So the coordinator subtracts what the station has earned since the report, and a holder
does not charge again what was earned during the write. Otherwise a rate with a period of one second would have lost much of its bytes.

## Slow holders

`used_rate_outlasts_the_replacement_of_every_holder` once accepted a put beyond the rate, on an overloaded machine. That run left no log. The only
path that I found is the timeout of the reservation, after which a coordinator applies the rate by itself. It was one failure timeout,
and took slow holders for dead ones. A coordinator now waits for up to half of the write's timeout, unless 6 holders are suspected.

After the change, 0 of 40 races lost a refund.

Tests: `refused_write_returns_its_bytes_to_the_account`, `put_that_races_with_a_refused_write_does_not_cancel_its_refund`, `unsettled_reservation_is_not_reported_as_usage` and
`late_settlement_keeps_the_bytes_that_were_earned_during_its_write`. They replace `refund_applies_once_in_any_order`, whose message no longer exists.

## Late refunds

A later tester (a model) stored 450 KB in under 5 s, with a rate of 100 KB in 6 s. A refused write that outlasted a period returned bytes that the station had
already earned back. Both designs of the refund had this.

A ledger now keeps the remainder of each unsettled reservation. Earned bytes repay the settled usage first, and then those remainders, oldest first. A settlement refunds only its remainder.

Two simpler rules fail on paper. Subtracting all that was earned since the reservation charges each refused reservation for its round trip, so a flood through ten peers
might get nothing. One sum of unsettled bytes lets a late refund take those of another reservation.

Tests: `late_refund_returns_no_bytes_that_were_earned_back` was an expected failure. `overlapping_refused_reservations_cost_no_earned_bytes` and
`late_refund_takes_no_bytes_of_another_unsettled_reservation` cover the simpler rules.
