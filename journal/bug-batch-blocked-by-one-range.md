# One refusing range made a batch refuse its writes to others

Found by an independent tester (a model), on real peers.

A batch had one put to a lost range, and a delete followed by a put of each of 100 healthy keys. The deletes were acknowledged.
The puts were never sent, and got the lost range's error.

**Cause.** The second write of any key waited for the first writes of all keys, and the batch had one blocking reason. In the same
way, 16 blocked groups took up all of a batch's concurrency.

**Fix.** A write waits only for the previous write of its key, and each group has its own blocking reason. The limit on groups
doubles whenever an eighth of the timeout passes without progress.

A later tester found a third form: the lookup of a first key without any descriptor held up all later keys. A stalled lookup now
starts lookups for a sample of those, and splits off the keys that have a route. A few healthy keys amid many without a descriptor
can escape the sample.

**Cost.** A blocked batch may have all of its groups in flight.

**Test.** `batch_writes_to_healthy_ranges_while_others_refuse` and `batch_writes_to_ranges_after_one_without_a_descriptor`.
