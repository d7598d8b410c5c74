//! Sets of slot indexes.

use std::ops::{BitAnd, BitOr, Sub};

use crate::quorum::SLOT_COUNT;

/// A set of slot indexes, which iterates in ascending order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct SlotSet(u16);

impl SlotSet {
    /// No slot.
    pub const EMPTY: SlotSet = SlotSet(0);
    /// Every slot.
    pub const ALL: SlotSet = SlotSet((1 << SLOT_COUNT) - 1);

    /// Returns the slots for which `predicate` is true.
    pub fn from_predicate(mut predicate: impl FnMut(usize) -> bool) -> SlotSet {
        SlotSet((0..SLOT_COUNT).map(|index| u16::from(predicate(index)) << index).sum())
    }

    /// Adds a slot.
    pub fn insert(&mut self, index: usize) {
        self.0 |= 1 << index;
    }

    /// Removes a slot.
    pub fn remove(&mut self, index: usize) {
        self.0 &= !(1 << index);
    }

    /// Returns true if the slot is in the set.
    pub fn contains(self, index: usize) -> bool {
        self.0 >> index & 1 == 1
    }

    /// Returns the number of slots.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Returns true if there is no slot.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Returns the lowest slot.
    pub fn first(self) -> Option<usize> {
        (!self.is_empty()).then(|| self.0.trailing_zeros() as usize)
    }
}

/// Iterates over a [`SlotSet`].
pub struct SlotIterator(SlotSet);

impl Iterator for SlotIterator {
    type Item = usize;
    fn next(&mut self) -> Option<usize> {
        self.0.first().inspect(|&index| self.0.remove(index))
    }
}

impl IntoIterator for SlotSet {
    type Item = usize;
    type IntoIter = SlotIterator;
    fn into_iter(self) -> SlotIterator {
        SlotIterator(self)
    }
}

impl BitAnd for SlotSet {
    type Output = SlotSet;
    fn bitand(self, other: SlotSet) -> SlotSet {
        SlotSet(self.0 & other.0)
    }
}

impl BitOr for SlotSet {
    type Output = SlotSet;
    fn bitor(self, other: SlotSet) -> SlotSet {
        SlotSet(self.0 | other.0)
    }
}

impl Sub for SlotSet {
    type Output = SlotSet;
    fn sub(self, other: SlotSet) -> SlotSet {
        SlotSet(self.0 & !other.0)
    }
}
