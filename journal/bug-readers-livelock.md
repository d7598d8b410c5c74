# Readers preempted each other without end

## The problem

A put failed in its accept round, and a later promise made the holders refuse that accept. With no writer and no fault left, an independent tester's
30 readers then completed 10 of 99 scans, at a round trip of 80 ms. Each reader needed a ballot, and each prepare took the next round. A new
request started without a backoff, so no reader had a round trip between its prepare and its accept.

## Options

| Option | Verdict |
| --- | --- |
| A longer backoff | Not built. Each new request would still preempt the others once. |
| A holder declines prepares for some time after a promise | Not built. It needs a time that fits every link, and at a high rate the holders promise different readers each time. |
| Readers ask the leader to decide | Not built. It needs a new message, and a read would depend on one peer. |
| Readers draw one round from each block of 256, and holders promise exactly that round or none | Chosen. |

The n-th reader of a block preempts the others with a probability of 1/n. A reader enters the next block after 4 round trips, which covers a winner that has
stopped. A declined prepare is a lost message to the model, so no safety rule changes. Writers still take the next round.

## Cost

A lone reader draws a round below an abandoned promise with a probability of that promise's position in its block, and then waits 4 round trips.
A preemption uses 128 rounds on average instead of 24, of the 4 billion of one key in one epoch.

## Result

In the simulator, with 10 new gets in each round trip, all 800 gets failed before the change, and none fails now.
