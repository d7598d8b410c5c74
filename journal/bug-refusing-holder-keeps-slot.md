# Holders that refused every put kept their slots

An independent tester (a model) found it on real processes. Puts of 16 MB failed with "3 full" for good, beside 6 empty peers.

**Cause.** A holder counted as full only below a quarter of its slot's size in free space. It refused any larger fragment, and
refused writes change neither number.

**Fix.** A holder that has refused a client's fragments reports no free space for 60 T, or until it has gained the refused bytes.
A leader searches for a move at the first survey that shows a full holder.

**Cost.** One oversized batch can move the slots of a nearly full peer to peers with space. No message changed.

**Test.** The scenario `holders_without_space_for_one_fragment_lose_their_slots` timed out before the fix. Its first version shrank
the disks instead of setting storage limits, and did not show the bug.
