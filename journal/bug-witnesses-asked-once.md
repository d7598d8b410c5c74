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

**An unbounded wait** was first tried without a timeout while more than 2 witnesses were silent, and not kept. After a power cut that
destroys 3 machines, intact ranges would refuse requests for ever, and no command could release them, because waiting holders count as
voters and so their range is not lost.

**Second fix.** While more than 5 witnesses are missing after the timeout, the holder counts as restored, in memory only. It fills up
quorums, and stands in again once they answer, after asking them for a newer descriptor. Its range is restorable, so `accept-restore`
is the way out, and `declare-lost` leaves it alone. The holders report their missing witnesses, and the command needs `--force`
for silent ones. A closed port counts as missing too, because a stopped witness has the same positions on its disk.

The limit is the 5 holders without which a range must still recover. Where more than 5 of 16 neighbours are gone, many ranges
need an operator anyway. Saving the flag would have been simpler, but peers that return slowly after a power cut would then need one too.

**Failed attempt.** With 14 peers, 3 that had been replaced stayed witnesses for 5 minutes, and with 5 lost ones they blocked a range
that had to recover (`abandoned_writes::*`). Each new neighbour now replaces a stopped witness. Exempting every witness that was
last seen dead was rejected: holders that lose their uplink before their power see all others as dead.

**What remains, and why.** Take 16 peers, of which the 14 holders restart and 2 stay silent. In one history the holders' disks are
snapshots, and the 2 have seen later positions. In the other, the power failed at the time of the snapshots and destroyed the 2. The
holders have the same disks and receive the same messages. The second history must recover without an operator, as must any with up to
5 lost peers, so the first resumes too. Only the count of missing witnesses differs between the cases that are fixed and these.

**Cost.** After a restart of all peers, ranges are unavailable for 9 s more if one or two neighbours stay off, and for 30 s
if up to 5 do. With more they wait for those peers or for an operator. A peer that is written to makes 16 small calls in 6 s, and its witnesses write a record of about 1 KB. There are
two new metadata records, and three added fields.

**Tests.** The scenarios `witnesses::*` and `restores::snapshots_are_recognized_by_the_peers_that_saw_later_positions`.
`witnesses::snapshots_wait_for_two_witnesses_that_stay_unreachable` is expected to fail.
