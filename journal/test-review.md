# Review of changed tests

A reviewer (a model) who wrote none of the changes read each change to an existing test, simulator check, model or harness from
`14e0ce3` to `a92d2a4`. It ran the simulator's scenarios whose faults, timing or spares had changed in their earlier forms, with seeds 0 to 19.
None of those runs showed a lost value or a wrong answer.

## Restored

| Test | Change | Now |
| --- | --- | --- |
| `scan_sends_few_bytes_while_up_to_four_holders_lack_fragments` | Spares were turned off. With them it exceeded its limit at 2 seeds. | `scan_receives_few_bytes_although_complete_slots_have_spares` has the same limit, and is expected to fail: 2.02 times the values' bytes, against 2. |
| `unrecoverable_values_are_not_fetched_until_a_holder_returns` | The same, at 7 seeds | `repair_fetches_no_undecodable_value_although_complete_slots_have_spares` is expected to fail. |
| `abandoned_writes::returning_holder_*` | Other slots were lost, so that the holder misses fewer witnesses. | Both sets of slots run, and pass. |
| `installed_generation_is_not_cancelled_while_its_holders_do_not_answer` | It began with 16 peers instead of 28. | Both run. With 28 the cancellation is refused because the holders wait for their witnesses. |
| `late_commit_does_not_replace_a_put_that_began_before_its_base` | It blocks new epochs. | `..._at_an_earlier_epoch` also runs its earlier timing, and passes. |

The first two cost only traffic, and no fix was tried. From the code, the reader may ask the spares of slots that are already sending, and repair takes a
holder whose offer has failed for one that has the fragment. Neither cause was confirmed.

## Accepted

| Change | Reason |
| --- | --- |
| The other scenarios without spares, and the end-to-end tests that drop them or destroy a seventh disk | With spares their situation does not arise: the value stays readable, or the former holder keeps its rows as a spare. Their assertions are unchanged. |
| New waits or a leave in `scan_with_a_stale_route_returns_every_key`, `refusal_counts_the_reachable_holders_although_an_epoch_has_just_begun` and `create_unaligned_ranges` | They establish a precondition. Without them only the second failed, at one seed, because the writer never saw the new epoch. |
| `late_commit_does_not_replace_a_delete_that_overlaps_many_guarded_puts` blocks epochs later. | After the fix its puts are refused without a new epoch. The mutation `commit_any_ballot` undoes that fix. |
| `commit_of_a_failed_reopening_ends_before_the_next_one` stalls another job. | The open is now a blocking job too. The mutation `reopen_during_commit` undoes its fix. |
| A put that an unguarded write has replaced need no longer be acknowledged. | That rule [lost uploads](bug-upload-applies-twice.md). The scenarios `upload_that_was_*` require that it is not stored again. |
| The descriptor check lets `purged` decrease in a later generation with a closed loss. | An accepted restore returns to the purge of its backups. The exemption also covers a declaration that inherits a closed loss. |
| `leave_moves_at_most_1_1_bytes_per_byte_held` accepts almost no traffic. | The spare may be that of the leaving slot. The upper limit is unchanged. |
| A store without marks runs a second after its move. | Writes within one tick are a known issue with its own test. |
| Benchmarks and scenarios wait for spares before their faults. | So they say little about faults before the first copies. `storm_loses_no_value_immediately_after_a_bulk_load` has such a fault. |

## Mutations and larger bounds

`mutate.py` ran in parts, on commits from `a92d2a4` to `b232da0`. It caught 59 of its 61 mutations: 36 by their tests, and 23 by seeds, the latest at seed 213.
The seeds of `hide_lost_block` and `hide_lost_batch` were stopped without a result, after about 25 minutes on a loaded machine. Each of those two fails 5 of
the store's salvage tests. The 7 model checks with larger bounds passed at `a92d2a4`, with up to 9 million states.

## Later changes

Another reviewer (a model) who wrote none of them read the changes to existing tests from `a92d2a4` to `8a22040`.

| Change | Result |
| --- | --- |
| The two scenarios of merged backups no longer expect deleted keys to return beside a newer holder. | Accepted: that expectation was [the bug](bug-acceptance-undoes-purged-deletes.md), and every key must still return once that holder has lost its disk. But with its disk they read at most one live key. A third case now keeps two keys of later parts. |
| `snapshots_without_saved_witnesses_count_no_peer_that_joined_later` lost its spares in the commit of its fix. | It runs with and without spares. |
| `each_class_has_its_own_queue_limits_and_failed_connections_release_them` sets an upload limit. | Accepted: its assertions are unchanged, and two new tests cover the queues without a limit. |
| `relayed_copies_refute_a_death_with_different_records` uses the version tag. | Accepted: the parity no longer exists, and both copies now start from the same record. |
| `file_order_follows_each_station_and_requires_ascending_times` has a value column. | Accepted: two equal rows alone are now refused, which another test asserts. |
| `forced_declaration_succeeds_with_a_timeout_below_the_silence_timeout` has other faults. | Accepted: it was rewritten in order to fail without its fix. |
| `stalled_repair_moves_to_a_peer_with_less_than_twice_the_slot` sets `is_settled`. | Accepted: the sizes are unchanged, and the fix applies only after that delay. |
| The pinned encodings of `CheckPeers`, `Survey` and `RequestMerge` changed. | Accepted: 3119c58 lacks the first request, and the others got an added field. |

## Import's tests after c30ed86

A third reviewer (a model) who wrote none of them read the changes to the tests of import and of released exports, up to `5b01670`.

| Test | Result |
| --- | --- |
| `unix_time_is_not_a_date` | Accepted, as a change of behaviour. Its one row is now refused, because it is also an ordinal date. The test asserts that, and the exact times of two rows. |
| `unit_row_of_minutes_applies_to_an_unknown_name` | Accepted. It was expected to fail, and demanded a guess. It now demands the refusal and both readings with their flags. |
| `other_file_with_the_bytes_of_an_export_is_converted` | Accepted. Its demand would have dropped a stored -9999 from an old backup. It now covers two formats, both flags and the refusal. |
| `value_that_a_spreadsheet_has_respelled_in_an_export_keeps_its_type` | Accepted for three cells. It no longer asserted anything for `-.5` without a flag, which it now does again. |
| `uploaded_text_in_an_earlier_export_stays_text` | **Weaker:** it passed without a flag. It still demands the exact value, with `--file-kind export`, and otherwise a refusal that names that flag. |
| `export_is_restored_without_inference` | **Weaker** in the same way: its file has the new marks. The command restored the earlier file exactly with the flag, and wrote nothing without it. |
| Six tests lost only their `should_panic`. | Stricter. |
| `exports_of_3119c58_restore_every_reading` | Stricter: it no longer retries `delete-range`, and also runs for c30ed86. Both restore without a flag. |
| `row_whose_write_cannot_be_confirmed_is_rejected_without_a_second_version` became `resent_row_whose_value_another_client_has_written_takes_no_second_version`. | Accepted. It still forbids a second version, and the row now counts as written because its value is stored. |
| `import_does_not_write_a_row_again_that_was_deleted_and_purged` injects an unknown outcome instead of a conflict. | Accepted. The inspection that gave that conflict no longer exists, and the row must still stay deleted. |

**Exports of earlier releases that need `--file-kind export`.** Accepted as an upgrade step. Such a file still restores whole, and without the flag
nothing is written and the error names it. Its bytes can also be another program's file, which was stored wrongly with exit code 0. The cost is that a restore script can
now fail. Parquet is unaffected. No pinned export of a release has such a value, so only rows in the tests cover the step.

## The register, admission, retention, the quarantine and archives

A fourth reviewer (a model) who wrote none of them read the other changes to tests, checkers and fixtures from `c30ed86` to `bdb245a`. It ran only the tests that it changed.

**Weaker without a sound reason**

| Change | Now |
| --- | --- |
| The model of guarded writes searched seven races of three writers. That of the register searched one, in an ignored test, and sampled the rest. | Five are searched again, within one epoch. They pass, with about 120,000 states each. Three of the old ones had a second epoch. |
| All of `overload.rs` lost its spares. | The two scenarios that refuse no large batch have them again, and pass. |
| `Fill::write_until_refused` took back-pressure for a full network. | It goes on. At seed 0, one of five fills met back-pressure, and each scenario passes. |
| The storm in a network filled until refusal also passed at the old fill, because the repair model's first spares ignored their budget. | They respect it, and a control at the old fill must lose ranges. |
| The mutation `spare_keeps_its_space` was deleted, although spares are still evicted. | It is back. |
| After a closure, the check of a declared loss overwrote the restored keys before it compared them. | The history checks them again. |

**Weaker with a sound reason**

| Change | Reason |
| --- | --- |
| A put whose competitor was replaced may get any error. A delete that overlaps 100 conditional puts may be refused. | An entry does not show its ancestors, so the outcome is unknown. Both assert the final value. |
| `put_that_is_the_base_of_*` delays the answers to the accept, and no longer blocks an inspection. | There is none. If those answers are lost, the put now gets a 503. `upload_that_was_*` covers that. |
| `refused_put_with_an_entry_on_two_holders_*` heals its fault after each round. | Ballots now order entries, so it reads the result on every holder instead of comparing versions. |
| `range_that_waits_for_absent_holders_*` abandons a first put. | After an overwrite the range now recovers. |
| `repair_without_space_*` and three scenarios of `overload.rs` have no spares. | Admission prevents their preconditions. No scenario exhausts repair's space in a network with spares. |
| Full networks hold less, so their storms and departures meet less data. One needs 28 new peers instead of 14 before it takes writes. `put_values` resends backlogged writes. | That is the fix. No test has a network that an earlier release filled beyond the new limit. |
| Three witness scenarios and the fixtures of a979d28 run `confirm-move`. The tests of file times are deleted. | It is an upgrade step, and the times are no longer read. Those three lost their expected-failure marks through that step alone. |
| A lost key may have a value after its closure. | Archives are merged. A new check compares each such key with the disks from before the declaration. |
| The fuzzer's seed of responses must acknowledge only the write of a new key. | A recorded promise is not above the peer's entries. The other writes still run. |
| The checkers accept an absent key after a proposed cutoff. | The cutoff is checked against the signed policies and the true time. Only dated keys expire, and the earlier workloads have none. |

**As strict or stricter**

| Change | Reason |
| --- | --- |
| The three scenarios of colliding ballots | Every filter and assertion is kept. Write ids are random, so a collision can no longer be constructed. |
| `put_is_the_successor_of_its_base_only` is deleted. | So is the inference that it tested: a conditional put is acknowledged only by a chosen entry with its version or value. |
| The four races of equal counters | They assert the exact result of each round. |
| `abandoned_writes`, `retried_write_keeps_its_version`, and the wait in `clearing.rs` | Their faults and outcomes are kept. |
| The two inverted witness tests, and that of an upgrade without inodes | They demand a flag where they demanded trust, and still no epoch. |
| The scenarios of interrupted declarations | The expected failures are unchanged, and new cases check the archives. |
| The linearizability checker | It still equals the exhaustive search without conditions. With them it may miss 1% of the wrong histories. |

## Overload, blocks, forced requests and the last fixes

A fifth reviewer (a model) who wrote none of them read the changes to existing tests, checkers, models and faults from `bdb245a` to `bd50a4c8`, and three earlier
changes that this page had omitted. It also compared the names of all tests with those of `c30ed86`. It ran only the scenarios of the first table and
`overloaded_holders_keep_their_goodput_and_their_slots`, at `0fb5ac95` with seeds 0 to 19. It ran no mutation.

**Weaker, and restored**

| Change | Now |
| --- | --- |
| `scan_returns_the_values_between_scattered_gaps_*` summed the keys of any number of requests. | It demands one request again, and passes. |
| `holders_can_refuse_only_the_first_page_of_a_scan` blocked the listing of page ends, so it no longer covered pages that are read ahead. | `holders_can_refuse_no_page_that_a_scan_reads_ahead` runs without that block. |
| The limit for large values from six slow holders rose from 1 s to 2 s, when [the window grew](scan-blocks.md#what-went-wrong). | It is 1.5 s. The scan takes 0.94 to 1.31 s (simulated), so 1 s stays missed with 8 of the 20 seeds. |
| The scan of small values lost its case of six slow holders, in a commit whose title named only the journal. | **It fails:** 2.9 to 3.3 s against 1.5 s (simulated). `scan_of_small_values_does_not_wait_for_six_slow_holders` is expected to fail, with seed 1, and is a known issue. |
| `long_transfers.rs` killed its slow peer before the final check, which therefore never used that peer. | The peer gets a fast link instead, and keeps running. |
| The simulated operator repeats with force any request that names unknown peers. Its scenarios would pass if every declaration needed force. | `declaration_needs_force_only_if_fewer_than_six_holders_answer` demands success without force with 6 holders, and that error with 5. |

**Weaker with a sound reason**

| Change | Reason |
| --- | --- |
| `load_of_many_stations_splits_between_them_and_stays_split` allows one more split. | A range's load is an estimate. The fault is a merge of hot ranges, which it now forbids for 20 T instead of 10. The last 10 T allow no change at all. |
| The simulated operator forces requests while a host is silent, or after an error has asked for it. | Force only lets a request discard more, and the history is still checked. The refusals have scenarios of their own. The counter `operator.unforced_requests` includes the repetitions of the last row above. |
| Eleven end-to-end commands got `--force`, and `remembered_addresses_with_closed_ports_*` expects a refusal without it. | It is the new rule for unknown peers, which made two expected failures pass. `loss_recovery.rs` still declares without force. |
| The operator of the seeds declares all remaining ranges at once after half of its time. | The time limit and the checks are unchanged. A single declaration that keeps failing still fails the seed, but slow ones no longer add up. |
| `put_whose_accept_the_last_step_of_a_purge_refuses_is_acknowledged` is expected to fail. | Its fix let a put replace a delete, and was removed. It is a known issue, and the checker of conditions is stricter again. |
| `range_that_waits_for_absent_holders_*` restores 3 holders, and the mutation `keep_undecodable_proposal` has another test. | With intact disks the range no longer waits. |
| The two scenarios of `failure_detection.rs` measure from the first call and from the last reminder. | [Reviewed before](seed-dependent-scenarios.md). The expected failure now pins seed 68 instead of 6. It shows with about 1 seed in 100, so most changes of the peer need a new one. |
| `write_queue.rs` expects 4 early puts instead of 3. | The window was replaced. The fifth put must still wait, and not for the stalled ones. |
| A simulated caller cancels a response that it no longer awaits, and bytes count as received after the downlink. | The real transport cancels too. Limits on received bytes are easier to meet, and `scan_receives_few_bytes_although_complete_slots_have_spares` began to pass in the same series of commits. |
| `spares_give_way_as_the_network_fills` expects 14/20 of the values. | Spares now keep their space, which it asserts. |

**As strict or stricter**

| Change | Reason |
| --- | --- |
| `listing.rs`, `spare_holder.rs` and `read_cache.rs`, since small values are read in one step | Counts of requests are exact again, and a repeated scan is compared with its own first one. A first scan asks 14 holders, which they assert. They no longer check that blocks spread over all holders. |
| The 3 tests of the HTTP load shedder, 2 of the congestion window, 1 of relay loads, 2 of an upload's key order and 1 of a conflict's version are deleted. | So is their code. Its replacements have tests of overload, of loss, of free uplinks and of replayed uploads. |
| `declaration_that_reached_only_an_isolated_holder_loses_no_write` is deleted. | Its twin without a merge of archives now passes. |
| `writes_that_return_after_the_closure_are_restored_from_their_export` moved to `archives.rs`. | It has the same fault and the same values. |
| `spooled_upload_is_not_written_while_its_attempt_cannot_be_recorded` uses an unwritten key. | The upload of a deleted key is now set aside, whether or not its attempt is recorded. |
| `queued_batches_share_one_commit` counts 2 syncs. | The second is that of the mark. `small_commit_takes_about_one_sync` covers the other case. |
| The Python tests of frames convert them before a comparison, and expect labels as names. | Values and types are still compared exactly. The frame may have more units than the export. |
| The model's mutations `IgnoreSeal` and `IgnorePurge` apply to one kind of write each. | Each must still give its counterexample, and a third one was added. |
| The read-ahead's limit, the test of the mean load, `assert_silence_requires_force`, a refused write in the history, and the expected failures that now pass | Stricter. |

`overloaded_holders_keep_their_goodput_and_their_slots` is unchanged, and marginal: 13.0 to 14.2 scans a second against a limit of 12.7 (simulated).

The new `blocks_arrive_while_the_quorum_is_late_*` overwrites its key during the scan, so either version is right. It can fail on a mixed value, but not on a stale one.

**Known issues.** Each row names a test that is expected to fail. Eleven further such tests have no row: they show the assumptions of
[the guarantees](indistinguishable-executions.md) and of [import](import-identical-files.md). `stored_record_cannot_have_an_added_field` asserts a panic, and shows no bug.

## Three pinned seeds, and the set-up of a zone scenario

The reviewer is a model that wrote none of these changes. It only read them (`c4d512e4` to `9f8b8c73`, and the change to `zones.rs` before its commit) and one trace. It ran nothing.
The three scenarios keep their limits and workloads. Each skips [one seed](scenario-seeds.md), which an expected failure now runs.

| Scenario | As strict? | Could it hide another failure? | Known issue and journal |
| --- | --- | --- | --- |
| `full_network_with_spares_merges_its_archives`, seed 11 | Yes. A second test raises the limit, and then makes the same final assertions. | Hardly. The expected message fits any running peer that does not answer, but the second test requires one named peer, and success after its restart. It does not show that a restart alone fails. | The row says "within a few kilobytes" of the limit. The peer was 55 KB (11%) below it, and 4 KB short of its headroom. "Every value" means every key: values are not compared. |
| `partitions_merge_when_a_key_divides_their_remaining_load`, seed 8 | Not for this seed: the panic skips `check_recovery`. | Yes. Any cause of a missing merge matches, and so does a run that also lost a value. | The trace confirms the alternation and the abandoned merges. "Every 5 to 10 s" fits most hot periods, but cold ones lasted up to about 50 s. No merge happened in 450 s, so "over 7 minutes" is no upper bound. |
| `scan_does_not_wait_for_each_damaged_range_in_turn`, seed 9 | Yes. The failing assertion is the last. | Little. Only 15 to 16 s matches, though with any number of damaged ranges from 16 to 32. | The figures match the log: 15.18 s for 30 ranges. The cause is unknown, as the journal says. |
| `silent_holders_that_keep_their_slots_count_in_their_zone` | Yes, for its fault. It blocks prepares for 3 failure timeouts, and keeps both assertions. It no longer covers failures that are confirmed between epochs. | It is no expected failure. | Its row in `background-work.md` matches the change. |

**Dissent.** A failing fault test calls for a fix of the product, and none was attempted for the three seeds. Pinning records the bugs, and fixes none. All three appeared after the changes to placement
and cold scans, and a regression was not ruled out. On a skipped seed, the original test passes without an assertion, so each of these scenarios passes 19 of 20 seeds, not 20.
The assertion of `hotspots.rs` should follow `check_recovery`. Until then, "none shows a loss" lacks the final check for seed 8.

After that review, the hotspot scenario asserts the merge only after its check of the recovery, as the reviewer asked, and the two texts are corrected. The dissent stands: the product is not fixed.
