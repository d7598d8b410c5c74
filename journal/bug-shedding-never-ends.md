# A peer with a low priority refused all requests for good

**Found by** an independent tester (a model). A peer ran with `nice 19` beside one busy loop. After one burst of 40 scans it refused 77 of 77 single gets in 40 s.
Without the burst it answered all of them, in 0.08 s.

**Cause.** The [shedding](cpu-overload.md) was renewed for as long as the contention stayed above 20%, on the assumption that refusals lower it. They do not lower the wait
that another program causes, and the peer's work as a holder kept it runnable.

**Fix.** A renewal needs evidence that clients suffer: a request that has run for 1 s, or a holder's refusal. Without one, the refused share falls to 0 between 10 and 20 s later. It falls
gradually, so that a saturated machine finds its limit again before the whole load returns.

**Not chosen.** To admit a request whenever none is running would disable the shedding among 1,000 peers, where a coordinator seldom has two.

**Cost.** On a saturated machine, admitted requests can now take about 1 s before the shedding is renewed. That is not measured.

**A first form** began to fall at once. A peer then admitted half of its requests just after one had timed out, and `coordinator_on_a_saturated_machine_refuses_without_calls_while_repair_continues` failed on 10 of 19 seeds.

**Tests.** `shedding_ends_without_slow_requests_although_other_programs_keep_the_cpu_busy`. `refusals_follow_the_wait_until_the_shedding_ends` stated the old rule, and now has slow requests.
