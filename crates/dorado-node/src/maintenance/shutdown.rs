//! Tells the leaders that this peer is stopping, so that its spares take over without any timeout.
//!
//! A slot without a spare is left to the failure detector, because its holder may soon return.

use std::{collections::BTreeSet, sync::Arc};

use dorado_core::{Contact, PeerId, SlotSet, survey::choose_leader};
use futures::future::join_all;

use super::{Maintenance, task::RangeTask};
use crate::rpc::messages::AnnounceStop;

impl Maintenance {
    /// Ends this peer's maintenance, and completes once the leaders have answered or timed out.
    pub async fn announce_stop(self: &Arc<Self>) {
        let find_leader = |task: Arc<RangeTask>| {
            let descriptor = &task.route.descriptor;
            let slot_index = task.slot_index.filter(|index| descriptor.has_spare(*index))?;
            let mut others = SlotSet::ALL - self.ring.get_suspected_slots(descriptor);
            others.remove(slot_index);
            Some(descriptor.slots[choose_leader(descriptor, others)?].contact)
        };
        let leaders: BTreeSet<Contact> =
            self.list_tasks().into_iter().filter_map(find_leader).collect();
        self.stop_tasks();
        let tell_leader = |contact| {
            let announcement = AnnounceStop(self.ring.incarnation);
            self.ring.rpc.await_briefly(self.ring.send_control(contact, announcement))
        };
        join_all(leaders.into_iter().map(tell_leader)).await;
    }

    pub fn handle_announce_stop(&self, sender: PeerId, AnnounceStop(incarnation): AnnounceStop) {
        // A survey does not wait for a suspect, whose process may end while the call is in flight.
        self.ring.rpc.update_health(|health, now| health.handle_failure(sender, now, now));
        for task in self.list_tasks().iter().filter(|task| task.slot_index.is_some()) {
            let descriptor = &task.route.descriptor;
            if let Some(index) = descriptor.find_slot(sender)
                && descriptor.slots[index].incarnation == incarnation
                && descriptor.has_spare(index)
            {
                let mut state = task.state.lock();
                state.stopped_slots.insert(index);
                let others = SlotSet::ALL - state.stopped_slots;
                drop(state);
                if choose_leader(descriptor, others - self.ring.get_suspected_slots(descriptor))
                    == task.slot_index
                {
                    task.request_check();
                }
            }
        }
    }
}
