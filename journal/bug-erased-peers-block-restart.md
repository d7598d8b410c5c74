# A power cut that erased 3 of 14 disks needed an operator

**Found by** the reproduction scripts of independent testers (models), whose set-up stops all peers, erases 3 and starts all 14.

**How it showed.** Every request failed until `accept-restore`, although 11 holders were intact and no peer was silent. Release d77054e3 recovered by itself.

**Cause.** A holder that misses over 2 witnesses [counts as restored](bug-restart-beyond-the-loss-budget.md) unless 12 holders answer. An erased peer has a new id, so its old one
stayed missing for ever. With its old id it had always counted as an answer.

## Which executions differ

The rule exists for 9 to 11 snapshots whose silent witnesses have a later state. Each row is a power cut, as the 11 holders see it.

| The other 3 | Stale execution with the same inputs | Decision |
| --- | --- | --- |
| Erased, with their old ids | No machine has any later state, as in a rollback of every peer. | Serve, as before. |
| Erased, with new ids at their addresses | The same, or the 3 are off and new peers have received their addresses. | Serve. |
| Silent, or with closed ports | The 3 are off. | Refuse. |
| Replaced by peers at other addresses | The 3 are off, and any peers join. A tester's script has that case. | Refuse. |

## Options

| Option | Result |
| --- | --- |
| Count no holder among the missing witnesses, as it is already an absent holder | Among 14 peers no witness is ever missing, so the snapshots serve again. |
| Any other id at the address shows the witness gone | A relay answers at the address of each of its clients, and containers swap addresses at each start. |
| Count substitutes toward the limit of 5 too | It would trust former holders that d77054e3 refuses. |
| **A new peer at an unshared address replaces one of 3 to 5 missing witnesses** | Chosen. Whatever it serves, d77054e3 served too. |

Only the last was built.

## Fix

A holder that lacks witnesses looks for the only live peer at each one's address, and sends it `CheckSubstitute`. That peer agrees if no earlier process of its
directory was in the network, it has its own listener, and it has not relayed the witness. The holder then saves it as a witness instead, and awaits it.

**Wrong guess.** The holder was at first to check that it had dialled the candidate's listener. But the candidate may have opened the connection, so the candidate checks its own reachability.

## What remains

- Destroyed peers still block a range of a small network, until emptied ones start at their addresses or an operator accepts it.
- So does an erased peer that has a relay, is outside the holder's routing table, or restarts after joining and before the holders have asked it.
- Snapshots serve if new peers have the addresses of all but 2 of their silent witnesses.

**Cost.** One new request, and one failure timeout before it is sent.

**Tests.** `intact_range_recovers_from_a_power_cut_that_erases_peers`, `new_peer_at_the_address_of_a_holder_ends_the_wait_after_a_power_cut` and
`substitutes_count_after_a_second_power_cut` failed before. `earlier_peers_at_the_addresses_of_silent_holders_are_no_substitutes` and
`only_the_sole_peer_at_the_address_of_one_of_three_to_five_witnesses_is_a_candidate` show the refusals.
