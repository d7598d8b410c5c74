//! Handoff and the removal of pending fragments.

use super::*;

#[test]
fn handoff_in_both_directions() {
    let script = &[Put(0), AwaitOperations, REPLACE, Decide(0, Delist), RETURN];
    let maintenance = &[(0, Handoff), (SPARE_PEER, Handoff)];
    let configuration = Configuration { script, maintenance, ..FRAGMENTS };
    assert_safe(configuration, &["fragment handed off", "offer by a delisted peer"]);
    assert_mutations_violate(configuration, &[DeleteWithoutFence, DeleteWhenDelisted], DECODABLE);
}

#[test]
fn handoff_of_one_child_keeps_the_remainder() {
    let script = &[Decide(0, Split(1)), REPLACE];
    let maintenance = &[(0, Handoff), (0, Leave)];
    let configuration = Configuration {
        quorums: Quorums { durable_fragment_count: 3, ..THREE_SLOTS },
        script,
        maintenance,
        initial_key_count: 2,
        ..FRAGMENTS
    };
    assert_safe(configuration, &["fragment handed off", "region forgotten"]);
    assert_mutations_violate(configuration, &[LeaveDeletesRemainder], DECODABLE);
}

#[test]
fn pending_removal_against_a_slow_writer() {
    let configuration = Configuration {
        script: &[Put(0), Decide(0, Renew)],
        maintenance: &[(0, Garbage)],
        initial_key_count: 1,
        ..FRAGMENTS
    };
    assert_safe(configuration, &["pending fragment removed", "write retried with its version"]);
    assert_mutations_violate(
        configuration,
        &[RemoveWithoutEpochCheck, RemoveWithoutAllAnswers],
        DECODABLE,
    );
}

#[test]
fn pending_removal_against_a_former_holder() {
    let script = &[Put(0), CrashClients, REPLACE, Decide(0, RecordSynced), RETURN];
    let configuration = Configuration { script, maintenance: &[(1, Garbage)], ..FRAGMENTS };
    assert_safe(configuration, &["pending fragment removed"]);
    assert_mutations_violate(configuration, &[SyncKeepsEntries], DECODABLE);
}

#[test]
fn pending_removal_against_an_old_disk() {
    let script = &[
        Put(0),
        CrashClients,
        TakeSnapshot(0),
        REPLACE,
        Decide(0, RecordSynced),
        RETURN,
        Decide(0, RecordSynced),
        RestoreSnapshot(0),
        Decide(0, Reenter),
    ];
    let configuration = Configuration { script, maintenance: &[(1, Garbage)], ..FRAGMENTS };
    assert_safe(configuration, &["pending fragment removed"]);
}

#[test]
fn pending_removal_waits_until_holders_are_recorded() {
    let script = &[
        Put(0),
        CrashClients,
        TakeSnapshot(0),
        RestoreInitialDisk(0),
        Decide(0, Reenter),
        Publish,
        Decide(0, Renew),
        Publish,
        RestoreSnapshot(0),
        Decide(0, Reenter),
    ];
    let configuration =
        Configuration { quorums: FOUR_SLOTS, script, maintenance: &[(1, Garbage)], ..FRAGMENTS };
    assert_safe(configuration, &["pending fragment removed"]);
    assert_mutations_violate(configuration, &[RemoveBeforeRecorded], DECODABLE);
}

/// A reader spreads the entry of a crashed writer from a holder that then replaces it with a
/// tombstone, so no inspection shows that entry. The read quorum is small enough to miss both that
/// holder and the collector, which commits the tombstone too.
#[test]
fn pending_removal_waits_until_the_highest_entry_is_committed() {
    let configuration = Configuration {
        quorums: Quorums { store: 3, read: 1, commit: 3, durable_fragment_count: 3, ..THREE_SLOTS },
        script: &[Put(0), CrashClients, Decide(0, Renew), Publish, Get(0), CrashClients, Delete(0)],
        maintenance: &[(1, Garbage)],
        ..FRAGMENTS
    };
    assert_safe(configuration, &["removal after a second inspection"]);
    assert_mutations_violate(configuration, &[RemoveBeforeHighestCommitted], DECODABLE);
}
