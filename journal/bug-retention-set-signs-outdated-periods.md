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

## Two mistakes in that fix

**Found by** an independent tester (a model).

1. With two finite periods, each command left one, so none stopped deletions in an outage.
2. "At most one side" was wrong for restorable ranges: 9 former holders are restorable while their range serves elsewhere. A command through them signed an old period, which deleted 100 of 100 readings.

**Fix.** Without a majority, `retention set forever` makes every period `forever`, which is the only policy that is certain to shorten none. A restorable range counts only if `accept-restore` requires
the command, and if the command names every finite period of its result.

| Other option | Why not |
| --- | --- |
| Allow any command that only lengthens | It lengthens what it has seen, and signs the other periods, which may be outdated. |
| Give such a command a serial that is only 1 higher | Two `suspend` commands from a backup would outrank it. |
| Never count a restorable range | Every restore from before a shorter period would bring expired readings back. |

**Cost.** After an outage, the operator sets the stations' periods again. A restore with several finite periods in conflict goes through `forever`.

**Test.** `outdated_holders_sign_no_finite_period_but_stop_all_deletions`.

## The required command outranked a period that it had not seen

**Found by** reading. The `retention set` that `accept-restore` requires had the clock as its serial. So its default period replaced a station's own one, although a newer directory or running peers had that.

**Fix.** If only restorable ranges make its majority, it adds 500 to its predecessor's serial. Any `retention set` that it has not seen has added at least 1,000, and wins. The other commands add 1, so 499 of them
from a backup of the directory do not. It also warns that its periods apply to stations that it cannot list.

**Open.** If the acceptance uses the older directory too, and no running peer has the period, both commands have the inputs of a network in which the station never had one. There the readings have expired,
and must not return. Only the operator can tell the two apart, and has confirmed the printed periods. Refusing every finite period before the acceptance would bring expired readings back in each restore of that kind.

**Tests.** `default_period_before_a_restore_keeps_an_unseen_period_of_a_station` was expected to fail. It now also accepts the restore, and reads the station's old reading. Its directory has a longer default than before,
so that the reading exists until then. `restore_keeps_a_period_that_no_peer_and_no_used_directory_has` is expected to fail.
