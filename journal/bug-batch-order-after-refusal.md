# A refused put replaced the delete that followed it in its batch

**Found by** an independent tester (a model), by reading, and then on real peers.

**How it showed.** The batch `[put k, delete k]` returned `[unavailable, acknowledged]`. A get returned 404, and later gets returned the put's value.

**Cause.** The put's commit had reached one holder. At the next epoch the put found a guarded put's ballot, and was refused. `finish_writes` started the successor of any write that had a result. The delete's quorum lacked that holder, so the delete took the put's counter and lost to it once the entry had spread. Only a timeout held successors back. Refusals because of a purge or a revocation, and conflicts after a commit, had the same gap.

**Fix.** A successor starts only if its predecessor was acknowledged or never had an entry. A higher counter for the successor was considered, but a guarded successor's version is fixed by its base.

**Cost.** The later writes of that key in the batch are refused too.

**Test.** `batch_refuses_the_successor_of_a_write_that_may_still_take_effect`, a scenario of the simulator. It checks the rule, and the tester's script checks the reversal itself.
