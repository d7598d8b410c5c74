# Where the time goes at 1,000 peers

## Questions that need separate machines

One machine with 32 cores carries about 70 peers on shaped links, its testbed has addresses for 256, and 1,000 peers on loopback share its one disk. It cannot answer these:

1. Among 1,000 peers with a round trip of 80 ms and uplinks of 20 Mbit/s, where most connections are closed and a lookup takes several hops, where does a scan's time go, and at which load does it fail? The smallest cluster is about 100 machines of 2 cores: an earlier run needed 23 to 28 cores for each 750 writes/s, and 10 peers to a machine leave 99% of the paths delayed.
2. Do 1,000 peers on unlimited links carry 30,000 writes/s and 5,000 scans/s, and if not, what stops them? That needs up to 800 cores. A twenty-fifth of the load runs on one machine first.

On one machine, 40 peers carried a twenty-fifth of the whole load of `small` on 12 cores, with a scan p99 of 51 ms. That predicts 300 cores for all of it, and virtual machines have cost 2 to 3 times
their prediction. So the second question gets 100 machines of 8 cores.
