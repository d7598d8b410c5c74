//! What a peer knows of the ring and of its ranges, for display.
//!
//! Nothing here runs or is stored between calls. A call sends a bounded number of control requests,
//! which change no holder's state.

use std::time::Duration;

use dorado_core::{Key, PeerId, placement::PeerLoad, survey::LARGE_FRAGMENT_BYTES};
use futures::future::{join, join_all};

use super::Peer;
use crate::HeldRange;

/// Peers whose load one call asks for, at most.
pub const MAX_PROBE_COUNT: usize = 32;

/// One peer's view of the network.
#[derive(Clone, Debug)]
pub struct Overview {
    /// The live peers of the routing table in ring order, this peer included.
    pub peers: Vec<RingPeer>,
    /// The ranges in which this peer holds a slot, in key order.
    pub ranges: Vec<HeldRange>,
    /// The cap on this peer's data directory.
    pub storage_limit_bytes: Option<u64>,
    /// The cap on its peer-to-peer upload.
    pub upload_bytes_per_second: Option<u64>,
    /// True if it knows that it, or its invitation, is revoked.
    pub is_revoked: bool,
    /// True if it has no space for a large reading.
    pub is_full: bool,
}

/// A peer of the routing table.
#[derive(Clone, Debug)]
pub struct RingPeer {
    /// The peer.
    pub peer_id: PeerId,
    /// Its position, which is empty until it has taken one.
    pub position: Key,
    /// The estimated number of the network's peers that this one represents in the table's sample.
    pub weight: f64,
    /// True if the last call to it failed.
    pub is_suspected: bool,
    /// Its load, if it is this peer, or was probed and answered.
    pub load: Option<PeerLoad>,
}

impl Peer {
    pub async fn collect_overview(&self, probed_peers: &[PeerId], timeout: Duration) -> Overview {
        let (peers, ranges) = join(
            self.describe_ring(probed_peers, timeout),
            self.maintenance.describe_ranges(timeout),
        )
        .await;
        Overview {
            peers,
            ranges,
            is_revoked: self.rpc.get_revocation_refusal().is_some(),
            is_full: self.holder.measure_client_space() < LARGE_FRAGMENT_BYTES,
            storage_limit_bytes: self.ring.config.store.storage_limit_bytes,
            upload_bytes_per_second: self.ring.config.upload_bytes_per_second,
        }
    }

    async fn describe_ring(&self, probed_peers: &[PeerId], timeout: Duration) -> Vec<RingPeer> {
        let sample = self.ring.get_table().list_weighted_peers();
        let contacts = sample.iter().map(|(_, contact, _)| *contact);
        let probed = contacts.filter(|contact| probed_peers.contains(&contact.id));
        let probes = probed.take(MAX_PROBE_COUNT).map(|contact| {
            self.rpc.runtime.run_with_timeout(timeout, self.ring.probe_candidates(vec![contact]))
        });
        let mut loads: Vec<_> = join_all(probes).await.into_iter().flatten().flatten().collect();
        loads.push((self.ring.get_contact(), self.holder.get_load()));
        let peers = sample.into_iter().map(|(position, contact, weight)| RingPeer {
            peer_id: contact.id,
            position,
            weight,
            is_suspected: self.ring.is_suspected(contact.id),
            load: (loads.iter().find(|(other, _)| other.id == contact.id))
                .map(|(_, load)| load.clone()),
        });
        peers.collect()
    }
}
