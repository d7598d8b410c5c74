# After `sudo dorado confirm-move`, the peer could not start

**Found by** an independent tester (a model). The command exited with 0, and all 14 peers, which ran as another user, then
exited with `cannot open store.mark: Permission denied`.

**Cause.** Release 3119c58 wrote into the existing `store.mark`. A fix of restore detection replaces the file, so root owned it.
`format.json` would have been next.

**Fix.** Run as root, the command becomes the owner of the store. Changing the owner afterwards was rejected,
because root would write into a directory that another user controls.

The first version dropped the owner's other groups, so the command failed on a path that only such a group may enter.
It now takes them from the user database.

**Tests.** `confirm_move_as_root_leaves_every_file_to_its_owner` and `confirm_move_as_root_has_the_groups_of_the_owner`.
