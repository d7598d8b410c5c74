//! The capacity that a holder assumes for its uplink, and the load on its forwarders.

use std::{collections::BTreeMap, time::Duration};

use dorado_core::referral::{ForwarderPool, UplinkCounters, UplinkMeter};
use proptest::prelude::*;

use crate::strategies::build_config;

const RATE: u64 = 10_000_000;

/// Returns the capacity after each second, of a peer without a limit that sends at `RATE`.
fn measure_capacities(get_queued_bytes: impl Fn(u64) -> u64) -> Vec<Option<f64>> {
    let mut meter = UplinkMeter::default();
    let measure_capacity = |second: u64| {
        let (sent_bytes, queued_bytes) = (second * RATE, get_queued_bytes(second));
        let counters = UplinkCounters {
            foreground_bytes: sent_bytes,
            total_bytes: sent_bytes,
            queued_bytes,
            repair_bytes: 0,
        };
        Some(meter.measure_utilization(Duration::from_secs(second), counters, None)?.0)
    };
    (0..120).map(measure_capacity).collect()
}

#[test]
fn uplink_without_a_limit_has_a_capacity_only_after_a_standing_queue() {
    let bursts = measure_capacities(|second| if second % 3 == 0 { 0 } else { RATE });
    assert_eq!(bursts, [None; 120]);
    let capacities = measure_capacities(|second| if (20..30).contains(&second) { RATE } else { 0 });
    assert_eq!((capacities[22], capacities[89]), (None, None));
    for capacity in &capacities[23..89] {
        assert!((capacity.unwrap() / RATE as f64 - 1.0).abs() < 0.01, "{capacity:?}");
    }
}

#[test]
fn repair_lowers_the_utilization_from_which_readers_are_referred() {
    let requires_referrals = |foreground_percent: u64, repair_percent: u64| {
        let mut meter = UplinkMeter::default();
        for second in 0..30 {
            let [foreground_bytes, repair_bytes] =
                [foreground_percent, repair_percent].map(|percent| second * RATE * percent / 100);
            let counters = UplinkCounters { foreground_bytes, repair_bytes, ..Default::default() };
            meter.measure_utilization(Duration::from_secs(second), counters, Some(RATE));
        }
        meter.requires_referrals(RATE as f64)
    };
    assert!(requires_referrals(60, 0) && requires_referrals(35, 50));
    assert!(!requires_referrals(50, 10) && !requires_referrals(25, 70));
}

proptest! {
    #![proptest_config(build_config(30))]

    #[test]
    fn forwarders_are_few_and_none_is_overloaded(byte_count in 2000..50_000usize, rate in 10..500u32) {
        let (mut pool, mut forwarded_bytes) = (ForwarderPool::default(), BTreeMap::new());
        for reader in 0..3 * rate {
            let now = Duration::from_secs(reader.into()) / rate;
            let forwarder = pool.choose_forwarder(now, reader).unwrap();
            pool.charge_forwarder(now, forwarder, byte_count, 2.5e6);
            *forwarded_bytes.entry(forwarder).or_insert(0) += byte_count;
        }
        // A forwarder passes on 1 MB/s for 3 s.
        prop_assert!(forwarded_bytes.values().all(|count| *count <= 3_150_000));
        prop_assert!(forwarded_bytes.len() <= 1 + byte_count * rate as usize / 900_000);
    }
}
