//! Chooses the holder through which a call reaches another one, to which there is no connection.

use dorado_core::{Contact, Descriptor, PeerId, quorum::SLOT_COUNT};
use dorado_net::TrafficClass;

use super::Ring;

/// With a lower upload limit, the bytes of a forwarded call cost more than a handshake: 1 Gbit/s.
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 125_000_000;
/// Up to this many peers connect to each other, because that costs each under 0.2 s of CPU time, once.
const MAX_FULL_MESH_PEER_COUNT: usize = 128;

fn is_uplink_fast(bytes_per_second: Option<u64>) -> bool {
    bytes_per_second.is_none_or(|rate| rate >= MIN_UPLOAD_BYTES_PER_SECOND)
}

impl Ring {
    /// Returns true if there are too many peers to stay connected to all, and handshakes cost more than
    /// further round trips do.
    pub fn avoids_dials(&self) -> bool {
        is_uplink_fast(self.config.upload_bytes_per_second)
            && self.rpc.forwarding.policy.lock().are_peers_nearby()
            && self.get_table().estimate_peer_count()
                > self.rpc.get_connection_capacity().min(MAX_FULL_MESH_PEER_COUNT)
    }

    pub fn is_connected(&self, peer: PeerId) -> bool {
        self.rpc.find_path(peer).is_some()
    }

    /// Returns the proxy of a request of `byte_count` bytes, or `None` for a direct call. A request
    /// without a `descriptor` follows the last one to `destination`.
    pub(super) fn choose_proxy(
        &self,
        destination: PeerId,
        descriptor: Option<&Descriptor>,
        class: TrafficClass,
        byte_count: usize,
    ) -> Option<Contact> {
        if class != TrafficClass::Foreground
            || destination == self.get_id()
            || !self.avoids_dials()
            || self.is_connected(destination)
            || self.is_suspected(destination)
        {
            return None;
        }
        let (policy, now) = (&self.rpc.forwarding.policy, self.runtime.now());
        let proxy = match descriptor {
            Some(descriptor) => self.select_proxy(descriptor)?,
            None => {
                let proxy = policy.lock().find_last_proxy(destination, now);
                proxy.filter(|proxy| self.is_connected(proxy.id))?
            }
        };
        let period = self.timing.forwarding_period;
        (proxy.id != destination
            && policy.lock().admit_call(destination, proxy, byte_count, now, period))
        .then_some(proxy)
    }

    /// Returns a connected holder, or else the one to dial. Each caller starts at its own slot index. A
    /// holder gets none: it needs the connections anyway, and forwards over them.
    fn select_proxy(&self, descriptor: &Descriptor) -> Option<Contact> {
        if descriptor.find_slot(self.get_id()).is_some() {
            return None;
        }
        let first_index = usize::from(self.get_id().0[0]);
        let mut candidates = (first_index..first_index + SLOT_COUNT).filter_map(|index| {
            let listed = descriptor.slots[index % SLOT_COUNT].contact;
            let known = (self.get_table().get_record(listed.id))
                .map(|record| (record.contact, record.uplink_bytes_per_second));
            let (contact, uplink_rate) = known.unwrap_or((listed, None));
            let is_avoided = self.rpc.get_health().is_avoided(contact.id, self.runtime.now());
            (is_uplink_fast(uplink_rate) && !is_avoided && !self.is_suspected(contact.id))
                .then_some(contact)
        });
        candidates.clone().find(|contact| self.is_connected(contact.id)).or(candidates.next())
    }
}
