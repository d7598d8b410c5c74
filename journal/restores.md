# Telling a restore from a restart

Later fixes changed [the mark](bug-restore-in-place.md) and [the witnesses](bug-witnesses-asked-once.md).

## The problem

The guarantees assumed at most 3 old disks in a range. Outside tests restored 4 to 9 holders from copies, or
cut off the ends of their logs, while other holders were away. Reads then returned old values, deleted
keys and false 404s, and kept doing so after the others returned. An operator who restores "the cluster"
from last night's backup does exactly that.

A larger quorum is no fix. After a power cut every holder is a stand-in, and with 2 disks lost and 3 slots
joining only 9 are left. So the peer has to know which of the two has happened to it.

## Evidence in the file system

| Option | Why it lost, or what it costs |
| --- | --- |
| Inode numbers | ext4 gives a deleted file's number to the next file, so `rm -r; cp -r` can keep it. FAT and CIFS change them at each mount. |
| Birth times | Kept. They find every copy that creates files, but not `cp -a backup/. store`. |
| Change times alone | They find that, but `chown -R` sets them too. Container entry points run it at every start, so a power cut of all peers would need an operator. |
| The position in the mark file's name, renamed after each sync | It finds every copy without any time, because the newer name survives it. But `du`, `tar` and `rsync` then fail on a file that vanishes a thousand times a second. |
| The same, renamed once a second | A backup from the last second before a kill passes. |
| Change times, excused by blocks reserved past the end | Kept. Every copy opens its target with `O_TRUNC` or calls `ftruncate`, which frees such blocks, and `chown` does not: 16 blocks before `cp -a` and 0 after, on ext4. Without `fallocate` it falls back to change times by itself. |

The mark is one unsynced 96-byte write after each sync. The finding is saved as the first batch of the new
process, and the files are renewed only after that commit. A first version let the holder save it. The
store's own flush could then have moved the log past the mark first, and a crash would have erased the evidence.

## Evidence from other peers

A snapshot of the device keeps every time. Gossip and surveys now carry the sender's durable log position,
and a restarted peer asks the other holders and its former ring neighbours what it had shown them, before it
stands in. Positions are compared only within a random lineage id, which changes at each finding. Without it, a
peer that had been restored and had caught up would be flagged again at its next plain restart, because its
log is still shorter than the one that was lost.

The peer record's version number looked like a free carrier, but it is saved lazily, so a power cut would
have looked like a restore.

## What a flagged holder may do

| Option | Result |
| --- | --- |
| Nothing, like an empty disk | Simplest, and it tolerates 3 unnoticed snapshots beside any number of noticed ones. But 6 restored holders block a range whose other 8 are healthy. |
| Stand in, if 6 unflagged holders do too | Unsafe as stated, see below. A flagged disk may also have a value whose tombstone was purged. |
| Fill a quorum up to 9, without sending entries, and vote only if named in advance | Kept. |

Six unflagged holders meet every earlier quorum. That is enough for Sync, but not for two Paxos rounds in
flight: two holders accept ballot 1, are restored and promise ballot 2, while two others promise ballot 2,
are restored and accept ballot 1. Each round has 6 unflagged voters, and both decide. The proposer therefore names
its restored voters by incarnation, from a survey that precedes the round. The model check has this as
`UnnamedRestoredVoter`. Its first version passed wrongly, because it counted a holder that was restored after
its vote as a restored voter.

The price of letting 6 suffice: unnoticed snapshots are tolerated only while a range has at most 3 old disks of
both kinds together. Requiring 9 unflagged holders wherever stand-ins are involved would remove that, and would
make 4 restored disks beside 8 restarted ones a case for the operator.

## Accepting a restore

Clearing the flags would let the restored holders decide epochs that absent holders have already decided
differently. When those return, their higher epoch wins and the writes since the acceptance are lost. So an
acceptance is a signed generation, like a declared loss, whose slots record the survivors' old marks. They are then
ordinary stand-ins, and Sync needed no new case. Only the named processes clear their flags, so the same backup
restored a second time is flagged again.

## Deletes

A delete's first round stores nothing, so it was durable on the 9 holders of its commit round and reported 13 or 14.
Writing a pending tombstone in the first round would not help, because a pending row counts for no read. The commit round
of a group with a delete now waits for 12.
