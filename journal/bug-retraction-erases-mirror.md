# A late merge deleted accepted values, and the mirror then removed its copies

**Found by** an independent tester (a model). No release has it.

**How it showed.** After `accept-restore`, one holder returned with single fragments of 100 later corrections. `close-loss` deleted the 100 accepted values, printed
"No loss is open" and exited with 0. The next `mirror` removed their rows, which were the only complete copies.

**Cause.** The delete is intended, because the value is known to be outdated. But it recorded no closed loss, so it looked like a client's delete.

**Fix.** A merge records the span of those keys in each range as a closed loss, and the command prints their number. It records it before the writes, in case it
stops, and again after them, because a mirror may have seen the first record beside the values.

**Cost.** Two Paxos decisions for each range and page with such keys. A range keeps 4 records, so its older ones are combined sooner.

**Limit.** A mirror that runs between the first record and the writes removes the rows if the command then stops before the second.

**Test.** `late_retraction_of_an_accepted_value_is_a_new_closed_loss`.
