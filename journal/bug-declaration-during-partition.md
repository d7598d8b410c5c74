# `declare-lost` and `accept-restore` forked a range during a partition

Found by an independent tester (a model).

## How it showed

The 14 holders were cut off from 14 other peers, through which the range was declared lost. The holders went on serving
old values, and 20 writes that they acknowledged were lost. The simulator showed that `accept-restore` also proceeds
while intact holders are cut off.

## Cause

Silence counted as loss.

## Fix

The transport now reports a closed port, or another peer at the address, as `CallError::Absent`. The [check by other
peers](bug-declaration-with-stale-descriptor.md) counts only that as stopped. Any other failure is silence, which counts
only with `--force`. A peer that any observer reaches never counts, so a partial partition is refused even then. A relay
remembers its clients, because its answer that one is not connected says nothing about that peer. An acceptance needs
every holder to answer or to have stopped.

## What was considered, and what remains

A forced declaration during a complete partition still forks the range. Compare two runs: in one the 14 machines are
destroyed, and in the other every packet to and from them is dropped. The operator's side receives the same messages in
both. It must be able to declare in the first, so it can in the second. The holders' side cannot tell the second run
from a third in which all other machines are destroyed, and there it must keep serving, because it has lost no holder.
So both sides serve. Only a lease from outside the range would prevent that. Every range would then depend on a clock
and on whoever renews the lease.

A lease does not remove the conflict either. If peers renew it, a partition can leave the renewing peers with the holders. The
operator's side then cannot tell that from their destruction, after which it must be able to declare. If only the root key renews
it, every range stops when the operator's machine does. So no fix keeps both the recovery from any loss and a network that
runs without its operator.

For the same reason nothing detects a firewall that rejects every connection in the hosts' name, or a partition whose
other side no reachable peer remembers.

A peer behind a relay has the relay's address. If the relay has stopped or restarted, and the peer is also cut off from every
observer, it counts as stopped.

## Cost

Machines that are switched off, and stopped peers behind relays, need `--force`.

## Test

`loss_evidence::partition_makes_no_range_lost`, `restore_is_not_accepted_while_intact_holders_are_partitioned` and
`force_counts_silent_holders_as_lost_but_none_that_another_peer_reaches`.
`forced_declaration_during_a_partition_causes_no_stale_read` is expected to fail.
