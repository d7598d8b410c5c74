//! Placement in a model network of peers and ranges.

use std::collections::HashSet;

use dorado_core::{
    Key, KeyInterval,
    load::{LoadLevel, Weight},
    placement::{Candidate, PeerLoad, estimate_key_bytes, take_best_candidate},
    rebalancing::{MoveContext, choose_move},
};
use proptest::{collection::vec, prelude::*, sample::subsequence};

use crate::strategies::*;

const PEER_COUNT: usize = 24;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Range {
    slot_bytes: u64,
    holders: Vec<usize>,
    window: Vec<usize>,
}

fn generate_range() -> impl Strategy<Value = Range> {
    let generate_peers = |counts| subsequence(Vec::from_iter(0..PEER_COUNT), counts);
    (10..1_000u64, generate_peers(14..=14), generate_peers(16..=PEER_COUNT))
        .prop_map(|(slot_bytes, holders, window)| Range { slot_bytes, holders, window })
}

/// Returns the load of a peer, given each peer's zone and its capacity in bytes.
fn compute_load(peers: &[(String, Option<u64>)], ranges: &[Range], peer: usize) -> PeerLoad {
    let held = ranges.iter().filter(|range| range.holders.contains(&peer));
    let load_bytes = held.map(|range| range.slot_bytes).sum();
    let (zone, capacity_bytes) = peers[peer].clone();
    let free_bytes = capacity_bytes.map(|bytes| bytes.saturating_sub(load_bytes));
    let weight = Weight::from_capacity(capacity_bytes.unwrap_or(2_000), 2_000);
    PeerLoad { zone, load_bytes, free_bytes, weight, ..PeerLoad::default() }
}

fn list_ids(range: &Range) -> [dorado_core::PeerId; 14] {
    std::array::from_fn(|index| build_contact(range.holders[index]).id)
}

/// Applies moves until none is chosen, and fails if an assignment repeats.
fn rebalance_ranges(peers: &[(String, Option<u64>)], ranges: &mut Vec<Range>) {
    let mut assignments = HashSet::new();
    loop {
        let before = ranges.clone();
        assert!(assignments.insert(before.clone()), "the moves form a cycle");
        for (range_index, range) in before.iter().enumerate() {
            let get_load = |peer: &usize| PeerLoad {
                is_misplaced: !range.window.contains(peer),
                ..compute_load(peers, ranges, *peer)
            };
            let holders: Vec<_> = range.holders.iter().map(get_load).collect();
            let mut others = range.window.clone();
            others.retain(|peer| !range.holders.contains(peer));
            let candidates: Vec<_> =
                others.iter().map(|peer| (build_contact(*peer), get_load(peer))).collect();
            let total_bytes: u64 = ranges.iter().map(|range| 14 * range.slot_bytes).sum();
            let context = MoveContext {
                slot_bytes: range.slot_bytes,
                fullness: range.slot_bytes as f64 / 1_000.0,
                holders: list_ids(range),
                preceding_holders: ranges[..range_index].last().map(list_ids),
                mean: LoadLevel {
                    bytes: total_bytes as f32 / PEER_COUNT as f32,
                    bytes_per_second: 0.0,
                },
                ..MoveContext::default()
            };
            if let Some((slot, candidate)) = choose_move(&holders, &candidates, &context) {
                assert!(candidates[candidate].1.has_capacity(range.slot_bytes));
                ranges[range_index].holders[slot] = others[candidate];
            }
        }
        if *ranges == before {
            return;
        }
    }
}

proptest! {
    #![proptest_config(build_config(200))]

    #[test]
    fn moves_never_oscillate(
        peers in vec(("[a-d]?", prop::option::of(0..4_000u64)), PEER_COUNT),
        mut ranges in vec(generate_range(), 1..8),
    ) {
        rebalance_ranges(&peers, &mut ranges);
    }

    #[test]
    fn moves_spread_holders_over_zones(mut ranges in vec(generate_range(), 1..5)) {
        let peers: Vec<_> = (0..PEER_COUNT).map(|peer| (format!("{}", peer % 4), None)).collect();
        ranges.iter_mut().for_each(|range| range.window = (0..PEER_COUNT).collect());
        rebalance_ranges(&peers, &mut ranges);
        for (range, zone) in ranges.iter().flat_map(|range| (0..4).map(move |zone| (range, zone))) {
            let holder_count = range.holders.iter().filter(|peer| *peer % 4 == zone).count();
            prop_assert!((3..=4).contains(&holder_count));
        }
    }

    #[test]
    fn moves_bring_every_slot_into_the_window(mut ranges in vec(generate_range(), 1..5)) {
        rebalance_ranges(&vec![(String::new(), None); PEER_COUNT], &mut ranges);
        for range in ranges {
            prop_assert!(range.holders.iter().all(|peer| range.window.contains(peer)));
        }
    }

    #[test]
    fn candidates_are_taken_by_capacity_then_zone_then_load(
        loads in vec(("[a-d]?", 0..100u64, prop::option::of(0..60u64)), 0..20),
    ) {
        let build_candidate = |(index, (zone, load_bytes, free_bytes))| -> Candidate {
            (build_contact(index), PeerLoad { zone, load_bytes, free_bytes, ..PeerLoad::default() })
        };
        let mut candidates: Vec<_> = loads.into_iter().enumerate().map(build_candidate).collect();
        let mut holders: Vec<PeerLoad> = Vec::new();
        while let Some((_, taken)) = take_best_candidate(&mut candidates, &holders, 10) {
            let compute_rank = |load: &PeerLoad| {
                let zones = holders.iter().map(|holder| &holder.zone);
                let zone_count =
                    zones.filter(|zone| **zone == load.zone && !zone.is_empty()).count();
                (load.free_bytes.unwrap_or(20) < 20, zone_count, load.load_bytes)
            };
            prop_assert!(
                candidates.iter().all(|(_, load)| compute_rank(&taken) <= compute_rank(load))
            );
            holders.push(taken);
        }
        prop_assert!(candidates.is_empty());
    }
}

#[test]
fn a_slot_moves_for_a_wide_load_gap_or_a_full_disk() {
    let candidates = [(build_contact(0), PeerLoad::default())];
    for (load_bytes, free_bytes, expected) in
        [(150, None, None), (151, None, Some((0, 0))), (100, Some(24), Some((0, 0)))]
    {
        let holders = [PeerLoad { load_bytes, free_bytes, ..PeerLoad::default() }];
        let context = MoveContext { slot_bytes: 100, ..MoveContext::default() };
        assert_eq!(choose_move(&holders, &candidates, &context), expected);
    }
}

#[test]
fn a_move_uses_the_repair_reserve_only_if_the_range_would_lack_a_fragment() {
    let build_full_load = |repair_reserve_bytes, backlog_bytes| PeerLoad {
        free_bytes: Some(0),
        repair_reserve_bytes,
        backlog_bytes,
        ..PeerLoad::default()
    };
    let context =
        MoveContext { incomplete_slots: dorado_core::SlotSet::ALL, ..MoveContext::default() };
    let is_moved = |holder, candidate| is_slot_moved(holder, candidate, context);
    let full = build_full_load(5000, 0);
    let overcommitted = build_full_load(5000, 6000);
    assert!(!is_moved(full.clone(), full.clone()));
    assert!(is_moved(PeerLoad { is_leaving: true, ..full.clone() }, full.clone()));
    assert!(is_moved(overcommitted.clone(), full.clone()));
    assert!(!is_slot_moved(overcommitted.clone(), full, MoveContext::default()));
    assert!(!is_moved(build_full_load(0, 0), overcommitted));
}

#[test]
fn a_complete_slot_moves_into_a_reserve_to_free_space_for_other_repairs() {
    let build_full_load = |load_bytes, repair_reserve_bytes, backlog_bytes| PeerLoad {
        free_bytes: Some(0),
        repair_reserve_bytes,
        backlog_bytes,
        ..build_load(load_bytes)
    };
    let is_moved = |holder, candidate| is_slot_moved(holder, candidate, MoveContext::default());
    let candidate = build_full_load(90_000, 10_000, 0);
    assert!(is_moved(build_full_load(100_000, 900, 700), candidate.clone()));
    assert!(!is_moved(build_full_load(100_000, 2000, 700), candidate.clone()));
    assert!(!is_moved(build_full_load(100_000, 0, 0), candidate));
}

/// Returns true if a slot of 1,000 bytes moves between two peers, where the mean load is 100,000.
fn is_slot_moved(holder: PeerLoad, candidate: PeerLoad, context: MoveContext) -> bool {
    let mean = LoadLevel { bytes: 100_000.0, bytes_per_second: 10.0 };
    let context = MoveContext { slot_bytes: 1_000, mean, ..context };
    choose_move(&[holder], &[(build_contact(20), candidate)], &context).is_some()
}

fn build_load(load_bytes: u64) -> PeerLoad {
    PeerLoad { load_bytes, ..PeerLoad::default() }
}

#[test]
fn a_growing_slot_moves_for_a_smaller_excess_than_a_cold_one() {
    let cold = MoveContext::default();
    assert!(!is_slot_moved(build_load(120_000), build_load(90_000), cold));
    assert!(is_slot_moved(build_load(140_000), build_load(90_000), cold));
    let holder = PeerLoad { written_bytes_per_second: 50, ..build_load(120_000) };
    let growing = MoveContext { written_bytes_per_second: 50, ..cold };
    assert!(is_slot_moved(holder.clone(), build_load(90_000), growing));
    let filling = PeerLoad { written_bytes_per_second: 200, ..build_load(90_000) };
    assert!(!is_slot_moved(holder, filling, growing));
}

#[test]
fn loads_are_compared_relative_to_capacity() {
    let build_large =
        |load_bytes| PeerLoad { weight: Weight::from_capacity(3, 1), ..build_load(load_bytes) };
    assert!(!is_slot_moved(build_large(300_000), build_load(90_000), MoveContext::default()));
    assert!(is_slot_moved(build_load(140_000), build_large(270_000), MoveContext::default()));
}

#[test]
fn optional_moves_yield_to_repair() {
    let repairing = |load_bytes| PeerLoad { rebuild_count: 1, ..build_load(load_bytes) };
    assert!(!is_slot_moved(build_load(200_000), repairing(90_000), MoveContext::default()));
    assert!(!is_slot_moved(repairing(200_000), build_load(90_000), MoveContext::default()));
}

#[test]
fn only_a_nearly_empty_range_moves_away_from_the_preceding_holders() {
    let holders = std::array::from_fn(|index| build_contact(index).id);
    for (fullness, candidate_bytes, expected) in
        [(0.1, 98_000, true), (0.1, 99_500, false), (0.9, 98_000, false)]
    {
        let context = MoveContext {
            fullness,
            holders,
            preceding_holders: Some(holders),
            ..MoveContext::default()
        };
        assert_eq!(
            is_slot_moved(build_load(100_000), build_load(candidate_bytes), context),
            expected
        );
    }
}

#[test]
fn slow_holder_moves_only_within_the_zone_limit() {
    let create_load = |zone: &str| PeerLoad { zone: zone.into(), ..PeerLoad::default() };
    let mut holders = ["a", "b", "b", "c"].map(create_load);
    holders[0].free_bytes = Some(0);
    holders[0].repair_reserve_bytes = 1 << 30;
    holders[0].has_slow_disk = true;
    let context = MoveContext { slot_bytes: 1000, ..MoveContext::default() };
    let choose_move_to =
        |zone| choose_move(&holders, &[(build_contact(20), create_load(zone))], &context);
    assert_eq!(choose_move_to("b"), None);
    assert_eq!(choose_move_to("c"), Some((0, 0)));
}

#[test]
fn key_estimate_omits_short_keys_and_most_of_a_prefix_shared_with_a_bound() {
    let all_keys = KeyInterval::default();
    assert_eq!(estimate_key_bytes(&[b'k'; 32], &all_keys), 0);
    let key = [b'k'; 1000];
    assert!(estimate_key_bytes(&key, &all_keys) >= 1000);
    let build_bound = |suffix: &str| Key::from("k".repeat(990) + suffix);
    for interval in [
        KeyInterval { start: build_bound("a"), end: None },
        KeyInterval { start: Key::default(), end: Some(build_bound("z")) },
    ] {
        assert!(estimate_key_bytes(&key, &interval) < 100);
    }
}
