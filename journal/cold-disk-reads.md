# Reads that miss the page cache

## Problem

Handlers read the store on the network thread. With 10 ms for each read, one cold scan kept a holder silent for seconds, and it
was replaced.

## Options

| Option | Fault |
| --- | --- |
| Run every read on the blocking pool | Two wakeups for each request, although nearly all hit the cache. The thread would also hold the regions' lock while it waits, so the next write would block the network thread. |
| Give the transport its own thread | Pings are answered, but surveys and cached reads still wait. |
| Make the store asynchronous | Every cursor and transaction changes, and a lock is held across awaits. |
| Read with `RWF_NOWAIT`, load the misses without locks, and repeat the handler | Chosen. A hit costs nothing more, and handlers already tolerate duplicate requests. |

A failed read of a fragment looks like a lacking fragment to its caller. So the store refuses every batch after a miss, and
the attempt's result is discarded. Adopting a descriptor takes an I/O error for a failure of the store, so only listed
handlers run as attempts.

## Result

16 peers with 2,000 values of 20 KB, evicted from the page cache, and four scans at once. A preloaded library made each `pread`
of a process take 10 ms, one at a time. One run each on a busy machine. It does not delay the kernel's own read-ahead, which a
miss starts, so it flatters the scans' time after the change.

| Build | The scans | Slowest status request | Reconfigurations |
| --- | --- | --- | --- |
| Before | 38.6 s, one incomplete | 12.7 s | 2 |
| A repeated attempt reads what was loaded with `pread` | 9.2 s | 3.0 s | 0 |
| It tries `RWF_NOWAIT` first there too | 2.3 s | 0.5 s | 0 |

The meters of load count a repeated handler twice. Maintenance still lists the rows of a range on the network thread.
