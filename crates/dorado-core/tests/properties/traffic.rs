//! The patterns that the traffic meter finds, and the policy's answer to them.

use dorado_core::{
    Direction, HashInterval, Key, KeyInterval, Rectangle,
    hot_lookup::list_answer_hashes,
    hotspot::{HotspotPolicy, NetworkLoad, PeerTraffic},
    traffic::{REQUEST_BYTES, TrafficMeter},
};
use proptest::prelude::*;

use crate::strategies::build_config;

const PERIOD_WRITES: u64 = 500;

/// Returns a meter after 5 periods. `format_key` gets the number of a write, and a random one.
fn measure_writes(seed: u64, format_key: impl Fn(u64, u64) -> String) -> TrafficMeter {
    let mut meter = TrafficMeter::default();
    for number in 0..5 * PERIOD_WRITES {
        let random = xxhash_rust::xxh3::xxh3_64_with_seed(&number.to_le_bytes(), seed);
        meter.record_write(format_key(number, random).as_bytes(), 1000, 1);
        meter.end_periods(usize::from(number % PERIOD_WRITES == PERIOD_WRITES - 1));
    }
    meter
}

fn build_rectangle(start: &str, end: Option<&str>) -> Rectangle {
    KeyInterval { start: start.into(), end: end.map(Key::from) }.into()
}

proptest! {
    #![proptest_config(build_config(100))]

    /// Writers that wait for one congested queue begin in bursts of nearly two periods.
    #[test]
    fn append_point_is_found_in_a_range_that_has_just_split_off(seed: u64, burst_size in 1..900u64) {
        let format_key = |number: u64, random: u64| format!("t/{:05}", number / burst_size * burst_size + random % burst_size);
        let meter = measure_writes(seed, format_key);
        let last_burst_start = (5 * PERIOD_WRITES - 50) / burst_size * burst_size;
        let start = format!("t/{:05}", last_burst_start.min(2300));
        let point = meter.find_append_point(&build_rectangle(&start, None));
        prop_assert_eq!(point.map(|point| point.direction), Some(Direction::Forward));
        prop_assert_eq!(meter.find_append_point(&build_rectangle("", Some(&start))), None);
    }

    #[test]
    fn descending_keys_of_one_station_among_quiet_ones_are_an_append_point(seed: u64) {
        let meter = measure_writes(seed, |number, random| match random % 50 {
            0 => format!("s{}/{number:05}", random / 50 % 10),
            _ => format!("s5/x{:05}", 99_999 - number),
        });
        let point = meter.find_append_point(&Rectangle::default());
        prop_assert_eq!(point.map(|point| point.direction), Some(Direction::Reverse));
        prop_assert_eq!(meter.find_split_key(&Rectangle::default()), None);
    }

    #[test]
    fn several_appending_stations_are_split_between_two_of_them(seed: u64, count in 2..10u64) {
        let meter = measure_writes(seed, |number, random| format!("s{}/{number:05}", random % count));
        let (key, byte_count) = meter.find_split_key(&Rectangle::default()).unwrap();
        prop_assert_eq!(key.len(), 2);
        let expected_bytes = (PERIOD_WRITES * (1000 + REQUEST_BYTES)) as f64;
        prop_assert!((byte_count / expected_bytes - 1.0).abs() < 0.05);
        prop_assert_eq!(meter.find_append_point(&Rectangle::default()), None);
    }

    #[test]
    fn append_point_is_batched_if_most_of_its_bytes_are(is_batched: bool, other_percent in 0..10u64) {
        let mut meter = TrafficMeter::default();
        for number in 0..5 * PERIOD_WRITES {
            let write_count = if is_batched != (number * 37 % 100 < other_percent) { 500 } else { 1 };
            meter.record_write(format!("t/{number:05}").as_bytes(), 10_000, write_count);
            meter.end_periods(usize::from(number % PERIOD_WRITES == PERIOD_WRITES - 1));
        }
        let point = meter.find_append_point(&Rectangle::default()).unwrap();
        prop_assert_eq!(point.is_batched, is_batched);
    }

    #[test]
    fn answer_lists_each_hash_of_the_question_once_and_the_key_first(key: [u8; 4], depth in 0..12u32) {
        let key_hashes = HashInterval::from_key(&key);
        let question = key_hashes.with_depth(depth);
        let parts = list_answer_hashes(question, key_hashes);
        prop_assert_eq!(parts[0], key_hashes);
        // A scan of one key also asks for the partitions that cannot have it.
        if let Some(other) = question.get_sibling() {
            prop_assert_eq!(list_answer_hashes(other, key_hashes), [other]);
        }
        for hashes in HashInterval::ALL.list_parts(12) {
            let share: f64 = parts.iter().filter_map(|part| part.intersect(hashes)).map(HashInterval::get_fraction).sum();
            prop_assert_eq!(share, if question.contains_interval(hashes) { hashes.get_fraction() } else { 0.0 });
        }
    }

    #[test]
    fn one_overwritten_key_cannot_be_divided(seed: u64) {
        let meter = measure_writes(seed, |_, _| "key".into());
        prop_assert_eq!(meter.find_split_key(&Rectangle::default()), None);
        prop_assert_eq!(meter.find_append_point(&Rectangle::default()), None);
    }

    #[test]
    fn new_partitions_neither_cool_nor_exceed_three_times_the_mean(
        peer_count in 14.0..2500.0,
        load_factor in 1.0..1000.0,
    ) {
        let policy = HotspotPolicy::for_limits(None, None);
        let (load, network) = (policy.min_load * load_factor, NetworkLoad { peer_count, ..NetworkLoad::default() });
        let depth = policy.choose_split_depth(load, HashInterval::ALL, &network);
        let hashes = HashInterval::ALL.with_depth(depth);
        prop_assert!(!policy.has_cooled(load * hashes.get_fraction() / 2.0, hashes));
        let is_negligible = load * hashes.get_fraction() < policy.min_load / 4.0;
        prop_assert!(is_negligible || hashes.get_fraction() * peer_count / 14.0 <= 3.0);
    }
}

#[test]
fn partition_with_many_waiting_writers_splits_to_its_final_depth_at_once() {
    let (policy, hashes) = (HotspotPolicy::for_limits(None, None), HashInterval::ALL.with_depth(6));
    let choose_depth = |waiting_count: usize| {
        let sample: [_; 12] = std::array::from_fn(|index| {
            let waiting_bytes = if index < waiting_count { 10_000 } else { 0 };
            PeerTraffic { waiting_bytes, ..PeerTraffic::default() }
        });
        policy.choose_split_depth(200_000.0, hashes, &NetworkLoad::from_sample(40_000.0, &sample))
    };
    assert_eq!([0, 2, 6, 12].map(choose_depth), [1, 1, 5, 5]);
}
