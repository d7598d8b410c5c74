//! Checks how descriptors are decided, and that breaking a rule gives a counterexample.

use dorado_model::{
    decision::{
        Bounds, DecisionModel, Declaration, Mutation, NO_FALSE_SPLIT, NO_FORK, NO_ORPHANED_KEYS,
    },
    search::check_model,
};

/// One range. Two quorums share 2 holders, so 1 may have an old disk.
const PAXOS: Bounds = Bounds {
    holder_count: 4,
    quorum: 3,
    proposer_count: 2,
    old_disk_count: 1,
    detects_restores: false,
    boundaries: &[],
    split_keys: &["m"],
    initial_depth: 0,
    max_depth: 0,
    declaration: None,
    properties: &[NO_FORK, NO_ORPHANED_KEYS],
    mutation: None,
};
const MERGE: Bounds = Bounds { boundaries: &["m"], split_keys: &["f", "m", "t"], ..PAXOS };
const THREE_PROPOSERS: Bounds = Bounds {
    holder_count: 3,
    quorum: 2,
    proposer_count: 3,
    old_disk_count: 0,
    split_keys: &["m"],
    ..MERGE
};
const SIBLINGS: Bounds = Bounds { initial_depth: 1, max_depth: 2, ..PAXOS };
const DECLARED_LOSS: Bounds = Bounds {
    declaration: Some(Declaration::AdjacentRanges),
    old_disk_count: 0,
    split_keys: &["m"],
    ..MERGE
};
const PARTIAL_DECLARATION: Bounds =
    Bounds { declaration: Some(Declaration::OneRange), properties: &[NO_FORK], ..DECLARED_LOSS };

fn assert_safe(bounds: Bounds, expected_witnesses: &[&str]) {
    let report = check_model(DecisionModel::new(bounds));
    println!("{report}");
    assert!(report.counterexample.is_none(), "{report}");
    for witness in expected_witnesses {
        assert!(report.witnesses.contains(witness), "{witness:?} was not reached: {report}");
    }
}

fn assert_violated(bounds: Bounds, property: &'static [&'static str; 1]) {
    let report = check_model(DecisionModel::new(Bounds { properties: property, ..bounds }));
    println!("{report}");
    assert!(report.counterexample.is_some(), "{property:?} was not violated: {report}");
}

#[test]
fn competing_proposers_agree_with_an_old_disk() {
    assert_safe(PAXOS, &["decree decided twice", "decision with an old disk", "partial region"]);
}

#[test]
fn merge_agrees_with_proposals_and_splits_in_either_instance() {
    assert_safe(MERGE, &["merge decided twice", "split decided", "proposal abandoned"]);
}

#[test]
fn merge_agrees_with_a_later_split_of_its_result() {
    assert_safe(THREE_PROPOSERS, &["merge decided twice", "successor's successor decided"]);
}

#[test]
fn merge_agrees_with_a_merge_on_the_other_side() {
    assert_safe(Bounds { boundaries: &["f", "m"], split_keys: &[], ..MERGE }, &["merge decided"]);
}

#[test]
fn declared_loss_of_a_range_without_a_merge_is_safe() {
    assert_safe(
        Bounds { boundaries: &[], split_keys: &["m"], ..DECLARED_LOSS },
        &["split decided"],
    );
}

#[test]
fn smaller_quorum_forks() {
    assert_violated(Bounds { quorum: 2, old_disk_count: 0, ..PAXOS }, &[NO_FORK]);
}

#[test]
fn old_disks_beyond_the_budget_fork() {
    assert_violated(Bounds { old_disk_count: 2, ..PAXOS }, &[NO_FORK]);
}

#[test]
fn competing_proposers_agree_with_restored_disks_beyond_that_budget() {
    let bounds = Bounds { old_disk_count: 2, detects_restores: true, ..PAXOS };
    assert_safe(bounds.clone(), &["decree decided twice", "vote of a restored holder"]);
    for mutation in [Mutation::NoRestoredLimit, Mutation::UnnamedRestoredVoter] {
        assert_violated(Bounds { mutation: Some(mutation), ..bounds.clone() }, &[NO_FORK]);
    }
}

#[test]
fn split_that_is_read_from_the_votes_is_the_decided_one() {
    let bounds = Bounds { properties: &[NO_FALSE_SPLIT], ..PAXOS };
    for detects_restores in [false, true] {
        let witnesses = ["split read from the votes", "decision with an old disk"];
        assert_safe(Bounds { detects_restores, ..bounds }, &witnesses);
    }
    let merges = Bounds {
        holder_count: 3,
        quorum: 2,
        old_disk_count: 0,
        boundaries: &["m"],
        split_keys: &["f"],
        ..bounds
    };
    assert_safe(merges, &["split read from the votes", "merge decided"]);
    for mutation in [Mutation::ReadUndecidedVotes, Mutation::ReadTooFewVotes] {
        let bounds = Bounds { mutation: Some(mutation), old_disk_count: 0, ..bounds };
        assert_violated(bounds, &[NO_FALSE_SPLIT]);
    }
}

#[test]
fn each_mutation_forks() {
    use Mutation::*;
    for mutation in [IgnoreAccepted, IgnoreMerge, AcceptMergeInOneInstance, ReuseBallot] {
        assert_violated(
            Bounds { mutation: Some(mutation), old_disk_count: 0, ..MERGE },
            &[NO_FORK],
        );
    }
}

#[test]
fn declared_loss_of_adjacent_ranges_neither_forks_nor_orphans_a_merge() {
    assert_safe(DECLARED_LOSS, &["merge decided twice"]);
}

#[test]
fn declared_loss_of_one_merge_parent_does_not_fork_the_other() {
    assert_safe(PARTIAL_DECLARATION, &["merge decided twice", "partial region"]);
}

#[test]
fn reporting_a_declared_partner_as_superseded_forks() {
    let mutation = Some(Mutation::ReportDeclaredPartnerAsSuperseded);
    assert_violated(Bounds { mutation, ..PARTIAL_DECLARATION }, &[NO_FORK]);
}

/// The rest of the merged range is refused until an operator accepts a restore of it.
#[test]
fn declared_loss_of_one_merge_parent_orphans_the_other() {
    assert_violated(PARTIAL_DECLARATION, &[NO_ORPHANED_KEYS]);
}

#[test]
fn merge_of_siblings_agrees_with_splits_by_key_and_by_hash() {
    let bounds = Bounds { old_disk_count: 0, ..SIBLINGS };
    assert_safe(bounds.clone(), &["partitions merged", "partitioned", "merge decided twice"]);
    for mutation in [Mutation::IgnoreMerge, Mutation::AcceptMergeInOneInstance] {
        assert_violated(Bounds { mutation: Some(mutation), ..bounds.clone() }, &[NO_FORK]);
    }
}

/// Each of the four ranges can merge by key and by hash, but only with one neighbour at a time.
#[test]
fn merge_by_hash_agrees_with_a_merge_by_key() {
    let bounds =
        Bounds { boundaries: &["m"], split_keys: &[], max_depth: 1, old_disk_count: 0, ..SIBLINGS };
    assert_safe(bounds, &["partitions merged", "proposal abandoned"]);
}

#[test]
fn declared_loss_of_one_sibling_does_not_fork_the_other() {
    let bounds =
        Bounds { boundaries: &[], split_keys: &[], initial_depth: 1, ..PARTIAL_DECLARATION };
    assert_safe(bounds, &["partitions merged", "partial region"]);
}

#[test]
#[ignore = "slow"]
fn competing_proposers_agree_with_four_restored_disks() {
    let bounds = Bounds { old_disk_count: 4, detects_restores: true, ..PAXOS };
    assert_safe(bounds, &["decree decided twice", "vote of a restored holder"]);
}

#[test]
#[ignore = "slow"]
fn merge_of_siblings_agrees_with_an_old_disk() {
    assert_safe(SIBLINGS, &["partitions merged", "decision with an old disk"]);
}
