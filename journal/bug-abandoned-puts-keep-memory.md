# Puts whose clients had left counted toward no limit

Found by an independent tester (a model), on real peers.

While a range refused writes, one client sent puts of 500 kB with a long `timeout_ms`, and closed each connection early. The peer
grew by 0.55 MB for each put, and aborted at its memory limit.

**Cause.** The write queue runs a batch in a task of its own, which did not notice that its receivers were gone. The disconnect
released the request's share of every limit, but not its value.

**Fix.** The task ends once all clients of its batch have left. Each remaining batch has at most 512 KiB and a client that the
limits count.

**Cost.** None. A closed connection was already documented to cancel its request.

**Test.** `queued_put_releases_its_value_when_its_client_leaves`.
