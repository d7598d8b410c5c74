# A restored predecessor blocked both Sync and the operator

**Found by** a developer (a model), with seed 9100213 of the simulator at a92d2a4.

**How it showed.** After damage to many disks, a range had 6 stand-ins, 1 restored holder and 2 joining slots. It never recovered, and every
proposal was refused, also with `--force`, because the 2 predecessors were running and "may still have its data".

**Cause.** One predecessor had a restored disk, so it refused Sync's reads for good. The operator's check counted every predecessor that did not
answer "not synced" or "unknown range", and so expected a quorum that Sync could never reach.

**Fix.** The check counts no predecessor for a slot whose last one answers that it is restored, as Sync does. That peer is still
a survivor for `accept-restore`. Letting it fill Sync's quorum would need no operator, but changes the quorum rule, and was not tried.

**Cost.** None.

**Test.** `peer_checks::restored_predecessor_does_not_block_the_acceptance_of_a_restore`. Its first draft killed 5 holders, and the range then recovered
by giving the predecessor one of their slots. It empties their disks instead.
