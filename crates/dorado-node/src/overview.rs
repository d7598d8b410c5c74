//! What a peer knows of the ring and of its ranges, for display.
//!
//! Nothing here runs or is stored between calls. A call sends a bounded number of control requests,
//! which change no holder's state.

use std::sync::Arc;

use dorado_core::{
    Descriptor, Key, KeyInterval, PeerId, Rectangle, SlotSet, placement::PeerLoad,
    quorum::SLOT_COUNT, region::Role, row::RegionSummary,
};
use futures::future::{join, join_all};

use crate::{
    peer::Peer,
    rpc::messages::{FillState, HolderReport, Survey},
};

/// Peers whose load one call asks for, at most.
pub const MAX_PROBE_COUNT: usize = 32;
/// Degraded ranges whose holders one call surveys, at most.
const MAX_SURVEY_COUNT: usize = 16;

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

/// A range in which this peer holds a slot.
#[derive(Clone, Debug)]
pub struct HeldRange {
    /// Its keys.
    pub interval: KeyInterval,
    /// This peer's totals for it.
    pub summary: RegionSummary,
    /// The holders that seem reachable and have every fragment of their slot. A holder that is
    /// being repaired does not count, although it has the fragments of some values.
    pub live_fragment_count: usize,
    /// True if the holders were asked. Otherwise the count comes from the descriptor, the failure
    /// detector and the leader's last survey.
    pub is_surveyed: bool,
}

impl Peer {
    pub async fn collect_overview(self: &Arc<Self>, probed_peers: &[PeerId]) -> Overview {
        let (peers, ranges) = join(self.describe_ring(probed_peers), self.describe_ranges()).await;
        Overview {
            peers,
            ranges,
            storage_limit_bytes: self.config.store.storage_limit_bytes,
            upload_bytes_per_second: self.config.upload_bytes_per_second,
        }
    }

    async fn describe_ring(self: &Arc<Self>, probed_peers: &[PeerId]) -> Vec<RingPeer> {
        let sample = self.membership.lock().table.list_weighted_peers();
        let contacts = sample.iter().map(|(_, contact, _)| *contact);
        let probed = contacts.filter(|contact| probed_peers.contains(&contact.id));
        let mut loads = self.probe_candidates(probed.take(MAX_PROBE_COUNT).collect()).await;
        loads.push((self.get_contact(), self.get_load()));
        let peers = sample.into_iter().map(|(position, contact, weight)| RingPeer {
            peer_id: contact.id,
            position,
            weight,
            is_suspected: self.is_suspected(contact.id),
            load: (loads.iter().find(|(other, _)| other.id == contact.id))
                .map(|(_, load)| load.clone()),
        });
        peers.collect()
    }

    async fn describe_ranges(self: &Arc<Self>) -> Vec<HeldRange> {
        let mut ranges = Vec::new();
        for piece in self.holder.list_regions(&Rectangle::default()) {
            let Some(slot_index) = piece.value.slot_index.map(usize::from) else { continue };
            let descriptor = piece.value.region.descriptor.clone();
            let range = HeldRange {
                interval: piece.rectangle.interval,
                summary: piece.value.summary,
                live_fragment_count: self.estimate_live_fragments(&descriptor),
                is_surveyed: false,
            };
            ranges.push((range, descriptor, slot_index));
        }
        // A descriptor lists a holder as filling until every holder has settled, so the estimate
        // is too low exactly where it matters.
        let mut degraded: Vec<_> = ranges
            .iter_mut()
            .filter(|(range, ..)| range.live_fragment_count < SLOT_COUNT)
            .collect();
        degraded.sort_by_key(|(range, ..)| range.live_fragment_count);
        degraded.truncate(MAX_SURVEY_COUNT);
        join_all(degraded.into_iter().map(async |(range, descriptor, slot_index)| {
            let reports = self.poll_holders(descriptor, Survey::default()).await;
            // This peer refuses its own survey if the descriptor was superseded meanwhile.
            if reports[*slot_index].is_some() {
                let is_complete = |report: &&HolderReport| {
                    report.role == Role::Synced && report.fill_state == FillState::Complete
                };
                range.live_fragment_count = reports.iter().flatten().filter(is_complete).count();
                range.is_surveyed = true;
            }
        }))
        .await;
        ranges.into_iter().map(|(range, ..)| range).collect()
    }

    fn estimate_live_fragments(&self, descriptor: &Descriptor) -> usize {
        let filled = SlotSet::from_predicate(|index| {
            descriptor.slots[index].is_recorded_synced() && !descriptor.is_slot_filling(index)
        });
        let task = self.tasks.get_task(&descriptor.get_id());
        let is_degraded = task.is_ok_and(|task| task.is_degraded());
        let live_count = (filled - self.get_suspected_slots(descriptor)).len();
        live_count.min(SLOT_COUNT - usize::from(is_degraded))
    }
}
