# A download kept the upload far above a low limit

Found by an independent tester (a model).

## How it showed

A peer with `--upload-limit 256kbit` and the default download limit read a large value. It sent about three times its
limit.

## Cause

Acknowledgements were charged only up to half of the upload limit, and nothing slowed the download that caused them.

## Fix

Beyond loopback, the download limit is at most 16 times the upload limit. The same read then used 60% of the upload
limit. Charging every acknowledgement would not help, because the kernel sends them regardless.

## Cost

A peer with an upload limit below 6.25 Mbit/s downloads at less than the default 100 Mbit/s.

## Test

`arguments::tests::download_limit_is_at_most_what_the_upload_limit_can_acknowledge`.
