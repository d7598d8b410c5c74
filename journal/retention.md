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

The cutoffs are an extension of the descriptor, so no stored descriptor changes and no migration is needed.

A first version had the leader consult its own clock before it asked the holders. That saved 14 small calls per check, but a leader whose clock was
years behind would have kept its ranges from ever expiring.

## Steady state

`measure_retention.py --peers 16 --stations 300 --period 60s --seconds 600 -- --range-size 2MB` ran with a debug build on a busy machine. From 240 s
on there were 8 ranges with 7.3 MB of fragments, and 26 to 32 MB on the disks. Peers sent 1,840 B per write. Without a policy they sent 1,750 B
while there were 2 ranges, and 1,910 to 1,970 B with 11 that kept splitting.

## Checks

The model check treats a decided expiry as a delete that may take effect at any later time and after which no write does. It finds a
counterexample if holders only delete expired rows without hiding them, or if a writer ignores the cutoff. Every simulator run checks that no
cutoff falls or exceeds what a signed policy permits at the true time. Seeds with retention give 4 peers clocks that are wrong by a year. They have
no loss beyond the budget and no final check, because those checks expect every value to stay.
