# Which test covers which rule

A map of the protocol's rules to their tests, as of 8c7f481. The tests and `mutate.py` are the current list.

## Simulator

The campaign recorded at 6b8f450 ran seeds 201,000 to 201,799 and 202,000 to 202,599 without a failure. A seed took 2.9 core-seconds on
average on a busy AMD EPYC, and the slowest about 15 times that.

### Mutations

| Mutation | Broken rule |
| --- | --- |
| `acknowledge_at_11` | 12 holders store a fragment before the commit |
| `skip_fsync` | The log is synced before an answer leaves |
| `skip_epoch_check` | A holder serves only its current epoch |
| `skip_coverage_check` | A page covers only what all of its answers cover |
| `hide_missing_interval` | A scan reports what it could not read |
| `unsynced_holder_answers` | Only synced holders answer a read |
| `fall_back_to_older_version` | A read takes the highest version, even with too few fragments at hand |
| `block_hides_newer_row` | A stored block is sent whole only if no newer row lies between its keys |
| `confirm_absent_fragment` | A holder confirms only a fragment that it has |
| `skip_seal_check` | A writer gives up once a purge has sealed its version |
| `skip_settled_counter_check` | A disk that predates a purge may not stand in |
| `emit_ahead_of_a_partition` | A scan returns a key only once every partition has passed it |
| `keep_mark_of_lost_rows` | A range whose rows a salvage has lost is not synced |
| `keep_regions_after_lost_batch` | A peer that has lost a batch keeps no mark and no vote |
| `hide_lost_block`, `hide_table_without_index`, `hide_lost_batch` | A salvage records each kind of loss |
| `absent_while_loss_is_open` | A key without an entry is missing until its loss is closed |
| `hide_closed_loss` | A scan names the closed losses that it overlaps |
| `split_forgets_closed_loss` | The parts of a split inherit closed losses |
| `successor_reopens_loss` | A closed loss stays closed |
| `accept_merge_in_one_instance` | An acceptor accepts a merge in both ranges |
| `restored_holder_stands_in`, `restore_flag_ends_with_its_epoch` | A restored holder is flagged until it has run Sync |
| `any_number_of_restored_members`, `unnamed_restored_voter` | At most 3 restored holders count in a quorum, named in advance |
| `overlook_copied_files`, `overlook_truncated_log`, `overlook_witnessed_position` | Each kind of evidence flags a disk |
| `acknowledge_delete_at_9` | 12 holders have a tombstone before it is acknowledged |

### Designs that fail (`failed_designs.rs`)

| Design | Test |
| --- | --- |
| A write has one round | `write_abandoned_on_nine_holders_does_not_hide_the_acknowledged_value` |
| A retry chooses a new version | `retried_write_keeps_its_version` |
| A stand-in must be the named incarnation | `range_recovers_when_six_holders_restart_again_before_sync` |
| New peers per descriptor are unlimited | `at_most_three_of_five_unreachable_holders_are_replaced_before_sync` |
| Several live holders move at once | `live_holders_move_one_at_a_time` |
| A former holder keeps its `synced_epoch` | `former_holder_returns_without_its_synced_epoch` |
| A holder drops a version without the later entry | `holder_that_drops_a_version_has_the_later_entry` |
| The coordinator checks the epoch before a removal | `pending_fragment_that_was_stored_again_survives_its_removal` |
| Synced status depends on the incarnation alone | `former_holder_answers_no_read_before_sync` |
| Ballots lack the incarnation | `proposer_with_an_old_disk_does_not_reuse_a_ballot` |

### Faults of comparable systems (`faults.rs`, `repair.rs`)

| Fault | Test |
| --- | --- |
| A scan ends early but claims to be complete | `scan_with_paused_holders_returns_every_key_or_names_the_gap` |
| A scan trusts one disk | `scan_through_every_peer_ignores_an_emptied_holder` |
| A stale route gives an empty result | `scan_with_a_stale_route_returns_every_key` |
| A fast clock lets an old value win | `overwrite_through_a_peer_with_an_earlier_clock_wins` |
| A key deleted while a peer was down comes back | `key_deleted_while_a_holder_was_down_stays_absent` |
| A peer serves from an empty or old directory | `peer_with_an_empty_or_old_disk_serves_the_newest_value` |
| A write is acknowledged before fsync | `acknowledged_write_survives_power_loss_on_every_peer` |
| The source is deleted before the copy is durable | `receiver_that_fetches_may_lose_power_at_each_step_of_a_handoff`, `receiver_that_is_sent_fragments_may_lose_power_at_each_step_of_a_handoff` |
| A corrupt source blocks a rebuild | `rebuild_succeeds_despite_a_corrupt_source` |
| A put reaches too few peers | `write_that_reaches_eleven_holders_is_refused` |
| Repair queues grow without bound | `repair_in_flight_is_bounded_in_a_storm_with_a_slow_peer` |
| An error at start-up deletes data | Real processes: `start_with_too_few_file_descriptors_loses_nothing` |
| A paused peer hangs every client | Real processes: `paused_holders_cause_an_answer_or_an_error_but_no_hang` |

### Failure detection (`failure_detection.rs`)

| Situation | Test |
| --- | --- |
| One connection breaks while the return grace is zero | `one_failed_call_does_not_replace_a_holder_although_the_return_grace_is_zero` |
| The leader has not heard of a failure | `followers_keep_reporting_a_failure_to_a_leader_whose_survey_does_not_arrive` |
| A holder of many ranges is connected, but does not answer | `unresponsive_holder_does_not_delay_the_surveys_of_other_ranges` |

### After an overload (`overload.rs`)

| Situation | Test |
| --- | --- |
| Thousands of writes were refused | `refused_writes_are_collected_with_one_inspection_by_each_holder` |
| A holder is down too | `refused_writes_cause_no_traffic_while_a_holder_is_down_and_little_afterwards` |
| A holder is replaced | `new_holder_does_not_rebuild_refused_writes` |
| A client gives up on a large write | `abandoned_write_stops_using_the_uplink` |
| A holder that lacks fragments is full | `full_holder_fetches_no_fragments` |
| More peers die than the repair reserve covers | `repair_without_space_is_idle_until_peers_join` |
| Values have 9 fragments until a holder returns | `unrecoverable_values_are_not_fetched_until_a_holder_returns` |

### Purge and merge (`purge_and_merge.rs`)

| Situation | Test |
| --- | --- |
| An old disk has a purged key's value | `old_disk_does_not_bring_back_a_purged_key` |
| A commit arrives after the purge | `late_commit_does_not_bring_back_a_purged_key` |
| A writer retries after the purge | `writer_that_a_purge_overtakes_gives_up` |
| A key's counter could restart | `write_after_a_purge_outranks_a_remaining_tombstone` |
| A merge's proposer crashes before the decision | `merge_that_a_quorum_accepted_is_decided_after_its_proposer_crashes`, `merge_that_a_minority_accepted_is_decided_in_both_ranges_or_neither` |

### Hotspots (`hotspots.rs`)

| Situation | Test |
| --- | --- |
| An append point appears and stops | `append_point_is_partitioned_and_merges_when_it_cools` |
| Small ranges are hot | `load_of_many_stations_splits_between_them_and_stays_split` |
| One partition loses 6 holders | `lost_partition_is_reported_missing_and_can_be_declared` |
| Caches are stale, and then gone | `readers_of_a_popular_station_get_its_entries_and_values_from_each_other` |

### Scans with lacking fragments (`degraded_scans.rs`)

Each test bounds the bytes of a scan of 5,000 values, and prints them and the time with `--nocapture`.

| Situation | Test |
| --- | --- |
| Up to 4 holders have no fragments, and another is slow | `scan_sends_few_bytes_while_up_to_four_holders_lack_fragments` |
| 9 fragments are left, and then an earlier holder returns | `scan_reports_nine_fragments_within_its_timeout_and_finds_a_tenth_on_an_earlier_holder` |
| Every 16th value has 9 fragments | `scan_returns_the_values_between_scattered_gaps_and_names_the_keys_that_it_lacks` |

## Model check

### Deciding descriptors

Each configuration checks that no descriptor has two decided successors, and that every key's newest
descriptor can serve. Requests are delayed, lost, reordered and duplicated.

| Rule | Slots | Proposals | Old disks | States |
| --- | --- | --- | --- | --- |
| Paxos; a split whose children are partly known | 4 | 2 | 1 | 81,305 |
| Paxos with restored holders as named voters | 4 | 2 | 2, flagged | 549,984 |
| A merge against proposals and splits in either instance | 4 | 2 | 1 | 2,265,208 |
| A merge whose result splits again | 3 | 3 | 0 | 306,251 |
| Two merges that share a range | 4 | 2 | 1 | 105,487 |
| A merge of sibling partitions against splits by key and by hash | 4 | 2 | 0 | 1,564,755 |
| A merge by hash against a merge by key | 4 | 2 | 0 | 59,901 |
| Declared loss of one sibling (checks forks only) | 4 | 2 | 0 | 122,965 |
| Declared loss of a range that has no neighbor | 4 | 2 | 0 | 53,938 |
| Declared loss of two adjacent ranges, against their merge | 4 | 2 | 0 | 37,735 |
| Declared loss of one of them (checks forks only) | 4 | 2 | 0 | 130,347 |

Each of these changes gives a fork: a quorum of 2 in 4, a second old disk, ignoring accepted
proposals, ignoring an accepted merge, accepting a merge in one instance only, reusing a ballot,
reporting a merge partner that was declared lost as superseded, any number of restored voters, and a
restored voter that was not named in advance.

The read of a split from its votes is checked with an old disk, a restored one and a competing merge.
Reading before a successor is known, or from too few holders, yields a split that was not decided.

An operator with a stale view can declare only part of a merged range lost. The rest does not fork,
but is refused until it is declared too.

### Publication

A directory is shown 12 descriptors from splits by key and by hash, a merge and a declared loss, in every
order (4,840 states). Each key's route has the highest epoch shown for it. Keeping the last one shown gives a
counterexample.

### Rows

A configuration is a script of operations, decisions and restarts, over at most 3 keys, 5 peers and
3 concurrent operations. The search interleaves it with every delivery of every request. A decision
is atomic, and each holder learns it separately. A client starts at any decided descriptor, however
stale. A request of an ended round may still arrive, any number of times.

| Property | Meaning |
| --- | --- |
| Linearizable | Each key's history is linearizable, and stays so whichever read quorum answers next. So no deleted value returns. A scan is a read of every key that it does not report missing. |
| Decodable | The version that any read quorum of the newest descriptor selects keeps a store quorum of distinct fragments, less one for each disk that lost any. Only configurations with `tracks_fragments` check this. |
| Reachable | The script ends, and the states that the test names occur. |

The last column lists the broken rules for which the test requires a counterexample.

#### Writes, reads, Sync and stand-ins

| Rule | Test | Slots | States | Counterexample with |
| --- | --- | --- | --- | --- |
| Two rounds, write-back, dropping older versions | `concurrent_writes_and_a_read` | 3 | 312,362 | one round; no write-back; dropping a version without the later entry; a store, commit or read quorum of 1 |
| A chosen version never changes | `write_retry_after_an_overwrite` | 3 | 378,031 | a new version on retry |
| Fence, Sync and the entry epoch | `holder_leaves_and_returns` | 3 | 68,848 | no fence; a mark tied to the incarnation alone; a Sync quorum of 1 |
| Answers count at one epoch | `read_spans_a_change_of_holders` | 3 | 9,922 | answers of two epochs |
| Stand-ins after a power cut | `every_holder_restarts_and_one_restarts_again` | 3 | 1,309,179 |  |
| A stand-in with an old disk | `stand_in_with_an_old_disk` | 4 | 36,107 | a second old disk |
| Restored holders fill up a quorum | `restored_holders_catch_up_or_leave_the_range_without_a_quorum` | 4 | | any number of them; standing in |
| An old disk as a new holder's source | `replacement_with_an_old_disk` | 4 | 111,565 |  |
| Stand-ins never answer clients | `old_disks_never_answer_clients` | 4 | 224 | a stand-in that serves |
| A former holder forgets its region | `former_holder_forgets_its_region` | 3 | 56,220 | a first holder that marks itself synced again |

#### Splits and merges

| Rule | Test | Slots | States | Counterexample with |
| --- | --- | --- | --- | --- |
| A holder shown one child never serves the parent | `split_with_partial_knowledge_of_the_children` | 3 | 707,266 | a partial region that serves |
| Sync marks only its own region | `new_holder_syncs_each_child_of_a_split` | 3 | 947,595 | marking every region |
| Children inherit the mark | `split_with_an_old_disk` | 4 | 13,476 |  |
| A holder keeps the remainder's data | `handoff_of_one_child_keeps_the_remainder` | 3 | 55,590 | deleting the remainder |
| Marks survive a merge | `write_across_a_merge_with_different_entry_epochs` | 3 | 86,160 |  |
| An old disk that missed a split and a merge | `old_disk_from_before_a_split_and_a_merge` | 4 | 55,813 |  |
| A merged mark has the lower settled counter | `settled_counters_across_a_merge` | 4 | 392 | the first part's mark |
| A merge waits for a purge after a holder returns | `merge_waits_for_a_purge_after_a_holder_returns` | 3 | 560,995 | a merge without that purge |

#### Scans and declared loss

| Rule | Test | Slots | States | Counterexample with |
| --- | --- | --- | --- | --- |
| Tombstones in answers; a page ends at its smallest end; pages differ in epoch | `scan_pages_across_a_split` | 3 | 102,869 | no coverage check; no tombstones |
| Pages across a change of holders | `scan_during_a_replacement` | 3 | 31,624 |  |
| The limit counts emitted keys | `reverse_scan_with_a_limit` | 3 | 12,472 | no coverage check |
| A matching digest counts as an answer | `scan_with_digests` | 4 | 767 |  |
| A failed lookup or page is missing | `scan_with_failed_lookups_and_pages` | 3 | 44,778 | a failure that counts as absent |
| After a declared loss, a key without an entry is missing | `reads_after_a_declared_loss` | 3 | 7,154 | answering absent; keeping the lost generation's entries |

#### Hash partitions

| Rule | Test | Slots | States | Counterexample with |
| --- | --- | --- | --- | --- |
| A holder shown one partition never serves the parent | `write_with_partial_knowledge_of_the_partitions` | 3 | 707,266 | a partial region that serves |
| A key is emitted once every hash is covered up to it | `scan_while_its_range_is_partitioned` | 3 | 149,041 | a page that counts for all hashes |
| The limit, across partitions that end at different keys | `reverse_scan_with_a_limit_across_unaligned_partitions` | 3 | 174,072 | a page that counts for all hashes |
| A partition that cannot be read is missing | `scan_with_an_unreadable_partition` | 3 | 3,235 | a failure that counts as absent |
| A merge during a scan and a write | `scan_and_write_while_partitions_merge` | 3 | 411,591 |  |
| An old disk that missed a partition and its merge | `old_disk_from_before_a_partition_and_its_merge` | 4 | 55,813 |  |
| A purge stays within its partition | `purge_of_one_partition_keeps_the_tombstones_of_the_other` | 3 | 186,131 |  |
| So does a handoff | `handoff_of_one_partition_keeps_the_other` | 3 | 55,590 | deleting the other |

#### Handoff, earlier holders and pending removal

| Rule | Test | Slots | States | Counterexample with |
| --- | --- | --- | --- | --- |
| Handoff; delisting deletes nothing; a delisted peer offers its fragments | `handoff_in_both_directions` | 3 | 87,050 | deleting at another epoch; deleting when delisted |
| Pending removal needs every answer and an earlier epoch | `pending_removal_against_a_slow_writer` | 3 | 132,825 | no epoch check at the holder; answers from a quorum only |
| A returning holder discards its entries | `pending_removal_against_a_former_holder` | 3 | 91,101 | keeping them |
| So does an old disk from an earlier stay | `pending_removal_against_an_old_disk` | 3 | 372,913 |  |
| Every holder is recorded as synced first | `pending_removal_waits_until_holders_are_recorded` | 4 | 172,028 | removal before that |
| The highest inspected entry is on a commit quorum by the second inspection (with a read quorum of 1) | `pending_removal_waits_until_the_highest_entry_is_committed` | 3 | 188,192 | removal before that |

#### Tombstone purge

| Rule | Test | Slots | States | Counterexample with |
| --- | --- | --- | --- | --- |
| Floor | `write_after_a_purge` | 3 | 11,698 | no floor |
| Sealing | `purge_against_a_slow_writer` | 3 | 399,173 | no sealing |
| Anti-entropy reaches every holder | `purge_with_a_lagging_holder` | 3 | 1,918 | no such pass |
| Settled counter | `purge_against_an_old_disk` | 4 | 655 | no settled counter; keeping the old disk's entries |
| A slow writer and an old disk together | `purge_with_a_slow_writer_and_an_old_disk` | 4 | 297,755 |  |
| Late messages at holders that lag | `purge_with_holders_that_lag_by_several_epochs` | 3 | 261,845 |  |

#### Larger bounds

| Test | Slots | States |
| --- | --- | --- |
| `two_writers_and_two_readers` | 4 | 937,567 |
| `fragments_with_a_replacement_and_an_old_disk` | 4 | 1,367,354 |
| `every_holder_restarts_twice` | 3 | 2,407,620 |
| `scan_pages_across_a_split_during_a_delete` | 3 | 2,172,651 |
| `old_disk_from_an_earlier_stay_after_a_purge_and_a_merge` | 3 | 1,552,905 |

## A run of all mutations

Of 88 mutations, 14 ran at 1d01015e and 58 at 33d26480. `clients_use_repair_reserve` and `repair_in_client_space` survived their test, `full_network_of_large_values_repairs_a_storm`. The other 70 were caught.

The remaining 16 had only random seeds, and three of those ran for half an hour without a violation. So 15 of them were built into one binary, behind an environment variable, and each failed
existing tests. `mutate.py` now names one such test for each, and a unit test for `any_number_of_restored_members`. That no longer shows that random seeds reveal them.
