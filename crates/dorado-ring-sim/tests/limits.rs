//! The policies of `dorado-core` against the limits that `docs/design/placement.md` states, at a small scale.

use dorado_ring_sim::{
    placement::{PlacementOptions, fixed_ids::simulate_fixed_ids, simulate_placement},
    routing::{RoutingOptions, simulate_routing},
    traffic::{TrafficOptions, generate_stations},
};

const TRAFFIC: TrafficOptions = TrafficOptions {
    readings_per_peer: 300,
    range_readings: 64,
    write_rate: 0.75,
    skew: 0.8,
    drift: 2.0,
};

#[test]
fn an_empty_cluster_becomes_balanced_ordered_and_mixed() {
    for capacity_ratio in [1.0, 3.0] {
        let options = PlacementOptions {
            peers: 400,
            median_session_s: None,
            capacity_ratio,
            seed: 7,
            traffic: TRAFFIC,
        };
        let last = simulate_placement(&options).pop().unwrap();
        let layout = last.layout;
        assert!(layout.max_to_mean <= 1.5 && last.moved_per_stored_byte <= 0.5, "{last}");
        assert!(layout.rank_correlation >= 0.95 && layout.shared_holder_count <= 10.0, "{last}");
    }
}

#[test]
fn fixed_ids_trade_moves_for_balance() {
    let stations = generate_stations(&TRAFFIC, 400, 7);
    let [frequent, rare] = [0.01, 0.5].map(|growth| simulate_fixed_ids(&stations, 400, 14, growth));
    assert!(frequent.max_to_mean < 1.1 && rare.max_to_mean > 1.3, "{frequent}; {rare}");
    assert!(frequent.moved_per_stored_byte > rare.moved_per_stored_byte, "{frequent}; {rare}");
}

#[test]
fn lookups_take_two_hops_in_bounded_tables_under_churn() {
    let options = RoutingOptions {
        peers: 500,
        routing_table_size: 128,
        median_session_s: 600.0,
        slots: 150,
        duration_s: 60.0,
        seed: 7,
    };
    let report = simulate_routing(&options);
    assert!(report.hops.compute_share(1) < 0.9 && report.hops.compute_share(2) >= 0.99, "{report}");
    assert!(report.live_record_count <= 128.0 && report.stale_share < 0.02, "{report}");
}
