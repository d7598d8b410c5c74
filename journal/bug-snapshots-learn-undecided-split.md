# Snapshots adopted a split that was never decided

**Found by** an independent tester (a model), by reading: two counts of stand-ins lacked the [discount](bug-restart-beyond-the-loss-budget.md) for missing witnesses.

**How it showed.** In the simulator, one holder accepts a split, and 11 snapshots are taken. The range then decides another split. The snapshots start while the other
3 holders are silent, and learn one part of the decided split. They read their own votes, took the first proposal for the decision, and adopted a second descriptor for one epoch.

**Cause.** `ReadVote` returned a holder's role whether or not its witnesses had answered.

**Fix.** A stand-in that still awaits witnesses answers as restored. One that lacks them names them, and the reader applies the discount of a survey.

The recovery commands had the same gap. They took 6 such stand-ins as proof that no successor exists, and skipped the search for one. They took 9 as
a reason to need no `--force=unknown-peers`. Both now use the discounted count. No scenario has shown a wrong answer from those two.

**Not changed.** A leader proposes only if a survey shows 6 holders without the discount, but its 9 votes need not include those 6. A fork through that takes 4 or more
unrecognized snapshots, and a running holder that has voted for the earlier decision, has seen neither it nor the snapshots' later positions, and is late with its new vote. It was not reproduced.

**Cost.** `accept-restore` of a range that lacks witnesses needs `--force=unknown-peers` even if the absent holders' ports are closed.

**Tests.** `snapshots_that_lack_witnesses_learn_no_split_from_their_votes` failed with "two were decided" on each of 4 seeds without the fix.
`stand_ins_that_lack_witnesses_exclude_no_successor` covers the commands' counts.
