# An older network directory signed a generation twice

Found by an independent tester (a model).

## How it showed

`accept-restore`, `declare-lost` or `init` ran with an older copy of the directory, while the holders of the newest
generation were offline. When they returned, acknowledged writes vanished.

## Cause

The generation came from the directory's files and the visible descriptor. Neither knew the newest one.

## Fix

A generation has 32 bits, and the commands sign at least the Unix time. A later run then outranks an earlier one without
knowing of it. The ranges of one page share a generation, so that generations do not run ahead of the clock. Generations
from 32,768 on have 2^31 version counters each, and lower ones keep their 2^48.

A second `init` must not outrank the first, so it is refused instead. `network create` writes a marker with its own
inode number and creation time. Without that original, `init` signs only with `--force`.

## What was considered, and what remains

A lineage id in each descriptor would change a pinned encoding, and would only detect the fork after both branches had
acknowledged writes.

At first an older directory on a machine whose clock was behind the earlier run could still sign a generation that was too
low. That was taken for unavoidable, because the signer and every running peer have the state that they had before the first
run. But the peers' clocks have advanced. The selected peer now raises the generation to the median of 17 peers' clocks.

A fast clock in the first run has the same effect. Refusing a generation that is over 60 s ahead of the median
was built and withdrawn: a directory that had saved such a generation without sending it could never declare a loss again.
The peer cannot tell that from a fast clock, so the command now compares its own clock with the median in the peer's diagnosis, and signs nothing
if it is over 60 s ahead. Using the median instead would have signed too low a generation where the peers are the ones that are wrong.

If most peers' clocks are wrong as well, no input of the second run differs from those of a first run, so no rule can order
the two. The same holds for a rollback of the whole device to before `init`.

## Cost

Generations in the API and in file names are large numbers. `init` needs `--force` for a directory that was copied, or
created by an earlier release. The encodings of epochs and versions are unchanged.

## Test

`operator_mistakes::older_network_directory_signs_a_higher_generation` and
`only_the_original_directory_initializes_and_does_so_after_an_interrupted_run`.
`loss_evidence::generation_of_an_earlier_time_loses_no_write` and `wrong_clock::generation_ahead_of_the_peers_clocks_is_rejected`, which
replaces a scenario that expected the refusal from the peer. The simulator's peers had no wall clocks, so the first now sets them. It still failed with them before the fix.
Its form without wall clocks is `generation_of_an_earlier_time_loses_no_write_although_the_peers_clocks_are_behind`, which is expected to fail.
