# `retention set` signed outdated periods that it did not name

**Found by** reading, and then reproduced with an older network directory and two peers that had not joined the others. The command's serial is the clock, so its copy of an old, shorter period outranked the real one.

**Fix.** If the new policy has any finite period, the command's peer must reach most holders of most ranges. At most one side of a partition does, and the periods that it knows are those by which
readings expire anyway. A restorable range counts, because `accept-restore` may require this command first.

| Other option | Why not |
| --- | --- |
| A serial for each period | It changes the signed and stored format. |
| The condition only if an unnamed period is finite | The first version. `set 30d` then drops a station's `forever` that it has not seen. |
| More confirming peers | A partition can have any number. |
| The same condition for every `retention set` | `forever` is how an operator stops deletions, also during an outage. |

**Cost.** One survey of all ranges. A period that was lengthened only in a minority can still be replaced, but it has never applied.

**Test.** `outdated_directory_and_peers_do_not_outrank_a_longer_period`.
