# Conditions in the API, and import on top of the register

## Problem

A put ignored `If-Match`, and later refused it. `import` rejected 3% to 84% of its rows on limited uplinks, because a conflict of a
guarded write did not say whether the write had taken effect. With the [register](design-register-per-key.md) a false condition is
final, and an unknown outcome is a 503.

## The interface

- **One vocabulary.** Batches, the commands and Python use the names of the headers: `if_match` and `if_none_match`.
- **One entity tag.** A list in `If-Match` needs a condition with a heap allocation in every write, or a read first. No client that we
  know sends one, so it is refused. A weak tag, or a quoted text that is no version, gets 412: versions are opaque.
- **`base` stays**, because `If-None-Match: *` is not enough for a request that may arrive late: it is true again after a delete.
- **`current_version` is a new name.** In c30ed86 the `version` of a conflict meant "may have taken effect", and a program that
  follows that text would misread the key's version there.
- `delete-range` uses `if_match`. A false condition without a `current_version` is a durable delete, as a delete decides on 12 holders.
  So it reads nothing again. `import` lost its confirmations and one of its three kinds of rejection.

## An import after a delete still rejected rows

40 peers in network namespaces, with 20 Mbit/s up, 100 down, 80 ms and ranges of 4 MB, on a loaded machine. The commands imported
150,000 rows, deleted them, and did both again. The first import rejected none during 141 reconfigurations. **The second rejected 976**,
without a fault.

The base of a key without an entry was the `purged` counter, and that of a deleted key its tombstone. Both change in the last step of any
purge. If that step came between a prepare and its accept, the holders refused the accept, the condition was then false, and the outcome
was unknown. The import sent the row again, got a conflict, and could not exclude that it had been stored, deleted and purged.

| Option | Result |
| --- | --- |
| Return the write's version with the 503, and let the client compare it with the new base | Exact, but each client must order opaque strings |
| Let a write that has proposed go on while `purged` is below its own counter | Not exact. Another attempt of the row and its delete may have taken counters before the floor rose, so the row could get two versions. |
| **The base is `max(floor, tombstone)`**, and holds while no higher counter is a tombstone or purged | Exact: every write that starts after the read has a higher counter. A purge that is under way, or that only removes this tombstone, changes nothing. |
| A prepare raises that base to `sealed` | Built and removed. It seemed exact, because a value that is read after the prepare can only be deleted above `sealed`. The model found a put and its delete that stall on 2 holders and are chosen later, and the insert replaced that delete. |

The third is built. A row can still be rejected if a purge starts after its comparison and ends during its write. With the third and
the fourth, the second import rejected none in two runs. The third alone has not been measured. The first option would close the gap.

One further run stopped halfway, when the machine's load was 260: for over 2 minutes all 40 peers lost their connections. The single
process that delays the testbed's packets was probably starved, but that was not traced. The next import resumed and rejected none.

## A key of an open loss

At first a key without an entry counted as absent for every condition, as it does for an upload. `If-None-Match: *` then replaced a value
that the closure would have merged from an archive, and `If-Match` claimed that the key had no value, which `delete-range` counted as
deleted. These conditions now get a 503 wherever a get does. Uploads and `base` do not, so that a lost range takes readings.

## The check

Versions are visible, so the simulator's checker still needs no search. A write that names a version must be its immediate successor.
A write that requires no value is a read of "absent" just below its own version. A rejection is a read, and removes its write from the
history. The attempts of a repeated put are one write, so a second version is a violation.

Against an exhaustive search of 50,000 small histories it reported no correct one, and missed 5 of 19,904 wrong ones. It does not know
the versions of unacknowledged puts that only a condition has seen.

| Mutation of the peer | First seed that finds it |
| --- | --- |
| `If-Match` accepts any value | 1 |
| `If-None-Match` accepts a value | 0 |
| The base of an absent key ignores its counter | 2 |
| An unconditional write counts as overwritten across a conditional one | 0 |
| A conditional write shares its counter | No safety violation in 32 seeds |

## A counter

Eight clients appended ids to one key by `If-Match` through 8 of 20 peers for 2 minutes, with 18 kills, pauses and partitions of 1 to 6
peers. 955 increments were acknowledged, 101 to 135 for each client, and each was in the final value once. None of the 5,843 with a 412
was. Of 36 with an unknown outcome, one had taken effect. 22 of those were not caused by a fault: a competitor had built on the key
before the writer learned its outcome. That is the price of keeping no history of versions.
