//! Checks the simulator against figures that can be computed without it.

use dorado_core::admission::{compute_slot_limit, compute_spare_ratio};
use dorado_flow_sim::{CalmReport, Config, StormReport, durability, run_simulation};

/// Returns `storm-lab` with 300 peers, no spares and a coarse step.
fn create_small_config() -> Config {
    Config {
        peer_count: 300,
        step_s: 0.05,
        failure_timeout_s: 1.0,
        max_spares_per_slot: 0,
        ..Config::for_storm_lab()
    }
}

/// Returns a run of steady churn with about 700 departures.
fn create_steady_config() -> Config {
    Config { storm_share: 0.0, calm_s: 3600.0, foreground_load: 0.0, ..create_small_config() }
}

fn run_calm(config: &Config) -> CalmReport {
    run_simulation(config, 1).expect("valid parameters").calm
}

fn run_storms(config: &Config, seed_count: u64) -> Vec<StormReport> {
    let run_seed = |seed| run_simulation(config, seed).expect("valid parameters").storm;
    (1..=seed_count).filter_map(run_seed).collect()
}

fn count_unreadable(config: &Config, seed_count: u64) -> usize {
    run_storms(config, seed_count).iter().map(|storm| storm.unreadable_count).sum()
}

#[track_caller]
fn assert_close(actual: f64, expected: f64, relative_tolerance: f64) {
    assert!(
        (actual / expected - 1.0).abs() <= relative_tolerance,
        "{actual} differs from {expected} by more than a share of {relative_tolerance}"
    );
}

/// Returns the rate at which departures destroy each peer's fragments.
fn compute_departure_mbit_s(config: &Config) -> f64 {
    config.peer_bytes / 125e3 / config.get_mean_session_s()
}

#[test]
fn seed_determines_the_report() {
    let config = Config { return_share: 0.5, mean_downtime_s: 5.0, ..create_small_config() };
    assert_eq!(run_simulation(&config, 1).unwrap(), run_simulation(&config, 1).unwrap());
    assert_ne!(run_simulation(&config, 1).unwrap(), run_simulation(&config, 2).unwrap());
}

#[test]
fn storm_without_repair_gives_the_binomial_loss() {
    let config = Config {
        peer_count: 4000,
        is_repair_enabled: false,
        median_session_s: 1e12,
        step_s: 1.0,
        max_recovery_s: 0.0,
        ..create_small_config()
    };
    let expected: f64 =
        (5..=14).map(|count| durability::compute_binomial_probability(14, count, 0.15)).sum();
    assert_close(expected, 0.0467, 0.001);
    let actual = count_unreadable(&config, 8) as f64 / 8.0 / config.get_range_count() as f64;
    assert_close(actual, expected, 0.1);
}

#[test]
fn steady_repair_reads_10_fragments_or_3_28_with_clay() {
    for (uses_clay_repair, read_count) in [(false, 10.0), (true, 3.28)] {
        let config = Config { uses_clay_repair, ..create_steady_config() };
        let calm = run_calm(&config);
        let expected = compute_departure_mbit_s(&config) * read_count;
        assert_close(calm.compute_mbit_s(calm.repair_bytes), expected, 0.12);
    }
}

#[test]
fn rebalancing_moves_less_than_a_full_share_to_each_fresh_peer() {
    let config = create_steady_config();
    let calm = run_calm(&config);
    let share = calm.compute_mbit_s(calm.rebalance_bytes) / compute_departure_mbit_s(&config);
    assert!((0.1..1.0).contains(&share), "moved {share} of a peer's bytes per join");
}

#[test]
fn grace_avoids_rebuilds_only_where_peers_return_soon() {
    let measure_traffic = |mean_downtime_s| {
        let config = Config { return_share: 0.9, mean_downtime_s, ..create_steady_config() };
        let calm = run_calm(&config);
        let eager_mbit_s = compute_departure_mbit_s(&config) * 3.28;
        (calm.grace_s, calm.compute_mbit_s(calm.repair_bytes) / eager_mbit_s)
    };
    let (grace_s, traffic_share) = measure_traffic(3.0);
    assert!(grace_s >= 10.0 && traffic_share < 0.4, "{grace_s} s, {traffic_share}");
    let (grace_s, traffic_share) = measure_traffic(3000.0);
    assert!(grace_s <= 10.0 && traffic_share > 0.8, "{grace_s} s, {traffic_share}");
}

#[test]
fn spares_cost_two_copies_for_a_departure_and_fewer_if_peers_return() {
    let measure_copies = |return_share, mean_downtime_s| {
        let config = Config {
            return_share,
            mean_downtime_s,
            max_spares_per_slot: 3,
            ..create_steady_config()
        };
        let calm = run_calm(&config);
        let count_copies = |bytes| calm.compute_mbit_s(bytes) / compute_departure_mbit_s(&config);
        assert!(count_copies(calm.repair_bytes) < 0.2, "{calm:?}");
        count_copies(calm.spare_copy_bytes)
    };
    // The peer's slots are copied once, and so are its spares.
    assert_close(measure_copies(0.0, 3.0), 2.0, 0.15);
    let copy_count = measure_copies(0.9, 3.0);
    assert!(copy_count < 0.4, "{copy_count} copies for each departure");
}

#[test]
fn instant_storm_with_spares_loses_the_ranges_whose_quorum_it_takes() {
    let config = Config {
        peer_count: 2000,
        max_spares_per_slot: 3,
        median_session_s: 1e12,
        storm_share: 0.2,
        storm_s: 0.0,
        max_recovery_s: 1.0,
        ..create_small_config()
    };
    let expected: f64 =
        (6..=14).map(|count| durability::compute_binomial_probability(14, count, 0.2)).sum();
    let actual = count_unreadable(&config, 4) as f64 / 4.0 / config.get_range_count() as f64;
    assert_close(actual, expected, 0.15);
}

#[test]
fn every_range_is_complete_again_after_a_storm() {
    let config = Config { median_session_s: 1e12, storm_share: 0.05, ..create_small_config() };
    for storm in run_storms(&config, 3) {
        assert_eq!(storm.unreadable_count, 0);
        assert!(storm.recovery_s.is_some());
    }
}

#[test]
fn risk_order_loses_fewer_ranges_than_first_come() {
    let config = Config { uses_clay_repair: false, max_recovery_s: 20.0, ..create_small_config() };
    // Losses cluster: one run can have a third of those of 60, so a few runs say little.
    let risk_count = count_unreadable(&config, 30);
    let first_come_count = count_unreadable(&Config { is_first_come: true, ..config }, 30);
    assert!(first_come_count > 5 * risk_count, "{first_come_count} against {risk_count}");
}

#[test]
fn estimate_from_4_missing_matches_the_observed_losses() {
    let config = Config {
        median_session_s: 90.0,
        calm_s: 400.0,
        restores_unreadable_ranges: true,
        ..create_steady_config()
    };
    let calm = run_calm(&config).fragments;
    assert!(calm.entry_counts[5] > 200, "{:?}", calm.entry_counts);
    let observed = durability::convert_to_yearly_rate(&calm, calm.entry_counts[5] as f64);
    assert_close(durability::estimate_unreadable_rate(&calm, 4), observed, 0.25);
}

#[test]
fn permanent_share_has_the_expected_limits() {
    let compute_share = |return_share, mean_downtime_s| {
        let config = Config { return_share, mean_downtime_s, ..Config::for_home() };
        durability::compute_permanent_share(&config)
    };
    assert_close(compute_share(0.0, 60.0), 1.0, 1e-9);
    assert_eq!(compute_share(1.0, 60.0), 0.0);
    // With immediate returns, a value is lost only if none of the 5 absent peers returns.
    assert_close(compute_share(0.5, 1.0), 0.5_f64.powi(5), 0.01);
}

#[test]
fn invalid_parameter_is_named_in_the_error() {
    let config = Config::for_home();
    let get_error = |assignment| {
        let result = config.apply_assignment(assignment).and_then(|config| config.check_bounds());
        result.unwrap_err().to_string()
    };
    assert!(get_error("peers=10").contains("unknown field `peers`"));
    assert!(get_error("peer_count").contains("expected name=value"));
    assert!(get_error("peer_count=many").contains("peer_count=many"));
    assert!(get_error("return_share=90").contains("return_share: 90 is not between 0 and 1"));
    assert_eq!(config.apply_assignment("window_size=64").unwrap().window_size, Some(64));
}

#[test]
fn estimate_from_2_missing_voters_bounds_the_counted_ranges_that_lack_5() {
    let config = Config {
        peer_bytes: 5e6,
        range_size_bytes: 0.5e6,
        value_bytes: 1e4,
        max_spares_per_slot: 3,
        median_session_s: 500.0,
        failure_timeout_s: 60.0,
        step_s: 0.5,
        restores_unreadable_ranges: true,
        ..create_steady_config()
    };
    // Lost quorums are too rare for a short run, so the level before them stands in.
    let mut voters = run_calm(&config).voters;
    voters.seconds.pop();
    voters.entry_counts.pop();
    assert!(voters.entry_counts[5] > 20, "{:?}", voters.entry_counts);
    let observed = durability::convert_to_yearly_rate(&voters, voters.entry_counts[5] as f64);
    let ratio = durability::estimate_unreadable_rate(&voters, 2) / observed;
    assert!((1.0..10.0).contains(&ratio), "the estimate is {ratio} times the count");
}

/// Counts the ranges that 30 storms of 15% of the peers leave unreadable. The failure timeout is compressed
/// tenfold, like the rest of the lab's time. Values are too small for Clay repair, as readings are.
fn count_storm_losses(fill: f64) -> usize {
    let max_spares_per_slot = Config::for_storm_lab().max_spares_per_slot;
    let config =
        Config { failure_timeout_s: 0.3, fill, max_spares_per_slot, ..create_small_config() };
    count_unreadable(&Config { uses_clay_repair: false, ..config }, 30)
}

#[test]
fn storm_at_the_design_rate_leaves_every_range_readable() {
    let count = count_storm_losses(Config::for_storm_lab().fill);
    assert_eq!(count, 0, "ranges are unreadable after storms of 15% of the peers");
}

#[test]
fn storm_at_the_design_rate_leaves_every_range_readable_in_a_network_filled_until_refusal() {
    let slot_limit =
        compute_slot_limit(1000, compute_spare_ratio(create_small_config().peer_count));
    let count = count_storm_losses(slot_limit as f64 / 1000.0);
    assert_eq!(
        count, 0,
        "ranges of a full network are unreadable after storms of 15% of the peers"
    );
}

/// Shows why clients must leave the space for spares.
#[test]
fn storm_at_the_design_rate_loses_ranges_if_slots_take_the_space_of_spares() {
    assert!(count_storm_losses(compute_slot_limit(1000, 0.0) as f64 / 1000.0) > 0);
}

#[test]
#[should_panic(expected = "ranges without spares are unreadable after storms of 15% of the peers")]
fn storm_at_the_design_rate_leaves_every_range_readable_without_room_for_spares() {
    let config =
        Config { failure_timeout_s: 0.3, uses_clay_repair: false, ..create_small_config() };
    let count = count_unreadable(&config, 30);
    assert_eq!(count, 0, "ranges without spares are unreadable after storms of 15% of the peers");
}
