# Large puts under overload

## Problem

At twice the capacity, the goodput of the 100 KB mix fell to 60 or 70%. On a starved machine it fell to 12%,
with a median latency of 4 s. Single requests took 0.4 to 0.8 s even without overload. The small profile had
neither problem. The difference is that 400 MB/s splits a 64 MB range several times a second.

## Causes

**No redirect.** A holder rations its redirects, and beyond its budget of 107 a second it sends one in five. All 14
holders then stay silent for 0.8^14 = 4.4% of the fenced rounds, and such a round waited for its 500 ms stall timer.
It now asks one fenced holder as soon as a quorum has replied. A scenario with 60 epoch changes fails without that.

**Queueing in the wrong place.** The load shedder admits 500 ms of work, and all of it waited at the holders. That is
about the time between two splits of a busy range, so many writes were overtaken and ran both rounds again, which
lengthened the queue. Single puts now have a window of 2 MiB per coordinator, and wait before they start.

A write leaves the window after a third of the failure timeout, so that an unavailable range cannot keep it. My first
lease was 250 ms. Under overload every write outlasted it, so the window limited nothing just when it was needed.
The window bounds one peer's single puts to 13 MB/s at an 80 ms round trip. Batch writes do not use it.

**A listen backlog of 128.** An open loop opens connections in bursts, and a dropped SYN is repeated after 1 s, where the
shedder cannot see it. `ss` showed the limit. I did not count the drops. The backlog is now the connection limit.

| Goodput at twice the capacity, per second | Runs | Of the capacity |
| --- | --- | --- |
| Starved machine, all at the same time: before | 122 | 12% |
| With the redirect, and the new hand-over of commits | 408 | 38% |
| Also with the window and its first lease | 714 | 116%, of a capacity that was measured low |
| Quiet machine, alternating: before | 2,610, 2,845, 2,926 | 75, 88, 88% |
| With all changes | 3,059, 3,060, 2,998 | 82, 87, 87% |

So the collapse needs a slow machine, and on a fast one the changes add about 8%.

## What remains

The slowest 1% of the admitted requests take about 4 s at twice the capacity. I believe that they are scans, which
queue for the page budget while the shedder counts them together with the faster puts. A lower limit for scans alone
would also refuse a researcher who runs 32 at a time over a home link.

## A paused peer

Reporting puts and scans apart showed that no put took more than 100 ms during a pause or a kill. The stalls of 0.5 to
1.7 s were all scans.

My guess was that the one short hedge of a read is spent on the paused holder, and that the next takes 1 s. Doubling
the delay instead changed nothing in the simulator, where the slowest of 4,000 scans beside splits took 0.1 s either way.

Timing every wait in real peers showed stalls of 0.4 s at the moment of the resume. Until a paused holder is suspected,
scans keep asking it. It then works through that backlog, and a response that moves on a connection counts as progress
for the calls behind it, so their hedge does not fire.

Reads now avoid, for a second or until its next answer, a holder that was silent throughout a hedged read. The slowest
scan during a pause went from 1,684, 460 and 89 ms to 102, 110 and 106 ms, on another machine of the kind and with other
changes to scans. Side by side on a busy machine, this change alone took their median from 95 to 35 ms.
