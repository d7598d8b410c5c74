//! Lets the spares of a lost range take the place of its holders in the acceptance of a restore.
//!
//! A spare is a backup of one slot that is usually seconds old. So a range for which holders and spares
//! together have 10 slots is restorable, and `declare-lost` leaves it out.

use std::sync::Arc;

use dorado_core::{
    Contact,
    descriptor::EarlierHolder,
    quorum::{PAXOS_QUORUM, SLOT_COUNT},
    region::SyncedMark,
    restore::{StrandedEntries, SurvivingHolder},
};

use crate::RangeState;

fn find_survivor(range: &RangeState, slot_index: usize) -> Option<usize> {
    range.surviving_holders.iter().position(|holder| holder.slot_index == slot_index)
}

/// Makes each of `spares` the survivor of its own slot, if that has none.
///
/// If every holder is restored, current spares also replace those beyond 9. The acceptance would
/// otherwise discard the entries that are newer than the backups.
pub(super) fn add_spare_survivors(
    range: &mut RangeState,
    mut spares: Vec<(Contact, StrandedEntries)>,
) {
    // The data of an earlier generation was discarded by a declaration.
    let generation_mark = SyncedMark::for_copy(range.descriptor.epoch);
    spares.retain(|(_, entries)| entries.mark == generation_mark);
    let find_listed_slot = |range: &RangeState, contact: Contact| {
        range.descriptor.find_slot(contact.id).or(range.descriptor.find_spare(contact.id))
    };
    spares.sort_by_key(|(contact, entries)| {
        (entries.is_restored, find_listed_slot(range, *contact).is_none())
    });
    let mut replaceable_count =
        match range.surviving_holders.iter().all(|holder| holder.is_restored) {
            true => range.surviving_holders.len().saturating_sub(PAXOS_QUORUM),
            false => 0,
        };
    for (contact, StrandedEntries { incarnation, mark, fragment_index, is_restored }) in spares {
        let fragment_slot = fragment_index.map(|index| usize::from(index) % SLOT_COUNT);
        let Some(slot_index) = find_listed_slot(range, contact).or(fragment_slot) else { continue };
        if let Some(position) = find_survivor(range, slot_index) {
            if is_restored
                || replaceable_count == 0
                || !range.surviving_holders[position].is_restored
            {
                continue;
            }
            replaceable_count -= 1;
            range.surviving_holders.remove(position);
            let descriptor = Arc::make_mut(&mut range.descriptor);
            let contact = descriptor.slots[slot_index].contact;
            descriptor
                .earlier_holders
                .push(EarlierHolder { contact, slot_index: slot_index as u8 });
        }
        Arc::make_mut(&mut range.descriptor).slots[slot_index].contact = contact;
        range.surviving_holders.push(SurvivingHolder {
            slot_index,
            incarnation,
            mark,
            is_restored,
        });
    }
}
