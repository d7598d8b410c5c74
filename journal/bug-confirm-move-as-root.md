# After `sudo dorado confirm-move`, the peer could not start

**Found by** an independent tester (a model). The command exited with 0, and all 14 peers, which ran as another user, then
exited with `cannot open store.mark: Permission denied`.

**Cause.** Release 3119c58 wrote into the existing `store.mark`. A fix of restore detection replaces the file, so root owned it.
`format.json` would have been next.

**Fix.** Run as root, the command executes itself again as the owner of the store. Changing the owner afterwards was rejected,
because root would write into a directory that another user controls. The cost is that the owner must be able to reach the path
without supplementary groups. Otherwise the command fails and changes nothing, and has to be run as the peer's user.

**Test.** `confirm_move_as_root_leaves_every_file_to_its_owner`.
