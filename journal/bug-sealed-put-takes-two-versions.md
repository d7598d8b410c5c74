# A sealed put took a second version, and destroyed an acknowledged value

**Found by** an independent tester (a model), who read `Proposer::handle_chosen` and then forced the order on real peers by delaying packets.

**How it showed.** Puts A and B had one counter, and A had the higher write id. B was chosen. A's next accept reached one holder, and a purge of other
keys then sealed the counter. A found B, took a new id, and released the fragments of its first. A reader later chose that first entry. Gets returned
A, C and A again. If A's coordinator was killed instead, the key was unavailable and B was lost, although no holder had failed.

**Cause.** A writer may give up a version only once a higher ballot has been chosen without it. The rule asked for that only if the chosen entry
had a lower counter. It dated from conditional writes, which never follow their own counter.

**Fix.** The rule compares only ballots. The tester's `entry.version < version` is equivalent, because a proposal is derived from every chosen entry of a lower ballot.

## Why the checks missed it

| Check | Gap | Change |
| --- | --- | --- |
| Model | A purge took its floor only from the modelled key, so it needed a delete of that key, which ended the race. | `other_tombstone_counter` |
| Model | Equal counters cost one prepare for each writer, out of 3 or 4. The bug needs 3 more. | `stalled_writer_count` starts after those. |
| Model | Writers released no fragments, and a second effect needs two more clients to be seen. | The model calls the peer's `find_release`, and checks that no abandoned id is chosen. |
| Seeds | The checker would have seen it, but no fault stalls two writers and then gives one accept to one holder that every read misses. | The fault `counter_race` |

The first extension had no stalled writers, and had not finished after 3 minutes. With them the model finds the bug after 776,031 states, and in two deletes after 91,987.

Random seeds are not known to find it: a run of seeds 0 to 200 with the mutation was stopped after 11 minutes without a violation. So the mutation names the scripted race.

**Also seen.** A sealed delete of an absent key is acknowledged without an entry, and its tombstone can be chosen later. The calls stay linearizable,
so the property allows that.

The tester's scripts on real peers no longer reach their last step, because they preempt a put with a first prepare, which holders [now decline](design-writer-rounds.md).

**Cost.** A sealed writer in this state needs one more ballot.

**Tests.** `two_puts_share_a_counter_that_a_purge_seals` and `two_deletes_share_a_counter_that_a_purge_seals` in the model, and
`sealed_put_takes_no_second_version_while_a_holder_has_its_first` in the simulator, failed before the fix.
