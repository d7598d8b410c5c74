# Archive surveys starved scans, and their seed was not repeatable

Found by simulator seed 53002463 at 8a61aec1: long after the last fault, scans reported up to 14 holders as unreachable. In 54000042 at 1d01015e, writes did.

## Cause

Forwarded calls were the suspect, but that seed has none. After a loss declaration, each peer with an archive asks all members of its ranges for their archives every 3 failure
timeouts, and sends each the ranges' descriptors. Here that was 16.7 KB to each of 34 peers, or 1.1 s of an uplink, in the foreground class. Every scan met such a holder, and its timeout was 0.5 s.

Three runs of the seed also had three traces. Tokio's `watch` wakes its waiters in an order that a thread-local generator selects, and since 1d213f46 the parts of a scan
with a failure all waited on one.

## Fix

A periodic survey sends no descriptors. Only a command's search must make returning holders create their archives at once. `dorado-node` uses `SetOnce` and `WatchedValue`, and its `clippy.toml` forbids `watch`.

**A failed attempt** moved the surveys to the `Rebalance` class. The simulator then reported what they had cost all along: 32 to 52 MB of endless traffic for each peer.

## Tests

`periodic_surveys_of_archives_send_short_requests` and `waiters_complete_in_the_order_of_their_arrival`.
