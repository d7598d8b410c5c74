# Review of the tests and proofs that changed after 1d01015e

An independent reviewer, a model, read the diff up to 54b1be40. It built and ran nothing, so every verdict is from reading.

## Weakened without a reason

| Test | Change | What to do |
| --- | --- | --- |
| `puts_succeed_within_the_default_timeout_although_syncs_take_a_second`, now `puts_succeed_although_their_commits_together_exceed_the_timeout` | Its commits are slower, so that it fails without its fix. But it ran with 3 and with 14 slow disks, and the case of 3 is gone. | Restore the loop over 3 and 14. |
| `overloaded_relay_divides_its_uplink_among_its_senders` | It now observes the rate that the relay names, for a sound reason. But *all* callers became *any*, and it no longer checks that a share falls. | Require the named rate and the lower share of every caller. |
| `damaged_tables_are_salvaged_on_a_full_disk` | It gained sizes, but read errors now run with 30,000 rows instead of 12,000. The next commit made the reserve of small stores smaller. | Restore `(12_000, true)`. |
| Mutation `repair_in_client_space` | It survived `full_network_of_large_values_repairs_a_storm`, and `mutate.py` still names that test. Only `clients_use_repair_reserve` got the new test without spares. No document says that either is caught now. | Name the new test, and run both. |

## Weaker, with a sound reason

| Test | Verdict |
| --- | --- |
| The hang limit of a batch that repeats a key | Writes of one key do run in turn, so a higher limit is right. But it rose after a seed failed, and is wider than its reason: any nonzero commit latency on any peer grants it, with no sign of progress. A batch of 8 writes of one key may stall for 64 timeouts. The journal's figures also leave a gap: two writes of 9 s are below the old limit of 24 s. A limit that restarts at each completed write of the key would be as strict. |
| Scenarios with `answer_only_as_witnesses`: `run_with_absent_holders` and seven others | They follow a deliberate change of the protocol, and keep their assertions. The faults as first written now need an operator. `intact_range_recovers_from_a_power_cut_that_destroys_three_of_fourteen_peers` shows that cost. In the two that expect a refusal, the step is necessary: the new rule alone would refuse. |
| `new_holders_that_restart_before_their_sync_enter_again`, one of those | It does not "keep its faults", as the journal says. Its disks were destroyed before the power cut, and now are after the restart. No test has the first order. |
| `refusals_follow_the_wait_until_the_shedding_ends` | It stated the rule that was the bug. It now has slow requests, and a new test covers their absence. The cost on a saturated machine is not measured. |
| `rows_around_the_header_give_names_and_units` | The old input is ambiguous, so its refusal is right. But the input was edited until it passed. The old one should stay, with the refusal as its expected result. |
| 16 mutations that name tests instead of seeds | They show that a test catches each, and no longer that the random campaign can. The journal says so. They ran before the rule for restarted holders, which adds a second cause of refusals. `restored_holder_stands_in`, `keep_mark_of_lost_rows` and `restore_flag_ends_with_its_epoch` need another run. |
| `partitions_merge_although_they_cool_at_different_times` | Bursts replace pinned seed 86, which each change shifted. The steady load remains, with the same limit. No document says that the bursts fail without the fix. |
| `puts_succeed_although_one_commit_takes_longer_than_their_timeout` | Its timeout of 1.5 s is below the failure timeout, so slow commits no longer restart it at all. It thus fails for another cause than its README row, which is about the default timeout. |
| `peer_without_space_for_a_declaration_loses_nothing_once_its_limit_is_raised` | The error that it asserted no longer occurs. Its new check is stricter on the data. |

## As strict, or stricter

| Test | Verdict |
| --- | --- |
| The hang limit of large writes | Stricter: a further timeout needs sent bytes. Those are the peer's, not the request's, so other traffic can still grant it. |
| The archive model | Stricter: no race is excused, and there are three more rules. `RecordClosedGeneration` has a counterexample for another property. The default model moved to another test. |
| `span_of_purged_tombstones_outlasts_its_holders` | It gained two waits, which its author's list omits. A new case without the long delay is harder. Both skip the first 4 failure timeouts, where the README has an open bug without a test. |
| `device_clones_on_both_sides_of_a_partition_do_not_fork_a_range` | It passes for 4 and 8 clones, also if neither side decides, which is safe. Its name promises too much: the model `clones` shows that 4 on both sides fork, and no scenario does. |
| The test of a holder's refusal in `contention.rs` | It was loosened by 8 percentage points, and is back to its first assertion. |
| `holder_that_is_killed_during_a_survey_and_a_put_is_replaced_at_once`, `sorted_bulk_load_is_not_partitioned_although_grants_divide_its_batches`, `six_holders_recover_from_bad_sectors_in_different_ranges` | Stricter. The first builds the lost answer instead of pinning seed 68. The second passed without its fix before. |
| `device_clones_on_other_machines_do_not_fork_a_range`, `read_times_out_on_a_hung_open`, the aligned names, the stalled bodies, the simulated operator's narrower `--force`, and the tests that lost `should_panic` | Stricter |
| `value_below_two_names_*`, `omitted_fields_apply_to_every_login_*`, `repair_without_space_is_idle_until_peers_join`, the two mutations of placement, the dashboard's tests, extracted helpers and the hashes of unreleased wire version 7 | As strict |

## The ten fault tests that had been weakened

| Test | State |
| --- | --- |
| `full_network_with_spares_merges_its_archives` | Restored. It asserts on every seed. |
| `partitions_merge_when_a_key_divides_*`, `scan_does_not_wait_for_each_damaged_range_in_turn` | Restored. Neither skips a seed. |
| Scans from six slow holders | **Not restored.** The large case still allows 1.5 s instead of 1 s. The small one is expected to fail, with seed 1. |
| `scan_receives_few_bytes_although_complete_slots_have_spares` | Unpinned, with its first limit. The simulator still counts more leniently than at first, as the real transport does. |
| `silent_holders_that_keep_their_slots_count_in_their_zone` | Restored by a second test, with 8 delays and without blocked Paxos. |
| `followers_keep_reporting_a_failure_*`, `one_failed_call_does_not_replace_a_holder_*` | The first is restored. **The second is not:** its clock still starts at the first call, so it allows 2 failure timeouts after the kill. The delay that this hid is fixed, so the first deadline should be tried again. |
| `put_whose_accept_the_last_step_of_a_purge_refuses_is_acknowledged` | Restored. A wider case is an expected failure. |
| The storm without room for spares | Back as an expected failure. A passing scenario exhausts the space for repair with spares on. |
| The simulated operator | **Not restored.** It still leaves the remaining ranges to one declaration at half time. |
| The model of conditional writes | Restored: seven races, each across a split. |

No scenario skips a seed. One pins a seed: `scan_of_small_values_does_not_wait_for_six_slow_holders`, which is expected to fail.

## Proofs

### A lost reply to an upload: refuted in part

It holds for a crash, and for a reply that the console's kernel receives and its program does not. It fails for a console that times out and closes its
connection while the write is slow. The peer then does not have the same inputs: it receives a FIN before it replies, and a reset instead of an acknowledgement of the reply.
The upload server allows half-closed connections, so the handler runs on, `confirm_entry` ends the retries, and the retry is stored again.

*What could be built.* Restore the entry for its retry if the reply's write fails, or is never acknowledged. A console that never reads its replies looks the same, and its next equal
reading within 30 s would be taken for a retry. To set that upload aside loses neither. The test loses no reply: it sends two uploads 10 ms apart, and reads both answers.

### A spool that alone is rolled back: the remainder is refuted

"The argument still holds if the store could record nothing" describes a choice. `save_position` logs its failure and lets the write proceed. The journal rejects stopping the
*uploads*, but only their *writes* would have to wait: the spool keeps the reading, and the console gets the 503 that it gets in any outage. The count could also go to the position record or to
other peers, which a write needs anyway. This wrong answer is listed as an assumption, and has neither a README row nor an expected failure.

### Two declarations with skewed clocks: the added argument is refuted

The README rightly lists it as open. The journal's "It holds" is true only until the groups meet.

- "An operator's command has the same inputs in A and B" is false. The operator knows which declaration came first, and can name it. The same file accepts "a person decides" for uploads.
- "If it keeps neither, A has lost an acknowledged write" is false. Both stay exportable.
- Premise 3 already yields in A: keys that only Q wrote are unreadable until an operator merges them.

*What could be built.* Name the parent generation in each declaration. After a fork, refuse the keys that both branches wrote, until an operator names one. That costs
`generation_of_a_later_time_outranks_one_that_no_running_peer_knew` one command.

### Silent witnesses, and a restart without witnesses: valid, with a gap

The pair of executions is right: a rule must refuse A or serve stale values in B. But premise 3 requires an answer "whatever happens to other peers", and with 6 silent witnesses
Dorado refuses although no holder is lost. So it does not keep that premise, and the limit of 5 is a choice. The two README rows for 12 or more snapshots or former holders
are unavoidable only for a program that needs no operator after up to 5 witnesses are destroyed. They should say so.

*What could be built.* An option that waits for every witness, or for `accept-restore`. The journal's table has only the thresholds 5, 7 and all, so none below 5 was tried.
The open row for 9 to 11 snapshots omits former holders, which the journal includes.

### Ten clones: holds

Two sets of 12 among 14 share 10. A fork needs a write, so the proof also needs the premise that a put succeeds with 12 holders, which only the next section states.

### Aligned names: no longer claimed

The refusal is right. "A value below both words" is still a guess: a value that overflows its column beside a blank one joins two names. No row or test has that case.

## What was done about it

- The three weakened tests have their earlier cases again, and `repair_in_client_space` names the new test.
- The README lists the console that disconnects, the spool beside a full store and the overflowing value as open, and gives the condition of the rows on witnesses. None has a fix or a test yet.
- The limit for repeated keys, the old aligned input and the three tests that are not restored are unchanged.
