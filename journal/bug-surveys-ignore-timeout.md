# Five routes ignored `timeout_ms`

Found by an independent tester (a model).

## How it showed

With one paused holder and a failure timeout of 30 s, `/v1/ranges`, `/v1/overview` and the three proposals took 30 s.

## Cause

Their surveys waited for the failure timeout.

## Fix

They wait for the request's timeout. A range whose outstanding answers could change the verdict is listed as `unknown`.
The overview keeps its estimate.

## Cost

None.

## Test

`loss_evidence::listing_ends_at_its_timeout_and_calls_no_slow_range_lost`.
