# The mirror removed its rows after a second initialization

**Found by** reading, and then reproduced. A snapshot of the operator's machine from before `network init` needs no `--force`, and starts generation 0 again. The mirror took the empty network for deletes.

**Fix.** The mirror remembers the versions of 16 keys, which are random, and the holders of one range. One unchanged version proves that the history continues. Without one, no key may have gone back, and one
holder must remain. Otherwise every row is protected. If the holders cannot be found, the run is incomplete.

| Other option | Why not |
| --- | --- |
| Start every network at a generation from the clock | Ranges above generation 0 archive their tombstones at each purge, and have long counters. |
| Let the marker of the original directory expire | A snapshot can be restored within any period. |
| Only versions | The delete of a small mirror's last key would be refused. |
| Only holders | Peers stay three hours, and a mirror runs once a night. |

**Cost.** Up to 17 small requests for each run. Emptied stores that keep their `peer.key` are missed if all 16 keys' ranges have purged since.

**Tests.** `mirror_keeps_its_rows_after_an_initialization_from_a_snapshot`, `network_is_continued_only_with_an_earlier_version_or_holder`.

## An expiry passed for an initialization

**Found by** an independent tester (a model), in this fix. An expired key leaves no tombstone, so its base goes back to the range's purged counter. Once all samples had expired, the mirror protected every
row, and kept the deleted and outdated readings of all stations.

**Fix.** If a key has gone back, a scan of that key gives its expiry time, and an expired key leaves the sample. That alone would weaken the check, because a large station has nearly all samples. So the
sample also has the last reading of 16 stations. If all of these have expired too, only the holders decide.

**Cost.** Up to 16 more requests for each run, and one scan for each key that has gone back.

**Tests.** `mirror_follows_a_delete_after_its_sampled_keys_have_expired`, `sample_has_the_last_reading_of_a_small_station`.

## Only the holders decided once no sample was left

**Found by** a model that read the code, and then reproduced on real processes. Emptied peers keep their ids if only `store/` is removed. The mirror then removed its rows in two cases: all sampled keys had expired,
or its state was from d77054e3 and no chunk had changed since, so it had never taken a sample.

**Fix.** A run with fewer than 16 samples takes more from its unchanged chunks. A digest covers the versions, so any such sample also proves that the history continues. Without any sample, every row is protected.
One sample is a key that is no reading, if there is any, because that never expires.

| Other option | Why not |
| --- | --- |
| The epoch of the first range | A new network can have reached a higher one. |
| The holders' incarnations | They change at each restart. |

**Cost.** A scan of keys and a digest for each unchanged chunk, until the sample is full. If all samples expire and all chunks change between two runs, the deletes of that run are kept out, and counted in `kept_count`.
The first run after an upgrade still has nothing to compare.

**Tests.** `mirror_keeps_its_rows_after_an_initialization_in_which_its_sampled_keys_have_expired` and `upgraded_mirror_keeps_its_rows_after_an_initialization_of_the_same_peers`. Both failed before the fix.

An independent tester (a model) also read that an incomplete scan of a sampled key passed for one without an expiry. That key now counts as unreadable. No test shows that race.
