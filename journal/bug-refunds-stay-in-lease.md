# Refused writes saved or withheld a station's rate

An independent tester (a model) stored 11 times a station's rate at once, after one refused batch in each period. One refused put of 600 KB also
cost a station with 1MB/day 14 hours at every other peer.

The bytes of a write that proposed nothing went to the coordinator's lease, which had no limit. A lease now takes them only up to 1/64 of the rate.
For the rest the coordinator settles the batch's reservation again, with fewer bytes. A holder only ever lowers a settled reservation, so
order and repetition do not matter. A holder of an earlier release ignores the message, and the station then waits for those bytes.

Tests: `refused_write_returns_its_bytes_to_the_account` and `refund_applies_once_in_any_order`.
