//! The descriptors that this peer knows: those published to it, and a cache of those it has used.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use dorado_core::{
    Activity, Descriptor, Direction, Epoch, HashInterval, Key, KeyInterval, PeerId, Rectangle,
    range_map::{Piece, RangeMap},
    rectangle::Corner,
    timing::Timing,
};
use dorado_runtime::{Instant, Runtime};

use crate::rpc::messages::MAX_REDIRECT_COUNT;

/// Descriptors kept in addition to those of this peer's arc and of its own ranges.
const CACHE_CAPACITY: usize = 1024;
/// Hot ones kept in addition to those. Every writer at an append point uses all of its partitions.
const HOT_CACHE_CAPACITY: usize = 4096;

/// Keys, and the newest descriptor known for all of them.
#[derive(Clone, Debug)]
pub struct Route {
    pub rectangle: Rectangle,
    pub descriptor: Arc<Descriptor>,
    /// Selects the end of `rectangle` whose successor a refresh looks for.
    pub direction: Direction,
}

impl Route {
    pub fn for_whole_range(descriptor: Arc<Descriptor>) -> Route {
        Route { rectangle: descriptor.get_rectangle(), descriptor, direction: Direction::Forward }
    }
}

struct Refresh {
    next_time: Instant,
    interval: Duration,
}

#[derive(Default)]
pub struct Directory {
    descriptors: RangeMap<Arc<Descriptor>>,
    /// Recent searches for a successor, by the start and the epoch of the descriptor.
    refreshes: BTreeMap<(Corner, Epoch), Refresh>,
}

impl Directory {
    /// Records `descriptors`. Returns the newest descriptors known for their keys.
    pub fn insert_descriptors(
        &mut self,
        descriptors: &[Arc<Descriptor>],
    ) -> Vec<Piece<Arc<Descriptor>>> {
        for descriptor in descriptors {
            for rectangle in self.descriptors.find_outdated_parts(descriptor) {
                self.descriptors.insert(rectangle, descriptor.clone());
            }
        }
        let mut pieces = Vec::new();
        for descriptor in descriptors {
            pieces.extend(self.descriptors.find_overlapping(&descriptor.get_rectangle()).cloned());
        }
        pieces
    }

    /// Returns the route for the first keys that a scan of `rectangle` visits, at its lowest hash.
    pub fn find_route(&self, rectangle: &Rectangle, direction: Direction) -> Option<Route> {
        let piece = self.descriptors.find_leading(rectangle, direction)?;
        Some(Route {
            rectangle: rectangle.intersect(&piece.rectangle)?,
            descriptor: piece.value.clone(),
            direction,
        })
    }

    /// Returns the first part of `rectangle` that has one known descriptor at its lowest hash, or none.
    pub fn find_leading_part(&self, rectangle: &Rectangle, direction: Direction) -> KeyInterval {
        let lowest = rectangle.with_hashes(rectangle.hashes.with_depth(HashInterval::MAX_DEPTH));
        let interval = &rectangle.interval;
        let Some(piece) = self.descriptors.list_first(&lowest, direction, 1).pop() else {
            return interval.clone();
        };
        let gap = interval.get_remainder(&piece.rectangle.interval, direction.reverse());
        gap.unwrap_or_else(|| interval.intersect(&piece.rectangle.interval))
    }

    /// Divides `interval` at the bounds of the known ranges. The parts are in scan order.
    pub fn divide_at_ranges(
        &self,
        interval: &KeyInterval,
        direction: Direction,
    ) -> Vec<KeyInterval> {
        let mut remainder = Some(interval.clone());
        let take_part = || {
            let undivided = remainder.take().filter(|remainder| !remainder.is_empty())?;
            let part = self.find_leading_part(&undivided.clone().into(), direction);
            remainder = undivided.get_remainder(&part, direction);
            Some(part)
        };
        std::iter::from_fn(take_part).collect()
    }

    /// Returns the first part of `interval`, up to the first range that is known to be no partition.
    pub fn find_partitioned_part(
        &self,
        interval: &KeyInterval,
        direction: Direction,
    ) -> KeyInterval {
        let whole = self.descriptors.find_first_unpartitioned(interval, direction);
        let before = whole.and_then(|piece| {
            interval.get_remainder(&piece.rectangle.interval, direction.reverse())
        });
        before.unwrap_or_else(|| interval.clone())
    }

    /// Returns the descriptor of the first key of `rectangle`, if it is spreading or has been partitioned.
    pub fn find_moving_descriptor(&self, rectangle: &Rectangle) -> Option<Arc<Descriptor>> {
        let Piece { rectangle, value } =
            self.descriptors.find_leading(rectangle, Direction::Forward)?;
        (value.activity == Activity::Spreading || rectangle.hashes != value.hashes)
            .then(|| value.clone())
    }

    /// Returns all the keys that share a known descriptor with the first keys of `rectangle`.
    pub fn find_known_keys(
        &self,
        rectangle: &Rectangle,
        direction: Direction,
    ) -> Option<Rectangle> {
        self.descriptors.find_leading(rectangle, direction).map(|piece| piece.rectangle.clone())
    }

    /// Returns the first `count` descriptors that a scan of `rectangle` meets.
    pub fn list_descriptors(
        &self,
        rectangle: &Rectangle,
        direction: Direction,
        count: usize,
    ) -> Vec<Arc<Descriptor>> {
        let pieces = self.descriptors.list_first(rectangle, direction, count);
        pieces.into_iter().map(|piece| piece.value.clone()).collect()
    }

    /// Returns the parts of `rectangle` that have no known descriptor.
    pub fn list_gaps(&self, rectangle: &Rectangle) -> Vec<Rectangle> {
        let pieces = self.descriptors.find_overlapping(rectangle);
        rectangle.subtract_all(pieces.map(|piece| &piece.rectangle))
    }

    /// Returns descriptors for keys of `rectangle` that are newer than `epoch`.
    pub fn list_newer(&self, rectangle: &Rectangle, epoch: Epoch) -> Vec<Arc<Descriptor>> {
        let newer =
            self.descriptors.find_overlapping(rectangle).filter(|piece| piece.value.epoch > epoch);
        newer.take(MAX_REDIRECT_COUNT).map(|piece| piece.value.clone()).collect()
    }

    /// Returns true if `route` may be looked up again. The interval doubles each time.
    pub fn claim_refresh(&mut self, route: &Route, now: Instant, timing: &Timing) -> bool {
        self.refreshes.retain(|_, refresh| now < refresh.next_time + timing.max_refresh_interval);
        // One stale descriptor can have hundreds of successors, so a scan that advances must not wait.
        let Rectangle { interval, hashes } = &route.rectangle;
        let bound = interval.get_first_bound(route.direction).unwrap_or(&interval.start);
        let id = ((bound.clone(), *hashes), route.descriptor.epoch);
        let refresh = self
            .refreshes
            .entry(id)
            .or_insert(Refresh { next_time: now, interval: timing.min_refresh_interval });
        let is_due = now >= refresh.next_time;
        if is_due {
            *refresh = Refresh {
                next_time: now + refresh.interval,
                interval: (refresh.interval * 2).min(timing.max_refresh_interval),
            };
        }
        is_due
    }

    /// Returns the key at which a listing of `interval` continues after `count` descriptors, if it has that many.
    pub fn find_page_end(&self, interval: &KeyInterval, count: usize) -> Option<Key> {
        let pieces =
            self.descriptors.list_first(&interval.clone().into(), Direction::Forward, count);
        let KeyInterval { start, end } = &pieces.get(count - 1)?.rectangle.interval;
        // Further partitions may start at the same key.
        [Some(start), end.as_ref()]
            .into_iter()
            .flatten()
            .find(|key| interval.is_split_key(key))
            .cloned()
    }

    /// Drops random descriptors outside `arc` until the cache is within its capacity. Those that name
    /// `own_id` as a holder stay, because a range that no holder returns counts as lost.
    pub fn evict_descriptors(
        &mut self,
        arc: &KeyInterval,
        own_id: PeerId,
        runtime: &(dyn Runtime + 'static),
    ) {
        if self.descriptors.len() <= CACHE_CAPACITY {
            return;
        }
        let cached = self.descriptors.iter().filter(|piece| {
            !piece.rectangle.interval.overlaps(arc) && piece.value.find_slot(own_id).is_none()
        });
        let (cold, hot): (Vec<_>, Vec<_>) =
            cached.partition(|piece| piece.value.activity == Activity::Cold);
        let sample_excess = |(pieces, capacity): (Vec<&Piece<_>>, usize)| {
            let rectangles = pieces.iter().map(|piece| piece.rectangle.clone()).collect();
            runtime.sample_items(rectangles, pieces.len().saturating_sub(capacity))
        };
        let evicted = [(cold, CACHE_CAPACITY), (hot, HOT_CACHE_CAPACITY)].map(sample_excess);
        evicted.iter().flatten().for_each(|rectangle| drop(self.descriptors.remove(rectangle)));
    }
}

#[cfg(test)]
mod tests {
    use dorado_core::{Contact, Incarnation};
    use dorado_runtime::TokioRuntime;

    use super::*;

    const RANGE_COUNT: usize = 3 * CACHE_CAPACITY;

    fn format_key(index: usize) -> Key {
        format!("{index:05}").into()
    }

    /// Returns a directory of ranges whose holders have the ids 0 to 13.
    fn create_directory() -> Directory {
        let first = Descriptor::new_first(std::array::from_fn(|index| {
            (Contact { id: PeerId([index as u8; 16]), address: ([0; 4], 1).into() }, Incarnation(1))
        }));
        let mut directory = Directory::default();
        for index in 0..RANGE_COUNT {
            let interval =
                KeyInterval { start: format_key(index), end: Some(format_key(index + 1)) };
            directory.insert_descriptors(&[Arc::new(Descriptor { interval, ..first.clone() })]);
        }
        directory
    }

    #[tokio::test]
    async fn holder_evicts_no_descriptor_of_its_own_ranges() {
        for (id, expected_count) in [(13, RANGE_COUNT), (14, CACHE_CAPACITY)] {
            let (mut directory, arc) = (create_directory(), KeyInterval::from_prefix("other"));
            directory.evict_descriptors(&arc, PeerId([id; 16]), &TokioRuntime::from_current());
            assert_eq!(directory.descriptors.len(), expected_count);
        }
    }

    #[test]
    fn pages_of_an_arc_cover_all_of_its_descriptors() {
        let (directory, mut arc) = (create_directory(), KeyInterval::default());
        let mut starts = std::collections::BTreeSet::new();
        loop {
            let page = directory.list_descriptors(&arc.clone().into(), Direction::Forward, 256);
            starts.extend(page.iter().map(|descriptor| descriptor.interval.start.clone()));
            let Some(start) = directory.find_page_end(&arc, 256) else { break };
            arc.start = start;
        }
        assert_eq!(starts.len(), RANGE_COUNT);
    }
}
