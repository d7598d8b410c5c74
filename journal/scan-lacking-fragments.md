# Scans whose holders lack fragments

## Problem

On real processes, with 28 of 60 peers killed on 2 Mbit/s links, a scan of 8,640 readings of 250 B
sent about 22 MB, returned nothing for 60 s, and did not time out. There were three causes.

- `FetchFragments` names each key and write id, and went to every source that might have them. The
  request was as large for a source that had none.
- A page with an unavailable value was transferred 6 times, and each time named all keys again.
- Those transfers counted as progress, so the timeout never ended them. Each read also waited a quarter
  of the timeout for silent sources twice: once for the first two, and once for the rest.

## Options

| Option | Outcome |
| --- | --- |
| Ask a spare holder for the same page when an answer lacks fragments | Not built. It saves a round trip, but earlier holders answer no `ReadPage`, so they would still be sent the names. |
| Skip the holders that said that they lack a fragment | Not built. A page speaks only of the slot's own index, and a holder may have another index or a cached value. |
| Ask each source for all of its fragments in a key interval | Chosen. The request has 25 bytes here, so every source is still asked. |
| Stop counting repeated reads as progress | Not built. It would also cut off the second read of a large value that was overwritten during the first. |
| Keep the fragments and values between reads, and stop once a version has failed twice and half of the timeout has passed | Chosen. |

A source declines a request by interval if it has over 4 times the requested bytes there, or cached
values. It is then asked by name, so the reader finds every fragment that it found before. The reader
asks all remaining sources after a sixteenth of the timeout without progress, instead of a quarter.
Repair still names its writes.

## Results (simulated)

5,000 values of 250 B with 8-byte keys, links of 20/100 Mbit/s, 80 ms round trips, a timeout of 10 s and
no repair. Each cell is one deterministic run: the reader's foreground payload sent and received, and the
virtual time. The middle column has the kept page and the time limit, but no requests by interval.

`cargo test -p dorado-sim --test scenarios degraded -- --nocapture`

| Situation | Before | Kept page only | Both |
| --- | --- | --- | --- |
| Calm, or 1 to 4 holders without fragments | 0.5 kB, 1.42 MB, 0.20 s | The same | The same |
| 1 to 3 of those, and a holder 400 ms late | 0.5 kB, 1.55 MB, 0.50 s | The same | The same |
| 4 of those, and a holder 400 ms late | 278 kB, 1.58 MB, 1.04 s | The same | 0.6 kB, 1.62 MB, 1.01 s |
| The 10th fragment on an earlier holder | 556 kB, 1.45 MB, 0.88 s | The same | 0.8 kB, 1.50 MB, 0.68 s |
| 9 fragments, earlier holders killed | 3,337 kB, 7.83 MB, 5.2 s | 3,337 kB, 2.17 MB, 4.9 s | 4.5 kB, 2.17 MB, 3.7 s |
| 9 fragments, earlier holders silent | 3,337 kB, 7.83 MB, 33.6 s | 1,112 kB, 1.48 MB, 11.0 s | 1.5 kB, 1.48 MB, 7.1 s |
| Every 16th value has 9, earlier holders silent | Not run | 77 kB, 1.59 MB, 10.8 s | 40 kB, 1.59 MB, 7.6 s |
| Every 16th value has its 10th on an earlier holder | Not run | 27 kB, 1.43 MB, 0.46 s | 24 kB, 1.43 MB, 0.70 s |

The last row is the cost: where the lacking values are scattered, each declined request adds a round trip.
Keys here share all but a byte or two, so a name costs 11 bytes. Longer keys cost more before, and not after.

## Wrong guesses

I expected 1 to 4 new holders to be enough to show the upload. They are not, because `rank_sources` asks
them last. It takes a fifth holder that is slow or gone. I also expected calm scans to send too much. They
send 500 bytes of payload, so whatever real processes sent beyond that is not explained here.

## What is left

If 4 holders lack fragments and a fifth is late, the hedge completes the quorum with an answer that has
none. The late page is dropped, and its holder is asked again: 1.0 s instead of 0.5 s.

The seeds have too few keys to reach either threshold. So seeds 1,000 to 1,199 were also run with
`MIN_INTERVAL_WRITES` and the leftovers' `MIN_BYTES` set to 1, and passed.
