# Witnesses at new addresses do not count after an upgrade

**Found by** an independent tester (a model), on real peers. It is open.

**How it shows.** 20 peers of 3119c58 stop. All but 3 holders start upgraded, at new addresses. The range refuses requests, although 17 peers run.

**Cause.** [A peer counts as an unnamed witness](bug-new-peers-count-as-witnesses.md) only if the directory has its address or its id. 3119c58 saves no id of a peer without slots, so one that has moved looks like a new one.

**Why it stays.** Undoing that fix would let snapshots serve old values, which is worse. A fix to try: count a peer that recalls a position of this directory's log, if 3119c58 has left it one. There was no time for that. An upgrade of one peer at a time avoids the trigger.

**Tests.** `witnesses_at_new_addresses_count_after_an_upgrade` is expected to fail. `witnesses_at_new_addresses_count_after_a_restart` is its control.
