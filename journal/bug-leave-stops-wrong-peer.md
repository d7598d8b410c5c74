# `leave --data-dir` of a crashed peer stopped another peer

Found by an independent tester (a model). The other peer had taken the crashed one's ports. The command reported a complete handoff.

**Cause.** A crash leaves `peer.json`, and commands trusted whichever peer answered at its address.

**Fix.** Every command that selects a peer by its directory compares the peer's id with the file's. `leave` also requires that a process
holds the directory's lock, because a copy of a directory has the id of the original.

**Cost.** None.

**Test.** `directory_of_a_crashed_peer_does_not_select_another_peer_on_its_port`, which failed before the fix.
