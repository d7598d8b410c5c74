//! Runs a schedule against sources that send their responses in order, each at a fixed rate.

use std::time::Duration;

use dorado_core::{
    SlotSet,
    block_schedule::{
        BLOCK_BYTES, BlockDemand, BlockRequest, BlockSchedule, BlockSource, LinkConditions,
        RequestKind, SourceSpeed,
    },
    downlink_meter::DownlinkMeter,
};

const BLOCK_COUNT: usize = 8;
const REQUIRED_COUNT: usize = 10 * BLOCK_COUNT;
const LATENCY: Duration = Duration::from_millis(80);
const FAST_RATE: f64 = 2_500_000.0;

/// A source's slot, the rate that the reader expects, and the real one.
type SourceRates = (usize, f64, f64);

/// Returns the time until every block is complete, and the requests that each source was sent.
fn run_transfer(rates: &[SourceRates], is_downlink_busy: bool) -> (Duration, Vec<usize>) {
    let links =
        LinkConditions { downlink_bytes_per_second: f64::INFINITY, is_congested: is_downlink_busy };
    run_limited_transfer(rates, links, None)
}

/// Does the same, but sends requests only at the downlink's rate. The required request with the index
/// `lost_index` gets no response.
fn run_limited_transfer(
    rates: &[SourceRates],
    links: LinkConditions,
    lost_index: Option<usize>,
) -> (Duration, Vec<usize>) {
    let (mut send_time, mut required_count) = (Duration::ZERO, 0);
    let create_demand = |received: SlotSet| match 10 - received.len() {
        0 => BlockDemand::default(),
        lacking_count => BlockDemand {
            lacking_count,
            useful_slots: SlotSet::ALL - received,
            byte_count: BLOCK_BYTES,
        },
    };
    let create_source = |&(slot_index, bytes_per_second, _): &SourceRates| BlockSource {
        slot_index,
        speed: SourceSpeed { latency: LATENCY, bytes_per_second },
        is_unlikely: vec![false; BLOCK_COUNT],
    };
    let mut received = [SlotSet::EMPTY; BLOCK_COUNT];
    let mut schedule = BlockSchedule::new(
        received.map(create_demand).into(),
        rates.iter().map(create_source).collect(),
    );
    let mut responses: Vec<(Duration, BlockRequest)> = Vec::new();
    let mut idle_times = vec![Duration::ZERO; rates.len()];
    let mut request_counts = vec![0; rates.len()];
    for now in (0..60_000).step_by(5).map(Duration::from_millis) {
        while let Some(index) = responses.iter().position(|(time, _)| *time <= now) {
            let (_, request) = responses.remove(index);
            let slots = &mut received[request.block_index];
            slots.insert(rates[request.source_index].0);
            let cancelled =
                schedule.handle_response(request, BLOCK_BYTES, create_demand(*slots), now);
            responses.retain(|(_, other)| !cancelled.contains(other));
        }
        if received.iter().all(|slots| slots.len() == 10) {
            assert_eq!(responses, [], "a request was not cancelled");
            return (now, request_counts);
        }
        schedule.poll_requests(now, links, |offer| {
            if send_time > now {
                return false;
            }
            send_time +=
                Duration::from_secs_f64(BLOCK_BYTES as f64 / links.downlink_bytes_per_second);
            let index = offer.request.source_index;
            let transfer_time = Duration::from_secs_f64(BLOCK_BYTES as f64 / rates[index].2);
            idle_times[index] = idle_times[index].max(now + LATENCY) + transfer_time;
            if offer.kind != RequestKind::Required || lost_index != Some(required_count) {
                responses.push((idle_times[index], offer.request));
            }
            required_count += usize::from(offer.kind == RequestKind::Required);
            request_counts[index] += 1;
            true
        });
    }
    panic!("the transfer has not ended: {received:?}");
}

fn create_holders(get_rates: impl Fn(usize) -> (f64, f64)) -> Vec<SourceRates> {
    (0..14).map(|index| (index, get_rates(index).0, get_rates(index).1)).collect()
}

#[test]
fn equal_sources_send_no_extra_block() {
    let (duration, counts) = run_transfer(&create_holders(|_| (FAST_RATE, FAST_RATE)), false);
    assert_eq!(counts.iter().sum::<usize>(), REQUIRED_COUNT);
    assert!(duration < 3 * LATENCY, "{duration:?}");
}

#[test]
fn known_slow_sources_divide_what_the_fast_ones_cannot_send() {
    let get_rates = |index| if index < 6 { (200_000.0, 200_000.0) } else { (FAST_RATE, FAST_RATE) };
    let (duration, counts) = run_transfer(&create_holders(get_rates), false);
    assert_eq!(counts[6..], [BLOCK_COUNT; 8]);
    assert!(counts[..6].iter().all(|count| *count <= 3), "{counts:?}");
    // One slow source alone would take a second.
    assert!(duration < Duration::from_millis(500), "{duration:?}");
}

#[test]
fn trickling_sources_are_hedged_within_the_budget() {
    let get_rates = |index| (FAST_RATE, if index < 4 { 5000.0 } else { FAST_RATE });
    let (duration, counts) = run_transfer(&create_holders(get_rates), false);
    assert!(duration < Duration::from_millis(600), "{duration:?}");
    assert!(counts.iter().sum::<usize>() <= REQUIRED_COUNT * 3 / 2, "{counts:?}");
}

#[test]
fn spares_replace_trickling_holders_if_the_other_holders_are_too_few() {
    let mut rates = create_holders(|index| (FAST_RATE, if index < 6 { 5000.0 } else { FAST_RATE }));
    rates.extend((0..14).map(|index| (index, FAST_RATE / 4.0, FAST_RATE)));
    let (duration, _) = run_transfer(&rates, false);
    assert!(duration < Duration::from_millis(700), "{duration:?}");
}

#[test]
fn busy_downlink_prevents_hedges() {
    let get_rates = |index| (FAST_RATE, if index < 4 { 50_000.0 } else { FAST_RATE });
    let (_, counts) = run_transfer(&create_holders(get_rates), true);
    assert_eq!(counts.iter().sum::<usize>(), REQUIRED_COUNT);
}

/// The page takes 630 ms at this rate.
const SLOW_DOWNLINK: LinkConditions =
    LinkConditions { downlink_bytes_per_second: 3_125_000.0, is_congested: false };

#[test]
fn slow_downlink_asks_no_slow_source_for_a_required_block() {
    let get_rates = |index| if index < 4 { (200_000.0, 200_000.0) } else { (FAST_RATE, FAST_RATE) };
    let (duration, counts) = run_limited_transfer(&create_holders(get_rates), SLOW_DOWNLINK, None);
    assert!(counts[..4].iter().sum::<usize>() <= 3, "{counts:?}");
    assert!(duration < Duration::from_millis(730), "{duration:?}");
}

#[test]
fn lost_response_does_not_delay_a_page_on_a_slow_downlink() {
    let rates = create_holders(|_| (FAST_RATE, FAST_RATE));
    for lost_index in 0..REQUIRED_COUNT {
        let (duration, counts) = run_limited_transfer(&rates, SLOW_DOWNLINK, Some(lost_index));
        assert!(duration < Duration::from_millis(760), "request {lost_index}: {duration:?}");
        assert!(counts.iter().sum::<usize>() <= REQUIRED_COUNT + 5, "{counts:?}");
    }
}

#[test]
fn silent_source_is_hedged_once_it_has_taken_much_longer_than_another_would() {
    let create_source = |slot_index| BlockSource {
        slot_index,
        speed: SourceSpeed {
            latency: LATENCY * if slot_index < 9 { 1 } else { 6 },
            bytes_per_second: FAST_RATE,
        },
        is_unlikely: vec![false],
    };
    let create_demand = |lacking_count| BlockDemand {
        lacking_count,
        useful_slots: SlotSet::from_predicate(|index| index >= 10 - lacking_count),
        byte_count: BLOCK_BYTES,
    };
    let mut sources = Vec::from_iter((0..11).map(create_source));
    sources[9].speed.latency -= LATENCY;
    sources[10].speed.bytes_per_second = 50_000.0;
    let mut schedule = BlockSchedule::new(vec![create_demand(10)], sources);
    let create_request = |source_index| BlockRequest { source_index, block_index: 0 };
    schedule.poll_requests(Duration::ZERO, SLOW_DOWNLINK, |_| true);
    for index in 0..9 {
        schedule.handle_response(
            create_request(index),
            BLOCK_BYTES,
            create_demand(9 - index),
            LATENCY,
        );
    }
    for (now_ms, expected_count) in [(600, 0), (800, 1)] {
        let mut hedge_count = 0;
        schedule.poll_requests(Duration::from_millis(now_ms), SLOW_DOWNLINK, |offer| {
            hedge_count += usize::from(offer.kind == RequestKind::Hedge);
            true
        });
        assert_eq!(hedge_count, expected_count, "at {now_ms} ms");
    }
}

#[test]
fn downlink_is_busy_only_near_its_highest_rate() {
    let (mut meter, mut received_bytes) = (DownlinkMeter::default(), 0);
    let mut times = (0..).step_by(25).map(Duration::from_millis);
    for (bytes_per_sample, is_expected) in [(0, false), (100, true), (20, false), (70, true)] {
        let record_sample = |now| {
            received_bytes += bytes_per_sample;
            meter.record_sample(now, received_bytes)
        };
        let results: Vec<_> = times.by_ref().take(8).map(record_sample).collect();
        assert_eq!(results[7], is_expected, "{bytes_per_sample} bytes per sample");
    }
}
