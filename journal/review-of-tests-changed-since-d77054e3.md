# Review of the tests changed since d77054e3

The reviewer is a model that wrote none of these changes. It read the diff up to 48989008, and ran its experiments on a copy of f016c40a,
once each and with seed 0 unless stated. Verdicts without a result come from reading.

| Test | Verdict | Evidence |
| --- | --- | --- |
| Archive model: size | **Weaker** | 3 generations have 2 writes, not 3. The full case exceeds 8 GB. Without `AcceptSpares`, `PlanAcceptance` and `Import` it passes in 28 s (1,363,104 states, 2.2 GB), so it could have stayed. |
| Archive model: schedules | **Weaker, and hides a loss** | It now omits releases that overlap a merge, which the old model explored. See [below](#dissent-on-the-archive-model). |
| Archive model: properties | **Partly weaker** | Only the last put must survive, where before every put that no client had overwritten did. The old property still holds without those three actions, and fails with an acceptance. The property of late deleted values is gone, but its scenario is unchanged. Four more rules have counterexamples. |
| `holder_that_answers_no_survey_is_replaced_although_epochs_keep_changing` | **Weaker** | The holder now refuses at once, so silence is no longer tested here. The old delay of 1.25 failure timeouts fails by design, and another test requires that outcome. Delays of 1.75 to 1,000 pass, and one of them would be as strict. |
| `restore_of_every_peer_brings_no_expired_reading_back` | Narrower promise | It expects a refusal, and then sets the period itself. Before, `accept-restore` had to restore the period. |
| `scan_of_thirty_damaged_ranges_stays_within_its_limit`, `partitions_merge_although_they_cool_at_different_times` | Same limits, other seeds | These expected failures moved from seeds 9 and 8 to 52 and 86, where both show their bugs. The first now accepts any excess, not only 15.x s. Their passing twins skip no seed. |
| `peer_without_space_for_a_declaration_*` (df49099c) | As strict, smaller workload | They force the state on every seed, with the same assertions, but with 14 peers instead of 28. So no test combines an overfull peer with spares. The 28-peer merge now runs seed 11 too, and passes. |
| `degraded_scans.rs` | As strict | Limits and load are unchanged, and the faults now hit present holders. The stale list did not recur on seed 0. |
| Register model: `IgnoreSeal` | As strict | Its old configuration has no counterexample now (393,450 states), and is still checked without the mutation. The new one violates the same property. |
| Register model: five races, the upload, sampled schedules | Stricter | A second epoch, or more properties |
| `sealed_put_takes_no_second_version_while_a_holder_has_its_first` | As strict as the script of the double effect | With the old rule it fails on seeds 0 to 4, each in the first race. With the fix it passes them. It kills no coordinator. |
| `two_puts_share_a_counter_that_a_purge_seals` | As strict for the cause of both scripts | With the old rule it finds an abandoned id that is chosen. The fix passes 1,757,317 states. It has 3 holders, and stands in for the script that kills the coordinator. |
| `put_takes_one_prepare_after_holders_have_evicted_unequal_promises` | As strict | Same limits, and it counts a further request. |
| `archive_that_is_found_after_the_closure_is_late_until_the_next_merge` | Reversed with the behavior | It still checks the status, and now every merged value. |
| `later_archive_retracts_an_earlier_merge`, `acknowledgement_of_an_equal_value_does_not_rest_on_a_merged_one` | As strict | The set-up is an acceptance. A new test covers the plain merge of spares. |
| Two puts during a purge, `no_slot_moves_when_all_disks_are_slow_at_once` | Stricter | No longer expected failures |
| Simulator, its checkers and `mutate.py` | Stricter | More faults and checks, and no looser limit. Each seed now gives another schedule. |
| `keys_round_trip`, `dry_run_counts_only_prefixes_with_readings` | Narrower with the product | The year 0 is no reading's any more. A new test exports such a key. |
| `test_sparse_table_beyond_the_size_limit_is_refused` | As strict | Half the columns and twice the rows, against the same limit |
| Fuzz targets `exports` and `texts` | As strict | A reading beyond the new limits must fail to decode, and an export may no longer fail. `UndecodedParquet` is gone. |
| End-to-end archives and uploads, pinned formats, storage, transport, unit tests, Python tests that now use labels | As strict | New signatures, texts or further assertions. The old archive's bytes must still decode. |
| `test_frame_units.py`, and five deleted tests of `test_readings.py` | **Partly weaker**, by another model's review | The faults of arithmetic, hidden columns and the pivot are covered equally. The tests of methods and `apply` are essentially the scripts' controls, because those promises were withdrawn with the interface. `pd.concat` of two calls can still hide `humidity[%]` behind `humidity`. |

## Dissent on the archive model

The model assumes that no release happens between the read and the write of a late merge, and no code enforces that. Its expected failure shows an
undone delete. Without the assumption, and with only `NO_LOST_WRITE` checked, 3 generations and 2 writes also **lose the last acknowledged put**,
with no acceptance:

1. Generations 0 and 1 each have a put. Generation 2 imports a backup of the second, and closes its loss.
2. A merge finds only generation 0, and plans to replace the import with the first put.
3. The holders of generation 1 return. Another merge releases their row, because it equals the import.
4. The planned write takes effect. The second put is then neither readable nor exportable, and only the backup has it.

This was not tried on real peers. The other two omissions, a release during another generation's merge and one by a superseded generation, each hide
an undone delete after an acceptance, and have no expected failure.

## The sealed put on real peers

The tester's two scripts cannot set themselves up since 818ea5d0, because holders decline the prepare that they rely on. On ff01b31b, which has the fix
without that change, both passed in each of two runs. On d77054e3 both failed in one run, with gets of A, C, A and with an unavailable value.

## Later changes

A reviewer (a model) that wrote none of them read the changes from 48989008 to 1d01015e and after 54b1be40. [Another review](review-after-the-fixes-of-limits.md) covers those in between, but omits the first row.
Nothing was built or run, so every verdict is from reading.

| Test | Verdict | Change |
| --- | --- | --- |
| `bulk_load_on_slow_disks_fills_small_peers_and_its_moves_end` | **Looser, without a fix** | Since 404e3931 it allows 4 late moves instead of none, after failing in 2 of 20 seeds. A separate expected failure shows late moves among 80 to 100 peers. |
| `deleting_every_key_frees_disks_and_ranges_and_old_disks_restore_none` | **Looser, without a fix** | After a failure in CI, a store may have 752 KiB instead of 512. The [increase is the reserve's filler](empty-store-bound.md), and the other files have their former limit. |
| `new_reading_of_a_popular_station_reaches_its_readers_through_relays` | **Another workload** | Only the holders have slow uplinks now. The former workload fails, and is an expected failure and a known issue. |
| `forwarders_are_few_and_none_is_overloaded` | **Looser**, with the [new forwarders](crowd-forwarders.md) | It allows over twice as many forwarders and one more value for each, and ignores the first 7 s. It has larger values and three more assertions. |
| `stalled_bodies_of_two_stations_leave_room_for_a_large_write` | **Looser than its expected failure** | The put may be refused for 60 s, where the fix needs 5 s. The value is no longer compared, and is read through another listener. A new expected failure covers bodies that never pause. |
| `assert_gets_return`, `export_equals_the_backup_and_the_uploads_once_the_loss_is_closed` | Looser, with documented behavior | A get is repeated after a [refusal for the CPU](bug-tests-fail-on-cpu-refusals.md), and a [closure may merge readings](bug-test-expects-no-merge-at-the-closure.md). A wrong value still fails both. |
| `refund_applies_once_in_any_order` | Deleted with its behavior | A reservation is now settled once, without a later refund. A process test races a put with a refused write. |
| The round trips of the scale simulator's connections | Follow the transport | An introduction takes 2 instead of 6 or 7, as since the [direct start](direct-start.md). |
| `start_with_too_few_file_descriptors_loses_nothing` | As strict for its purpose | Every read still needs the fragments of the peer whose starts failed. The other 9 peers no longer restart. A restart of only 10 of 14 is now refused, which is a known issue with an expected failure. |
| `default_period_before_a_restore_keeps_an_unseen_period_of_a_station` | Stricter | It passes now, and also checks a reading after the acceptance. The first period is longer, so that this reading outlasts the set-up. |
| `zone_with_an_unlisted_name_must_agree_with_the_flag`, `rows_around_the_header_give_names_and_units` | As strict | The first one's former comment is in a passing test. The second has its original input again, and expects the refusal. |
| The archive model, `scan_does_not_wait_for_each_damaged_range_in_turn`, `holder_that_answers_no_survey_is_replaced_although_epochs_keep_changing`, `rise_that_only_two_holders_have_accepted_deletes_no_later_reading` | Stricter | The model lost its assumption, the scan excuses no seed, the silent holder is back, and the last one passes. |
| Extracted functions of scenarios and process tests, the fuzzer's requests, the hashes of unreleased wire version 7 | As strict | The same faults, limits and assertions |
| `.ci/run` | As strict | Its three steps in real time run in turn, so they load each other less. Every step still runs, and fails the run. |
| A tester's script that flips a bit in the last frame of each log | As strict | Its search for the end of the log now also stops at the filler `0xa5`. It flips the same byte, and has the same check. |
