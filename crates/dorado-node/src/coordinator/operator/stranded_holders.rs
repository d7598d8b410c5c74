//! Finds the peers that have the entries of a lost range, although its survey does not count them.
//!
//! A single peer that is newer than the backups shows the restored ones descriptors in which they have
//! other slots or none. Nothing records the earlier slots, so every known peer is asked.

use std::{cmp::Reverse, sync::Arc};

use dorado_core::{
    Contact, Descriptor, Rectangle, SlotSet,
    quorum::SLOT_COUNT,
    region::{Region, Role, SyncedMark},
    restore::{StrandedEntries, SurvivingHolder, SurvivorKind, has_current_quorum},
};

use super::{
    evidence::{Evidence, MissingPeers},
    spare_survivors::add_spare_survivors,
};
use crate::{RangeState, rpc::messages::FindStrandedEntries};

#[derive(Default)]
pub(super) struct StrandedHolders {
    /// The peers with stranded entries, and the keys of those.
    found: Vec<(Rectangle, Contact, StrandedEntries)>,
    /// The peers that did not say whether they have any.
    pub unanswered: MissingPeers,
}

/// Returns every known peer, live or dead, and the former holders and spares of `ranges`. A silent peer is
/// reported dead within seconds, and a restart empties the routing table.
async fn list_candidates(evidence: &Evidence, ranges: &[&RangeState]) -> Vec<Contact> {
    let ring = &evidence.ring;
    let mut contacts = ring.sample_peers(usize::MAX);
    contacts.push(ring.get_contact());
    let intervals = ranges.iter().map(|range| range.rectangle.interval.clone());
    let interval = intervals.reduce(|all, next| all.extend(&next)).unwrap_or_default();
    let former = evidence.collect_former_holders(&interval, &contacts).await;
    contacts.extend(ring.get_table().list_others().map(|record| record.contact));
    let earlier_holders = ranges.iter().flat_map(|range| range.descriptor.list_fragment_sources());
    contacts.extend(earlier_holders.map(|earlier| earlier.contact));
    contacts.extend(former.holders.into_iter().map(|(contact, _)| contact));
    contacts.sort_by_key(|contact| contact.id);
    contacts.dedup_by_key(|contact| contact.id);
    contacts
}

impl StrandedHolders {
    /// Searches for those of `ranges` that are lost, and have spares or too few surviving holders.
    pub async fn find(evidence: &Evidence, ranges: &[RangeState]) -> StrandedHolders {
        let Evidence { ring, timeout, .. } = evidence;
        let ranges: Vec<_> = ranges
            .iter()
            .filter(|range| {
                range.is_lost() && (!range.is_restorable() || !range.descriptor.spares.is_empty())
            })
            .collect();
        let rectangles: Vec<_> = ranges.iter().map(|range| range.rectangle.clone()).collect();
        let mut holders = StrandedHolders::default();
        if rectangles.is_empty() {
            return holders;
        }
        let contacts = list_candidates(evidence, &ranges).await;
        let call_peer = |&contact: &Contact| {
            (contact, ring.send_control(contact, FindStrandedEntries(rectangles.clone())))
        };
        let outcomes =
            ring.collect_outcomes(contacts.iter().map(call_peer).collect(), *timeout).await;
        for (contact, outcome) in contacts.into_iter().zip(outcomes) {
            let answers = holders.unanswered.take_response(contact, outcome).unwrap_or_default();
            let parts = answers.into_iter().flatten();
            holders.found.extend(parts.map(|(part, entries)| (part, contact, entries)));
        }
        holders
    }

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

/// Returns the kind of the peer `contact` with the stranded `entries`. It is intact if it would stand in
/// for `descriptor`, as the holder of a remainder would.
fn classify_holder(
    descriptor: &Arc<Descriptor>,
    contact: Contact,
    entries: &StrandedEntries,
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
    holders: Vec<(Contact, StrandedEntries, SurvivorKind)>,
) {
    for (contact, StrandedEntries { incarnation, mark, fragment_index, .. }, kind) in holders {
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
