//! The ranks that a bounded table estimates, against the true ring.

use dorado_core::{
    Key, KeyInterval,
    load::Weight,
    ring::RingPoint,
    routing_table::{PeerRecord, RoutingTable},
    search::Search,
};

use crate::strategies::*;

fn format_position(rank: usize) -> Key {
    format!("{rank:05}").into()
}

fn build_record(rank: usize) -> PeerRecord {
    PeerRecord {
        contact: build_hashed_contact(rank),
        position: format_position(rank),
        zone: String::new(),
        source_ip: Default::default(),
        capacity_bytes: Some(1_000),
        uplink_bytes_per_second: Some(1_000),
        version: 1,
        is_dead: false,
    }
}

fn build_table(own_rank: usize, peer_count: usize, capacity: usize) -> RoutingTable {
    let mut table = RoutingTable::new(build_record(own_rank), capacity);
    table.merge_records(&Vec::from_iter((0..peer_count).map(build_record)));
    table
}

fn build_interval(rank: usize) -> KeyInterval {
    KeyInterval::from_key(&format_position(rank))
}

#[test]
fn weights_estimate_the_size_of_the_network() {
    for (peer_count, tolerance) in [(500, 0.0), (2000, 0.15), (20_000, 0.15)] {
        let table = build_table(0, peer_count, 1024);
        let peers = table.list_weighted_peers();
        assert!(peers.is_sorted_by_key(|(position, ..)| position));
        for estimate in
            [peers.iter().map(|(.., weight)| weight).sum(), table.estimate_peer_count() as f64]
        {
            let error = (estimate / peer_count as f64 - 1.0).abs();
            assert!(error <= tolerance, "estimate is {estimate} for {peer_count} peers");
        }
    }
}

#[test]
fn window_of_a_leader_at_its_edge_has_no_distant_peer() {
    let table = build_table(10_000, 20_000, 1024);
    let window = table.find_window(&build_interval(10_150));
    assert!(window.len() >= 128, "{} peers", window.len());
    for contact in window {
        let rank = usize::from(contact.address.port());
        assert!(rank.abs_diff(10_150) <= 320, "rank {rank}");
    }
}

#[test]
fn a_peer_is_misplaced_only_far_from_a_range_in_both_directions() {
    let table = build_table(20, 1000, 1024);
    for (rank, expected) in
        [(20, false), (150, false), (180, true), (500, true), (860, true), (900, false)]
    {
        assert_eq!(table.is_misplaced(&build_interval(rank)), expected, "rank {rank}");
    }
}

#[test]
fn horizon_widens_once_its_peers_have_died() {
    let mut table = build_table(500, 1000, 64);
    assert!(!table.adjust_horizon());
    let deaths = (501..520).map(|rank| PeerRecord { is_dead: true, ..build_record(rank) });
    table.merge_records(&Vec::from_iter(deaths));
    assert!(table.adjust_horizon());
    table.merge_records(&Vec::from_iter((520..1000).map(build_record)));
    assert!((520..530).all(|rank| table.find_live(build_hashed_contact(rank).id).is_some()));
}

#[test]
fn search_reaches_its_target_although_a_third_of_the_peers_are_dead() {
    let tables: Vec<_> = (0..300).map(|rank| build_table(rank, 300, 28)).collect();
    let is_dead = |rank: usize| rank % 3 == 1;
    for target_rank in (3..300).step_by(3) {
        let target = RingPoint::from_key(&format_position(target_rank));
        let mut search = Search::new(&tables[0], target.clone());
        let mut asked_ranks = Vec::new();
        while let Some(contact) = search.take_next(|_| false) {
            let rank = usize::from(contact.address.port());
            asked_ranks.push(rank);
            if !is_dead(rank) {
                search.add_records(tables[rank].list_nearest(&target));
            }
        }
        assert!(asked_ranks.contains(&target_rank), "target {target_rank}: asked {asked_ranks:?}");
    }
}

#[test]
fn weight_is_the_capacity_over_the_median_and_is_capped() {
    for (capacity_bytes, expected_percent) in [(None, 100), (Some(500), 50), (Some(1_000_000), 400)]
    {
        let mut table = build_table(0, 20, 64);
        table.update_own_record(|record| record.capacity_bytes = capacity_bytes);
        assert_eq!(table.compute_own_weight(), Weight::from_capacity(expected_percent, 100));
    }
}

#[test]
fn slow_or_relayed_uplink_lowers_only_the_weight_for_slots() {
    for (capacity_bytes, uplink_rate, is_relayed, expected_percent) in [
        (4_000, Some(250), false, 25),
        (100, Some(250), false, 10),
        (4_000, Some(800), false, 400),
        (1_000, Some(5_000), false, 100),
        (1_000, Some(1_000), true, 25),
        (1_000, None, true, 25),
        (1_000, None, false, 100),
    ] {
        let mut table = build_table(0, 20, 64);
        table.update_own_record(|record| {
            record.capacity_bytes = Some(capacity_bytes);
            record.uplink_bytes_per_second = uplink_rate;
        });
        let expected = Weight::from_capacity(expected_percent, 100);
        assert_eq!(table.compute_slot_weight(is_relayed), expected);
        assert_eq!(table.compute_own_weight(), Weight::from_capacity(capacity_bytes, 1_000));
    }
}
