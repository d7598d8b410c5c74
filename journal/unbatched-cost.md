# Where the CPU goes when nothing is batched

## Problem

At the design load, a peer among 1,000 gets about 25 calls a second, so no call shares a wakeup or a sync with another. Such a put takes
15 to 39 ms of CPU in all, against under 1 ms in a batch.

## Floor

A put has 2 rounds to 14 holders: 28 calls and 28 syncs. A call needs a write and a read at each end, a poll at each end, a write to the log and a
sync. That is 224 system calls and 84 wakeups, counting one for each sync. 520 system calls were measured for each put, with its share of the scans
and the background, on tmpfs. 75 of them exist only there: tmpfs refuses `RWF_NOWAIT`, so every read goes to another thread.

## Profile

200 peers at the design load on ext4, settled, in a development build (`opt-level = 1`) on a shared machine, before the mark lost its sync. It is a
lead. The peers used 5.7 cores, and scans had a p99 of 102 ms.

| Part | Share |
| --- | --- |
| Commit threads, of which the mark has 9% | 25% |
| Handlers: stores 3.6%, accepts 2.6%, pages 5.8%, decoding of requests 3% | 21% |
| Connections: socket writes 7%, TLS and frames most of the rest | 19% |
| Waiting in `epoll`, and the wakeups from it | 11% |
| The allocator, across all parts | About 8% |
| Gossip ticks | 2.4% |
| Handshakes | About 2% |

The profile is flat. Decoding one request of about 100 bytes takes 30 µs, which suggests that every wakeup runs with cold caches. So only fewer
wakeups would help much, and those are fixed by the two durable rounds and the thread that syncs.

With 300 peers, 26 s after the preload, the peers used 12 cores. The ranges were still spreading, at one move for each range every 3.4 s. Handoffs, copies,
spares and compactions were about a third of the profile. A load that starts within 90 s of its preload includes that.

## Tried, and not kept

| Idea | Result |
| --- | --- |
| Fewer liveness ticks: an isolated call causes 4 more polls of its connection at each end | Not built. The timers are under 1% of the profile. |
| Choose the witnesses only after the routing table changes, which is half of a gossip tick | No measurable gain: 0.25% of a core for an idle peer, in two alternating runs of each, at a resolution of 0.05%. |

An idle peer among 200 without data sends 230 bytes a second.
