# `close-loss` and `revoke` ignored a silent former holder

Found by an independent tester (a model).

## How it showed

A paused holder had the tenth fragment of 200 keys, and was replaced. `revoke peer` revoked it without `--force`. In another
run, `close-loss` deleted all 200 keys after 21 further replacements.

## Cause

The check of a revocation looked only at the slots. The count of fragments ignored silent peers that the descriptor did not
list, and the descriptor drops the oldest of more than 20 earlier holders. A silent holder that was delisted after a complete
repair was ignored in the same way.

## Fix

- A revocation counts earlier holders. While a range has fewer than 10 complete holders, it refuses any peer or invitation.
- Each silent peer near the range, also one that is reported dead, counts as one fragment.
- A restarted peer has no records of dead peers, so a full list of earlier holders needs `--force` too.
- Routing tables forget dead peers, so a delisted holder was still ignored after a restart. Each holder now stores the former holders
  of its ranges, a new holder copies that record from 3 others, and the count asks all peers around the range for theirs.

The order of eviction is unchanged. Any entry may be the only source of some write, or the predecessor that Sync needs.

## Cost, and what remains

These commands need `--force` more often. There is a new metadata record of up to 64 peers, and a new request,
`ListFormerHolders`, which a peer sends 3 times for each epoch in which it is joining a range. A former holder from before the upgrade
is in no record.

## Tests

In `loss_evidence`: `replaced_silent_holder_of_a_tenth_fragment_prevents_deletion_and_revocation`,
`replaced_silent_holder_counts_after_its_eviction_from_the_earlier_holders` and
`value_whose_tenth_fragment_is_on_a_silent_delisted_holder_is_not_deleted`.
`silent_delisted_holder_counts_after_a_restart_of_all_other_peers` and
`silent_delisted_holder_counts_after_the_departure_of_all_other_holders` show the stored record.
