# An import after a closure hid the newer value of returning holders

**Found by** the [random losses](archive-campaign.md) on real processes, in 2 of the first 4 seeds.

**How it showed.** A restore was accepted from 8 holders and outdated spares, and `close-loss` deleted 30 corrections that had 8 fragments. A backup was imported. With
all 14 holders back, `close-loss` kept the backup's older values, and called the corrections `superseded`.

**Cause.** The survivors of an acceptance count as having released every key. A closure's tombstone overrides that, but the import had replaced the tombstone. The
survivors' rows of the deleted values would have shown it too, but repair had copied their earlier records, which have no rows.

**Fix.** Beside an imported value, a release does not count while 6 holders have not released the key. One of those has its last write.

**Test.** `value_that_a_closure_has_given_up_replaces_an_imported_backup`.
