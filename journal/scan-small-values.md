# Small values in one step

## Problem

[Blocks](scan-blocks.md) were measured only with large values. With 5,000 values of 250 B they took scans on loopback from 1,140 a second at c30ed86 to 376,
and from 10.5 ms of CPU to 36.5. On home links the median scan took 4.5 round trips, and 60 to 120 ms of decoding.

A reader chose blocks whenever its quorums took over 20 ms. A busy CPU has that effect too, so load selected the path that costs three times the CPU.

The profile was flat. Each of the 50,000 fragments was read from its row, cut from its block, counted again after every response, and decoded with its own
matrix multiplication and hash.

## Changes

| Change | Gain by itself |
| --- | --- |
| A reader whose recent pages had small values asks 11 holders for entries and fragments together, if 11 are neither relayed, suspected, nor too slow to send their part in 200 ms | Simulated on home links with 2 holders at 50 KB/s: 0.21 s instead of 0.46 s |
| Where blocks remain, a holder copies whole stored blocks, and the reader decodes each run of rows with one multiplication and hashes 16 values at a time | Not measured alone. It applies to a peer's first scan, and to ranges with 4 slow holders. |

Together they took a scan from 90 to 30 ms of CPU on a machine at load 150, in one run each. On a quiet machine, 23a1acc5 served 1,106 scans a second, at 11.4 ms of CPU each.

## Options not built

| Option | Judgement |
| --- | --- |
| Choose by the round-trip time | It fixes loopback only. Home links would keep the second step. |
| All 14 holders send small fragments at once, except slow ones | It would serve a first scan too. But the quorum would end on the quick answers of the slow holders, while the useful ones are in flight. |
| One step for large values too | On equal links it saves about 120 ms at the median (c30ed86 against b6819204), and nothing at p99. |

## Limits

With 6 holders at 50 KB/s that have not published that rate, both paths take about 3 s (simulated, seeds 1 to 4): the quorum needs two of them, and
their entries alone are as large as their fragments. A warm reader learns rates only from blocks, so it waits for a holder that has just become slow until that holder publishes its rate.
