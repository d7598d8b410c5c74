//! The choice between traffic classes and between their messages, within a connection and across connections.
//!
//! The highest ready class is served, except that each lower class earns credit for every byte of
//! another class, and spends it at its entry of `SHARE_DIVISORS` times that rate. So no class
//! starves, and a higher class waits for at most one turn of each lower class.

use std::collections::VecDeque;

use crate::{CHUNK_BYTES, TrafficClass};

/// The number of traffic classes.
pub const CLASS_COUNT: usize = TrafficClass::ALL.len();

/// A value for each class, indexed by [`TrafficClass::get_priority_index`].
pub type PerClass<T> = [T; CLASS_COUNT];

/// A waiting class gets one byte for this many bytes of the other classes. So critical repair gets
/// a third of a saturated link.
pub const SHARE_DIVISORS: PerClass<isize> = [1, 2, 2, 32, 32, 32, 32];

/// Chooses the class that a link serves next.
#[derive(Debug, Default)]
pub struct ClassSelector {
    credits: PerClass<isize>,
}

impl ClassSelector {
    /// Returns the index of the class to serve next.
    pub fn select_class(&self, is_ready: PerClass<bool>) -> Option<usize> {
        let mut ready = (0..CLASS_COUNT).filter(|&index| is_ready[index]);
        let highest = ready.next()?;
        let has_turn =
            |&index: &usize| self.credits[index] >= SHARE_DIVISORS[index] * CHUNK_BYTES as isize;
        Some(ready.find(has_turn).unwrap_or(highest))
    }

    /// Records that the class that `select_class(is_ready)` returned has sent `byte_count` bytes.
    pub fn record_turn(&mut self, is_ready: PerClass<bool>, served: usize, byte_count: usize) {
        for index in (0..CLASS_COUNT).filter(|&index| is_ready[index]).skip(1) {
            let rate = if index == served { -SHARE_DIVISORS[index] } else { 1 };
            self.credits[index] += rate * byte_count as isize;
        }
    }

    /// Takes back the credit that the waiting classes earned for `byte_count` unused bytes.
    pub fn record_refund(&mut self, is_ready: PerClass<bool>, byte_count: usize) {
        for (credit, _) in self.credits.iter_mut().zip(is_ready).filter(|(_, is_ready)| *is_ready) {
            *credit -= (*credit).clamp(0, byte_count as isize);
        }
    }
}

/// One turn in this many goes to the item that has waited longest.
const ROUND_ROBIN_PERIOD: u8 = 8;

/// Serves the item with the fewest remaining bytes, so that messages finish one after another.
/// A share of the turns is round robin, so that every item makes progress.
pub struct ShortestFirstQueue<T> {
    items: VecDeque<T>,
    turn_index: u8,
}

impl<T> Default for ShortestFirstQueue<T> {
    fn default() -> Self {
        ShortestFirstQueue { items: VecDeque::new(), turn_index: 0 }
    }
}

impl<T> ShortestFirstQueue<T> {
    /// Returns true if no item waits.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Iterates over the items, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.iter()
    }

    /// Appends `item`.
    pub fn push_item(&mut self, item: T) {
        self.items.push_back(item);
    }

    /// Removes the item whose turn it is.
    pub fn pop_item(&mut self, get_remaining_bytes: impl Fn(&T) -> usize) -> Option<T> {
        self.turn_index = (self.turn_index + 1) % ROUND_ROBIN_PERIOD;
        if self.turn_index == 0 {
            return self.items.pop_front();
        }
        let (index, _) =
            self.iter().enumerate().min_by_key(|(_, item)| get_remaining_bytes(item))?;
        self.items.remove(index)
    }

    /// Removes the oldest item for which `is_match` holds.
    pub fn remove_item(&mut self, is_match: impl Fn(&T) -> bool) -> Option<T> {
        self.items.remove(self.items.iter().position(is_match)?)
    }
}
