# An upgrade without free inodes flagged intact directories

**Found by** an independent tester (a model), with real processes.

**How it showed.** 14 peers of a979d28 were upgraded on file systems without free inodes. At their next start all were flagged as copies. On a full
disk, `confirm-move` also exited with 0 although the next start flagged the directory again.

**Cause.** A commit succeeds if the mark cannot be created for lack of space. The holder saved its lineage anyway, and a lineage without a mark is
evidence of a copy. `confirm-move` likewise assumed that its commit had replaced the copied mark.

**Fix.** A holder with regions saves its first lineage only once the store has a mark. `confirm-move` exits with 1 if there is no new mark.

**Cost.** Until it has a mark, the peer shows no position to witnesses, as on a full disk, and a backup of it is recognized like one of a979d28.

**Tests.** `upgrade_without_free_inodes_is_no_rollback` and `move_is_not_confirmed_without_space_for_a_mark` of the node fail without the fix.
