# A low estimate of the downlink never recovered

**Found by** an independent tester (a model). After 30 s at 2 or 3 Mbit/s, a link was back at 50 Mbit/s, but each scan of 2 MB took 3 to 4 s instead of 0.4 s, without any trend.
Release d77054e3 recovered at once, so this was a regression of the [pacing](slow-downlinks.md).

**Cause.** The reader paces its blocks at 1.33 times the estimate. Below 5 Mbit/s they arrive over 30 ms apart, and the meter discards its sample at such a pause. So it never measured again.

**Fix.** Paced responses keep a link busy if it is really that slow. So 384 KiB of them without a rate show that it is faster, and the estimate doubles, up to its first value.

**Not chosen.** An estimate that expires with time would make each occasional scan on a slow link overflow its router, as the first one does.

**Test.** `estimate_recovers_although_its_pacing_leaves_pauses_between_all_responses`.
