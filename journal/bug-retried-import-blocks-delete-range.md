# A retried import blocks `delete-range`

**Found by** an independent tester (a model), on real peers. It is open.

**How it shows.** An import lost a response while a holder restarted, and retried. `delete-range` then failed for all its rows, still after 382 s with one of 14 peers stopped, and after 258 s while another station kept importing.

**Cause.** The retry stores fragments under a new ballot before it adopts its first entry, and [a guarded delete waits for their collection](bug-adopted-entry-below-identical-ballot.md). That needs all 14 holders, and bulk writes postpone it.

**Why it stays.** Without that rule a deleted row can return, which is worse. A fix to try: a resent batch inspects before it stores, as a retried upload does. There was no time for that.

**Test.** `guarded_delete_of_a_retried_put_succeeds_while_a_holder_is_stopped` is expected to fail.
