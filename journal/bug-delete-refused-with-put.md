# In a full network, a delete was refused together with a put

Found by an independent tester (a model), on real peers. While clients kept sending puts to a full range, up to a quarter of the
deletes through the same peer got "14 full".

**Cause.** Concurrent writes of a range, and those of a batch, shared one store request. A holder runs it as one transaction, so one
fragment made it refuse the deletes too.

**Fix.** Puts and deletes never share a request or a queued batch.

**Cost.** A mixed batch takes two groups for each range.

**Test.** `deletes_succeed_while_holders_refuse_concurrent_puts`.
