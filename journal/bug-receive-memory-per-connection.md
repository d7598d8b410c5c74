# Received requests were bounded only for each connection

Found by an independent tester (a model), by reading. It was not reproduced with real peers.

Each of 640 connections could have 16 MiB of incomplete requests and 64 MiB in handlers, for each class. A compressed request was also expanded, to up to
8 MiB, before any limit was checked.

Requests of over one chunk now share one limit. Each chunk counts as it arrives, and the expansion before it happens. A request that exceeds the limit is
discarded while it arrives, and then refused. Counting its declared length at the first chunk would refuse earlier, but a bulk load starts far more
requests than it has under way. Withholding credit could stop every incomplete request at once.

The limit is fixed, as those of the send queues are, and does not follow `--memory-limit`.

The test is `requests_of_all_connections_share_a_limit_that_counts_their_expansion`.
