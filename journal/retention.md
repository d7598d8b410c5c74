# Retention

## The problem

A network filled up, and the only way to free space was a delete for each key: two rounds to 14 holders, a tombstone, and three epochs to purge it.
That costs as much as the write did.

## Options

| Option | Verdict |
| --- | --- |
| Each holder deletes by its own clock | Lost. Holders repair each other's deletions, a read sees an entry without fragments, and one wrong clock destroys its slot. |
| One cutoff for each range | Lost. A range has several stations, and a merge would give a station that is kept for ever its neighbour's cutoff. |
| The whole policy and one time in each descriptor | Lost. A later, longer period would bring keys back, and every descriptor would carry 64 stations. |
| A step function over the range's keys that only rises | Chosen. It is one step for most ranges, and splits and merges keep each key's cutoff. |
| The policy as a stored key | Lost. Every leader would poll one range, and expiry would stop while that range is unreadable. |
| A flag for "has expired rows" that turns off the reading of whole blocks | Lost to a check of each block's first and last key, which has no state. |

The cutoffs are a field of the descriptor in metadata 4.

A first version had the leader consult its own clock before it asked the holders. That saved 14 small calls per check, but a leader whose clock was
years behind would have kept its ranges from ever expiring.

## Corrections to the first implementation (6bc2353)

| Fault | Correction |
| --- | --- |
| Holders acknowledged the rows that they discarded, so one forgotten check in a coordinator lost acknowledged puts. | Holders refuse them too. The model is safe with only the holders' check. |
| An accepted restore started without cutoffs. | It takes the highest of the listed descriptor and of each member's regions. Members are asked only if a policy is known, so other networks recover as before. |
| A restore of every peer revived the backup's policy, and `set --station` then built on it. | The network directory records the policy before it is sent. Resending alone races with gossip, so the installing peer also informs 6 holders first. |
| A range whose epoch changed every 15 s never expired anything. | Other decrees carry the rise, for one more round trip. Not while a holder is silent or the range spreads. |
| A holder sent each expired key to its spare, which deletes it anyway. | Expired keys are not recorded as changed. |
| The core had a calendar of its own. | It shares the parser of reading keys. |

## A restore of every peer

No peer then has the later cutoffs, so the backup's expired readings came back.

| Option | Verdict |
| --- | --- |
| Leave it to the new leader, which applies the policy within seconds | Lost. Reads return deleted readings meanwhile, and for ever if the period has been lengthened. |
| The proposing peer applies the present policy | Chosen for an unchanged or shorter period. It was first rejected for lack of a quorum of clocks, but a restorable range has 9 answering members. |
| The operator's directory keeps each earlier policy with the time at which it ended | Lost. A range with nothing to delete keeps its cutoffs, so it accepts old readings under the longer period. The restore would delete those. |
| `retention set` records the cutoffs that the ranges really have | Chosen for a longer period. A decided cutoff never falls, so applying it deletes nothing that was readable. |

## Sibling partitions

The same argument showed a loss in merges. One partition raises its cutoff, the period becomes `forever`, and its sibling acknowledges an old
reading. Their merge took the higher cutoff, and deleted that reading. The model missed it because it treats any decided expiry as permitted.

| Option | Verdict |
| --- | --- |
| Take the lower cutoff | Lost. Rows that are hidden but not yet deleted would return. |
| Merge only equal cutoffs | Not built. With a period of minutes, siblings rise at different moments and would rarely be equal. |
| Treat the difference as a rise, which needs the present policy and the quorum of clocks | Chosen. Under `forever` such siblings stay separate. |

The cutoffs of a restored range were also collected by key interval alone, and so included those of its siblings. They are now collected by rectangle.

## Steady state

6bc2353 ran 16 peers and 300 stations of small readings with a period of 60 s, as a debug build on a busy machine. From 240 s on there were 8 ranges,
and 26 to 32 MB on the disks. Peers sent 1,840 B per write, against 1,750 to 1,970 B without a policy.

This implementation ran 30 peers under the `large` profile for 12 minutes, with a period of 2 minutes and ranges of 16 MB, as a debug build on a
busy machine. After the first expiry the disks had 0.96 to 1.08 GB, in 34 to 38 ranges, and scans omitted none of 55,347 required readings.
Traffic for repair, spares and rebalancing stayed at 160 KB per write. Other background traffic rose from 4.4 to 12.1 KB per write, which is 5.2% of
the 140 KB of fragments, and so just over the benchmark's limit. The probable cause is that each range took a new epoch about every 15 s, which
a longer period or larger ranges make rarer per write.

## Checks

The model check treats a decided expiry as a delete that may take effect at any later time and after which no write does. It finds a
counterexample if holders only delete expired rows without hiding them, if writers and holders ignore the cutoff, or if a merge keeps one parent's cutoffs.

Every simulator run checks that no cutoff falls, or exceeds what a signed policy permits at the true time. The first checker excused an absent
key from the moment a policy was signed. It now does so only once a leader has proposed that key's cutoff, and a scan must report it. Seeds with
retention have periods of about a run's length, and up to 8 wrong clocks. They have no steady load, final check or declared loss, because those
expect every key to stay writable.

## What remains

- A process test expires the readings of a network at its storage limits. None covers a disk that is really full, or the holders' refusal outside the model.
- In an open loss, the get of an expired key is answered as absent. A scan of expired times stays incomplete, because other keys sort among them.
