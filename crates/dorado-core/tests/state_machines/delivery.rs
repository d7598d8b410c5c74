//! Delivered pages, and the choice of their senders.

use std::{ops::Range, time::Duration};

use dorado_core::{
    Direction, Entry, HashInterval, KeyInterval, Version, WriteId,
    delivery::{Assembler, DeliveredPage, Payload},
    mirrors::{DeliveryPlan, DeliveryPlanner, Forecast, PIECE_LIFETIME},
    page::{Listing, PAGE_BYTES, PageBuilder, PageContent, PageQuery},
    read_quorum::PageAnswer,
    region::Role,
};

use crate::fixture::*;

const BYTES_PER_SECOND: u64 = 2_500_000;
const ROUND_TRIP: Duration = Duration::from_millis(80);
const IDLE_FORECAST: Forecast =
    Forecast { is_accepted: true, wait: Duration::ZERO, bytes_per_second: BYTES_PER_SECOND };

fn create_query(start: &str) -> PageQuery {
    PageQuery {
        interval: KeyInterval { start: start.into(), end: None },
        hashes: HashInterval::ALL,
        direction: Direction::Forward,
        entry_limit: 8192,
        value_limit: u32::MAX,
        byte_limit: PAGE_BYTES,
        reads_values: true,
    }
}

/// Returns the payload of a holder's page with the readings `numbers`.
fn create_payload(numbers: Range<u64>, value_bytes: usize) -> Payload {
    let query = create_query(&format!("{:06}", numbers.start));
    let content = PageContent { listing: Listing::Coded(12), known_segments: Vec::new() };
    let mut builder = PageBuilder::new(&query, &content);
    for number in numbers {
        let version = Version { counter: 1, write_id: WriteId(number) };
        let entry = Entry::new(version, Some(&vec![0; value_bytes]));
        builder.push_entry(format!("{number:06}").as_bytes(), &entry, |output| {
            output.extend(number.to_le_bytes().iter().cycle().take(entry.get_fragment_length()));
            true
        });
    }
    let answer = PageAnswer { role: Role::Synced, page: Some(builder.finish()) };
    let descriptor = create_descriptor();
    Payload::new(&DeliveredPage { descriptor, slot_index: 12, query, continuation: None, answer })
}

#[test]
fn pages_of_overlapping_keys_share_nearly_all_their_pieces() {
    for (value_bytes, count) in [(250, 5000), (100_000, 20)] {
        let first = create_payload(1..1 + count, value_bytes);
        let second = create_payload(2..2 + count, value_bytes);
        let new_pieces = second.pieces.iter().filter(|piece| !first.pieces.contains(piece));
        let new_bytes: usize = new_pieces.map(|(_, data)| data.len()).sum();
        assert!(new_bytes * 15 < second.count_bytes(), "{new_bytes} of {}", second.count_bytes());
    }
}

#[test]
fn parts_in_any_order_yield_the_page_once_and_a_wrong_piece_yields_none() {
    let mut payload = create_payload(1..21, 100_000);
    let parts = payload.cut_parts();
    assert!(parts.len() > 2);
    let mut assembler = Assembler::default();
    let repeated = parts[1..].iter().rev().chain(&parts).chain(&parts).cloned();
    let pages: Vec<_> = repeated.filter_map(|part| assembler.insert_part(part)).collect();
    assert!(matches!(&pages[..], [page] if page.query == create_query("000001")));

    payload.pieces.swap(5, 6);
    let mut assembler = Assembler::default();
    assert!(payload.cut_parts().into_iter().all(|part| assembler.insert_part(part).is_none()));
}

#[test]
fn page_answers_only_a_query_with_the_same_start() {
    let query = create_query("b");
    let shorter = KeyInterval { end: Some("c".into()), ..query.interval.clone() };
    assert!(query.has_same_start(&PageQuery {
        interval: shorter,
        value_limit: 1,
        ..query.clone()
    }));
    for other in [
        create_query("a"),
        PageQuery { reads_values: false, ..query.clone() },
        PageQuery { direction: Direction::Reverse, ..query.clone() },
        PageQuery { hashes: HashInterval::ALL.with_depth(1), ..query.clone() },
    ] {
        assert!(!query.has_same_start(&other), "{other:?}");
    }
}

#[test]
fn page_counts_only_at_its_epoch() {
    let mut assembler = Assembler::default();
    let mut parts = create_payload(1..3, 250).cut_parts().into_iter();
    let page = parts.find_map(|part| assembler.insert_part(part)).unwrap();
    let mut descriptor = (*create_descriptor()).clone();
    assert!(page.is_answer_at(&descriptor));
    descriptor.epoch += 1;
    assert!(!page.is_answer_at(&descriptor));
}

/// A planner whose mirrors answer at once, and are idle.
struct Holder {
    planner: DeliveryPlanner,
    drawn_count: usize,
}

impl Holder {
    fn new() -> Holder {
        Holder { planner: DeliveryPlanner::new(BYTES_PER_SECOND), drawn_count: 0 }
    }

    fn plan_delivery(&mut self, payload: &Payload, now: Duration) -> DeliveryPlan {
        let draw_peer = || {
            self.drawn_count += 1;
            Some(create_contact(100 + self.drawn_count))
        };
        let plan = self.planner.plan_delivery(payload, true, draw_peer, ROUND_TRIP, now);
        for transfer in plan.delegation.iter().chain(&plan.replication) {
            self.planner.handle_forecast(transfer.mirror.id, IDLE_FORECAST, now);
        }
        plan
    }
}

#[test]
fn pages_that_differ_or_find_the_uplink_idle_get_no_mirror() {
    let mut holder = Holder::new();
    for index in 0..20 {
        holder
            .plan_delivery(&create_payload(index * 20..(index + 1) * 20, 100_000), Duration::ZERO);
    }
    for second in 2..20 {
        holder.plan_delivery(&create_payload(0..20, 100_000), Duration::from_secs(second));
    }
    assert_eq!(holder.drawn_count, 0);
}

#[test]
fn holder_of_a_popular_page_sends_its_mirrors_only_the_new_pieces() {
    let mut holder = Holder::new();
    let mut sent_bytes = 0;
    // 40 pages a second are three times the uplink, and a reading is added in each second.
    for index in 0..400 {
        let payload = create_payload(index / 40..index / 40 + 20, 100_000);
        let plan = holder.plan_delivery(&payload, Duration::from_millis(25 * index));
        let transfers = plan.delegation.iter().chain(&plan.replication);
        let flags =
            transfers.flat_map(|transfer| transfer.is_piece_sent.iter().zip(&payload.pieces));
        sent_bytes +=
            flags.map(|(is_sent, (_, data))| usize::from(*is_sent) * data.len()).sum::<usize>();
        sent_bytes += if plan.delegation.is_none() { payload.count_bytes() } else { 0 };
    }
    assert!((sent_bytes as u64) < BYTES_PER_SECOND * 10 * 2 / 3, "{sent_bytes} bytes in 10 s");
}

#[test]
fn failed_or_expired_mirror_gets_no_further_page() {
    let payload = create_payload(0..20, 100_000);
    for has_failed in [true, false] {
        let mut holder = Holder::new();
        let plans = (0..6).map(|_| holder.plan_delivery(&payload, Duration::ZERO));
        let mirror = plans.filter_map(|plan| plan.delegation).last().unwrap().mirror;
        let now = if has_failed { Duration::ZERO } else { PIECE_LIFETIME };
        if has_failed {
            holder.planner.handle_failure(mirror.id);
        }
        let plans = (0..20).map(|_| holder.plan_delivery(&payload, now));
        assert!(plans.filter_map(|plan| plan.delegation).all(|transfer| transfer.mirror != mirror));
    }
}
