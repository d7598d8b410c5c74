# A starting peer ignored Ctrl-C and SIGTERM

Found by an independent tester (a model), at the prompt for an invitation and with a silent DNS server.

**Cause.** The signal handlers were installed first, but were polled only after calls that block the runtime's only thread. Opening the
store blocks it too.

**Fix.** A thread of its own waits for the signals. Before the peer has started, it exits at once with code 0. Later it does so after
9 s, which also covers a runtime that a disk has blocked. Installing the handlers later would not give exit code 0.

**Cost.** One idle thread and a few file descriptors for each peer.

**Test.** `peer_that_waits_for_its_invitation_exits_at_a_signal`, which failed before the fix.
