# Former holders that restart in a partition serve a declared range

Found by an independent tester (a model).

## How it showed

All 14 holders were killed, and the range was declared lost. They restarted before their uplink, returned old values,
and acknowledged writes that were then lost.

## Cause

A declaration cannot fence a stopped holder, and a restarted one resumes once its witnesses have timed out.

## Fix

A restarted holder that misses more than 5 of its witnesses [counts as restored](bug-witnesses-asked-once.md) until they answer, and then
first asks them for a newer descriptor. `accept-restore` ends that if they are gone.

An independent tester (a model) then showed that one witness which was cut off without stopping ended that wait. Its answer now
does so only if at most 5 are missing. Having the witness judge its own isolation was rejected: new neighbours replace its lost ones, so it forgets.

## What remains

Former holders resume if 6 of them reach all but 5 of their witnesses. That happens if the declaration's holders joined after they
stopped, or if the partition follows a stretch of the ring. They then receive the same messages as after a power cut that destroyed
at most 5 of the peers that they knew, which must need no operator. A declaration leaves no trace on a stopped disk, so nothing else differs.

## Cost

A network that loses over 5 of 16 neighbours while all others restart needs `accept-restore`.

## Test

`loss_evidence::former_holders_that_restart_in_a_long_partition_cause_no_stale_read`, which also reads while the partition heals,
and `former_holders_serve_nothing_although_witnesses_beside_them_never_stopped`.
`former_holders_that_restart_with_most_of_their_witnesses_cause_no_stale_read` is expected to fail.
