# A store that failed after each reopening kept its slots

Found by an independent tester (a model), on real processes.

## Symptom

Three holders without free inodes reopened their stores once a second for minutes, and every write was refused.

## Cause

Each successful open reset the delay of the supervisor, and each incarnation answered a survey, which reset its silence.

## Fix

If a store fails within 20 failure timeouts of its reopening, the delay grows sixfold: 1 s, 6 s, then 36 s, which
exceeds the 18 s after which a silent holder is replaced. Such a store also reports no free space until it has run for
20 failure timeouts.

## Failed attempts

A longest delay of 24 s was too short when the failing peer led the range, because the silence counts only from the
takeover by another holder (1 of 30 seeds).

The first test exhausted the inodes of the simulated disk. It passed without the fix, probably because the simulated
stores failed before they could answer a survey.

## Cost

After a repeated fault has ended, a peer may take 36 s instead of 1 s to return.

## Tests

`failed_disks::holders_whose_stores_fail_after_each_reopening_are_replaced` failed without the fix.

## A second form

That test failed at 3 of 80 seeds, when another change had shifted the traces. A holder with a failed store answers, so it is not
suspected, and each new epoch waited 12 s for it to lead. In those seeds the holder that took over first recorded a Sync, which made
another holder the next leader. Two takeovers and the 18 s of silence exceeded the 36 s.

Now a holder surveys a new epoch at once if the presumed leader did not answer its last survey, and so hands over without a wait. A
longer delay of the reopening would only have hidden the repeated wait. The cost is one survey in such an epoch.
`new_epoch_does_not_wait_again_for_a_leader_with_a_failed_store` failed without this.
