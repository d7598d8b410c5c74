# A scan of small values waits for six slow holders

**Open.** A [review of the tests](test-review.md) found that this case had been removed. Scans of 5,000 values of 250 bytes take 2.9 to 3.6 s while 6 holders
have 50 KB/s, against a limit of 1.5 s (simulated). The answers are right.

I guessed that the slow holders' entries delay the quorum. A trace of seed 1 refutes that: the quorum is complete after 0.6 s. It shows two other causes.

- **The first scan** asks the two slow holders that completed the quorum for 6 blocks each. Hedges move only 5 of those to spares, 0.8 s later.
- **Later scans** know that those two are slow, but have no rate of the other four, whose answers never arrived in time. With only 2 known slow holders the reader asks for
  fragments with the entries, which it cannot hedge, and waits for 150 KB from one of the four.

A missing answer cannot mark a holder as slow, because 4 of 14 answers are missing at every quorum. The reader would have to time the answers that arrive after it. No fix is built.

Test: `scan_of_small_values_does_not_wait_for_six_slow_holders`, which is expected to fail.
