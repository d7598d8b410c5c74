# Pacing background traffic by one-way delay

## Problem

With no limit configured, repair fills the router's buffer, and the transport's priorities have no
effect on bytes that are already there.

## Signal

`TCP_INFO` was not built. Its round-trip time is smoothed, includes delayed acknowledgements, mixes
both directions and exists only at the sender. Ping times include scheduling delay at both ends.
One-way timestamps separate the directions, and their minimum over 100 ms ignores pauses.

## Results

Single 10 s runs of `measure_link.sh`, through `tbf` with a 1 s buffer, on a machine with heavy other
load. Each cell is repair in Mbit/s, then foreground p50 / p99 in ms. Paced runs carry about
0.6 Mbit/s of foreground calls, and unpaced runs almost none, because each call takes so long.

| Link, Mbit/s | Unpaced, CUBIC | Unpaced, BBR | First control law | Final, CUBIC | Final, BBR |
| --- | --- | --- | --- | --- | --- |
| Upload 5.7 | 5.24, 1,951 / 2,569 | 5.22, 2,300 / 6,088 | 4.55, 9 / 62 | 4.87, 25 / 38 | 4.80, 23 / 42 |
| Upload 20 | 19.56, 666 / 1,542 | 19.52, 920 / 1,423 | 17.01, 13 / 50 | 17.97, 23 / 40 | 18.08, 20 / 52 |
| Download 5.7 | 5.36, 1,961 / 2,450 | 5.45, 1,354 / 3,714 | 4.64, 16 / 62 | 4.82, 25 / 52 | 4.83, 27 / 59 |
| Download 20 | 19.02, 1,020 / 2,110 | 19.04, 908 / 1,508 | 17.62, 18 / 53 | 18.10, 24 / 35 | 18.15, 24 / 40 |

The senders pace too in the download runs, so those rows do not isolate the receiver's pacer.

With a TCP proxy in the router that adds an 80 ms round trip (calm median 82 ms), the four rows were
4.94, 108 / 160; 16.93, 110 / 185; 4.96, 109 / 220; and 16.21, 107 / 157. The proxy ends the TCP
connections, so this tests the pacer's feedback loop but not TCP's.

On an unshaped link, paced repair reached 4,964 Mbit/s up and 5,965 down, and 4,288 and 1,009 with the
first control law at a load average near 400 on 32 cores. Unpaced runs reached 2,873 and 1,888 at a
load average near 320. Other load dominates these figures: they show only that a busy CPU does not
collapse the rate. The ramp from 4 Mbit/s delayed the first message by about 0.5 s.

## What failed

The first control law reduced the lower of the current and the delivered rate in every interval above
the target. Feedback is late, so the reductions compounded and emptied the link. In a fluid model with
feedback two intervals late, it used 53% of the link with delays up to 306 ms. Setting the rate from
the delivered rate alone gave 99% and 71 ms.

BBR was expected to keep the queue short without pacing. With 10 connections it did not.

## Pacing below a limit

Pacing first applied only to a direction with no limit. Home peers then got default limits of 20 and
100 Mbit/s, so on a slower link repair filled the router's buffer again. The first measurement hid
this, at 45 ms: the other ends had no limit, and their pacers kept the queue short. `measure_link.sh`
now gives them a limit too.

Background traffic now passes the pacer and then the limit. An always active pacer was not built: its
control law reduces the rate in every interval above 20 ms, so constant scheduling delay would take it
to the minimum even where the limit is the bottleneck. The pacer is instead inactive until five
consecutive intervals exceed 100 ms. While the delay is below 100 ms, it then keeps 80% of the rate
that was delivered in those intervals. Relayed connections keep their own, always active pacer.

Cells are as above, on a machine with a load average of 70 to 120. Ranges cover five runs. "Busy CPU"
is all four measurements of those two rows and 24 busy loops on one core.

| Link, limit in Mbit/s | Limit only | Lower bound from the latest standing queue | Lower bound from the slowest (final) |
| --- | --- | --- | --- |
| Upload 5.7, 20 | 5.27, 1,078 / 2,988 | 4.94–5.13, 31–93 / 43–189 | 4.87–4.90, 22–24 / 36–46 |
| Download 5.7, 20 | 5.30, 824 / 2,147 | 4.65–4.85, 26–56 / 114–259 | 4.72–4.79, 25–66 / 142–319 |
| Upload 19, 20 | 18.21, 301 / 621 | 17.40, 23 / 47 | 17.54, 22 / 165 |
| Upload unshaped, 5.7 | 4.80, 0.3 / 3.6 | 4.81, 0.4 / 12 | 4.80, 0.3 / 0.6 |
| Download unshaped, 5.7 | 4.74, 0.3 / 1.3 | 4.76, 0.3 / 7.7 | 4.74, 0.3 / 0.6 |
| Upload unshaped, 5.7, busy CPU | 4.87, 4.8 / 30 | | 4.88, 6.2 / 31 |
| Download unshaped, 5.7, busy CPU | 4.80, 5.6 / 32 | | 4.79, 5.3 / 22 |

The middle column's lower bound held the upload queue near 100 ms in some runs. The likely cause is
that TCP delivers in bursts after a loss, which overstates the link's rate.

## Open

- Below a limit, the first burst on a slow link fills the buffer once: foreground p99 is 1.0 to 1.7 s
  in the first 4 s. The download p99 afterwards is 3 to 6 times that without a limit, for a cause that
  was not examined.
- With feedback three intervals late, the model's worst delay after changes of capacity was 2.2 s.
  Round trips well over 200 ms are not measured.
- In the first 4 s of a download at 5.7 Mbit/s, foreground p99 is about 250 ms, while 10 senders start
  at once with their initial credit.
- The periodic drain, which corrects the minimum of connections opened under load, has no measurement
  of its own.
