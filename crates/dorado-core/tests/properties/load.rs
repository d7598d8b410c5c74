//! The estimates of the mean load and of write rates, and the relocations that follow from them.

use std::time::Duration;

use dorado_core::{
    KeyInterval,
    load::{LoadLevel, MeanLoad, RecentWrite, Weight, WriteHistory},
    placement::PeerLoad,
    relocation::Forecast,
};

use crate::strategies::*;

/// Returns the sorted estimates of 100 peers over the true mean, after `exchange_count` seconds with one
/// exchange each. Writes end after `write_seconds`.
fn simulate_gossip(write_seconds: usize, exchange_count: usize) -> [f32; 100] {
    // Every tenth peer grows 11 times as fast, so the mean rate is 200.
    let get_bytes = |peer: usize, second: usize| {
        (if peer.is_multiple_of(10) { 1100 } else { 100 }) * second.min(write_seconds) as i64
    };
    let mut estimates = [MeanLoad::default(); 100];
    for second in 0..=exchange_count {
        for peer in 0..100 {
            let bytes = get_bytes(peer, second);
            // As in `WriteHistory`, the rate falls only slowly after the writes.
            let bytes_per_second = bytes as f32 / second.max(1) as f32;
            let own = LoadLevel { bytes: bytes as f32, bytes_per_second };
            let partner_index =
                usize::from(build_hashed_contact(second * 100 + peer).id.0[0]) % 100;
            let partner = estimates[partner_index].get_level(get_bytes(partner_index, second));
            estimates[peer].merge_estimate(partner, own, Weight::default(), bytes);
        }
    }
    let mean_bytes = 200.0 * exchange_count.min(write_seconds) as f32;
    let mut ratios: [f32; 100] = std::array::from_fn(|peer| {
        estimates[peer].get_level(get_bytes(peer, exchange_count)).bytes / mean_bytes
    });
    ratios.sort_by(f32::total_cmp);
    ratios
}

#[test]
fn gossip_tracks_the_mean_of_skewed_loads_during_and_after_writes() {
    for (write_seconds, exchange_count) in [(300, 300), (10, 30), (10, 60)] {
        let ratios = simulate_gossip(write_seconds, exchange_count);
        // The fast peers weigh their own load, and overestimate the mean.
        assert!(
            ratios[0] > 0.75 && (ratios[50] - 1.0).abs() < 0.12 && ratios[99] < 1.8,
            "after {exchange_count} s: {ratios:?}"
        );
    }
}

#[test]
fn an_invalid_estimate_is_ignored() {
    let level = LoadLevel { bytes: 100.0, bytes_per_second: 0.0 };
    let mut mean = MeanLoad::default();
    mean.merge_estimate(level, level, Weight::default(), 0);
    for bytes in [f32::NAN, f32::INFINITY, -1.0] {
        mean.merge_estimate(LoadLevel { bytes, ..level }, level, Weight::default(), 0);
        assert_eq!(mean.get_level(0), level);
    }
}

#[test]
fn write_rate_is_per_interval_and_ends_after_the_writes() {
    let mut history = WriteHistory::default();
    for second in 0..1000 {
        let key = if second % 4 == 0 { "a" } else { "b" }.into();
        history.record_write(RecentWrite {
            time: Duration::from_secs(second),
            key,
            slot_bytes: 400,
        });
    }
    let compute_rate =
        |interval, second| history.compute_rate(&interval, Duration::from_secs(second));
    assert_eq!(compute_rate(KeyInterval::default(), 999), 400);
    assert_eq!(compute_rate(KeyInterval::from_key(&"a".into()), 996), 100);
    assert_eq!(compute_rate(KeyInterval::default(), 2000), 0);
}

#[test]
fn a_light_peer_relocates_to_a_window_that_is_forecast_to_be_heavy() {
    let forecast = Forecast::new(LoadLevel { bytes: 100_000.0, bytes_per_second: 100.0 });
    let build_load = |load_bytes, written_bytes_per_second| PeerLoad {
        load_bytes,
        written_bytes_per_second,
        ..PeerLoad::default()
    };
    let (light, average, growing) =
        (build_load(60_000, 0), build_load(100_000, 100), build_load(100_000, 600));
    assert!(forecast.is_light(&light) && !forecast.is_light(&average));
    assert!(!forecast.should_relocate(&light, &vec![average; 4]));
    let mut window = vec![growing; 4];
    assert!(forecast.should_relocate(&light, &window));
    // A peer that has just moved there ends the inflow.
    window[0] = PeerLoad::default();
    assert!(!forecast.should_relocate(&light, &window));
    assert!(!forecast.should_relocate(&light, &[]));
}
