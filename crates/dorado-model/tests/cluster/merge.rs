//! Synced marks across a merge.

use super::*;

const PURGE_RIGHT: Event = Decide(1, Purge);

#[test]
fn write_across_a_merge_with_different_entry_epochs() {
    let script = &[
        Decide(0, Split(1)),
        Publish,
        Decide(1, Replace(SPARE_PEER)),
        Decide(1, Replace(0)),
        Decide(1, RecordSynced),
        Publish,
        PURGE_RIGHT,
        PURGE_RIGHT,
        PURGE_RIGHT,
        PURGE,
        PURGE,
        PURGE,
        Publish,
        Put(1),
        Decide(1, Merge),
    ];
    let configuration = Configuration { script, maintenance: &[(2, Settle)], ..BASE };
    assert_safe(configuration, &["sync finished", "write retried with its version"]);
}

#[test]
fn old_disk_from_before_a_split_and_a_merge() {
    let script =
        &[Decide(0, Split(1)), Put(1), Decide(1, Merge), RestoreInitialDisk(0), Decide(0, Reenter)];
    let configuration = Configuration { quorums: FOUR_SLOTS, script, ..BASE };
    assert_safe(configuration, &["sync finished", "stand-in as a source"]);
}

#[test]
fn settled_counters_across_a_merge() {
    let script = &[
        Decide(0, Split(1)),
        Publish,
        Delete(0),
        AwaitOperations,
        PURGE,
        PURGE,
        PURGE,
        Publish,
        TakeSnapshot(0),
        Delete(1),
        AwaitOperations,
        PURGE_RIGHT,
        PURGE_RIGHT,
        PURGE_RIGHT,
        Publish,
        Decide(1, Merge),
        RestoreSnapshot(0),
        Decide(0, Reenter),
    ];
    let configuration = Configuration {
        quorums: FOUR_SLOTS,
        script,
        maintenance: &[(1, Settle)],
        initial_key_count: 2,
        ..BASE
    };
    assert_safe(configuration, &["sync finished"]);
    assert_mutations_violate(configuration, &[MergeKeepsFirstMark], LINEARIZABLE);
}

/// Returns a configuration in which only the restored disk has the entry of a crashed writer, whose
/// fragments have been removed. `purge_steps` happen before the merge.
fn configure_earlier_stay(purge_steps: &[Event]) -> Configuration {
    let crash = [Decide(0, Split(1)), Publish, Put(1), CrashClients, TakeSnapshot(0)];
    let changes = [Replace(SPARE_PEER), Replace(0), RecordSynced].map(|change| Decide(1, change));
    let decisions = changes.iter().chain(purge_steps).chain(&[Decide(1, Merge)]);
    let published = decisions.flat_map(|decision| [*decision, Publish]);
    let script = crash.into_iter().chain(published).chain([RestoreSnapshot(0), Decide(0, Reenter)]);
    Configuration {
        quorums: Quorums { store: 3, durable_fragment_count: 3, ..THREE_SLOTS },
        script: script.collect::<Vec<_>>().leak(),
        maintenance: &[(1, Garbage), (1, Settle)],
        ..FRAGMENTS
    }
}

#[test]
fn merge_waits_for_a_purge_after_a_holder_returns() {
    let configuration = configure_earlier_stay(&[]);
    let report = check_model(ClusterModel::new(configuration));
    println!("{report}");
    assert!(report.counterexample.is_none(), "{report}");
    assert!(!report.witnesses.contains(SCRIPT_FINISHED), "the ranges merged without a purge");
    assert_mutations_violate(configuration, &[MergeWithoutPurge], DECODABLE);
}

#[test]
#[ignore = "slow"]
fn old_disk_from_an_earlier_stay_after_a_purge_and_a_merge() {
    let purge_steps = [PURGE_RIGHT, PURGE_RIGHT, PURGE_RIGHT, PURGE, PURGE, PURGE];
    assert_safe(configure_earlier_stay(&purge_steps), &["pending fragment removed"]);
}
