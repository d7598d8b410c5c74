# `leave` and `close-loss` took a read error for a lost fragment

**Found by** an independent tester (a model).

**How it showed.** The log files of 5 holders had temporary read errors.

- Each ran `leave`, which said that it had handed off everything. With their directories gone, 19 of 20 values were lost.
- `close-loss` and `unavailable clear` deleted intact values without `--force`.

**Cause.** An unreadable fragment counts as missing at once, so that repair starts, and the quarantine keeps its file. Nothing else knew of
the quarantine. Handoff finished without the fragment, and the check of a loss took "not intact" for "does not exist".

**Fix.** The store says whether it may have fragments that it cannot read. Such a peer deletes no offered fragment, and keeps its former range,
until all 14 holders are complete. It refuses a listing that is evidence of a loss, and then counts like a failed store.

**Wrong guess.** Refusing every listing would be simpler, but repair uses the same request. One bad sector would have hidden all of a peer's
fragments from it for a week. So the request has an added field.

**Cost.** With a permanent bad sector among the holders, a value that has exactly 9 other fragments is cleared only with `--force`.

**What remains.** A peer whose manifest was unreadable has forgotten its ranges. If it was replaced in all of them, `leave` ends although its quarantine has fragments.

**Tests.** `damage::leave_waits_for_fragments_with_read_errors` and `value_with_read_errors_is_not_cleared_as_lost`.
