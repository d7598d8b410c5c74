//! How many cloned holders let both sides of a network partition decide the successor of one descriptor.
//!
//! It enumerates every distribution of the 14 holders over the sides. A holder on both sides is cloned, and
//! at most one of its processes has kept running. The holders are each other's only witnesses.

#![cfg(test)]

use dorado_core::{
    quorum::SLOT_COUNT,
    region::Role::{self, StandIn, Synced},
    restore::{QuorumRule, discount_role},
};

/// The role of one holder on each side, or `None` where it is absent.
type Placement = [Option<Role>; 2];

/// Every clone is on the second side.
const ONE_SIDED_PLACEMENTS: [Placement; 6] = [
    [None, None],
    [Some(Synced), None],
    [None, Some(Synced)],
    [None, Some(StandIn)],
    [Some(StandIn), None],
    [Some(Synced), Some(StandIn)],
];
const OTHER_PLACEMENTS: [Placement; 2] = [[Some(StandIn), Some(Synced)], [Some(StandIn); 2]];

/// Returns the fewest clones in a fork, over all ways to add `placements` to `holders`.
fn find_min_clone_count(
    holders: &mut Vec<Placement>,
    placements: &[Placement],
    has_quorum: fn(&[Role]) -> bool,
) -> Option<usize> {
    if holders.len() == SLOT_COUNT {
        let list_roles = |side: usize| Vec::from_iter(holders.iter().flat_map(|roles| roles[side]));
        let clone_count = holders.iter().filter(|roles| !roles.contains(&None)).count();
        return (has_quorum(&list_roles(0)) && has_quorum(&list_roles(1))).then_some(clone_count);
    }
    let counts = (0..placements.len()).filter_map(|index| {
        holders.push(placements[index]);
        let count = find_min_clone_count(holders, &placements[index..], has_quorum);
        holders.pop();
        count
    });
    counts.min()
}

/// Returns the fewest clones in a fork if all are on one side, and otherwise.
fn check_rule(has_quorum: fn(&[Role]) -> bool) -> [Option<usize>; 2] {
    let all_placements = [&ONE_SIDED_PLACEMENTS[..], &OTHER_PLACEMENTS].concat();
    [&ONE_SIDED_PLACEMENTS[..], &all_placements]
        .map(|placements| find_min_clone_count(&mut Vec::new(), placements, has_quorum))
}

fn discount_roles(roles: &[Role]) -> impl Iterator<Item = Role> {
    roles.iter().map(|role| discount_role(*role, roles.len()))
}

#[test]
fn four_clones_fork_a_range_without_the_discount() {
    let counts = check_rule(|roles| QuorumRule::DEFAULT.is_met(roles.iter().copied()));
    assert_eq!(counts, [Some(4), Some(4)]);
}

#[test]
fn discount_requires_seven_clones_unless_both_sides_have_some() {
    let counts = check_rule(|roles| QuorumRule::DEFAULT.is_met(discount_roles(roles)));
    assert_eq!(counts, [Some(7), Some(4)]);
}

/// `journal/bug-restart-beyond-the-loss-budget.md` says why this rule is not used.
#[test]
fn majority_of_running_holders_would_always_require_seven_clones() {
    const RULE: QuorumRule = QuorumRule { max_restored_count: 1, ..QuorumRule::DEFAULT };
    assert_eq!(check_rule(|roles| RULE.is_met(discount_roles(roles))), [Some(7), Some(7)]);
}
