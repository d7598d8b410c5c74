//! A holder's durable protocol state for one rectangle of keys.
//!
//! The descriptor is the fence: a holder serves only the epoch that it has adopted. The synced
//! mark says for which stay in a slot its entries are complete. Both belong to the keys, so the
//! children of a split inherit the mark, and a region that is narrower than its descriptor never
//! serves or votes again.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Descriptor, Epoch, Incarnation, PeerId, Rectangle, Slot, SlotSet,
    descriptor::{GENERATION_EPOCH_BITS, is_first_of_generation},
    paxos::Acceptor,
};

/// Records that a disk ran Sync as one incarnation, for one stay in a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SyncedMark {
    /// The incarnation that ran Sync.
    pub incarnation: Incarnation,
    /// The entry epoch of its slot.
    pub entry_epoch: Epoch,
    /// Up to this version counter, the disk has the newest entry of every key.
    pub settled_counter: u64,
}

impl SyncedMark {
    /// Returns the mark for a Sync of the holder in `slot_index` at the epoch of `descriptor`.
    pub fn new(descriptor: &Descriptor, slot_index: usize) -> SyncedMark {
        let Slot { incarnation, entry_epoch, .. } = descriptor.slots[slot_index];
        SyncedMark { incarnation, entry_epoch, settled_counter: descriptor.counters.purged }
    }

    /// Returns the mark of a spare whose entries are from the generation of `epoch`. It names no process
    /// and precedes every epoch of that generation, so it gives a role only in the acceptance of a restore.
    pub fn for_copy(epoch: Epoch) -> SyncedMark {
        let entry_epoch = epoch >> GENERATION_EPOCH_BITS << GENERATION_EPOCH_BITS;
        SyncedMark { incarnation: Incarnation::default(), entry_epoch, settled_counter: 0 }
    }

    /// Returns true for a mark of [`SyncedMark::for_copy`], with any settled counter.
    pub fn is_copy(&self) -> bool {
        self.is_copy_for(self.entry_epoch)
    }

    /// Returns true for the mark of a spare whose entries are from the generation of `epoch`.
    pub fn is_copy_for(&self, epoch: Epoch) -> bool {
        SyncedMark { settled_counter: 0, ..*self } == SyncedMark::for_copy(epoch)
    }

    /// Returns the generation of `entry_epoch`.
    pub fn get_generation(&self) -> u32 {
        (self.entry_epoch >> GENERATION_EPOCH_BITS) as u32
    }

    fn is_for_slot(&self, slot: &Slot) -> bool {
        (self.incarnation, self.entry_epoch) == (slot.incarnation, slot.entry_epoch)
    }

    /// Returns the mark that holds for the keys of both. A merged slot has the lower entry epoch.
    fn combine(self, other: SyncedMark) -> Option<SyncedMark> {
        (self.incarnation == other.incarnation).then(|| SyncedMark {
            entry_epoch: self.entry_epoch.min(other.entry_epoch),
            settled_counter: self.settled_counter.min(other.settled_counter),
            ..self
        })
    }
}

/// What a peer may do for a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    /// It counts in no quorum, except as [`Role::for_vote`] says.
    Unsynced,
    /// Its disk may be an old copy. It only fills up a quorum of Paxos or Sync: see [`crate::restore`].
    Restored,
    /// It has restarted since it was synced. It counts only in Paxos and as a source for Sync.
    StandIn,
    /// It counts in every quorum.
    Synced,
}

impl Role {
    /// Returns the role in which the holder of `slot` votes. A new holder fills a quorum as a restored
    /// one does, so that a replacement takes no vote from the range.
    pub fn for_vote(self, slot: &Slot) -> Role {
        if slot.synced_epoch.is_none() { self.max(Role::Restored) } else { self }
    }
}

/// The state that a present or former holder keeps for a rectangle.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Region {
    /// The newest descriptor that the peer has been shown for these keys.
    pub descriptor: Arc<Descriptor>,
    /// The last Sync that completed, unless entries have been discarded since. A spare has the mark of a copy.
    pub synced_mark: Option<SyncedMark>,
    /// The votes for the descriptor's successor.
    pub acceptor: Acceptor,
    /// True from the discovery that the disk may have lost durable state, until the next Sync.
    pub is_restored: bool,
    /// Without `synced_mark`, the marks of the parts that this disk had before their ranges merged.
    /// They count only while it is restored, or for a new generation.
    pub partial_marks: Vec<(Rectangle, SyncedMark)>,
    /// The last epoch at which this holder was synced, or 0. Even after a rollback, a disk that stands in
    /// has what its slot accepted before this epoch, because its log had that first.
    pub complete_epoch: Epoch,
    /// True if this peer has no slot, and this process has seen that every fragment here is a copy of
    /// one that a holder has had on disk. Any other fragment is deleted only after a handoff.
    #[serde(skip)]
    pub has_only_copies: bool,
}

impl AsRef<Descriptor> for Region {
    fn as_ref(&self) -> &Descriptor {
        &self.descriptor
    }
}

impl Region {
    /// Returns the region of `rectangle` under the newer `descriptor`. `predecessors` are the
    /// regions that overlap `rectangle`.
    pub fn adopt_descriptor<'a>(
        descriptor: Arc<Descriptor>,
        rectangle: &Rectangle,
        predecessors: impl IntoIterator<Item = (&'a Rectangle, &'a Region)>,
    ) -> Region {
        let predecessors: Vec<_> = predecessors.into_iter().collect();
        let is_restored = predecessors.iter().any(|(_, region)| region.is_restored);
        let marks = Region::list_marks(rectangle, predecessors.iter().copied());
        let is_usable = is_restored
            || descriptor.is_generation_start()
            || predecessors.iter().all(|(_, x)| x.synced_mark.is_some());
        let synced_mark = Region::combine_marks(rectangle, &marks).filter(|_| is_usable);
        let partial_marks = if synced_mark.is_none() { marks } else { Vec::new() };
        let has_only_copies = predecessors.iter().all(|(_, region)| region.has_only_copies)
            && rectangle.subtract_all(predecessors.iter().map(|(keys, _)| *keys)).is_empty();
        let acceptor = Acceptor::default();
        let complete_epochs = predecessors.iter().map(|(_, region)| region.complete_epoch);
        let complete_epoch = complete_epochs.min().unwrap_or(0);
        Region {
            descriptor,
            synced_mark,
            acceptor,
            is_restored,
            partial_marks,
            complete_epoch,
            has_only_copies,
        }
    }

    /// Raises `complete_epoch` if `peer`, whose running process is `incarnation`, is synced.
    pub fn record_complete_epoch(&mut self, peer: PeerId, incarnation: Incarnation) {
        if self.get_role(peer, incarnation) == Role::Synced {
            self.complete_epoch = self.descriptor.epoch;
        }
    }

    /// Returns the disjoint parts of `rectangle` for which `regions` have a mark, partial or not.
    pub fn list_marks<'a>(
        rectangle: &Rectangle,
        regions: impl IntoIterator<Item = (&'a Rectangle, &'a Region)>,
    ) -> Vec<(Rectangle, SyncedMark)> {
        let mut marks = Vec::new();
        for (covered, region) in regions {
            let Some(covered) = covered.intersect(rectangle) else { continue };
            let parts = region.partial_marks.iter();
            marks.extend(parts.filter_map(|(part, mark)| Some((part.intersect(&covered)?, *mark))));
            marks.extend(region.synced_mark.map(|mark| (covered, mark)));
        }
        marks
    }

    /// Returns the mark that holds for each key of `rectangle`, given the `marks` of its parts.
    pub fn combine_marks(
        rectangle: &Rectangle,
        marks: &[(Rectangle, SyncedMark)],
    ) -> Option<SyncedMark> {
        let combined =
            marks.iter().map(|(_, mark)| Some(*mark)).reduce(|first, next| first?.combine(next?));
        let parts = marks.iter().map(|(part, _)| part);
        combined.flatten().filter(|_| rectangle.subtract_all(parts).is_empty())
    }

    /// Returns true if this disk has had every entry of some of the keys, and has discarded none since.
    pub fn has_marks(&self) -> bool {
        self.synced_mark.is_some() || !self.partial_marks.is_empty()
    }

    /// Records that entries are discarded or lost.
    pub fn discard_marks(&mut self) {
        self.synced_mark = None;
        self.partial_marks.clear();
    }

    /// Records that some entries are now those of one other peer, so that no mark gives a role. A
    /// settled counter stays valid if that peer is a holder of the same generation.
    pub fn convert_marks_to_copies(&mut self) {
        let partial_marks = self.partial_marks.iter_mut().map(|(_, mark)| mark);
        for mark in self.synced_mark.iter_mut().chain(partial_marks) {
            let settled_counter = match mark.get_generation() == self.descriptor.get_generation() {
                true => mark.settled_counter.min(self.descriptor.counters.purged),
                false => 0,
            };
            *mark = SyncedMark { settled_counter, ..SyncedMark::for_copy(mark.entry_epoch) };
        }
    }

    /// Clears the flag if the descriptor is an operator's acceptance of this very process's disk.
    pub fn accept_restore(&mut self, peer: PeerId, incarnation: Incarnation) {
        let slot = self.descriptor.find_slot(peer).map(|index| &self.descriptor.slots[index]);
        let is_survivor =
            slot.is_some_and(|slot| slot.incarnation == incarnation && !slot.is_recorded_synced());
        self.is_restored &= !(is_survivor && self.descriptor.is_generation_start());
    }

    /// Returns true if `peer` would stand in with what an earlier process has left on its disk, and no
    /// operator has accepted that disk for the running process, `incarnation`.
    pub fn needs_witnesses(&self, peer: PeerId, incarnation: Incarnation) -> bool {
        let slot = self.descriptor.find_slot(peer).map(|index| &self.descriptor.slots[index]);
        let is_accepted = slot.is_some_and(|slot| {
            slot.incarnation == incarnation && is_first_of_generation(slot.entry_epoch)
        });
        self.get_role(peer, incarnation) == Role::StandIn
            && self.synced_mark.is_some_and(|mark| mark.incarnation != incarnation)
            && !is_accepted
    }

    /// Records that Sync has completed with `mark`.
    pub fn finish_sync(&mut self, mark: SyncedMark) {
        self.synced_mark = Some(mark);
        self.partial_marks.clear();
        self.is_restored = false;
    }

    /// Returns true if this disk was synced as the holder that the descriptor names for `peer`.
    pub fn is_named_synced(&self, peer: PeerId) -> bool {
        let slot = self.descriptor.find_slot(peer).map(|index| &self.descriptor.slots[index]);
        slot.is_some_and(|slot| self.synced_mark.is_some_and(|mark| mark.is_for_slot(slot)))
    }

    /// Returns the process of `peer` that has run Sync in this slot after the running one, `incarnation`,
    /// did. It ran on a copy of this disk, because the running process has had this one since.
    pub fn find_later_process(
        &self,
        peer: PeerId,
        incarnation: Incarnation,
    ) -> Option<Incarnation> {
        let slot = &self.descriptor.slots[self.descriptor.find_slot(peer)?];
        let mark = self.synced_mark.filter(|mark| mark.incarnation == incarnation)?;
        // The first descriptor of a generation names its holders as synced, and may name an earlier process.
        let is_later = slot.incarnation != incarnation
            && slot.synced_epoch > Some(mark.entry_epoch)
            && mark.get_generation() == self.descriptor.get_generation();
        is_later.then_some(slot.incarnation)
    }

    /// Flags the region if another process of `peer` has entered its slot after the running one,
    /// `incarnation`, was synced. That one may have acknowledged writes before any record of its Sync.
    pub fn flag_if_displaced(&mut self, peer: PeerId, incarnation: Incarnation) {
        let slot = self.descriptor.find_slot(peer).map(|index| &self.descriptor.slots[index]);
        let is_displaced = slot.zip(self.synced_mark).is_some_and(|(slot, mark)| {
            mark.incarnation == incarnation
                && slot.incarnation != incarnation
                && mark.get_generation() == self.descriptor.get_generation()
        });
        self.is_restored |= is_displaced && self.get_role(peer, incarnation) == Role::StandIn;
    }

    /// Returns true if `peer` would lose its vote without `is_restored`, because it may not stand in.
    pub fn needs_flag_to_vote(&self, peer: PeerId) -> bool {
        let trusted = Region { is_restored: false, ..self.clone() };
        trusted.get_role(peer, Incarnation::default()) < self.get_role(peer, Incarnation::default())
    }

    /// Returns the joining slots for which `peer` can answer Sync, as their predecessor.
    pub fn get_predecessor_slots(&self, peer: PeerId) -> SlotSet {
        let purged = self.descriptor.counters.purged;
        let has_entries = !self.is_restored
            && self
                .synced_mark
                .is_some_and(|mark| !mark.is_copy() && mark.settled_counter >= purged);
        SlotSet::from_predicate(|index| {
            has_entries
                && self.descriptor.list_predecessors(index).any(|contact| contact.id == peer)
        })
    }

    /// Returns the role of `peer`, whose running process is `incarnation`.
    pub fn get_role(&self, peer: PeerId, incarnation: Incarnation) -> Role {
        let Some(index) = self.descriptor.find_slot(peer) else { return Role::Unsynced };
        if self.is_restored {
            return Role::Restored;
        }
        let Some(mark) = self.synced_mark else { return Role::Unsynced };
        let slot = &self.descriptor.slots[index];
        let is_named = mark.is_for_slot(slot);
        if mark.settled_counter < self.descriptor.counters.purged {
            // This disk may have a value whose tombstone the other holders have forgotten.
            Role::Unsynced
        } else if is_named && incarnation == slot.incarnation {
            Role::Synced
        } else if is_named || slot.synced_epoch.is_some_and(|epoch| mark.entry_epoch >= epoch) {
            Role::StandIn
        } else {
            Role::Unsynced
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Contact;

    fn create_descriptor() -> Descriptor {
        let build_holder = |index: usize| {
            let address = ([127, 0, 0, 1], index as u16).into();
            (Contact { id: PeerId([index as u8; 16]), address }, Incarnation(1))
        };
        Descriptor::new_first(std::array::from_fn(build_holder))
    }

    #[test]
    fn restored_holder_needs_its_flag_only_without_a_mark() {
        let descriptor = Arc::new(create_descriptor());
        let needs_flag = |(is_restored, synced_mark)| {
            let empty = Region::adopt_descriptor(descriptor.clone(), &Rectangle::default(), []);
            let region = Region { synced_mark, is_restored, ..empty };
            region.needs_flag_to_vote(descriptor.slots[0].contact.id)
        };
        let states = [(true, None), (true, Some(SyncedMark::new(&descriptor, 0))), (false, None)];
        assert_eq!(states.map(needs_flag), [true, false, false]);
    }

    #[test]
    fn only_a_sync_after_that_of_the_running_process_reveals_a_copy() {
        let first = create_descriptor();
        let (peer, mark) = (first.slots[0].contact.id, SyncedMark::new(&first, 0));
        let next_generation = (1 << GENERATION_EPOCH_BITS) + 1;
        for (running, named, entry_epoch, synced_epoch, expected) in [
            (1, 2, 5, Some(5), Some(Incarnation(2))),
            (1, 2, 5, Some(1), None),
            (1, 2, 5, None, None),
            (1, 1, 5, Some(5), None),
            (3, 2, 5, Some(5), None),
            (1, 2, next_generation, Some(next_generation), None),
        ] {
            let mut descriptor = Descriptor { epoch: entry_epoch, ..first.clone() };
            descriptor.slots[0] = Slot {
                incarnation: Incarnation(named),
                entry_epoch,
                synced_epoch,
                ..first.slots[0]
            };
            let mut region =
                Region::adopt_descriptor(Arc::new(descriptor), &Rectangle::default(), []);
            region.finish_sync(mark);
            assert_eq!(region.find_later_process(peer, Incarnation(running)), expected);
        }
    }

    #[test]
    fn disk_that_was_not_settled_before_a_purge_is_unsynced() {
        let mut descriptor = create_descriptor();
        let mark = SyncedMark::new(&descriptor, 0);
        descriptor.counters.purged = 7;
        let get_role = |settled_counter| {
            let mut region =
                Region::adopt_descriptor(Arc::new(descriptor.clone()), &Rectangle::default(), []);
            region.finish_sync(SyncedMark { settled_counter, ..mark });
            region.get_role(descriptor.slots[0].contact.id, Incarnation(2))
        };
        assert_eq!([6, 7].map(get_role), [Role::Unsynced, Role::StandIn]);
    }
}
