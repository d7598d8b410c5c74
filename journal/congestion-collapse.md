# Control traffic that fed on itself

## Problem

The first version passed at 100 peers, and collapsed in two other settings.

- In the simulator, 4 of 1,200 seeds never recovered. One peer offered 785 KB/s of lookup replies to a
  500 KB/s uplink, long after the faults had stopped.
- With 1,000 processes and a preload of 5 million readings, the cluster had sent 12.3 GB of control
  traffic and dialled 737,000 connections after 4.5 minutes. Tables listed up to 28 live peers as dead,
  although none had been killed.

## Causes

Each was a retry that grew with the load that caused it.

| Cause | Change |
| --- | --- |
| An answer later than 1.5 s counted as a failure, so busy holders were replaced, and their repair made others busy. | Only the transport's verdict counts: refused, broken, or silent although pinged. |
| Every stalled round searched the ring twice a second, and every reply carried up to 8 descriptors. | Searches back off per range, at most 8 run at a time, and replies leave out known epochs. |
| An unhealthy range was surveyed four times per failure timeout, forever. | The interval grows while nothing changes. |
| Each new gossip partner got the whole table, in both directions, and records were echoed to their sender. | Partners compare a digest, and exchange tables only if it keeps differing. |
| Sync pages of over 1 MB had the priority of pings. | Sync is foreground traffic. |

My wrong guess was that a short timeout could only cost time. It cannot cause a wrong answer, but it
can keep a network from ever recovering.

## Result of those changes

The changes went in together, so their separate gains were not measured. With a quarter of that preload,
the same 1,000 processes sent 2.0 GB of control traffic in 3.8 minutes, and every table had all 1,000
peers, at a load average of 900 on 32 cores. The two runs differ in size, so the bytes are not a ratio.

## A second collapse: regions that grew with the network

With 1,000 peers and 5,000 ranges on one machine, killing an eighth of the peers saturated all 32 cores
for 20 minutes, until I stopped it. The profile was full of loops over a peer's regions, which should
have numbered 70.

A lookup can return an old descriptor that spans most of the key space. It overlapped one of the peer's
regions, so the peer adopted it for every key that had no newer region. Each such gap then had to learn
its descendants, and survey each one in order to leave it. One peer had 686 regions for 54 slots even
before the kills. A superseded descriptor now only replaces older regions.

| 1,000 peers, one run each | Before | After |
| --- | --- | --- |
| Most regions of one peer, against most slots | 686 against 54 | 87 against 87 |
| Recovery from losing an eighth of the peers at once | none in 20 minutes | 16 s |

My first guess had been the loop that finds a region's stale tasks, at 4 of 32 cores. Indexing it was
right, but it was slow because there were too many regions.

## A third: slow peers taken for dead

Repeated rounds of kills still collapsed the machine in two of three tries. A replacement costs up to
300 calls, and with 1,500 runnable threads some peers stay silent for the whole timeout. The profile of
the earlier collapse had 3 cores in recording failures and 5 in gossip about deaths. The transport now
extends its timeout while peers that it found silent keep coming back. That was not measured by itself:
the 1,000-peer runs moved to [several machines](storm-lab-preparation.md), which have the cores.

## A fourth: every holder surveys after a mass restart

A restarted holder surveys each of its ranges, so a restart of 1,000 peers starts a million calls over
300,000 new connections. On 50 machines with 3 cores each, answers took longer than the survey's timeout.
No survey had a quorum, every holder tried again, and each connection that waited for an answer was
pinged, which added to the delay. After 195 s, 100% of the slots were still degraded, at 3,000 TCP
segments a second for each peer.

I had blamed the dials, and a dial backoff and rate limit were already in: they cut the dials to 19 a
second for each peer, and the collapse stayed. What ended it was a bound on the surveys in flight, 8 for
ranges that a peer leads and 4 for the others. The offered load then falls when answers slow down. On the
same machines and data, the degraded share fell below 30% after 80 s, and to none within 135 s.
