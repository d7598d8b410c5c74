# Recovery as a component

## Problem

The operator's requests were 2,500 asynchronous lines inside the coordinator. Calls and decisions alternated, so no test could reach a
decision without a simulated network. `accept-restore` listed every range twice and then every 200 ms, and `close-loss` twice.

## Decisions

- **One collector.** `recovery/inventory.rs` fills a `ReplicaInventory`, and `list_obstacles` in the core says which absent peers forbid a
  new generation, and how many of them. The collector then checks only those groups. Checking every absent peer first was rejected: a check of
  a silent peer takes up to two failure timeouts, and most groups are too small to matter. A test runs the function on all 3,060 counts of
  intact, restored, empty and absent holders.
- **One search for damage.** Nothing else tells the operator where it is, so the first listing covers the given bounds. Every later one
  covers only the ranges that it found.
- **Archives register with all 14 holders, in memory, every minute.** The record of former holders was rejected: it evicts live peers first,
  and overflows all the time under churn. A list in the descriptor needs a Paxos round for each archive. A registered peer that is silent
  blocks a merge without `--force`, because it may have the only record of a delete.
- **A full store moves its rows in steps.** I had assumed that one slot's copy always fits. But lost ranges with the same holders are
  declared as one, so in a network of 14 that is the whole store, and a scenario on full stores never adopted the declaration. Always moving was
  rejected: after an acceptance, spares and former holders still hand off the fragments that the survivors lack.
- **A scan reads further ahead among damaged ranges.** A range with unavailable values is retried for half of the timeout, and 5 ranges were read
  at a time. Each failed page now adds 4, up to 32. With 18 of 45 simulated peers lost and no spares, a scan of 40 ranges took 13.5 s after
  kills and 20.6 s after power losses, with 29 damaged. It now takes 6.5 s and 9.1 s, with 26 damaged. Over 12 more seeds it took
  5 to 15 s. On 90 real peers with spares, 29
  unreadable ranges had cost only 9 s, so the retries were the cause, not the timeouts.

## Why `accept-restore` is not a declaration and a merge

That would delete about 600 lines: the choice of survivors, their marks, and cancellation. It was not built, for these reasons:

- A merge writes each value as a client does, beside its archive. A network that is over half full could not be restored at all. An
  acceptance copies only entries.
- Every value would pass through the operator's peer. After a restore of the whole network that is 20 TB on one home uplink.
- A key with too few fragments in the backups would be absent, and no longer unavailable. An import repairs an unavailable key by its hash.
- A directory with an unfinished acceptance must still open, and finish its Sync.

So the code grew. Without tests, the files of recovery had 3,710 lines in c30ed86 and have about 5,150, of which archives are 1,170.

The cost of keeping it: an acceptance opens no loss, so the writes of holders that return afterwards are not merged. In a partition of 28
real peers that was the usual case, because the operator's side had the spares. `restore-archive` writes those values back. It is a
command of its own, because it can undo a delete whose tombstone is purged, as the import of a backup can.

## Why a total loss does not always need `--force`

If fewer than 6 holders answer at the last known epoch, the other 9 may have decided a successor that no reachable peer knows. Requiring
`--force` there would turn that stale read into an error. But every restore from backups has fewer than 6, so the flag would become
routine, and it also overrides the check of the silent peers that are known. The writes of such a successor are archived, so this stays a known issue.

## Real processes

Each case had 20 uploads through each side or generation, and ended with `close-loss` and a scan. One run each, on loopback.

| Case | Peers | Acknowledged readings in the scan |
| --- | --- | --- |
| Forced declaration during a partition | 28 | 60 of 60 |
| Holders restart beyond a partition, with most of their witnesses | 28 | 60 of 60 |
| Declaration by peers that never knew the holders | 42 | 60 of 60 |
| One isolated holder keeps a declaration while the range recovers | 28 | 40 of 40, after a second declaration |
| A declaration by clocks that are an hour behind the previous, open one | 28 | 40 of 40 |
