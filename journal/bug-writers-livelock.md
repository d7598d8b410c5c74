# Writers of one key preempted each other without end

**Found by** an independent tester (a model). On 16 real peers with round trips of 40 to 160 ms, 1 of 300 plain puts to one key succeeded at 10 a second.
Its gets and scans failed too, and the errors called the holders unreachable. Earlier, one of 8 clients with `If-Match` had got 1 of 76 turns.

**Cause.** The store round of every new put took the key's next round, and so preempted the accept in flight. A backoff cannot help, because new puts have none.
Each round also reported "0 of 14 holders" when it began, so a timeout nearly always named the holders.

**Fix.** See [the design](design-writer-rounds.md). A round now keeps "other writes of its key" as the reason unless its own holders fail or stall.

**Tests.** The scenarios in `hot_key.rs`. The mutations `first_prepare_preempts` and `winner_overtakes_waiting_writers` each undo one rule.
