# One load generator, fault schedule, checker and report

## Problem

Each benchmark had grown its own loop. Eleven sent load, six injected faults, three checked scans and four reported the
main job's latencies. A search for repeated text found almost none of it, because each was written anew. They had
drifted apart: only one checker knew deletes, only one knew `next_key` and versions, and `hotspots popular` never checked a
scan's length. A new fault or figure would have had to be written four times.

## What replaced them

| Part | Design | What it cost |
| --- | --- | --- |
| Load | An open loop and a closed loop. The main job's variants share one plan and one sender. | A host's record has about four times the bytes, because it now has the time of a failure and a scan's breakdown. |
| Faults | Drawn from the seed before the run, with their peers, and carried out by one injector. | A departure may name a peer that has not joined yet, and then waits for it. |
| Checker | The rules are written once over a key space: regenerated readings, or named keys. | Eight bytes for each reading, for the state of a delete. |
| Report | One load report, built from each request and its completion, and one verdict. | A run keeps every completion until its end. |

Turning the named keys into readings would have removed the second key space, but would have changed the keys and
values that `hotspots append` measures. Linearizability keeps its own search, because its keys are overwritten concurrently.
`nat-faults` keeps its scripts, each of which waits for the peers' state and not for a time.

A small `long-scans` gave the same counts under the old and the new checker: 219,840 keys required and 156,672 forbidden.

Running every command once found that `storm-lab run` no longer worked. Peers had learned to recognize a copied
directory, so all of them refused every request, and the run was reported as valid with no unreadable range.

## Cold scans

In a small network a peer soon has every descriptor and most connections. The options were:

| Option | Outcome |
| --- | --- |
| Only classify scans by what the peer reports | Kept, but too rare: of 83 scans on 35 peers, 72 had their descriptor, even with 4 readers. |
| A request that makes a peer forget its routes and connections | Not built. It is a product feature for a benchmark, and the peer has no notion of which links are routing links. |
| Readers that restart after each scan | Kept. Whatever a peer opens by itself on joining is its routing links, also after the transport changes. |

I expected every reader's scan to be cold. With 60 peers and at most 3 ranges, 33 of 46 were warm, because a joining peer
receives the descriptors near its position. With 40 peers and 62 to 91 ranges, 5 of 12 were. So the peer's own report still
decides. Readers are members of the ring, and their restarts are churn that the others see, so they default to a tenth of
the peers, and that limits the rate of cold scans.

## The breakdown

Summing the phases of all calls counts ten parallel waits ten times. Recording every call and walking back from the last
needs memory that grows with the scan. Instead each call inherits the path so far when it starts, and replaces it when it
ends, which gives the same path in constant memory. Time between those events counts for the earliest phase of an open
call, so the delay before a hedge counts as what the stalled call waited for.

The first version counted the calls that waited for a connection, and reported 49 for one scan. Several calls share one
dial, so 10 of them would not have shown that a scan was cold. It now counts the dials.

Limits: the reader cannot separate a holder's queue from the round trip and its disk, so all three are `queue`. A search for
a newer descriptor runs in the background, and a scan that depends on it counts that time for its stalled calls. The
simulator's network marks no connection or transfer.

## Silent departures

Removing a home's address, as `nat-faults` does, makes the last router answer with ICMP errors, so the testbed drops the
home's packets instead. On loopback the process is stopped. Its kernel then still accepts connections and acknowledges
segments, so only the testbed shows a dial that gets no answer.
