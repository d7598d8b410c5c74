# How much evidence replaces a holder

Three faults, each first shown by a scenario in `failure_detection.rs`. All are fixed in 9cdc301.

## One failed call

With a return grace of zero, a suspected holder was replaced as soon as it missed a survey. The survey's own call
could be what made it suspected, so one reset connection cost a slot's rebuild.

- **Waiting for a second failed call** would double the detection time of a silent peer, whose calls fail only after
  the silence timeout. Detection time is what a storm punishes most.
- **Gossip or a second failed call**, whichever is first, was chosen. A leader usually hears of a death by gossip, so
  it loses nothing. Without either, the ordinary delays apply, counted from the first missed survey.

A second call counts only if it was sent after the first failed, because one broken connection fails all its calls.

Five holders that were killed together then became due at slightly different times, and a zone test saw them replaced in
another order. Once one is due, all with a confirmed failure are now replaced with it.

## Survey permits

A survey held its permit until all 14 had answered, or for a failure timeout. One unresponsive holder so throttled every
range that it shared with the surveyor: a restarted peer surveyed 6 of its 40 ranges in 1.5 s. The permit is now released after 10
calls have ended, and it surveys all 40. The permits exist to slow surveys when [every answer is
slow](congestion-collapse.md#a-fourth-every-holder-surveys-after-a-mass-restart), which they still do. The mass restart of
1,000 peers was not repeated.

## Reminders

A follower told the leader of a failure once. If that was lost, the range waited for an idle survey, up to 40 failure timeouts. It
is now repeated after one failure timeout, with a doubling delay. A shorter first delay would add surveys
exactly when a leader is behind with them.

## Storms

These changes and those for [overload](overload-recovery.md) should not cost survival. The storm lab with 100 peers on one busy machine, prepared separately
for each build, shows no difference beyond its noise. The later build also has other changes.

| Build | Unreadable ranges, seeds 1 and 2 | Repair bytes per lost byte |
| --- | --- | --- |
| 5d6b917 | 14 of 663; 0 of 658 | 5.25; 4.88 |
| 825f22c | 0 of 658; 11 of 654 | 5.01; 4.77 |
