# A paused peer reported its disk as hung

A developer (a model) found it with random seeds of the simulator: 7000337 at cad6e0e has a pause, and 7010037 a jump of the clock.

**Cause.** The check of the disk had one timer of 2 T. If the process was paused for that long during a check, the timer had expired
when it resumed. The peer then counted as a failed holder until its next check, and reported a store failure.

**Fix.** The timeout is 8 successive timers, so a pause uses up only one.

**Cost.** Up to 7 more timers for a slow check.

**Test.** The scenario `pause_during_a_disk_check_is_no_disk_fault` failed on 3 of 4 seeds before the fix, seed 0 among them.
