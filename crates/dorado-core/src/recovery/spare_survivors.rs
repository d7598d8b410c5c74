//! Lets the spares of a lost range take the place of its holders in the acceptance of a restore.
//!
//! A spare is a backup of one slot that is usually seconds old. So a range for which holders and spares
//! together have 10 slots is restorable, and `declare-lost` leaves it out.

use std::{cmp::Reverse, sync::Arc};

use super::RangeState;
use crate::{
    Contact,
    descriptor::EarlierHolder,
    quorum::{PAXOS_QUORUM, SLOT_COUNT},
    restore::{SurvivingHolder, SurvivorKind, UnlistedReplica, has_current_quorum},
};

type Spare = (Contact, UnlistedReplica);

fn find_survivor(range: &RangeState, slot_index: usize) -> Option<usize> {
    range.surviving_holders.iter().position(|holder| holder.slot_index == slot_index)
}

/// Returns the slot of a spare: the one that `range` lists it for, or else that of its fragments.
fn find_own_slot(range: &RangeState, (contact, entries): &Spare) -> Option<usize> {
    let fragment_slot = entries.fragment_index.map(|index| usize::from(index) % SLOT_COUNT);
    range
        .descriptor
        .find_slot(contact.id)
        .or(range.descriptor.find_spare(contact.id))
        .or(fragment_slot)
}

fn assign_slot(range: &mut RangeState, slot_index: usize, (contact, entries): Spare) {
    let UnlistedReplica { incarnation, mark, is_restored, .. } = entries;
    Arc::make_mut(&mut range.descriptor).slots[slot_index].contact = contact;
    let kind = if is_restored { SurvivorKind::Restored } else { SurvivorKind::Spare };
    range.surviving_holders.push(SurvivingHolder { slot_index, incarnation, mark, kind });
}

/// Makes each of `spares` the survivor of its own slot, if that has none.
pub(super) fn add_spare_survivors(range: &mut RangeState, mut spares: Vec<Spare>) {
    // The data of an earlier generation was discarded by a declaration.
    spares.retain(|(_, entries)| entries.mark.is_copy_for(range.descriptor.epoch));
    spares.sort_by_key(|(contact, entries)| {
        let is_listed = range.descriptor.list_members().any(|member| member.id == contact.id);
        (entries.is_restored, !is_listed, Reverse(entries.mark.settled_counter))
    });
    spares.retain(|spare| {
        let slot_index = find_own_slot(range, spare);
        let free_slot = slot_index.filter(|index| find_survivor(range, *index).is_none());
        free_slot.inspect(|index| assign_slot(range, *index, *spare)).is_none()
    });
    if range.is_restorable() && !has_current_quorum(&range.surviving_holders) {
        add_current_entries(range, spares);
    }
}

/// Gives the current ones among `spares` the free slots, and then those of the outdated survivors
/// beyond 9. With fewer than 6 intact holders, only they may have the latest entries.
fn add_current_entries(range: &mut RangeState, spares: Vec<Spare>) {
    for spare @ (contact, entries) in spares {
        if entries.is_restored || range.descriptor.find_slot(contact.id).is_some() {
            continue;
        }
        if let Some(index) = (0..SLOT_COUNT).find(|index| find_survivor(range, *index).is_none()) {
            assign_slot(range, index, spare);
            continue;
        }
        let outdated_count = (range.surviving_holders.iter())
            .filter(|holder| !matches!(holder.kind, SurvivorKind::Intact | SurvivorKind::Spare))
            .count();
        if outdated_count > PAXOS_QUORUM
            && let Some(index) = find_own_slot(range, &spare)
            && let Some(position) = find_survivor(range, index)
            && let SurvivorKind::Restored | SurvivorKind::Outdated =
                range.surviving_holders[position].kind
        {
            range.surviving_holders.remove(position);
            let descriptor = Arc::make_mut(&mut range.descriptor);
            let replaced =
                EarlierHolder { contact: descriptor.slots[index].contact, slot_index: index as u8 };
            // Two equal entries would be decoded as a spare.
            descriptor.earlier_holders.retain(|earlier| *earlier != replaced);
            descriptor.earlier_holders.push(replaced);
            assign_slot(range, index, spare);
        }
    }
}
