# A starved coordinator outlasted its timeouts

**Found by** the simulator. 7 of 1,250 fresh seeds ended with `RequestHang`, mostly of writes. Seeds 53000438, 53000617 and 53000694 at 85601667 were traced,
and in each the coordinator had a slow CPU. Seed 53000410, of `propose_loss`, was not explained.

**Cause.** `Operation::run` ended after 8 checks without progress, an eighth of the timeout apart. It counted checks and not time, so that a pause of the process
used up only one. In seed 53000617 every wake-up was about 3 s late, and a put of 24 bytes with a timeout of 3 s ran for 38 s.
My first guess was that retries at new epochs counted as progress, but those are bounded.

**Fix.** A request counts the elapsed time, and forgives only its longest lag. Hedges and maintenance still count checks: a hedge would add load to a
starved CPU, and maintenance must not fail because its own peer is slow.

**Cost.** A request through a starved peer now fails at its timeout, where it might have succeeded later.

**Test.** `put_ends_near_its_timeout_although_its_coordinator_is_starved` was an expected failure. It now also restarts its holders, for the final check that it never reached before.

## The simulator's limit for batches

The hang limit of a batch had gained one timeout for each 250 KB, so a stalled batch of 30 MB passed for 128 timeouts. A reviewer (a model) judged that less strict.
Such a timeout is now granted only after one in which the coordinator sent 16 KiB of foreground traffic, to puts as well.

Once [slow commits counted as progress](bug-slow-syncs-fail-puts.md), seed 4 at 80c137c2 exceeded the limit. Its batch deleted one key twice, among 5 holders whose commits took 1.2 timeouts, and single
puts took 9 s there. The limit was that of one write, although a batch runs the writes of one key one after the other. Each repetition of a key now adds that limit again, but only for the time in which a disk is slow.
