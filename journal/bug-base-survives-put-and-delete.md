# A base survived a put and a delete

**Found by** an independent tester (a model), on real peers without a fault. The extended model check found two more forms.

**How it showed.** A client read the base of a key without a value. A get then returned a value, a later one 404, and a put with that base succeeded.

**Cause.** Such a base is a counter, and holds until a higher one is a tombstone. The argument was that every write that starts after the read has a higher counter.
But writes that started earlier can take effect later:

1. A delete, a put and a delete shared one counter, and were chosen in the order of their random ids.
2. The base had the counter of the floor. A put and a delete from before the floor rose were chosen after the read.
3. As 2, but the put reached one holder, and a get returned it as overwritten by the delete.

`IsAbsentOrEqual` promises only that the key has no value now, so it has no such fault. An upload uses it only for its first attempt.

## Options

| Option | Verdict |
| --- | --- |
| Every base names its tombstone | Fixes only 1. The purge of that tombstone would end the base, which once made an import after `delete-range` reject rows. |
| A put takes a new counter after a tombstone with its own | Not built. A reader may already have returned that put as overwritten, so it would take effect twice. |
| **The top bit of a write id is 1 for a delete and 0 for a put** | Chosen for 1. No rule changes: the tombstone supersedes the put. A tombstone without the bit is named by its version. |
| A base has `sealed` instead of the floor | Fixes 2 and 3, but a base that is read during a purge would end with it. |
| **A delete up to the floor replaces no value of a later ballot, and a read returns no overwritten value up to the floor** | Chosen for 2 and 3. |

**Why the checks missed it.** The model had one base, from before its first step. It now records every base that a read could return, and checks each
against every later state. The simulator did not record the reads of bases, and its checker repeated the product's rule: no put above the base's counter.
It now requires that no put follows the read.

**Cost.** Of a put and a delete that share a counter, the delete always wins. A delete in flight that meets a new value after the floor has risen takes two more rounds.

**Limits.** Peers of earlier releases keep the fault for the writes that they coordinate. The tombstone of `unavailable clear` has a fixed version and ignores the floor. So form 2
remains if the late put also loses 5 fragments and is cleared before the seal.

**Tests.** The three `base_ends_with_*` checks of the model, and the two `base_*` scenarios in `counter_races.rs`, failed before the fix.
