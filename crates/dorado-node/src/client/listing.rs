//! Tracks which holders list the entries of which segments.
//!
//! The entries of small readings are longer than a holder's fragments. If one holder listed them all,
//! its answer would take one more round trip of slow start than the others, and 2.5 times as long on
//! its uplink. So the segments are divided by their digests into shares, one for each holder.

use dorado_core::{SlotSet, page::SHARE_COUNT, quorum::SLOT_COUNT};

#[derive(Default)]
pub struct Listing {
    /// The shares that are awaited from each slot.
    assigned_shares: [SlotSet; SLOT_COUNT],
    received_shares: SlotSet,
}

impl Listing {
    fn get_lacking_shares(&self) -> SlotSet {
        SlotSet::from_predicate(|share| share < SHARE_COUNT) - self.received_shares
    }

    fn get_awaited_shares(&self) -> SlotSet {
        let assigned = self.assigned_shares.iter().fold(SlotSet::EMPTY, |all, own| all | *own);
        assigned - self.received_shares
    }

    /// Returns the shares that are neither received nor awaited.
    pub fn get_unassigned_shares(&self) -> SlotSet {
        self.get_lacking_shares() - self.get_awaited_shares()
    }

    /// Returns true if an outstanding answer may resolve the digests of the others.
    pub fn is_awaited(&self) -> bool {
        !self.get_awaited_shares().is_empty()
    }

    pub fn assign_shares(&mut self, slot_index: usize, shares: SlotSet) {
        self.assigned_shares[slot_index] = shares & self.get_lacking_shares();
    }

    pub fn record_answer(&mut self, slot_index: usize) {
        self.received_shares = self.received_shares | self.assigned_shares[slot_index];
    }

    /// Stops waiting for `slots`, so that their shares go to the next holder that is asked.
    pub fn release_shares(&mut self, slots: impl IntoIterator<Item = usize>) {
        slots.into_iter().for_each(|index| self.assigned_shares[index] = SlotSet::EMPTY);
    }
}
