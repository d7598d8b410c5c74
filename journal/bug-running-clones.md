# Running clones of a directory voted as one peer

**Found by** an independent tester (a model).

**How it showed.** With clones of 4 to 6 holders, both sides of a partition acknowledged writes.

**Cause.** Nothing noticed a second process with the same key. A copy's first Sync cleared its flags, and a clone of a device
was never flagged.

**Fix.** A process that a witness reveals names the process whose position it lacked. If a flagged process finds its own name
there, both are running, which needs no clock. It exits, and leaves a file that keeps it from starting again. A directory
whose device number and path have both changed is a copy.

**Failed attempt.** Exiting alone did not suffice, and the tester's script still forked a range once both copies were started
again. Flagged holders fill up quorums, so even one flagged copy in each pair can give both sides one.

The witnesses alone took up to 25 s, because a copy shows no position before its first Sync. So a flagged process also exits
once a live ring record with its id and another address has outranked its own 4 times.

**What remains.** Until one process has exited, both vote. A partition within those seconds can still fork a range: with 7 running holders and 2 flagged copies on each side,
`four_copied_directories_on_both_sides_of_a_partition_do_not_fork_a_range` is expected to fail. Each side equals a range with 5 lost and 2 restored holders. Only
[a majority of running holders](bug-restart-beyond-the-loss-budget.md#options) would refuse it, and would make that range wait for an operator.
 A clone of a whole machine has the same path and device number. If it starts beyond a partition, its side
sees exactly a restart of that peer, which must recover. So does the original's side. Two quorums of 9 among 14 share only 4
holders, so 4 clones give each side one. A larger quorum only raises that number: with 14 clones, each side is exactly a network after
a power cut. No rule over disks and messages can therefore fix it. That needs an identity which a clone lacks, such as a key in hardware.

**Cost.** A disk that is mounted at another path as another device counts as moved. An operator must empty the directory of
the process that exited.

**Tests.** `restores::one_of_two_running_copies_of_a_directory_exits_and_does_not_start_again` on real processes, and
`continuity::device_clone_is_a_copy_only_with_another_device_number_and_another_path` of the store. A [later rule](bug-restart-beyond-the-loss-budget.md) has narrowed what remains.
