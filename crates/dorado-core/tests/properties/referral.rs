//! The capacity that a holder assumes for its uplink, and the load on its forwarders.

use std::{collections::BTreeMap, time::Duration};

use dorado_core::{
    Contact, KeyInterval, PeerId,
    forwarders::{ForwarderPool, ForwardingRequest, MAX_UPSTREAM_COUNT},
    quorum::SLOT_COUNT,
    referral::{Reader, UplinkCounters, UplinkMeter},
};
use proptest::prelude::*;

use crate::strategies::build_config;

const RATE: u64 = 10_000_000;
const HOME_RATE: u64 = 2_500_000;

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

#[test]
fn crowd_shows_in_the_demand_before_a_byte_is_sent_and_one_page_does_not() {
    let (mut meter, capacity) = (UplinkMeter::default(), HOME_RATE as f64);
    let mut record_page = |milliseconds| {
        let time = Duration::from_millis(milliseconds);
        meter.measure_utilization(time, UplinkCounters::default(), Some(HOME_RATE));
        meter.record_demand(200_000);
        meter.requires_referrals(capacity)
    };
    assert_eq!(
        [0, 40, 80, 120, 160, 200, 2000, 3000].map(&mut record_page),
        [false, false, false, false, false, true, true, false]
    );
}

fn create_reader(number: u32) -> Reader {
    let id = PeerId(u128::from(number).to_le_bytes());
    let contact = Contact { id, address: ([10, 0, 0, 1], 1).into() };
    Reader { contact, uplink_bytes_per_second: HOME_RATE, is_reachable: true }
}

proptest! {
    #![proptest_config(build_config(30))]

    #[test]
    fn forwarders_are_few_and_none_is_overloaded(
        byte_count in 2000..200_000usize,
        rate in 10..500u32,
        slot_index in 0..SLOT_COUNT,
    ) {
        let (mut pool, mut forwarded_bytes) = (ForwarderPool::default(), BTreeMap::new());
        let keys = &KeyInterval::default();
        for number in 0..10 * rate {
            let (now, reader) = (Duration::from_secs(number.into()) / rate, create_reader(number));
            let (id, upload_rate) = (reader.contact.id, HOME_RATE as f64);
            let request = ForwardingRequest { reader: id, slot_index, keys, byte_count, upload_rate };
            let forwarder = pool.assign_forwarder(now, &request, |_| false);
            pool.record_reader(now, reader, keys.clone());
            if number >= 7 * rate {
                let forwarder = forwarder.expect("the crowd has had readers for 7 s");
                let id = forwarder.reader.contact.id;
                prop_assert!(forwarder.estimate_reader_rate(now, byte_count) <= HOME_RATE / 2);
                prop_assert!(forwarder.upstreams.len() <= MAX_UPSTREAM_COUNT);
                prop_assert!(forwarder.upstreams.iter().all(|upstream| upstream.id != id));
                *forwarded_bytes.entry(id).or_insert(0) += byte_count;
            }
        }
        // A forwarder passes on 1 MB/s in those 3 s, and each is replaced at most once.
        prop_assert!(forwarded_bytes.values().all(|count| *count <= 3_150_000 + byte_count));
        prop_assert!(forwarded_bytes.len() <= 2 * (2 + byte_count * rate as usize / 900_000));
    }
}
