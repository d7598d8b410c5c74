# Admission that pays for spares, and back-pressure

## Problem

32 real peers filled until refusal had no spares, and lost 59 of 1,563 values as they left one by one. After a bulk load,
11% of the bytes had a spare, and 6 departures lost 688 of 3,000 values. Clients could take the space of spares, and
could write faster than the holders' uplinks copy. Attempts to save such data afterwards had failed: see
[storms](bug-storms-outrun-repair.md) and [the reserve](bug-repair-reserve-exhausted.md).

## Decisions

The rejected options were reasoned, not built.

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| What limits clients? | Slots of at most 0.8 × capacity / (1 + possible spares per slot) | Requiring that spares exist: every storm would stop writes. |
| Where is the repair reserve? | Spares count towards it, in the store and in `PeerLoad`. | A free quarter beside the spares: a peer with more than the mean of spares would refuse clients early. |
| Spares far from their range? | Kept, and appointed if the window has no room. | Evicting them: a window of 28 peers needs every one to have room. |
| When is a writer refused? | It asks first, but only in bulk or after a refusal. | Always asking adds a round trip to the main job. Refusing the store request wastes the fragments. |
| What is bulk? | A large batch, or the write rate of the coordinating peer | The batch route alone: many concurrent puts load as fast. |
| The backlog limit | The bytes confirmed in about 2 T | 10 s of `--upload-limit`: it may be absent, or above the real rate. |
| Concurrent writers | The free backlog is divided among recent writers. | Reservations leak whenever fewer than 12 holders grant. The cost is an overshoot of one value per writer. |
| Many writers, each within its burst | A holder's reply says when fragments outrun its uplink, and the writer then has no burst. | The same signal from the backlog: storms starve the spares' updates, so it would delay the main job's large readings. |
| The switch for networks without churn | A field of the signed retention policy | A flag of each peer: one volunteer could then give up the spares of others' data, and peers would disagree on the slot limit. |
| A slot that gets no spare | Its writes leave the backlog after 20 T. | Waiting without limit stalls a load for good. |
| Full holders in a network with space | They answer that their slots are moving, and clients wait. | Calling that full ends an import while its first 14 holders hand over. |

No rule survives unlimited shrinking. A full network has slots of 40% of its capacity, so repair runs out of space once 60% of the
storage has left.

## Wrong guesses

- **A simulated network was refused at 19% of its limits**, where the bound is 25%. The suspects were rare surveys, the margin of
  `has_capacity`, and garbage. It was none of them: the scenario's slots had 10 to 20 KB, and each counts 4 KiB more. With slots of up to 100 KB
  it reaches 24%, and real peers reach 24.6%.
- **The flow simulator was expected to lose ranges at a fill of 0.8**, as a control, and lost none. Its first spares were appointed while
  the ranges were still being created, when every peer had room. So the test at the slot limit could not fail. They now follow all slots, and the control loses ranges.
- **Four simulated writers suggested that the backlog was bounded.** On 100 real peers, every writer spent its burst of 1.25 MB on the first range
  at once. After 5 s the 14 holders had 9 MB each and no spare, and needed 35 s to get one for half of it. The largest backlog was 12 MB. It was
  2.3 MB once large batches always asked, and 3.1 MB with half of the peers sending single puts and the holders' signal.
- **That load then ran at 1 MB/s**, with idle uplinks. The parts of a split inherit their spares, so a quarter of the peers reached their limit for spares.
  Each evicted only the excess, so it stayed at the limit and refused most updates. The writes behind those spares filled their holders' backlogs,
  and 3 such holders of 14 delay a range. Now eviction frees a margin, a spare takes updates until it is delisted, and a slot without a spare
  delays only its own range.
- **Eviction was meant to make space for repair, and took it.** In a storm during a load, on a machine whose syncs were slow, garbage filled the disks:
  9.6 MB of each 18.5 MB was live. Peers evicted spares for the fragments that they lacked, which made more garbage and more copies, and the share with
  a spare fell from 83% to 45%. Nothing was lost. Garbage that a collection will free no longer counts.
- **A batch for an unavailable range took one timeout for each granted part.** It now ends after the first part that fails.

## Results

`dorado-bench fill --peers 100 --storage-limit-mb 20`, debug builds, one run each, on an oversubscribed machine. No run lost a value.

| Code | Storm | Data on | Load | Share of the limits | With a spare |
| --- | --- | --- | --- | --- | --- |
| Before the fixes of eviction | After the load, and then 40% left, one every 10 s | Disk | 427 s | 24.6% | 100% |
| With hysteresis | 10 s into the load | Saturated disk | 136 s | 21.5% | 45% |
| Final | The same | Saturated disk | 175 s | 16.5% | 82% |
| Final | The same | tmpfs | 167 s | 25.1% | 100% |

## Open

- Both runs on the saturated disk acknowledged nothing for 30 s although the network had room. In the first, garbage had filled the stores. The
  second was not examined, but its backlogs were small, and the same code passed on tmpfs. A collection syncs once for each sixteenth of a log
  file, which is 39 KB at this limit.
- During a load and a storm, only 60 to 85% of the bytes are confirmed by a spare. That figure starts at 0 in each epoch, so it is a lower bound.
- The parts of a split inherit their spares, so some peers have 9 MB of them while the median has 1 MB. Those fill first.
- The cost in put throughput is not measured. A bulk writer asks each range once per T/3.

## Stations waited behind a finished load

In `field`, up to 184 writes of a run reached the benchmark's timeout of 60 s. A trace of 35 peers had 5,656 refusals for 972 grants, at the design load,
which is 60% of the rate that needs no grant. A refusal during the preload made every put of its peer ask for 20 T, and each further refusal renewed that.
Three holders with full 5 Mbit/s uplinks are always backlogged, so it never ended, and the client repeated the put.

| Option | Verdict |
| --- | --- |
| A refusal only takes the burst | Reasoned: at 60% of the rate most puts then ask, and their refusals take the burst again. |
| No memory of a refusal, and every write counts against the rate | Reasoned: an import would still delay the station on its peer. |
| An allowance that only ungranted writes use, and for which a refused put may wait | Chosen. No timeout in a run that had 97, and the median write took 0.45 s instead of 11. |

The cost is that a bulk writer of single puts keeps 125 KB/s however backlogged the holders are. Many of them are stopped by the holders' overrun signal,
which now empties the allowance for 2 T.

The slow preload had another cause. A load moves slots to peers whose spares have confirmed nothing, so their limit was 256 KiB, divided among 32 writers:
the median grant was 7 KB, or one value. The limit is now at least T/3 of the uplink. On a loaded machine, one `home` preload then took 19 s (24 s before, on a quiet one). In `field` it took
66 s instead of 34, probably because the slow peers took their limit of 20 Mbit/s for their uplink.
