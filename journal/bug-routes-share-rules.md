# Routes had their own copies of the rules for budgets, conditions and expiry

**Found by** an independent tester (a model).

**How it showed.** A reader's stalled requests to `/v1/bases` got every put a 503. Readers also used the operators' budget. `/v1/registry` ignored `If-Match`, and
wrote. A scan returned a value that was written 10 s after its credential had expired.

**Cause.** Three matches on the metric label, two with a default, and a header check that each handler had to call. The watchdog of a request knew only revocations.

**Fix.** `RouteClass::get_rules` is one exhaustive match for the role, the budget and the conditions, and `create_handler` applies it. A token without the role
of a budget uses that of reads. Admin writes now refuse conditions too, and every write refuses `Transfer-Encoding: gzip, chunked`, which was stored undecoded.
The watchdog also ends at the expiry, and reads the wall clock each second.

**Wrong guess.** Moving all bases to the budget of reads would have let readers block imports, so the budget follows the token.

**Other forms.** That moved a reader's stalled bodies to the budget of reads, which they could fill instead, and a station could always fill that of
writes. So unfinished bodies also count toward a share of their station, or of all readers. It ends when the body has arrived, so it does not slow an import.

**What remains.** Two stations that stall bodies together can still fill the budget of writes, until one is revoked.

**Cost.** A reader's surveys wait 0.4 s for memory, not 60 s.

**Tests.** `stalled_bodies_of_a_reader_do_not_block_writes`, `stalled_bodies_of_one_credential_leave_room_for_others`,
`only_an_operator_uses_the_budget_of_surveys`, `write_without_conditions_refuses_their_headers`,
`put_refuses_a_transfer_coding_that_stays_in_its_body` and `expiry_ends_a_request_in_progress`.
