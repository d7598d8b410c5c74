# A peer that had lost the network reported `ready`

Found by an independent tester (a model). A new client with several URLs could select such a peer, because `ready` only said that it had once joined.

`ready` in the status and the metrics is now also false from two failure timeouts after the last answer of any other peer. A peer gossips several times in each timeout, so one that has the network never waits that long.

`/health` is unchanged. A proxy that stopped passing requests to the peer would also stop the uploads that its spool could keep.
Two peers that reach only each other still report `ready`, and so does one that has never had an answer since its start.

The test is `only_a_peer_that_has_lost_the_network_counts_as_isolated`.
