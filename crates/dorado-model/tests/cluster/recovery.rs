//! The loss of a holder while others run Sync.

use super::*;

const FOUR_SLOT_BASE: Configuration = Configuration { quorums: FOUR_SLOTS, ..BASE };

#[test]
fn holder_is_lost_during_a_replacement() {
    let script = &[Put(0), REPLACE, Lose(1), Recover];
    let configuration = Configuration { script, maintenance: &[(0, Leave)], ..FOUR_SLOT_BASE };
    assert_safe(configuration, &["predecessor as a source", "region forgotten"]);
    assert_mutations_violate(configuration, &[NoPredecessor, PredecessorLeaves], RECOVERABLE);
}

#[test]
fn new_holder_restarts_before_its_sync_and_another_is_lost() {
    let script = &[Put(0), REPLACE, Restart(SPARE_PEER), Restart(0), Restart(2), Lose(1), Recover];
    let configuration = Configuration { script, ..FOUR_SLOT_BASE };
    assert_safe(configuration, &["predecessor as a source"]);
    assert_mutations_violate(configuration, &[NoPredecessor, NoJoiningVote], RECOVERABLE);
}

/// The read quorum is the smallest that meets every commit quorum, so it shows each omission of a Sync.
#[test]
fn predecessor_and_an_old_disk_in_one_sync_quorum() {
    let script = &[Put(0), REPLACE, RestoreInitialDisk(1), Decide(0, Reenter)];
    let configuration =
        Configuration { quorums: Quorums { read: 2, ..FOUR_SLOTS }, script, ..BASE };
    assert_safe(configuration, &["predecessor as a source", "stand-in as a source"]);
    let mutations = [IgnorePredecessorEntries, PredecessorOfSyncedHolder];
    assert_mutations_violate(configuration, &mutations, LINEARIZABLE);
}

#[test]
fn moves_are_confirmed_during_sync() {
    let script = &[
        Put(0),
        MoveFiles(0),
        MoveFiles(1),
        Decide(0, Reenter),
        ConfirmMove(0),
        ConfirmMove(1),
        Recover,
        Decide(0, Reenter),
        Publish,
    ];
    assert_safe(Configuration { script, ..FOUR_SLOT_BASE }, &["sync interrupted"]);
}

#[test]
fn holder_is_lost_while_moved_ones_run_sync() {
    let script = &[
        Put(0),
        MoveFiles(0),
        MoveFiles(1),
        Decide(0, Reenter),
        Lose(2),
        ConfirmMove(0),
        ConfirmMove(1),
        Recover,
        Decide(0, Reenter),
        Publish,
    ];
    let configuration = Configuration { script, ..FOUR_SLOT_BASE };
    assert_safe(configuration, &["sync interrupted"]);
    assert_mutations_violate(configuration, &[SyncDiscardsFirst], RECOVERABLE);
}

#[test]
fn demoted_holder_still_stands_in() {
    let script = &[Put(0), Decide(0, Demote), MoveFiles(2), Lose(1), Recover, Decide(0, Reenter)];
    assert_safe(Configuration { script, ..FOUR_SLOT_BASE }, &["stand-in as a source"]);
}
