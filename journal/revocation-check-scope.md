# Which ranges `revoke peer` checks

## Problem

Found by reading the code. The command surveyed every range twice, and failed if any had a new descriptor between its two
surveys. A network of 417,000 ranges always has such a range, so the operator would always need `--force`, which checks nothing.

## Options

| Option | Verdict |
| --- | --- |
| Survey a changed range again | Needed in any case, but alone it leaves 11.7 million requests for one peer. |
| Survey the ranges around the peer's position | A window has 256 peers and about 2,700 ranges, and a peer that has relocated keeps slots outside it for a while. |
| Ask the peer for its regions | Chosen, with the first. About 146 slots and as many spares, whatever the network's size. |

The peer's word suffices, although it is about to be revoked. If it omits a region, the range loses one holder, which the peer
can also cause by deleting its files. Its regions include those of former slots and spares, which no descriptor may list. Rows
without a region, which a salvage can leave, extend the list to the last key. A peer whose store has failed lists nothing.

The operator's peer knows 1,024 of 40,000 peers, and the command has only an id. Every routing table has the peers nearest to its own
in id, so a greedy search by id reaches the subject. It needs no new state.

A range may change 4 times during its check. Only then does the command fail.

## What remains

An invitation, and a peer that does not answer, still need a survey of all ranges: nothing lists an invitation's peers, or a silent peer's
former slots. The command also sends every earlier revocation of the ledger first. It has not been timed on 1,000 processes.

## Tests

`only_the_ranges_of_a_running_peer_can_prevent_its_revocation`, with routing tables of 32 among 80 peers, and
`range_that_changes_during_a_revocation_check_is_surveyed_again`.
