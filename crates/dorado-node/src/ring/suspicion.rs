//! Combines the failure detector's own evidence with the deaths that gossip reports.

use std::time::Duration;

use dorado_core::{Descriptor, PeerId, SlotSet, peer_health::Suspicion, survey::choose_leader};

use super::Ring;

impl Ring {
    pub fn get_suspicion(&self, peer: PeerId) -> Suspicion {
        let is_dead = self.get_table().get_record(peer).is_some_and(|record| record.is_dead);
        if is_dead { Suspicion::Confirmed } else { self.rpc.get_health().get_suspicion(peer) }
    }

    /// Returns true if the last call to `peer` failed, or gossip says that it is dead.
    pub fn is_suspected(&self, peer: PeerId) -> bool {
        self.get_suspicion(peer) >= Suspicion::Suspected
    }

    pub fn get_suspected_slots(&self, descriptor: &Descriptor) -> SlotSet {
        SlotSet::from_predicate(|index| self.is_suspected(descriptor.slots[index].contact.id))
    }

    /// Returns the slots whose peers have answered a call recently, or are called through a live proxy.
    pub fn get_responsive_slots(&self, descriptor: &Descriptor) -> SlotSet {
        let (now, timeout) = (self.runtime.now(), self.timing.answer_retention);
        SlotSet::from_predicate(|index| {
            let peer = descriptor.slots[index].contact.id;
            let is_responsive = self.rpc.get_health().is_responsive(peer);
            is_responsive || self.rpc.forwarding.policy.lock().has_live_proxy(peer, now, timeout)
        })
    }

    /// Returns `timeout`, extended for this peer's lag and for the late answers of the holders of `slots`.
    pub fn extend_timeout(
        &self,
        timeout: Duration,
        descriptor: &Descriptor,
        slots: SlotSet,
    ) -> Duration {
        let peers = slots.into_iter().map(|index| descriptor.slots[index].contact.id);
        self.rpc.slowdown_meter.lock().extend_timeout(timeout, peers)
    }

    /// Returns the slot that leads the range if the unsuspected holders are all alive.
    pub fn guess_leader(&self, descriptor: &Descriptor) -> Option<usize> {
        choose_leader(descriptor, SlotSet::ALL - self.get_suspected_slots(descriptor))
    }
}
