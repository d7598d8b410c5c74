# Large gets exceeded a small monthly limit

Found by an independent tester (a model). A peer with a limit of 40 MB and no download limit coordinated 12 gets of 12 MB on loopback, and the kernel counted up to half more than the limit.

## Cause

The peer counts bytes as it reads them, and goes offline 6 MB before its limit. Without a download limit its holders send at once, so far more than that had
already arrived in its sockets.

## Fix

A monthly limit whose margin is under 400 MB implies a download limit of twice the margin each second. Senders then wait for credit, which bounds the unread bytes.

**Cost.** A peer with a monthly limit under 20 GB downloads at 96 Mbit/s to 6.4 Gbit/s at most, and more slowly if the limit is under 24 MB.

## Test

`small_monthly_limit_bounds_the_download_limit` checks the limit. The kernel's count was checked with the tester's script.
