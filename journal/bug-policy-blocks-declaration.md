# Any signed policy blocked `declare-lost`

## Symptom

On 28 real peers, all holders of a range were killed, and a few spares survived. Six runs of `declare-lost --force` failed with "peer … did not
report its cutoffs", and named a killed peer. It needed a policy, which `retention set`, `spares`, `rate` and `suspend` all sign.

## Cause

The search for unlisted replicas made each spare the survivor of its slot, in a copy of the descriptor. A range with too few survivors then got
its own descriptor back, but kept those survivors. The collection of cutoffs therefore required an answer from the dead holder of each such slot.
The tests of spares had no policy, and those of retention no partly surviving spares.

## Fix

Such a range gets its listed survivors back together with its descriptor. Spares that answer still contribute their cutoffs.
`range_with_too_few_surviving_spares_is_declared_lost_under_a_policy` fails without the fix.
