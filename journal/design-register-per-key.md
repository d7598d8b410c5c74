# One CASPaxos register for each key

## Problem

Guarded writes had 17 rules and four known wrong answers. They rejected stored rows once over 3 slots had moved.

## Design

- **A ballot is `(epoch, round)`.** It needs no nonce: a holder promises each round once, so one proposer at most gets 9 equal
  promises. Promises are in memory. Old rows decode with ballot 0, and new fields follow a 0, which is no valid counter.
- **A write id has one version.** A write takes another version, with a new id, only after a chosen entry shows that the first is
  dead. Otherwise a reader could return one version and the receipt name another. Fragments are still released by version.
- **`conditional_counter`** is the counter of the last conditional ancestor. An unconditional write is acknowledged once a higher
  version is chosen with no conditional write since. One flag on the last entry was rejected: the acknowledged version could then
  sort between a conditional write and its base.
- **A preempted writer polls** before it prepares again, because a read preempts nobody.
- **A reader** includes the entry that it saw in its ballot, or a quorum without that entry would make it loop.
- Sync flags copies, anti-entropy spreads only chosen entries, and repair preempts undecodable pending writes.

## State

With seed 0, 373 of 378 scenarios passed, before the rebase onto wire version 6. No other test, seed or real process has run.
The model in `crates/dorado-model/src/register/` was written after the peer's code, and has never been compiled or run.

## What remains

1. The five scenarios:
   - `put_is_not_acknowledged_while_a_higher_ballot_may_commit`: the first put times out. Probably a livelock: the backoff follows
     the store round and ends at an eighth of the failure timeout, while each accept takes a whole one. Include the accept's time.
   - `range_that_waits_for_absent_holders_can_be_declared_lost_without_the_returning_one`: the range now recovers, so nothing is
     lost. It needs a setup in which Sync still waits.
   - `retried_write_keeps_its_version` expects a commit at the later epoch. The retry probably ends at its store round.
   - `puts_with_equal_bases_and_equal_fragments_have_different_versions` must delete its key, which is not in the history.
   - `two_returning_holders_drop_that_write_with_eight_restarted_holders` no longer panics. Remove its mark.
2. Compile the model, bound its size, and see each mutation fail. Its `Spread` step is atomic, so it does not check the separate
   inspections of garbage collection. `crates/dorado-model/src/cluster/` still writes without ballots.
3. Run every other test, clippy (`ErrorDetail` is unused in `routes/batch.rs`) and fresh seeds. Pin the wire format and a store
   with the new rows. Both need a new version if wire version 6 and metadata 4 are released without them.
4. An upload still calls `read_bases` first, so it takes 3 round trips. That read finds a repetition at a later key. Run it
   concurrently with the store round.
5. `import` and `delete-range` are unchanged. Remove the import's confirmations and `ErrorDetail::version`, and measure an import
   while slots move. Offer `Condition` in HTTP and the clients.
6. Clearing an unavailable key should use `HasVersion`. Its fixed tombstone can share the counter of a conditional put, whose
   writer, if still running, then reports a false condition.
7. Repair cannot preempt a write of a key without an entry. Demotion and the garbage rule of 14 holders are still there.
8. Review the changed tests of `register_writes.rs`, and replace `put_is_the_successor_of_its_base_only`, which was deleted. A
   conditional put that must retry after a successor has replaced it gets an unknown outcome.
9. Update `mutate.py`, `docs/design/protocol.md`, the glossary, the HTTP reference, the known issues and the changelog.
