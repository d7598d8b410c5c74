# Repair stalled in a full network that still had space

**Found by** a developer (a model), with seed 9100721 of the simulator at a92d2a4.

**How it showed.** A full network lost 5 peers, within the 15% that it must repair. 200 failure timeouts later, a holder still lacked 16 KB of fragments.

**Cause.** That holder had no space, and a slot moved only to a peer with twice its size. The probed peers had up to 31 KB, so none of its 32 slots moved.

**Fix.** Once an epoch is 30 failure timeouts old, such a holder needs a peer with only 1.25 times the slot, and no repairs of its own. The delay keeps the
margin while many ranges choose peers at once, and limits a range to one such move in that time. The same factor without the delay passed the seed too.

**Cost.** Two ranges can choose the same peer and fill it. [A used-up reserve](bug-repair-reserve-exhausted.md) still stops repair.

**Test.** `stalled_repair_moves_to_a_peer_with_less_than_twice_the_slot` tests the rule. Only the seed tests it in a network.
