# A write on slow disks can take over 8 timeouts

**Found by** fresh simulator seeds, as `RequestHang`. I traced 54001973 and 55000419. In both, every commit takes about 3.6 s, and the timeouts are 9 and 3 s.

**Cause.** The first answer of each slow holder restarts a write's timeout, in each of its first 7 attempts. A new epoch or a competing write starts another attempt, and
one attempt took up to 24 s. The wait is bounded, and no answer was wrong.

**Open.** Counting only the first attempt would end such a write sooner, but with an error, just when slots move away from the slow disks. I did not build or measure that.

**Test.** `write_on_slow_disks_ends_within_eight_timeouts` is expected to fail.
