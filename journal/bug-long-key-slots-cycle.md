# Slots of long keys move without end in a nearly full network

**Found by** a tester of ranges (a model), with 30 processes. 3119c58 has the bug too.

**How it showed.** Peers with `--storage-limit 4MB --range-entries 200` were filled with keys of 1,000 bytes and values of 100. In the 105 s after
the last write they made 2,196 reconfigurations, at a constant rate, and copied 3.8 times all data. Nothing was lost.

**Cause.** `estimate_slot_bytes` counted 45 bytes for an entry whatever its key. A full holder passed a slot to a peer with space for that estimate.
The slot filled the receiver, which passed it on. Replacement, spares, the alignment for a merge, spreading and the loads use the same estimate.

**Fix.** `RegionSummary` has the added field `long_key_bytes`, the sum of `estimate_key_bytes`, which the estimate and the write rate include. It
is absent for keys of up to 32 bytes, so their messages and decisions are unchanged. No stored format changes.

**Failed attempt.** Counting 1.25 times a key's length stopped the moves at a limit of 4 MB. At 1 MB, where such a key takes 3 times its
length, receivers still filled up, and 310 fragments stayed missing. The factor now grows with the length, up to 2. At both limits, the tester's script
then showed no reconfiguration later than 10 s after the last write, and no missing fragment.

**Cost.**

- Keys of 1,000 bytes are overestimated by half in large stores. Keys are overestimated by much more if they share a long prefix with each other
  but not with a bound of their range. Such a slot needs more free space to move, also from a leaving peer.
- A peer's limit on spares still assumes short keys for the largest slot. A network of many peers and very few ranges of long keys may get no spares.
- A leader of an older release still uses the old estimate.

**Tests.** `slot_of_long_keys_moves_only_to_a_peer_with_enough_space` and `spare_of_long_keys_needs_a_peer_with_enough_space` fail if no key counts
as long. They check the step that the cycle repeats: a move to a peer that the slot fills. The endless cycle was shown only with processes.
