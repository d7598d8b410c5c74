# Default limits, and a quota that `du` agrees with

## Problem

A volunteer runs one command, so the limits that matter are the defaults. They must protect the home
without costing the network its data. Local clusters and benchmarks must stay unlimited.

## Who gets the defaults

| Option | Verdict |
| --- | --- |
| Every peer, with `cluster up` passing `unlimited` | A peer started by hand on loopback would be throttled for a link that it does not use. |
| A peer that joined with an invitation | Says nothing about the link, and a server can be invited too. |
| Every peer that is not only on loopback, with `--profile` to override | Chosen. |

## The rates

My first guess was half of the assumed 20 Mbit/s uplink, to leave the household the rest. I landed
80% of it, and then simulated all three with
`dorado-flow-sim home peer_count=8000 upload_mbit_s=U download_mbit_s=5U --seeds 6`: a storm of 15%
in ten minutes.

| Upload limit | Unreadable per 100,000 ranges | Recovery |
| --- | --- | --- |
| 20 Mbit/s | 0.40 ± 0.50 | 62 s |
| 16 Mbit/s | 1.80 ± 1.01 | 177 s |
| 10 Mbit/s | 1,848 ± 271 | None of 6 runs within 900 s |

Halving the limit multiplies the loss by thousands, because repair then falls behind the storm. Nearly
every peer will keep the default, so it is 20 Mbit/s. Steady repair uses only 1.2 Mbit/s of it.

## The quota

The store admitted every byte against the limit, and its tests passed. A test that samples the real
directories about once a millisecond, under overwrites, repair and compaction, found 2,347,008 bytes
at a limit of 2,000,000. The store counted lengths, and the file system allocates blocks of 4 KiB. A
small limit gives about 200 small tables, and each ended just after a block boundary.

The store now counts whole blocks, and the peer sets aside 64 KiB and 1/1024 of the limit for its other
files and for directory and extent blocks. The same test then peaked at 1,871,872 bytes. Counting
blocks exposed two kinds of waste, which made an older test of space reuse fail:

- Tables were cut when their rows reached the target, so the index always spilled into another block:
  20 KiB for 16.5 KiB of data. They are now cut by the estimated size with the index.
- In a nearly full store, each step of garbage collection released enough bytes to cause a flush, and
  each flush starts a segment. One collection left 110 segments of a single fragment. A collection now
  flushes at its end.

A sample that lists a file which is removed before the sample ends is discarded. Its sum could include
files that never existed at the same time.

## The configuration file

A Serde struct beside the flags would have repeated every name, default and parser. Instead each key
is translated into its flag and parsed by the same definition, so a new flag is a key at once. The
price is a flat file without tables. Errors give the line and never the value, which may be an
invitation.

## A limit turns pacing off

The transport paces background traffic by queueing delay only in a direction without a limit. A default limit
therefore turns pacing off, and on a link slower than 20 Mbit/s repair fills the router's queue. I noticed this
after choosing the defaults. The remedy is to apply both to the background classes, which
[transport-pacing.md](transport-pacing.md) describes.

## The service

A static unit with `DynamicUser` has the better sandbox, but every other command would then need `sudo` and a path,
and files that those commands create would belong to root. So `dorado systemd-unit` generates a unit for the user's
own peer, and hides the rest of the home directory. Under systemd 252 in a virtual machine, the peer started before
its join name resolved, joined once it did, restarted after SIGKILL, and stayed stopped after `dorado leave`.
