# Former holders that restart in a partition serve a declared range

Found by an independent tester (a model).

## How it showed

All 14 holders were killed, and the range was declared lost. They restarted before their uplink, returned old values,
and acknowledged writes that were then lost.

## Cause

A declaration cannot fence a stopped holder, and a restarted one resumes once its witnesses have timed out.

## Fix

Open. The wait for witnesses covers only a partition that is shorter than that wait.

## What was considered, and what remains

The holders receive the same messages as after a power cut in which only they return. There the range has lost nothing,
and must resume without an operator. An unbounded wait would fix this case and break that one, as in a [forced
declaration](bug-declaration-during-partition.md).

Such a wait was [tried](bug-witnesses-asked-once.md), and prevented the scenario's stale read. It can be kept only together with a
command that ends it, which is untried.

## Cost

None.

## Test

`loss_evidence::former_holders_that_restart_in_a_long_partition_cause_no_stale_read` is expected to fail.
