# Two rings never rejoined after restarts during a partition

Found by an independent tester (a model).

## How it showed

A partition left 49 and 50 peers, without the first peer. All restarted, and the partition ended. The two rings stayed
apart.

## Cause

A peer saved 48 addresses, live ones first, so a side of 49 overwrote every address of the other. The records that heal
a partition were only in memory.

## Fix

A peer saves 64 addresses, of which at most 48 are live. Former ones are evicted at random. Evicting the oldest would
make every peer forget the other side after the same few later deaths. The sample still thins out, if a side replaces
all its peers several times and also restarts them.

## Cost

16 more addresses in the same record format. A quarter of the seeds of a restarted peer may be dead.

## Test

The scenario `rejoining::rings_rejoin_after_restarts_during_a_partition`.
