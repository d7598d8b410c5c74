# Telling slowness from failure

## The problem

Maintenance had fixed deadlines, and its remedy for a missed one was to move data. So [slow syncs stopped repair](bug-slow-syncs-prevent-replacement.md),
[slow disks passed their slots around](bug-slow-disks-move-slots.md), and a lack of CPU time replaced live holders, whose repair took more CPU time.
The simulator had hung disks and pauses, but no lasting slowness, and computed in no time.

## Options

| Option | Verdict |
| --- | --- |
| Longer timeouts | Each bug returns at a higher latency, and dead holders wait longer. Not tried. |
| Answer surveys without waiting for the disk | A report lets a leader record a Sync and delist an earlier holder, so it must be durable. Not tried. |
| Use a late report in the next survey | The comparison of digests assumes reports of about one time. Not tried. |
| Always wait for every connected holder | One holder that begins to hang would delay every survey of its ranges by 6 T. Not tried. |
| Wait longer only on evidence of slowness | Chosen. Without such evidence the deadlines are what they were. |

There are three kinds of evidence. A quorum may be missing while its calls are still open, which the transport would have failed if the
peers were silent. A peer may have answered late before. And the observer's own timers may be late, which shows that what it measures of others
is partly its own delay. That takes two late timers of twelve, because a pause or a jump of the clock causes one.

A refused connection cannot come from slowness, so a killed holder is replaced without the extra delay even by a leader that lags.

One change was reverted. After a commit of over 50 ms, several steps of a log collection shared the next commit, so that a slow disk would collect
garbage faster. It made the store read the clock, which its tests forbid, and no test showed its benefit.

## What remains

- A starved peer among fast ones looks like a paused one. If it is silent for T, it is replaced.
- A machine that loses power is replaced up to 19 T later while its leader lags.
- With syncs of 3 s on every holder, no put meets its default timeout of 4 s.
