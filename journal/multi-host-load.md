# Generating the load of many machines

## Problem

5,000 scans/s are 6 to 10 GB/s, which no one generator can receive or check. A single generator also puts a link that
no user has between each client and its peer.

## Options

| Option | Why it lost |
| --- | --- |
| Independent generators, each with its own stations | No scan would be checked against another host's write, and there would be no global Zipf ranking. |
| A JSON history from each host, merged afterwards | About 2 GB for 5 minutes of the whole load. |
| One schedule that every host derives from the seed | Chosen. A write is then named by its position, and its record is 3 bytes. A scan records only the readings that it lacked. |

The price is a dependence on the clocks: an omission within 100 ms of the acknowledgement goes unseen. The
single-machine checker has no such gap.

## Wrong guesses

- **A fixed window.** At 40 times the design load on 1,000 stations, the busiest one appends 585,000 readings in 5 minutes, and
  "the last 30 days" would be 146 MB. The window now moves with the readings.
- **CPU time carries over from loopback.** 750 writes/s and 125 scans/s should have cost 3 cores. On 10 virtual machines
  they cost 23 to 28. A sync cost about 290 µs of CPU on a loop device, the tunnels took a fifth of the busy time, and at a low load
  every message wakes a processor. Four times that load cost only twice the cores.
- **Overload is shed.** On 40 cores at 3,000 writes/s, latencies reached 40 s and 4% of the writes failed after their retry. That was
  before the admission of puts was reworked, and has not been repeated.
