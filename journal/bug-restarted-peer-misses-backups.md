# A restarted peer proposed to discard a range that had backups

`declaration_of_a_merged_range_discards_only_the_parts_without_backups` failed on seed 2 at 48d008ba: the proposal for
`["", "key/001")` was not marked as restorable. The product was wrong, and the scenario is unchanged.

## Cause

The operator's peer restarted its node between two proposals, together with three others. Four seconds later its routing
table still had 5 of the 27 other peers. The search for unlisted replicas asks the peers in that table and the former holders that
they name. In the trace it asked 15 peers, against 27 before the restart. The others were not counted as absent either, so nothing
stopped a forced declaration.

The defect needs only a recent restart. The changes to handoffs and archives that were suspected do not touch this search.

## Fix

The search first fetches the routing table of each remembered address for which its own table has no record, and asks those peers too.
A peer with a record for every remembered address sends nothing more. No message format changes.

A peer that remembers no addresses, such as one with a new disk, still depends on the table of the peer through which it joined. That gives no wrong answer and
loses nothing: backups that a declaration misses are archived, and `accept-restore --force` merges them. `backups_that_a_declaration_has_missed_are_accepted_afterwards` shows that.

## Test

`restarted_peer_finds_backups_on_peers_that_its_routing_table_lacks` restarts each peer in turn, blocks its periodic gossip, and
requests a declaration through it. A first version only restarted all peers at once, and passed without the fix on 4 of 4 seeds.
The present one fails without the fix on 3 of 3 seeds, and passes with it on seeds 0 to 19. The original scenario passed on seeds 0 to 49 at
f68c0efd even without the fix, and its failing run at 48d008ba was not repeated with the fix.
