#!/usr/bin/env python3
"""Shows that the simulator's checks can fail: breaks one rule of the peer at a time, in a copy of
the tree, and runs seeds until the first safety violation. Exits with 1 if a mutation survives."""

import argparse
import contextlib
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]

# Name: (crate, original text, replacement). The text must occur exactly once in the crate's src.
MUTATIONS = {
    "acknowledge_at_11": (
        "dorado-node",
        '"stored a fragment", STORE_QUORUM',
        '"stored a fragment", STORE_QUORUM - 1',
    ),
    "skip_fsync": ("dorado-storage", "files.sync_file(id, &*self.file)?;", ""),
    "skip_epoch_check": (
        "dorado-node",
        "piece.value.region.descriptor.epoch == range.epoch",
        "piece.value.region.descriptor.epoch >= range.epoch",
    ),
    # A page counts as covered as far as any one of its answers reaches.
    "skip_coverage_check": (
        "dorado-core",
        "merged.coverage.intersect(&page.coverage)",
        "page.coverage.clone()",
    ),
    "hide_missing_interval": (
        "dorado-node",
        "record_interval(&page.visited, page.missing)",
        "record_interval(&page.visited, Vec::new())",
    ),
    # In reads only. Writes, Paxos and Sync still require their roles.
    "unsynced_holder_answers": (
        "dorado-node",
        "self.check_role(minimum_role.max(Role::StandIn))?;\n"
        "        if self.role < self.restrict_role(minimum_role) {",
        "self.check_role(match minimum_role {"
        " Role::Synced => Role::Unsynced, role => role.max(Role::StandIn) })?;"
        " if minimum_role != Role::Synced && self.role < self.restrict_role(minimum_role) {",
    ),
    # If the answers differ, fewer than 10 of them have a fragment of the newest version.
    "fall_back_to_older_version": (
        "dorado-core",
        "best.1.get_rank().cmp(&head.1.get_rank())",
        "head.1.get_rank().cmp(&best.1.get_rank())",
    ),
    # A stored block is sent whole, although a newer row lies between its keys.
    "block_hides_newer_row": ("dorado-storage", "newer.iter().any(has_row)", "false"),
    "confirm_absent_fragment": (
        "dorado-node",
        "(&sent_earlier.collect::<Vec<_>>())?.is_empty()",
        "(&sent_earlier.take(0).collect::<Vec<_>>())?.is_empty()",
    ),
    "ignore_write_base": (
        "dorado-core",
        "current.is_some_and(|entry| entry.version == base)",
        "true",
    ),
    "ignore_base_of_absent_key": ("dorado-core", " && counter <= base.counter", ""),
    "ignore_if_match": (
        "dorado-core",
        "value_version == Some(version)",
        "value_version.is_some() || version.counter == 0",
    ),
    "propose_purged_version": ("dorado-core", "is_merged_value || !counters", "!self.entry.is_tombstone || !counters"),
    "skip_settled_counter_check": (
        "dorado-core",
        "mark.settled_counter < self.descriptor.counters.purged",
        "false",
    ),
    # A key counts as read once the furthest partition has passed it, and not the last.
    "emit_ahead_of_a_partition": (
        "dorado-core",
        "unread.reduce(|first, second| first.extend(&second))",
        "unread.reduce(|first, second| first.intersect(&second))",
    ),
    # After a salvage, in the peer and then in the store.
    "keep_mark_of_lost_rows": ("dorado-node", " region.discard_marks();", ""),
    "keep_regions_after_lost_batch": (
        "dorado-node",
        "if name.starts_with(REGION_RECORD_PREFIX) {\n            batch",
        "if false {\n            batch",
    ),
    "hide_lost_block": ("dorado-storage", "lost_intervals.extend(lost_block_intervals);", ""),
    "hide_table_without_index": ("dorado-storage", "if !has_index &&", "if false &&"),
    "hide_lost_batch": ("dorado-storage", "true => Some(Loss::Batches),", "true => None,"),
    "absent_while_loss_is_open": (
        "dorado-node",
        "descriptor.has_open_loss && !has_all_entries",
        "false",
    ),
    "hide_closed_loss": ("dorado-node", "self.record_deletions(page);", ""),
    "split_forgets_closed_loss": (
        "dorado-core",
        "loss.interval.overlaps(&interval)",
        "loss.interval.overlaps(&interval) && split_keys.is_empty()",
    ),
    # Only the epoch that closes a loss has it closed.
    "successor_reopens_loss": (
        "dorado-core",
        "epoch: current.epoch + 1, ..current.clone()",
        "epoch: current.epoch + 1, has_open_loss: current.get_generation() > 0, ..current.clone()",
    ),
    "accept_merge_in_one_instance": (
        "dorado-core",
        "for_each(|acceptor| acceptor.accepted =",
        "take(1).for_each(|acceptor| acceptor.accepted =",
    ),
    "restored_holder_stands_in": ("dorado-core", "if self.is_restored {", "if false {"),
    "any_number_of_restored_members": (
        "dorado-core",
        "max_restored_count: MAX_RESTORED_MEMBERS",
        "max_restored_count: PAXOS_QUORUM",
    ),
    "restore_flag_ends_with_its_epoch": (
        "dorado-core",
        "predecessors.iter().any(|(_, region)| region.is_restored)",
        "false",
    ),
    "overlook_copied_files": ("dorado-storage", "mark.is_copy(stamp, contents.len() > 2 * MARK_BYTES, anchor)", "false"),
    "overlook_truncated_log": (
        "dorado-storage",
        "Some(position) < self.marked_position",
        "false",
    ),
    "overlook_witnessed_position": (
        "dorado-node",
        "!history.lacks_position(rank, shown.position, shown.incarnation, end)",
        "true",
    ),
    "trust_stand_in_without_witnesses": ("dorado-core", "if answer_count < STORE_QUORUM", "if false"),
    "unnamed_restored_voter": ("dorado-core", "self.restored.contains(&incarnation)", "true"),
    "acknowledge_delete_at_9": (
        "dorado-node",
        "value.is_none() { STORE_QUORUM }",
        "value.is_none() { COMMIT_QUORUM }",
    ),
    "clients_use_repair_reserve": ("dorado-storage", "class <= SpaceClass::Repair", "true"),
    "sync_uses_commit_space": ("dorado-storage", "SpaceClass::Sync => 6", "SpaceClass::Sync => 5"),
    "deletions_use_metadata_space": ("dorado-storage", "Metadata => 1", "Metadata => 2"),
    "tombstone_counts_as_growth": ("dorado-storage", " && !is_deletion", ""),
    "compact_without_space": ("dorado-storage", "table.info.file_bytes > max_bytes", "false"),
    "never_exceed_allowance": ("dorado-storage", "space.are_deletions_blocked()", "false"),
    "ignore_urgent_garbage": ("dorado-storage", "(is_urgent || ", "(false || "),
    "exhausted_holder_keeps_slot": (
        "dorado-core",
        "(is_exhausted || frees_repair_space)",
        "frees_repair_space",
    ),
    "leave_without_repair_reserve": (
        "dorado-core",
        "fits_reserve && holder.is_leaving",
        "fits && holder.is_leaving",
    ),
    "repair_in_client_space": (
        "dorado-node",
        "else { SpaceClass::Repair }",
        "else { SpaceClass::Client }",
    ),
    "overwrite_counts_as_delivery": (
        "dorado-node",
        "|| job.task.state.lock().delivered_count",
        "|| (1 << 30) - self.count_missing(job).unwrap_or(0) as usize",
    ),
    "fetch_undecodable_values": (
        "dorado-core",
        "((SlotSet::ALL - unavailable) | earlier_indexes).len() >= DATA_FRAGMENT_COUNT",
        "true",
    ),
    "never_suspend": ("dorado-node", "self.observation != previous", "true"),
    "never_resume": ("dorado-node", "self.observation != previous", "previous.is_none()"),
    "repeat_refused_entries": ("dorado-node", "!spread.full.is_empty()", "false"),
    "repeat_refused_handoff": (
        "dorado-node",
        "ReceiverFull) => PassResult::StoreFull",
        "ReceiverFull) => PassResult::Failed",
    ),
    "refuse_whole_batch": ("dorado-node", "rows.len() < 2 ||", "true ||"),
    "hand_off_to_shared_disk": ("dorado-node", "may_delete = reports.is_healthy()", "may_delete = true"),
    "promoted_spare_keeps_entries": ("dorado-node", "if is_outdated ||", "if false ||"),
    "spare_drops_former_fragments": (
        "dorado-node",
        "let has_only_copies = self.region.has_only_copies;",
        "let has_only_copies = true;",
    ),
    "clients_take_spare_space": ("dorado-core", "CLIENT_FILL / (1.0 + spare_ratio)", "CLIENT_FILL"),
    "spare_keeps_its_space": ("dorado-node", "if excess_bytes == 0 &&", "if true ||"),
    "ignore_overrun": ("dorado-node", "self.coordinator.suspend_allowance();", ""),
    "ignore_spare_backlog": ("dorado-node", "= self.get_spare_ratio() > 0.0;", "= false;"),
    "repeat_garbage_pass": ("dorado-node", "pass.entry_digests.contains(&None)", "false"),
    "watch_missing_count": ("dorado-node", "summary.missing_digest", "summary.missing_count"),
    "count_unnamed_fragments": ("dorado-node", "*indexes & named_slots", "*indexes"),
    "ignore_stored_fragments": ("dorado-node", "if fragments.is_some() &&", "if false &&"),
    "restart_for_full_adoption": (
        "dorado-node",
        "Err(cause @ (StoreError::Full(_) | StoreError::ReadTimeout)) =>",
        "Err(cause @ (StoreError::Full(_) | StoreError::ReadTimeout)) if false =>",
    ),
    "keep_slots_without_repair_space": ("dorado-core", "|| frees_repair_space", ""),
    "supersede_across_conditional_write": (
        "dorado-core",
        " && self.conditional_counter < version.counter",
        "",
    ),
    "abandon_proposal_at_equal_counter": (
        "dorado-core",
        "if entry.ballot < last_ballot =>",
        "if entry.version.counter < version.counter && entry.ballot < last_ballot =>",
    ),
    "put_follows_tombstone_at_its_counter": (
        "dorado-core",
        "write_id.with_delete_mark(value.is_none())",
        "WriteId(write_id.0 | 1 << 63)",
    ),
    "delete_later_value_below_floor": ("dorado-core", "Some(current.ballot) > self.last_ballot", "false"),
    "read_overwritten_put_below_floor": (
        "dorado-core",
        "highest.version.counter > counters.floor",
        "!counters.is_sealed(highest.version)",
    ),
    "first_prepare_preempts": ("dorado-core", "!(is_reserved && may_decline)", "true"),
    "winner_overtakes_waiting_writers": ("dorado-core", "state.writer_count > 1", "false"),
    "accept_below_promise": ("dorado-core", "&& proposal.ballot >= promised", ""),
    "back_off_less_than_an_accept": ("dorado-core", "now + accept_time;", "now;"),
    "keep_undecodable_proposal": ("dorado-node", "undecodable_keys.push(set.key.clone());", ""),
    "ignore_complete_epochs": ("dorado-core", "*epoch > ballot.epoch", "*epoch < ballot.epoch"),
    "reopen_during_commit": ("dorado-node", "store.close().await;\n        }\n        result", "}result"),
    "declare_unconfirmed_gap": ("dorado-node", "if asked.is_empty() {", "if true {"),
    "trust_fastest_clock": ("dorado-core", "clocks.get(CLOCK_QUORUM - 1)", "clocks.first()"),
    "keep_expired_rows": ("dorado-node", "if is_expired {", "if false {"),
    "split_drops_cutoffs": ("dorado-core", "self.0.cutoffs.restrict(&interval)", "Cutoffs::default()"),
    "omit_expiry_from_scan": ("dorado-node", "= deletions.expired_before_s;", "= None;"),
    "accept_without_policy": ("dorado-node", "exchange_policies(answering_members)", "exchange_policies(Vec::new())"),
    "merge_beyond_policy": ("dorado-node", "if is_permitted(&Cutoffs::default()) {", "if true {"),
    "ignore_excessive_backlog": ("dorado-node", "Ok(is_backlog_excessive ||", "Ok(false ||"),
    "skip_announcement_of_cutoffs": ("dorado-node", "find_raised_cutoffs(own, &preferred)", "None"),
    "skip_policy_check_after_promises": ("dorado-node", "if proposal.decree == preferred", "if false"),
}

# Random seeds do not reach these rules, so the named test must fail instead.
# Name: (package, target, test).
SCENARIOS = "dorado-sim", "--test=scenarios"
STORE = "dorado-storage", "--test=store"
REGISTER_MODEL = "dorado-model", "--test=register"
TESTS = {
    "abandon_proposal_at_equal_counter": (*SCENARIOS, "sealed_put_takes_no_second_version"),
    "put_follows_tombstone_at_its_counter": (*SCENARIOS, "base_of_a_tombstone_ends"),
    "delete_later_value_below_floor": (*SCENARIOS, "base_above_the_floor_ends"),
    "read_overwritten_put_below_floor": (*REGISTER_MODEL, "base_ends_with_a_read"),
    "promoted_spare_keeps_entries": (*SCENARIOS, "spare_that_missed_a_purge"),
    "spare_drops_former_fragments": (*SCENARIOS, "former_holder_hands_off_a_fragment"),
    "clients_take_spare_space": (*SCENARIOS, "load_is_refused_only_when"),
    "spare_keeps_its_space": (*SCENARIOS, "network_without_spares_stores"),
    "ignore_overrun": (*SCENARIOS, "many_peers_write_a_burst"),
    "ignore_spare_backlog": (*SCENARIOS, "backlog_stays_bounded"),
    "unsynced_holder_answers": (*SCENARIOS, "former_holder_answers_no_read"),
    "skip_settled_counter_check": ("dorado-core", "--lib", "not_settled_before_a_purge"),
    "overlook_witnessed_position": (*SCENARIOS, "snapshots_are_recognized"),
    "trust_stand_in_without_witnesses": (*SCENARIOS, "snapshots_wait_for_three_to_five"),
    "unnamed_restored_voter": ("dorado-core", "--lib", "restored_holder_that_the_proposer"),
    "propose_purged_version": (*SCENARIOS, "writer_that_a_purge_overtakes"),
    "keep_mark_of_lost_rows": (*SCENARIOS, "holders_that_lost_entries_count_in_no_quorum"),
    "keep_regions_after_lost_batch": (*SCENARIOS, "rows_whose_region_a_salvage_has_lost"),
    "hide_lost_block": (*STORE, "bad_sector_in_any_file_is_salvaged"),
    "hide_table_without_index": (*STORE, "many_faults_at_once_leave_a_store"),
    "hide_lost_batch": (*STORE, "corrupt_byte_costs_only_its_block"),
    "absent_while_loss_is_open": (*SCENARIOS, "closed_range_purges_and_merges_again"),
    "hide_closed_loss": (*SCENARIOS, "closing_deletes_only_the_unavailable_keys"),
    "split_forgets_closed_loss": (*SCENARIOS, "closing_deletes_only_the_unavailable_keys"),
    "successor_reopens_loss": (*SCENARIOS, "closed_range_purges_and_merges_again"),
    "accept_merge_in_one_instance": (*SCENARIOS, "merge_that_a_quorum_accepted_is_decided"),
    "restored_holder_stands_in": (*SCENARIOS, "four_restored_holders_wait_for_a_sixth"),
    "any_number_of_restored_members": ("dorado-core", "--lib", "quorum_needs_six_holders"),
    "restore_flag_ends_with_its_epoch": (*SCENARIOS, "holders_whose_backups_predate_their_slots"),
    "overlook_copied_files": (*STORE, "backup_without_an_intact_mark_is_a_copy"),
    "overlook_truncated_log": (*STORE, "loss_of_the_last_frame_is_a_truncation"),
    "ignore_write_base": (*SCENARIOS, "late_commit_does_not_replace"),
    "acknowledge_delete_at_9": (*SCENARIOS, "delete_that_reaches_eleven_disks"),
    "clients_use_repair_reserve": (*SCENARIOS, "repairs_a_storm_in_its_reserve"),
    "sync_uses_commit_space": (*STORE, "storage_limit_refuses_fragments"),
    "deletions_use_metadata_space": (*STORE, "metadata_is_admitted_after_deletions"),
    "tombstone_counts_as_growth": (*STORE, "tombstones_free_space"),
    "compact_without_space": (*STORE, "deleted_under_any_lowered_limit"),
    "never_exceed_allowance": (*STORE, "under_a_limit_just_above_its_size"),
    "ignore_urgent_garbage": (*STORE, "tombstones_are_admitted_although"),
    "exhausted_holder_keeps_slot": ("dorado-core", "--test=properties", "uses_the_repair_reserve"),
    "leave_without_repair_reserve": (*SCENARIOS, "peer_leaves_a_full_network"),
    "repair_in_client_space": (*SCENARIOS, "repairs_a_storm_in_its_reserve"),
    "overwrite_counts_as_delivery": (*SCENARIOS, "shared_repair_ends"),
    "fetch_undecodable_values": (*SCENARIOS, "unrecoverable_values_are_not_fetched"),
    "never_suspend": (*SCENARIOS, "unrecoverable_values_are_not_fetched"),
    "never_resume": (*SCENARIOS, "unrecoverable_values_are_not_fetched"),
    "repeat_refused_entries": (*SCENARIOS, "entries_are_not_sent_to_a_full_holder"),
    "repeat_refused_handoff": (*SCENARIOS, "handoff_to_a_full_holder"),
    "refuse_whole_batch": (*SCENARIOS, "batch_of_deletes_may_be_larger"),
    "hand_off_to_shared_disk": (*SCENARIOS, "former_holder_keeps_its_fragment"),
    "repeat_garbage_pass": (*SCENARIOS, "garbage_collection_is_idle"),
    "watch_missing_count": (*SCENARIOS, "suspended_repair_resumes"),
    "count_unnamed_fragments": (*SCENARIOS, "fragment_of_a_dead_slot"),
    "ignore_stored_fragments": (*SCENARIOS, "each_fit_in_one_chunk"),
    "restart_for_full_adoption": (*SCENARIOS, "without_space_for_a_descriptor"),
    "keep_slots_without_repair_space": ("dorado-core", "--test=properties", "complete_slot_moves"),
    "supersede_across_conditional_write": (*SCENARIOS, "delete_that_overlaps_many_conditional"),
    "first_prepare_preempts": (*SCENARIOS, "puts_of_one_key_through_many_peers"),
    "winner_overtakes_waiting_writers": (*SCENARIOS, "conditional_writers_at_unequal_distances"),
    "accept_below_promise": (*SCENARIOS, "while_a_higher_ballot_may_commit"),
    "back_off_less_than_an_accept": (*SCENARIOS, "while_a_higher_ballot_may_commit"),
    "keep_undecodable_proposal": (*SCENARIOS, "preempted_write_stays_dropped"),
    "ignore_complete_epochs": (*SCENARIOS, "drop_the_first_write_of_a_key"),
    "reopen_during_commit": (*SCENARIOS, "commit_of_a_failed_reopening"),
    "declare_unconfirmed_gap": (*SCENARIOS, "covers_no_other_range"),
    "trust_fastest_clock": (*SCENARIOS, "eight_fast_clocks"),
    "keep_expired_rows": (*SCENARIOS, "old_reading_leaves_holders"),
    "split_drops_cutoffs": (*SCENARIOS, "steady_writes_keep_the_rows"),
    "omit_expiry_from_scan": (*SCENARIOS, "old_reading_leaves_holders"),
    "accept_without_policy": (*SCENARIOS, "acceptance_applies_a_policy"),
    "merge_beyond_policy": (*SCENARIOS, "merge_of_partitions_expires_no"),
    "ignore_excessive_backlog": (*SCENARIOS, "backlog_stays_bounded_while_writers_stay"),
    "skip_announcement_of_cutoffs": (*SCENARIOS, "rise_that_only_two_holders_have_accepted"),
    "skip_policy_check_after_promises": (*SCENARIOS, "rise_whose_prepare_is_delayed"),
}

# The model check must find what the simulator finds.
for name, test in {
    "abandon_proposal_at_equal_counter": "two_puts_share_a_counter",
    "put_follows_tombstone_at_its_counter": "base_ends_with_a_put_between",
    "delete_later_value_below_floor": "base_ends_with_a_put_and_a_delete",
}.items():
    MUTATIONS[f"model_{name}"] = MUTATIONS[name]
    TESTS[f"model_{name}"] = (*REGISTER_MODEL, test)


def find_source_file(tree: Path, name: str) -> Path:
    """Returns the file that mutation `name` changes. Exits unless its text occurs exactly once."""
    crate, original, _ = MUTATIONS[name]
    sources = (tree / "crates" / crate / "src").rglob("*.rs")
    matches = [path for path in sources for _ in range(path.read_text().count(original))]
    if len(matches) != 1:
        sys.exit(f"{name}: expected 1 occurrence of {original!r} in {crate}, found {len(matches)}")
    return matches[0]


def check_test_exists(name: str) -> None:
    """Exits unless the package of the test for mutation `name` has a function that its name selects."""
    package, _, test = TESTS[name]
    sources = (REPOSITORY / "crates" / package).rglob("*.rs")
    if not any(re.search(rf"fn \w*{test}", path.read_text()) for path in sources):
        sys.exit(f"{name}: no test of {package} has {test!r} in its name")


def run_cargo(
    tree: Path, subcommand: str, *arguments: str, **options: Any
) -> subprocess.CompletedProcess[str]:
    # Link-time optimization would take longer than the seeds.
    environment = os.environ | {
        "CARGO_TARGET_DIR": str(tree / "target"),
        "CARGO_PROFILE_SIM_LTO": "off",
        "RUSTFLAGS": "--cap-lints allow",
    }
    command = ["cargo", subcommand, "-q", "--profile", "sim", *arguments]
    return subprocess.run(command, cwd=tree, env=environment, **options)


def build_simulator(tree: Path, name: str, thread_count: int) -> Path:
    """Builds the simulator from `tree` as it is now, and returns a copy of it called `name`."""
    run_cargo(tree, "build", "-p", "dorado-sim", f"-j{thread_count}", check=True)
    return Path(shutil.copy(tree / "target/sim/dorado-sim", tree / name))


@contextlib.contextmanager
def apply_mutation(tree: Path, name: str) -> Iterator[None]:
    _, original, replacement = MUTATIONS[name]
    path = find_source_file(tree, name)
    source = path.read_text()
    path.write_text(source.replace(original, replacement))
    yield
    path.write_text(source)


def find_failed_test(tree: Path, name: str, thread_count: int) -> tuple[str, str] | None:
    """Returns the kind and the name of the test for mutation `name` if it fails, or None."""
    package, target, test = TESTS[name]
    arguments = "-p", package, target, f"-j{thread_count}", test
    result = run_cargo(tree, "test", *arguments, capture_output=True, text=True)
    if "test result:" not in result.stdout:
        sys.exit(f"{name}: the test did not run: {result.stderr}")
    return ("FailedTest", test) if result.returncode else None


def find_violation(simulator: Path, *options: str) -> tuple[str, str] | None:
    """Returns the kind and the seed of the first safety violation, or None."""
    command = [str(simulator), "run", "--stop-on-unsafe", *options]
    result = subprocess.run(command, capture_output=True, text=True)
    if "trace hash" not in result.stdout:
        sys.exit(f"{simulator} exited with {result.returncode}: {result.stderr}")
    violation = re.search(r"first safety violation: (\w+) in seed (\d+)", result.stdout)
    return (violation[1], violation[2]) if violation else None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"default: all of {', '.join(MUTATIONS)}")
    parser.add_argument("--seeds", default="0..500", help="default: %(default)s")
    parser.add_argument("--threads", type=int, default=os.cpu_count())
    parser.add_argument("--check", action="store_true", help="only check that each one applies")
    arguments = parser.parse_args()
    names = arguments.names or list(MUTATIONS)
    for name in names:
        if name not in MUTATIONS:
            parser.error(f"unknown mutation {name!r}, expected one of {', '.join(MUTATIONS)}")
        find_source_file(REPOSITORY, name)
        if name in TESTS:
            check_test_exists(name)
    if arguments.check:
        return 0
    has_survivor = False
    with tempfile.TemporaryDirectory(prefix="dorado-mutations-") as directory:
        tree = Path(directory)
        shutil.copytree(REPOSITORY / "crates", tree / "crates")
        for manifest in ["Cargo.toml", "Cargo.lock"]:
            shutil.copy(REPOSITORY / manifest, tree)
        original = build_simulator(tree, "original", arguments.threads)
        for name in names:
            if name in TESTS and find_failed_test(tree, name, arguments.threads):
                sys.exit(f"{name}: its test fails without any mutation")
        options = [f"--seeds={arguments.seeds}", f"--threads={arguments.threads}"]
        print(f"{'mutation':40}{'violation':20}first seed, or test", flush=True)
        for name in names:
            with apply_mutation(tree, name):
                if name in TESTS:
                    violation = find_failed_test(tree, name, arguments.threads)
                else:
                    mutant = build_simulator(tree, name, arguments.threads)
                    violation = find_violation(mutant, *options)
            kind, seed = violation or ("SURVIVED", arguments.seeds)
            if violation and name not in TESTS and find_violation(original, f"--seed={seed}"):
                sys.exit(f"seed {seed} has a safety violation without any mutation")
            has_survivor |= violation is None
            print(f"{name:40}{kind:20}{seed}", flush=True)
    return int(has_survivor)


if __name__ == "__main__":
    sys.exit(main())
