# One peer that was newer than the backups made them unrestorable

An independent tester (a model) found it on real processes. All 14 holders of a range were restored. A fifteenth peer knew 4 of the
13 ranges into which it had split since. `accept-restore` then recovered 15 of the backup's 150 keys, and all 150 without that peer.

**Cause.** The restored peers adopted the newer descriptors. Those named few of them, and a survey asks only the named peers. For the
other keys they kept a remainder of the old range, which answers no survey.

**Fix.** For each lost range with fewer than 9 surviving holders, `accept-restore` asks every known peer whether it has a flagged
region or a remainder with a synced mark for all its keys. Those peers take the slots without a survivor, where possible that of their
fragments.

That also recovers the rest of a merged range of which only one parent was [declared lost](model-check.md). It had to be declared
lost too.

**Cost.** A new request, `FindStrandedEntries`, once for each known peer and page of ranges. Peers of wire version 3 do not count. A
listing does not search, so it still shows such a range with `restorable: false`.

**Tests.** Both scenarios in `stranded_entries.rs` failed at the first read of such a key before the fix.
