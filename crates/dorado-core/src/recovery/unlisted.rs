//! Chooses survivors among the peers that have a lost range's entries, although its survey does not count them.
//!
//! A single peer that is newer than the backups shows the restored ones descriptors in which they have
//! other slots or none. Nothing records the earlier slots, so every known peer is asked.

use std::{cmp::Reverse, sync::Arc};

use super::{AbsentPeers, RangeState, spare_survivors::add_spare_survivors};
use crate::{
    Contact, Descriptor, Rectangle, SlotSet,
    quorum::SLOT_COUNT,
    region::{Region, Role, SyncedMark},
    restore::{SurvivingHolder, SurvivorKind, UnlistedReplica, has_current_quorum},
};

/// The answers to one search for the unlisted replicas of some ranges.
#[derive(Default)]
pub struct UnlistedReplicas {
    /// Each replica with its keys and its peer.
    pub found: Vec<(Rectangle, Contact, UnlistedReplica)>,
    /// The peers that did not say whether they have any.
    pub unanswered: AbsentPeers,
}

impl UnlistedReplicas {
    /// Divides `range` at the bounds of the backups, unless it is restorable as a whole. Backups from
    /// before a merge have other holders for each part.
    pub fn split_range(&self, range: &RangeState) -> Vec<RangeState> {
        if !range.is_lost() || self.is_restorable(range) {
            return vec![range.clone()];
        }
        let mut parts = vec![range.rectangle.clone()];
        for (keys, ..) in self.found.iter().filter(|(keys, ..)| keys.overlaps(&range.rectangle)) {
            let split_part =
                |part: &Rectangle| part.intersect(keys).into_iter().chain(part.subtract(keys));
            parts = parts.iter().flat_map(split_part).collect();
        }
        parts.sort_by_key(Rectangle::get_corner);
        parts.into_iter().map(|rectangle| RangeState { rectangle, ..range.clone() }).collect()
    }

    /// Returns true if `range` is restorable with the peers that were found for it.
    pub fn is_restorable(&self, range: &RangeState) -> bool {
        let mut range = range.clone();
        self.add_survivors(&mut range);
        range.is_restorable()
    }

    /// Makes the peers that were found for `range` its surviving holders, in the slots that have none.
    pub fn add_survivors(&self, range: &mut RangeState) {
        let (spares, mut holders): (Vec<_>, Vec<_>) = self
            .found
            .iter()
            .filter(|(keys, ..)| keys.contains_rectangle(&range.rectangle))
            .partition(|(.., entries)| entries.mark.is_copy());
        holders.sort_by_key(|(_, contact, entries)| {
            (range.descriptor.find_slot(contact.id).is_none(), Reverse(entries.mark.entry_epoch))
        });
        let holders = holders.into_iter().map(|(_, contact, entries)| {
            (*contact, *entries, classify_holder(&range.descriptor, *contact, entries))
        });
        let (mut superseded, holders): (Vec<_>, Vec<_>) =
            holders.partition(|(_, entries, kind)| {
                *kind != SurvivorKind::Intact && may_predate_loss(range, entries.mark)
            });
        // An intact holder is newer than every former one, which may have keys that were deleted since.
        let has_intact_holder =
            range.surviving_holders.iter().any(|holder| holder.kind == SurvivorKind::Intact);
        let (outdated, holders): (Vec<_>, Vec<_>) =
            (holders.into_iter()).partition(|(contact, _, kind)| {
                has_intact_holder
                    && *kind == SurvivorKind::Outdated
                    && range.descriptor.find_slot(contact.id).is_none()
            });
        assign_free_slots(range, holders);
        let spares = spares.into_iter().map(|(_, contact, entries)| (*contact, *entries));
        add_spare_survivors(range, spares.collect());
        if !range.is_restorable() {
            assign_free_slots(range, outdated);
        }
        if !range.is_restorable() {
            // Discarded entries may return only from backups. Beside a current quorum, Sync ignores them.
            let has_current_quorum = has_current_quorum(&range.surviving_holders);
            superseded.retain(|(.., kind)| has_current_quorum || *kind == SurvivorKind::Restored);
            assign_free_slots(range, superseded);
        }
    }
}

/// Returns the kind of the peer `contact` with the unlisted `entries`. It is intact if it would stand in
/// for `descriptor`, as the holder of a remainder would.
fn classify_holder(
    descriptor: &Arc<Descriptor>,
    contact: Contact,
    entries: &UnlistedReplica,
) -> SurvivorKind {
    let mut region = Region::adopt_descriptor(descriptor.clone(), &descriptor.get_rectangle(), []);
    region.finish_sync(entries.mark);
    match region.get_role(contact.id, entries.incarnation) {
        _ if entries.is_restored => SurvivorKind::Restored,
        Role::StandIn | Role::Synced => SurvivorKind::Intact,
        _ => SurvivorKind::Outdated,
    }
}

/// Returns true if a declaration or an acceptance may have discarded the entries of `mark`. A
/// cancellation also starts a generation, but records no loss.
fn may_predate_loss(range: &RangeState, mark: SyncedMark) -> bool {
    let Descriptor { epoch, has_open_loss, closed_losses, .. } = &*range.descriptor;
    let has_closed_loss =
        closed_losses.iter().any(|loss| loss.interval.overlaps(&range.rectangle.interval));
    mark.entry_epoch < SyncedMark::for_copy(*epoch).entry_epoch
        && (*has_open_loss || has_closed_loss)
}

/// Makes `holders` the survivors of the slots of `range` that have none, in their order.
fn assign_free_slots(
    range: &mut RangeState,
    holders: Vec<(Contact, UnlistedReplica, SurvivorKind)>,
) {
    for (contact, UnlistedReplica { incarnation, mark, fragment_index, .. }, kind) in holders {
        let free_slots = SlotSet::from_predicate(|index| {
            range.surviving_holders.iter().all(|holder| holder.slot_index != index)
        });
        // In any other slot than that of its fragments, a peer first hands them off.
        let fragment_slot = fragment_index.map(|index| usize::from(index) % SLOT_COUNT);
        let slot_index = (range.descriptor.find_slot(contact.id))
            .or(fragment_slot.filter(|index| free_slots.contains(*index)))
            .or(free_slots.first());
        if let Some(slot_index) = slot_index.filter(|index| free_slots.contains(*index)) {
            Arc::make_mut(&mut range.descriptor).slots[slot_index].contact = contact;
            range.surviving_holders.push(SurvivingHolder { slot_index, incarnation, mark, kind });
        }
    }
}
