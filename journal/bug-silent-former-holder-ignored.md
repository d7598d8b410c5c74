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

The order of eviction is unchanged. Any entry may be the only source of some write, or the predecessor that Sync needs.

## Cost, and what remains

These commands need `--force` more often. A silent former holder is still ignored if the selected peer has no record of it,
and the range neither lists it nor has a full list.

## Tests

In `loss_evidence`: `replaced_silent_holder_of_a_tenth_fragment_prevents_deletion_and_revocation`,
`replaced_silent_holder_counts_after_its_eviction_from_the_earlier_holders` and
`value_whose_tenth_fragment_is_on_a_silent_delisted_holder_is_not_deleted`.
