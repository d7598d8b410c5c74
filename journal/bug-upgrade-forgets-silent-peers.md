# Directories of 3119c58 did not count silent peers

**Found by** an independent tester (a model), on real peers.

**How it showed.** Founders that had handed off their range under 3119c58 started upgraded while its 14 holders were paused. `declare-lost`
discarded all 200 keys without `--force`. With backups of 3119c58 and 14 paused spares, `accept-restore` undid 150 writes.

**Cause.** The search for a later descriptor counted dead records and [saved witnesses](bug-restart-forgets-silent-peers.md). Such a directory has neither,
but only remembered addresses.

**Fix.** The search asks each peer that answers for its remembered addresses without a live peer, with the new request `ListAbsentAddresses`.
It sends its lookup to those that belong to no known peer. Each with neither an answer nor a closed port counts as a silent peer. One such
address prevents an acceptance that would end a wait for unnamed witnesses, as one named witness does.

| Rejected | Reason |
| --- | --- |
| Only the selected peer's addresses | In the first case, that peer had stopped before the holders joined. |
| Only while a directory has no witness record | A peer without a range saves that record 30 s after its start. |

**What remains.** Relayed peers have their relay's address, so they count as one peer, or as none if the relay runs or has a closed port.

**Cost.** Two more rounds of requests, the second of which lasts until the timeout if an address is silent. Addresses do not expire, so 4 former
addresses that are silent require `--force`, even if their peers now run at others.

**Tests.** `upgraded_peers_declare_no_loss_while_the_holders_are_silent`, `backups_without_witnesses_are_not_accepted_while_later_holders_are_silent`,
`holders_that_answer_at_remembered_addresses_are_asked_for_their_descriptor` and `wait_for_unnamed_witnesses_is_not_ended_while_they_are_silent` failed without the fix.
