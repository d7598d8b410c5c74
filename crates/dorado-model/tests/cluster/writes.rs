//! Writes and reads with changes of holders, restarts and old disks.

use super::*;

#[test]
fn concurrent_writes_and_a_read() {
    let configuration = Configuration { script: &[Put(0), Put(0), Get(0)], ..FRAGMENTS };
    assert_safe(configuration, &["write acknowledged", "read committed its version"]);
    assert_mutations_violate(configuration, &[NoWriteBack, ReleaseWithoutEntry], LINEARIZABLE);
    assert_mutations_violate(configuration, &[OneRoundWrite], DECODABLE);
    for (quorums, property) in [
        (Quorums { store: 1, ..THREE_SLOTS }, DECODABLE),
        (Quorums { commit: 1, ..THREE_SLOTS }, LINEARIZABLE),
        (Quorums { read: 1, ..THREE_SLOTS }, LINEARIZABLE),
    ] {
        assert_violated(Configuration { quorums, ..configuration }, property);
    }
}

#[test]
fn write_retry_after_an_overwrite() {
    let script = &[Put(0), Get(0), Decide(0, Renew), Publish, Put(0)];
    let configuration = Configuration { script, ..BASE };
    assert_safe(configuration, &["write retried with its version"]);
    assert_mutations_violate(configuration, &[NewVersionOnRetry], LINEARIZABLE);
}

#[test]
fn holder_leaves_and_returns() {
    let configuration = Configuration { script: &[Put(0), REPLACE, RETURN], ..BASE };
    assert_safe(configuration, &["sync finished", "write acknowledged"]);
    assert_mutations_violate(configuration, &[NoFence, MarkIgnoresEntryEpoch], LINEARIZABLE);
    let quorums = Quorums { sync: 1, ..THREE_SLOTS };
    assert_violated(Configuration { quorums, ..configuration }, LINEARIZABLE);
}

#[test]
fn read_spans_a_change_of_holders() {
    let script = &[REPLACE, Put(0), AwaitOperations, Get(0)];
    let configuration = Configuration { script, ..BASE };
    assert_safe(configuration, &["complete read"]);
    assert_mutations_violate(configuration, &[MixEpochs], LINEARIZABLE);
}

#[test]
fn every_holder_restarts_and_one_restarts_again() {
    let script = &[
        Put(0),
        AwaitOperations,
        Restart(0),
        Restart(1),
        Restart(2),
        Decide(0, Reenter),
        Publish,
        Restart(0),
        Decide(0, Reenter),
        Publish,
    ];
    assert_safe(Configuration { script, ..BASE }, &["stand-in as a source", "sync finished"]);
}

#[test]
fn stand_in_with_an_old_disk() {
    let script = &[Put(0), TakeSnapshot(0), RestoreSnapshot(0), Restart(1), Decide(0, Reenter)];
    let configuration = Configuration { quorums: FOUR_SLOTS, script, ..BASE };
    assert_safe(configuration, &["stand-in as a source", "sync finished"]);
    let script = &[Put(0), RestoreInitialDisk(0), RestoreInitialDisk(1), Decide(0, Reenter)];
    assert_violated(Configuration { script, ..configuration }, LINEARIZABLE);
}

#[test]
fn restored_holders_catch_up_or_leave_the_range_without_a_quorum() {
    let script =
        &[Put(0), RestoreInitialFiles(0), RestoreInitialFiles(1), Decide(0, Reenter), Publish];
    let configuration = Configuration { quorums: FOUR_SLOTS, script, ..BASE };
    assert_safe(configuration, &["restored holder in a Sync quorum", "sync finished"]);
    assert_mutations_violate(configuration, &[NoRestoredLimit, IgnoreRestoreFlag], LINEARIZABLE);

    let script = &[
        Put(0),
        RestoreInitialFiles(0),
        RestoreInitialFiles(1),
        Decide(0, Reenter),
        RestoreInitialFiles(2),
    ];
    assert_safe(Configuration { script, ..configuration }, &["sync finished"]);
}

#[test]
fn old_disks_never_answer_clients() {
    let script = &[Put(0), RestoreInitialDisk(0), RestoreInitialDisk(1), Get(0)];
    let configuration = Configuration { quorums: FOUR_SLOTS, script, ..BASE };
    assert_safe(configuration, &["write acknowledged"]);
    assert_mutations_violate(configuration, &[StandInServesClients], LINEARIZABLE);
}

#[test]
fn former_holder_forgets_its_region() {
    let maintenance = &[(0, Leave)];
    let configuration = Configuration { script: &[Put(0), REPLACE], maintenance, ..BASE };
    assert_safe(configuration, &["region forgotten"]);
    assert_mutations_violate(configuration, &[IgnoreRemovedEpoch], LINEARIZABLE);
}

#[test]
fn replacement_with_an_old_disk() {
    let script = &[Put(0), TakeSnapshot(1), REPLACE, RestoreSnapshot(1), Decide(0, Reenter)];
    assert_safe(Configuration { quorums: FOUR_SLOTS, script, ..BASE }, &["stand-in as a source"]);
}
