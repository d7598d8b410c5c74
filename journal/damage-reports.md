# Reporting damage, and reporting it soon

## A status that showed a finished repair

For a moment after three peers were emptied, every status was clear. The emptied peers held no ranges, and the others had not yet
called them. A script that trusted this emptied three more, and lost 712 of 1,950 keys.

- **Let a status call the holders.** Exact, but a metrics scrape would dial a whole window.
- **Stay unready for some failure timeouts after a start.** It slows every start, and is still only a guess.
- **Infer a restart from gossip.** An older disk has an older record version, and an emptied peer has another id.
- **Announce the start.** Chosen. A peer tells 16 ring neighbours its id, address and incarnation, and is ready once they have answered.
  A holder whose slot names an earlier process counts the range as degraded until it has surveyed it.

Eight trials on 21 processes, with emptied and with older disks, had no false sample. In a large network an emptied peer may take a
position far from its old ranges, whose holders then rely on the failure detector, as they do for a peer that does not return.

A range also began each epoch as healthy. It now inherits the last result, and starts as degraded without one. Followers learn a
result from the leader's next survey, so the leader repeats a survey soon after a change.

The count of unreadable ranges first moved between 50 and 69 of 87 within seconds, because a holder that is looking for its fragments
may yet find them. A range that was unreadable now stays so until 10 holders are complete.

## `doctor` said healthy with 92 of 94 ranges unreadable

It looked only at the peer's own counters, and an emptied peer has none. Gossiping a damage flag would reach any peer, but has no
source when all holders of a range are gone, and goes stale. So `doctor` surveys the ranges itself, 32 at a time, without waiting
for holders that are known dead. It stops at about 512 ranges and says so. They are adjacent, so their holders are few.

The same survey backs `unavailable list`, `declare-lost` and `close-loss`. The list used to wait one timeout for each range, and sent
a get for each key: 44 lines in 120 s. It now printed 28,049 lines for 85 ranges in 14.5 s, on a loaded machine.

## A scan with a small limit

Keys that cannot be read do not count towards a limit. A scan with `limit=20` fetched 20 of them at a time, each with its retries,
and sent nothing for over 40 s. Doubling the page would still read one range at a time. Instead, the scan drops its limit at the first
failure, reads ahead like any other, and the consumer cuts it. Simulated, over 2,000 keys of which 30 are readable, limits of 1, 20
and 30 take 3.66 to 3.67 s in either direction, against 3.68 s without a limit. The price is that one unavailable key makes a
small scan read a few ranges ahead.

A scan also waited its whole timeout for each unreadable range that followed a readable one. After its first failure it now only looks
for a newer descriptor of a range whose holders are known dead.
