# The shortest round trip of a QUIC path never expired

Found by an independent tester (a model), by reading. It was not reproduced on a link.

After a route became 35 ms longer, every later round trip counted as a queue. A busy peer then yielded half of its uplink to traffic that did not exist,
for as long as its connections lasted.

The minimum now covers the last 30 to 60 s. The cost: a competing flow that never lets the router's queue drain is forgotten after that time too.

The test is `longer_route_counts_as_a_queue_for_at_most_a_minute`.
