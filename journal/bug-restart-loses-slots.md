# The briefest restart cost a holder its slots

**Found by** an independent tester (a model). A holder restarted in 0.25 s and missed no write. It was replaced, another
peer copied its 2,000 fragments, and it deleted its own.

**Cause.** The deadline of 20 failure timeouts for Sync counted from the start of the epoch. In any older epoch, a
restarted holder was overdue in the first survey that saw it, before it could begin Sync.

The deadline for a holder that answers no survey had the opposite form of the mistake. It was kept in the planner of one
epoch, so a range with a new epoch every 18 s or less never replaced that holder.

**Fix.** Both count from the first survey that shows the failure, and the next epoch inherits them. The deadline for Sync
runs only while 9 other holders are synced. Otherwise the slowest 5 holders would be overdue at once after a long power cut.

Inheriting them has a trap: a follower that surveyed once keeps what it saw, and would find a holder overdue at its next
restart, hours later. So observations are dropped after 15 failure timeouts without a survey.

**Cost.** About 500 bytes for each range that a peer leads.

**Tests.** The scenarios `holder_that_restarts_in_an_old_epoch_keeps_its_slot` and
`holder_that_answers_no_survey_is_replaced_although_epochs_keep_changing` both failed before the fix.
