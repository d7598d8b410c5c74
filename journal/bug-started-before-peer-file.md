# "peer started" was logged before commands could find the peer

**Found by** an independent tester (a model): `client_commands_use_the_data_directory_of_the_default_file` failed 14 of
150 runs on a busy machine.

**Cause.** The test waits for the line `peer started`, and then runs `dorado status`, which reads `peer.json`. The peer
logged the line when its store was open, and wrote and synced that file afterwards.

**Fix.** The line is logged after the file is written. Making the test wait for the file would also have ended the
failures, but a user's script that waits for the same line has the same race. It costs nothing.

**Test.** The same test now also requires that the line follows `serving the HTTP API`. In the log of 3119c58 it comes
first.
