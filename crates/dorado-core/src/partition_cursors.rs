//! How far a scan has read each hash interval of its keys.
//!
//! A key may be emitted, or counted as absent, only once every hash interval has been visited up to
//! it. The cursors always tile the hashes, so no partition can be skipped, whichever descriptors the
//! pages came from.

use std::collections::BTreeMap;

use crate::{Direction, HashInterval, KeyInterval, Rectangle};

/// The unread part of a scan, as one interval for each of some hash intervals.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PartitionCursors {
    direction: Direction,
    /// The keys after those that [`PartitionCursors::take_covered`] has returned.
    uncovered: Option<KeyInterval>,
    remainders: BTreeMap<HashInterval, Option<KeyInterval>>,
}

impl PartitionCursors {
    /// Starts with nothing of `rectangle` read.
    pub fn new(rectangle: Rectangle, direction: Direction) -> PartitionCursors {
        let uncovered = Some(rectangle.interval).filter(|interval| !interval.is_empty());
        let remainders = BTreeMap::from([(rectangle.hashes, uncovered.clone())]);
        PartitionCursors { direction, uncovered, remainders }
    }

    /// Returns the keys that are not yet covered for every hash.
    pub fn get_uncovered(&self) -> Option<&KeyInterval> {
        self.uncovered.as_ref()
    }

    /// Returns the unread part of each cursor that has one.
    pub fn list_unread(&self) -> Vec<Rectangle> {
        let create_rectangle = |(hashes, interval): (&HashInterval, &Option<KeyInterval>)| {
            Some(Rectangle { interval: interval.clone()?, hashes: *hashes })
        };
        self.remainders.iter().filter_map(create_rectangle).collect()
    }

    /// Replaces the cursor of `hashes` with one for each half.
    pub fn split_cursor(&mut self, hashes: HashInterval) {
        if let Some(remainder) = self.remainders.remove(&hashes) {
            self.remainders.extend(hashes.list_parts(1).map(|half| (half, remainder.clone())));
        }
    }

    /// Advances the cursor of `visited.hashes`, unless that would skip unread keys.
    pub fn record_page(&mut self, visited: &Rectangle) {
        let direction = self.direction;
        if let Some(remainder) = self.remainders.get_mut(&visited.hashes)
            && let Some(unread) = remainder
            && unread.get_remainder(&visited.interval, direction.reverse()).is_none()
        {
            *remainder = unread.get_remainder(&visited.interval, direction);
        }
    }

    /// Joins the cursors of sibling hash intervals that are at the same key.
    pub fn join_cursors(&mut self) {
        let mut joined: Vec<(HashInterval, Option<KeyInterval>)> = Vec::new();
        for (mut hashes, remainder) in std::mem::take(&mut self.remainders) {
            while let Some((parent, sibling)) = hashes.get_parent().zip(hashes.get_sibling())
                && joined.pop_if(|last| last.0 == sibling && last.1 == remainder).is_some()
            {
                hashes = parent;
            }
            joined.push((hashes, remainder));
        }
        self.remainders = joined.into_iter().collect();
    }

    /// Returns the keys that every cursor has passed since the last call, unless there are none.
    pub fn take_covered(&mut self) -> Option<KeyInterval> {
        let unread = self.remainders.values().flatten().cloned();
        let unread = unread.reduce(|first, second| first.extend(&second));
        let previous = std::mem::replace(&mut self.uncovered, unread)?;
        match &self.uncovered {
            Some(unread) => previous.get_remainder(unread, self.direction.reverse()),
            None => Some(previous),
        }
    }
}
