# Snapshots were trusted if their witnesses were briefly away, or had restarted

**Found by** an independent tester (a model).

**How it showed.** 10 holders that were rolled back served old data when the 4 other peers were unreachable for their first 5
s, or had restarted.

**Cause.** Witnesses were asked once, and a failed call counted as an answer. They kept positions only in memory, and learned
them only when gossip happened to reach them.

**Fix.** A peer sends its position to its 16 ring neighbours, which store it. After a restart it waits for them before it
stands in, and checks every later answer too. If a witness reveals it after a Sync, it reopens its store with every range
flagged. The disk records which process wrote which part of the log, so writing past the lost position hides nothing.

The scenario of snapshots had been changed to wait until each had a witness. It is back to its fixed 3 failure timeouts, with
which it had given a stale read at seed 7.

**Failed attempts.** The peer's id and rank in every gossip message broke a bound on control traffic, so only the calls to
witnesses have them. A first version left the id out of a restarted peer's question, and got empty answers.

A second version took the empty batch of a flush for a write, so small stores could keep each other busy.

**Details that matter.** Storing a position does not advance the shown one, or idle peers would never stop. A process shows
nothing until it has counted in a quorum, or a start from the wrong disks would discredit the right ones.

**What remains.** Holders whose witnesses stay silent have the same disks and receive the same messages as after a power loss
that destroyed those witnesses. That must recover without an operator, so the wait is bounded, and a longer outage gives
stale reads until a witness returns.

**An unbounded wait** was tried: it had no timeout while more than 2 witnesses were silent, not counting closed ports. At seed 0 the
snapshots then decided no epoch, and [former holders in a partition](bug-returning-holders-in-partition.md) returned no stale value.
It was not kept. After a power cut that destroys 3 machines, intact ranges would refuse requests for ever, and no command
could release them, because waiting holders count as voters and so their range is not lost.

That leaves one fix to try: the same wait, with an operator's command that ends it. It cannot cover 1 or 2 silent witnesses, because
a power cut with 2 lost disks must need no operator.

**Cost.** After a restart of all peers, ranges are unavailable for 9 s more if one or two neighbours stay off, and for 30 s
if more do. A peer that is written to makes 16 small calls in 6 s, and its witnesses write a record of about 1 KB. There are
two new metadata records, and three added fields.

**Tests.** The scenarios `witnesses::*` and `restores::snapshots_are_recognized_by_the_peers_that_saw_later_positions`.
`witnesses::snapshots_wait_for_witnesses_that_stay_unreachable` is expected to fail.
