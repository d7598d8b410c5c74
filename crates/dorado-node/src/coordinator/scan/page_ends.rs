//! Finds where the pages of a long scan will end, so that several can be read at a time.
//!
//! A page begins where the last one ended, which leaves the link idle for a round trip after each.
//! So one holder lists the ends in advance. They only cut the interval into parts that are each read
//! from a quorum, so a stale or wrong answer costs time and nothing else.

use std::sync::Arc;

use dorado_core::{
    Direction, HashInterval, Key, KeyInterval, Rectangle, SlotSet,
    page::{PAGE_BYTES, PageQuery},
};
use dorado_net::TrafficClass;
use futures::{FutureExt, future::BoxFuture};

use crate::{
    ScanRequest,
    coordinator::Coordinator,
    quorum::rank_slots,
    rpc::{Encoded, messages::ListPageEnds},
};

/// Divides `interval` after each of `ends` that is in its remainder. The parts are in scan order.
pub fn divide_interval(
    interval: KeyInterval,
    ends: &[Key],
    direction: Direction,
) -> Vec<KeyInterval> {
    let mut parts = Vec::new();
    let mut remainder = Some(interval);
    for end in ends {
        if let Some(undivided) = remainder.take_if(|remainder| remainder.contains_key(end)) {
            let part = undivided.truncate_after(end, direction);
            remainder = undivided.get_remainder(&part, direction);
            parts.push(part);
        }
    }
    parts.extend(remainder);
    parts
}

impl Coordinator {
    /// Asks a holder for the last key of each page of `request` in `interval`. Returns `None` unless
    /// its first keys are in a known range without partitions.
    pub(super) fn request_page_ends(
        self: &Arc<Self>,
        request: &ScanRequest,
        interval: &KeyInterval,
    ) -> Option<BoxFuture<'static, Vec<Key>>> {
        let route =
            self.ring.get_directory().find_route(&interval.clone().into(), request.direction)?;
        let Rectangle { interval, hashes } = route.rectangle;
        (hashes == HashInterval::ALL).then_some(())?;
        let query = Encoded::for_peer(ListPageEnds(PageQuery {
            interval,
            hashes,
            direction: request.direction,
            entry_limit: self.config.page_entry_limit,
            value_limit: u32::MAX,
            byte_limit: PAGE_BYTES,
            reads_values: !request.keys_only,
        }));
        let holder = route.descriptor.slots
            [rank_slots(&self.ring, &route.descriptor, SlotSet::EMPTY, |_| ())[0]]
            .contact;
        let call = self.ring.call_peer(holder, &query, TrafficClass::Foreground, None);
        Some(call.map(Result::unwrap_or_default).boxed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_tile_the_interval_whatever_the_ends() {
        let interval = KeyInterval { start: "b".into(), end: Some("x".into()) };
        let ends = ["a", "m", "m", "c", "z", "p", "b", "x"].map(Key::from);
        for direction in [Direction::Forward, Direction::Reverse] {
            let mut parts = divide_interval(interval.clone(), &ends, direction);
            if direction == Direction::Reverse {
                parts.reverse();
            }
            assert_eq!(parts.len(), 3, "{parts:?}");
            assert_eq!((&parts[0].start, &parts[2].end), (&interval.start, &interval.end));
            assert!(parts.iter().all(|part| !part.is_empty()));
            assert!(parts.is_sorted_by(|first, second| first.end.as_ref() == Some(&second.start)));
        }
    }
}
