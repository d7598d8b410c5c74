//! The leader's choice of spares, and the requests of other peers to change it.

use std::sync::Arc;

use dorado_core::{
    RangeId, SlotSet,
    descriptor::EarlierHolder,
    placement::estimate_slot_bytes,
    quorum::SLOT_COUNT,
    reconfiguration::Successor,
    region::Role,
    row::RegionSummary,
    spares::{EXTRA_CANDIDATE_COUNT, MAX_SPARES_PER_SLOT, SpareChange, take_best_spare},
    survey::Reports,
};
use dorado_net::TrafficClass;

use crate::{
    maintenance::{Maintenance, task::RangeTask},
    rpc::{
        Encoded,
        messages::{Refusal, RequestSpareChange},
    },
};

/// The requests that a leader remembers for one epoch: enough to replace every spare.
const MAX_CHANGE_COUNT: usize = 2 * SLOT_COUNT * MAX_SPARES_PER_SLOT;

impl Maintenance {
    /// Gives each of `slots` a spare from the range's window, or else from any peer with room. Every
    /// holder must have answered.
    pub(in crate::maintenance) async fn appoint_spares(
        self: &Arc<Self>,
        task: &RangeTask,
        slots: SlotSet,
        reports: &Reports,
        summary: &RegionSummary,
        successor: &mut Successor,
    ) {
        if self.ring.get_policy().is_some_and(|signed| signed.policy.disables_spares) {
            return;
        }
        let current = &task.route.descriptor;
        let members = current.list_members().chain(successor.get_descriptor().list_members());
        let mut excluded_ids: Vec<_> = members.map(|contact| contact.id).collect();
        let slot_bytes = estimate_slot_bytes(summary);
        let mut candidates = Vec::new();
        for is_window in [true, false] {
            let mut contacts = match is_window {
                true => self.find_window(current),
                false if candidates.len() < slots.len() => self.ring.sample_peers(usize::MAX),
                false => break,
            };
            contacts.retain(|contact| {
                !excluded_ids.contains(&contact.id) && !self.ring.is_suspected(contact.id)
            });
            let count = if is_window { slots.len() } else { SLOT_COUNT } + EXTRA_CANDIDATE_COUNT;
            let contacts = self.runtime.sample_items(contacts, count);
            excluded_ids.extend(contacts.iter().map(|contact| contact.id));
            candidates.extend(self.ring.probe_for_range(contacts, Some(current)).await);
            candidates.retain(|(_, load)| load.can_keep_spare(slot_bytes));
        }
        let mut loads = reports.list_loads();
        // Where peers are too few for every slot, the same slots of all ranges would go without.
        for index in self.runtime.sample_items(slots.into_iter().collect(), SLOT_COUNT) {
            let Some((contact, load)) =
                take_best_spare(&mut candidates, &loads[index], &loads, slot_bytes)
            else {
                return;
            };
            successor.change_spares(SpareChange::Add(EarlierHolder {
                contact,
                slot_index: index as u8,
            }));
            loads.push(load);
        }
    }

    /// Asks the holder that seems to lead for `change`. The caller repeats that until the epoch ends.
    pub(super) fn request_spare_change(&self, task: &RangeTask, change: SpareChange) {
        let descriptor = &task.route.descriptor;
        if let Some(index) = self.ring.guess_leader(descriptor) {
            let request = Encoded::for_range(descriptor, RequestSpareChange(change));
            drop(self.ring.call_holder(descriptor, index, &request, TrafficClass::Control, None));
        }
    }

    /// Keeps the request for this epoch, in case this holder leads it.
    pub fn handle_spare_change(
        &self,
        range: &RangeId,
        RequestSpareChange(change): RequestSpareChange,
    ) -> Result<(), Refusal> {
        self.regions.get_summary(range, Role::Unsynced)?;
        let task = self.get_task(range)?;
        let mut state = task.state.lock();
        if state.spare_changes.len() < MAX_CHANGE_COUNT && !state.spare_changes.contains(&change) {
            state.spare_changes.push(change);
            drop(state);
            task.request_check();
        }
        Ok(())
    }
}
