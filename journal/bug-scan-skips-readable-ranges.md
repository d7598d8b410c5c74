# After one unreadable range, a scan reported healthy ones as unreadable

Found by an independent tester (a model).

## How it showed

Through a peer with old descriptors and a round trip of 80 ms, up to 290 keys of healthy ranges were missing.

## Cause

After a timeout, a range whose cached descriptor had 5 suspected holders got 1/64 of the timeout and no refresh. Any
other got a quarter, which is too little on a slow link.

## Fix

The scan first surveys the range, which also finds a newer descriptor. It keeps the full timeout if 10 holders are
synced.

## Cost

One or two surveys for each range that follows an unreadable one.

## Test

`needless_gaps::scan_reads_slow_ranges_and_those_with_stale_descriptors_after_an_unreadable_one`.
