//! Shows whether archives include every acknowledged write of their generation.
//!
//! At most 5 synced holders lack an acknowledged write, and a range cannot go on without 6 of its holders. So 6
//! disks that may stand in for the newest known descriptor have the last one. Spares, backups and holders that
//! have been replaced may be outdated by any time, and do not count.

use serde::{Deserialize, Serialize};

use crate::{
    Descriptor, Epoch,
    quorum::{COMMIT_QUORUM, SLOT_COUNT},
};

/// The holders among which one has each acknowledged write.
const CONFIRMING_HOLDER_COUNT: usize = SLOT_COUNT - COMMIT_QUORUM + 1;

/// The holders whose entries an archive has, and the last descriptor that they knew. The default has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HolderEvidence {
    /// The epoch of that descriptor.
    epoch: Epoch,
    /// For each of its slots, the lowest entry epoch of a disk that may stand in.
    required_epochs: [Epoch; SLOT_COUNT],
    /// For each slot, the entry epoch of the included holder's last Sync, or 0.
    synced_epochs: [Epoch; SLOT_COUNT],
}

impl HolderEvidence {
    /// That of a write which was confirmed when it was exported.
    pub const COMPLETE: HolderEvidence = HolderEvidence {
        epoch: Epoch::MAX,
        required_epochs: [1; SLOT_COUNT],
        synced_epochs: [1; SLOT_COUNT],
    };

    /// Returns that of a peer that last knew `descriptor`. `holder` has its slot index and the entry epoch
    /// of its synced mark, if it may stand in.
    pub fn new(descriptor: &Descriptor, holder: Option<(usize, Epoch)>) -> HolderEvidence {
        let required_epochs =
            descriptor.slots.map(|slot| slot.synced_epoch.unwrap_or(slot.entry_epoch));
        let mut synced_epochs = [0; SLOT_COUNT];
        holder.into_iter().for_each(|(index, epoch)| synced_epochs[index] = epoch);
        HolderEvidence { epoch: descriptor.epoch, required_epochs, synced_epochs }
    }

    /// Returns that of the entries of both.
    pub fn unite(self, other: HolderEvidence) -> HolderEvidence {
        let synced_epochs =
            std::array::from_fn(|index| self.synced_epochs[index].max(other.synced_epochs[index]));
        HolderEvidence { synced_epochs, ..if self.epoch < other.epoch { other } else { self } }
    }

    /// Returns the same with only the holders that `other` has too.
    pub fn intersect(self, other: HolderEvidence) -> HolderEvidence {
        let synced_epochs =
            std::array::from_fn(|index| self.synced_epochs[index].min(other.synced_epochs[index]));
        HolderEvidence { synced_epochs, ..self }
    }

    /// Returns the same without its holders, for an archive that may lack some of their entries.
    pub fn without_holders(self) -> HolderEvidence {
        HolderEvidence { synced_epochs: [0; SLOT_COUNT], ..self }
    }

    /// Returns the number of included holders that have not been replaced.
    pub fn count_holders(&self) -> usize {
        let epochs = self.synced_epochs.iter().zip(&self.required_epochs);
        epochs.filter(|(synced, required)| **synced > 0 && synced >= required).count()
    }

    /// Returns true if some included holder has each acknowledged write.
    pub fn has_quorum(&self) -> bool {
        self.count_holders() >= CONFIRMING_HOLDER_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Contact, Incarnation, PeerId};

    #[test]
    fn six_holders_are_a_quorum_unless_a_later_descriptor_has_replaced_one() {
        let contact = Contact { id: PeerId([0; 16]), address: ([0; 4], 0).into() };
        let first = Descriptor::new_first([(contact, Incarnation(1)); SLOT_COUNT]);
        let unite_holders = |count| {
            let holders = (0..count).map(|index| HolderEvidence::new(&first, Some((index, 1))));
            holders.fold(HolderEvidence::default(), HolderEvidence::unite)
        };
        assert!(unite_holders(6).has_quorum() && !unite_holders(5).has_quorum());

        let mut second = Descriptor { epoch: 2, ..first.clone() };
        second.slots[0].entry_epoch = 2;
        assert!(unite_holders(6).unite(HolderEvidence::new(&second, None)).has_quorum());
        second.slots[0].synced_epoch = None;
        assert!(!unite_holders(6).unite(HolderEvidence::new(&second, None)).has_quorum());
    }
}
