//! Tracks which holders list the entries of which segments.
//!
//! The entries of small readings are longer than a holder's fragments. If one holder listed them all,
//! its answer would take one more round trip of slow start than the others, and 2.5 times as long on
//! its uplink. So the segments are divided by their digests into parts, one for each holder.

use crate::{SlotSet, page::LISTING_PART_COUNT, quorum::SLOT_COUNT};

#[derive(Default)]
pub struct Listing {
    /// The parts that are awaited from each slot.
    assigned_parts: [SlotSet; SLOT_COUNT],
    received_parts: SlotSet,
}

impl Listing {
    fn get_lacking_parts(&self) -> SlotSet {
        SlotSet::from_predicate(|part| part < LISTING_PART_COUNT) - self.received_parts
    }

    fn get_awaited_parts(&self) -> SlotSet {
        let assigned = self.assigned_parts.iter().fold(SlotSet::EMPTY, |all, own| all | *own);
        assigned - self.received_parts
    }

    /// Returns the parts that are neither received nor awaited.
    pub fn get_unassigned_parts(&self) -> SlotSet {
        self.get_lacking_parts() - self.get_awaited_parts()
    }

    /// Returns true if an outstanding answer may resolve the digests of the others.
    pub fn is_awaited(&self) -> bool {
        !self.get_awaited_parts().is_empty()
    }

    pub fn assign_parts(&mut self, slot_index: usize, parts: SlotSet) {
        self.assigned_parts[slot_index] = parts & self.get_lacking_parts();
    }

    pub fn record_answer(&mut self, slot_index: usize) {
        self.received_parts = self.received_parts | self.assigned_parts[slot_index];
    }

    /// Stops waiting for `slots`, so that their parts go to the next holder that is asked.
    pub fn release_parts(&mut self, slots: impl IntoIterator<Item = usize>) {
        slots.into_iter().for_each(|index| self.assigned_parts[index] = SlotSet::EMPTY);
    }
}
