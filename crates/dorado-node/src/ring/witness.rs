//! Remembers how far other peers' logs were durable, so that one which restarts from a snapshot of
//! its device can find that out. Gossip and surveys carry the positions.

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc};

use dorado_core::{Descriptor, PeerId};
use dorado_net::{Destination, TrafficClass};
use futures::future::join_all;

use super::Ring;
use crate::{
    recent_map::RecentMap,
    rpc::{
        Encoded,
        messages::{RecallPosition, ShownPosition},
    },
};

/// Twice the peers that share a range with one peer, or gossip with it.
const REMEMBERED_LINEAGE_COUNT: usize = 1024;

pub struct Witness {
    /// For each lineage, the last position of its latest two processes.
    positions: RecentMap<u64, [Option<ShownPosition>; 2]>,
    /// The peers that have told this process what they remember.
    answered_peers: BTreeSet<PeerId>,
    /// The addresses that have neither answered nor failed yet.
    pending_addresses: Vec<SocketAddr>,
}

impl Witness {
    pub fn new(remembered_addresses: &[SocketAddr]) -> Witness {
        Witness {
            positions: RecentMap::new(REMEMBERED_LINEAGE_COUNT),
            answered_peers: BTreeSet::new(),
            pending_addresses: remembered_addresses.to_vec(),
        }
    }

    pub fn record_position(&mut self, shown: ShownPosition) {
        let [latest, earlier] = self.positions.get(&shown.lineage_id).copied().unwrap_or_default();
        let is_same_process = latest.is_some_and(|last| last.incarnation == shown.incarnation);
        let earlier = if is_same_process { earlier } else { latest };
        self.positions.insert(shown.lineage_id, [Some(shown), earlier]);
    }

    /// Returns the last position that an earlier process of the lineage of `current` has shown.
    pub fn recall_position(&mut self, current: ShownPosition) -> Option<ShownPosition> {
        let known = self.positions.get(&current.lineage_id)?.iter().flatten();
        known.copied().find(|shown| shown.incarnation != current.incarnation)
    }
}

impl Ring {
    pub fn record_shown_position(&self, shown: ShownPosition) {
        self.witness.lock().record_position(shown);
    }

    pub fn handle_recall_position(&self, request: RecallPosition) -> Option<ShownPosition> {
        self.witness.lock().recall_position(request.0)
    }

    /// Asks the holders of `descriptor`, and the peers that this one remembers, which position it has
    /// shown them. It waits up to the failure timeout, but not for holders that are suspected.
    pub async fn consult_witnesses(self: &Arc<Self>, descriptor: &Descriptor) {
        let suspected = self.get_suspected_slots(descriptor);
        let holders = (descriptor.slots.iter().enumerate())
            .filter(|(index, slot)| !suspected.contains(*index) && slot.contact.id != self.get_id())
            .map(|(_, slot)| Destination::from(slot.contact));
        let destinations: Vec<_> = {
            let witness = self.witness.lock();
            let addresses = witness.pending_addresses.iter();
            holders
                .filter(|holder| {
                    holder.peer.is_some_and(|id| !witness.answered_peers.contains(&id))
                })
                .chain(addresses.map(|&address| Destination { address, peer: None }))
                .collect()
        };
        let request = Encoded::for_peer(RecallPosition(self.local_store.get_shown_position()));
        let consult_witness = async |destination: Destination| {
            let call =
                self.rpc.call_destination(destination, &request, TrafficClass::Control, None);
            let reply = self.runtime.run_with_timeout(self.timing.failure_timeout, call).await;
            if let Some(Ok(shown)) = reply {
                shown.into_iter().for_each(|shown| self.local_store.check_earlier_position(shown));
                self.witness.lock().answered_peers.extend(destination.peer);
            }
            if destination.peer.is_none() {
                self.witness.lock().pending_addresses.retain(|other| *other != destination.address);
            }
        };
        join_all(destinations.into_iter().map(consult_witness).collect::<Vec<_>>()).await;
    }
}
