# Send through your own relay

## Problem

30 peers on `home` links, with 6 reachable, 12 cone and 12 symmetric NATs, and a kill every 10 s. The preload of
the `small` profile failed. The `large` one took 27 s, and its load then had a median scan of 9.5 s.

Sampling each relay's uplink and each peer's missing fragments every 3 s showed more than any total did:

| Observation | Cause |
| --- | --- |
| One relay at 101% with 13 clients, and three under 25% | A client tried another relay every 30 s, and moved only to halve the count. |
| Repair of 7 fragments in 3 s, with every relay at 1% | The pacer of relayed connections sat at its floor. Its target of 20 ms is below the jitter of a relayed path. |
| Later, 0.5 MB/s of repair for each peer on idle links | 3 batches of 64 KiB in flight, and 16 KiB of credit for each source and round trip |
| Later, relays with 3 and 5 clients at 96% and 21% | The holders of the popular range send far more than other clients. |

From the code alone: all packets to a peer went through its relay, so the 2 MB of a scan crossed one uplink
in 0.8 s, and so did the 30 MB of a repair. And QUIC's send window of 512 KiB hid seconds of backlog from
priorities and from the progress that extends timeouts.

## What each step gained

The first two rows ran on a shared machine, and the others on a quiet one with 5 to 8 clusters at once. Changes
were measured in groups, because only quiet runs meant anything and there were few.

| Step | `small`: preload; scan p50, p99; valid | `large`: the same |
| --- | --- | --- |
| Before | Failed | 27 s; 9.5 s, 64 s with retry; 0 of 1 |
| Sender's relay, prompt moves, pacing target + 130 ms, at most 48 KiB unsent (7952c69) | 18 s; load void | 7 s; load void |
| The same, with an acknowledgement for 10 packets and a window of 56 KiB (fa0ab00) | 20 s; 0.86 s, 8.7 s; 0 of 1 | 7 to 9 s; 1.4 to 2.1 s, 5.6 to 12.9 s; 0 of 2 |
| The same, with the target + 500 ms (not kept) | 19 s; 0.82 s, 3.8 s; 1 of 1 | 8 s; 2.9 s, 16.8 s; 0 of 1 |
| Growing credit (542dc2b), 12 batches (2ce2f4b), moves by load and a share for repair (fdb77f1) | 17 to 23 s; 0.65 to 0.78 s, 2.7 to 3.2 s; 3 of 3 | 7 to 8 s; 1.5 to 2.5 s, 5.7 to 12.9 s; 1 of 3 |

The last three rows acknowledged every tenth packet. That setting was removed afterwards (fc1057d), because it
[makes noq panic](dependency-audit.md#intermittent-test-failures), and these rows were not measured again.

Every invalid run after the first step failed only by a growing backlog. `large` at 0.7 of the design load was
valid in its one run, before the last step, with scans of 0.98 and 3.5 s.

## Why `large` still fails

It sends 650 MB of foreground traffic in 60 s, and needs about 190 MB of repair. The relays' uplinks carry 70% of
that, with 12.6% for headers and acknowledgements (measured), which is 660 of their 900 MB. A killed relay takes
a sixth of that away for several seconds. Repair then falls behind the next kill, and a value that lacks two fragments
costs a read of 10 in place of 3.3. Two runs sent about 300 MB of repair, against 89 to 126 MB without NAT.

## Not built

- **More direct pairs.** All 225 pairs that two ordinary probes can connect are direct. A cone and a symmetric NAT
  meet only by trying some hundred ports at each end, for each pair. That would fill the routers' tables and look
  like a port scan.
- **Reading the 10 of 14 holders that need no relay.** By calculation it takes the relays' share of read bytes from
  66% to 56%, and costs decoding. It is the next step for `large`.
- **Relaying calls in place of packets.** A relay could then put repair behind reads. It needs end-to-end
  encryption other than TLS, and whole messages in the relay's memory.

## What failed

- **Measuring beside other jobs.** Peers with 3% of a core waited for one all of the time, and packets were delayed
  by 1 s. Such a run looks like congestion collapse, with silent connections and idle relays. The run queue's wait
  in `/proc/PID/schedstat` tells the two apart. I suspect that it also failed the first preload above.
- **Taking a relay's address from announcements alone.** Two clients of one killed relay had no path for them, and
  recovery took 6.5 s. They now also try their new relays, and follow a changed contact: 0.3 to 2.2 s.
- **A fixed relay for each route.** It fails with that relay. Announcements that expire in 1.5 s both prove that the
  receiver is connected and move a connection off a silent relay.

## After the changes to reads

At 7482b1d, without that acknowledgement setting, `large` behind the mixed routers passed 3 runs of 3, with a scan median of
0.9 to 1.1 s. Before, it passed 1 of 3, with 1.5 to 2.5 s. The build also has the [spare holder and the later referrals](cold-scans.md)
and the cancelling of dropped calls, so the gain cannot be assigned to one change.
