# Space for repair

## The problem

The store had one limit for all fragments, whoever sent them. On 24 peers of 12 MB that were filled until they refused,
no lost peer was repaired, and the fifth single departure lost data. With small values it was worse. Entries had only
1/32 of the limit beyond fragments, commits used that up, and the network could then neither write an entry back for a
scan nor store a tombstone. A tombstone counted as growth, because the row keeps its fragment until the release.

## Options

| Option | Verdict |
| --- | --- |
| Refuse writes by the gossiped mean load | Not built. It is a hint that lags a fast fill, and it says nothing about one window. |
| Reserve a fixed share of the limit | Not built. A peer without a limit has no such number, and its disk fills too. |
| Reserve a share of the bytes in use, in one ordered list of space classes | Chosen. The same rule serves the limit and the disk, and a further class is one more line. |

Losing 15% of the peers makes the others grow by 1 / 0.85 = 17.6%. The reserve is 25%, because loads are uneven, a peer
takes a slot only if twice its size is free, and a write needs only 12 holders, so two full ones repair their
fragments into the reserve. Clients lose a fifth of the capacity.

With the reserve, the same 24 peers took 1,344 values of 100 KB. Peers were then killed every 8 s. The missing fragments
before the next kill were 0, 0, 0, 0, 284 and 1,202, so the reserve lasted for 4 of 24 (17%), and no value was lost
(one run, debug build). On 14 peers of 2 MB, 14,880 small readings were scanned completely and deleted in 4 s.

Placement needed the reserve too. A peer reports it and its backlog, which is what its slots still lack. Without the
backlog, a peer looks empty while it accepts slot after slot in a storm. A holder that leaves may move into a
reserve, or nobody could leave a full network.

## What was wrong at first

- **Batches larger than the reserve.** Repair skipped a batch unless all of it fitted, and a batch has 64 KB. In a
  simulated network of 200 KB peers, with a reserve of 35 KB, it never fetched anything. Batches are now cut to the free
  space, and a holder halves a refused request until a part fits.
- **A restarted holder in the Sync class** would be a dead end: after a mass restart of exhausted peers, none could
  copy the few entries that it missed. So the class follows the role, and only a new holder is in it.
- **Garbage thresholds** are fractions of the store, but the headroom stops at 128 MiB. By calculation, deletions on
  a 10 GB peer run out of space long before 1/16 of the tables is garbage. So 1/8 of the headroom is now enough once only
  deletions fit.

## A lowered limit

One of 18 peers, with 5 to 7 MB of small rows, was restarted with half of that as its limit. The peak size of its
directory, relative to the start:

| Version | Peak | End | Cause |
| --- | --- | --- | --- |
| Released | 1.27 | 1.27 | A compaction began to copy a 4 MB table and ran out of space halfway. Metadata was then refused, the store was reopened, and each open granted a new allowance. |
| A compaction starts only if it fits, or once deletions are near their limit | 1.56; 1.65; 1.84 | under 0.03 | The guess that this last resort would be rare was wrong. Handoff rewrote each row without its fragment before it deleted the entry, which used up the allowance at once. |
| Handoff deletes whole rows, metadata has its own class, and the last resort waits until deletions are refused | 1.04; 1.04 | under 0.03 | |

The last resort stays. Without it, a user who lowers the limit of every peer could not delete enough to get below it.

One gap is left. A limit that is lowered to less than 1/64 above the size of the store (16 MiB at most) leaves no space for
metadata, and grants no allowance, because a crash during a compaction can leave the same state under an unchanged
limit. Telling the two apart needs the earlier limit on disk. `doctor` names the limit as the cause.
