//! This peer's load and its trend, the network's mean load, and the probes that exchange loads.

use std::sync::Arc;

use dorado_core::{
    Contact, Descriptor, Entry, Key, KeyInterval, Rectangle,
    load::{LoadLevel, MeanLoad, RecentWrite, Weight, WriteHistory},
    placement::{Candidate, PeerLoad, estimate_entry_bytes},
    quorum::DATA_FRAGMENT_COUNT,
};
use dorado_runtime::Instant;
use dorado_storage::StoreUsage;
use futures::future::join_all;

use crate::{
    peer::Peer,
    rpc::messages::{Probe, ProbeReply},
};

const MAX_RESERVED_BYTES: u64 = 1 << 48;

/// The load that is about to move to this peer. Without it, every range would move a slot to the
/// same light peer at once, and then all would move away again.
#[derive(Default)]
pub struct Reservation {
    byte_count: u64,
    expiry_time: Instant,
}

#[derive(Default)]
pub struct LoadState {
    history: WriteHistory,
    mean: MeanLoad,
    weight: Weight,
}

impl Peer {
    /// Returns those of `contacts` that answer, with their loads.
    pub async fn probe_candidates(self: &Arc<Self>, contacts: Vec<Contact>) -> Vec<Candidate> {
        self.probe_for_range(contacts, None).await
    }

    /// Does the same, and asks each peer whether it is too far from `range`.
    pub async fn probe_for_range(
        self: &Arc<Self>,
        contacts: Vec<Contact>,
        range: Option<&Descriptor>,
    ) -> Vec<Candidate> {
        let probe_peer = async |contact: Contact| {
            let rectangle = range.map(Descriptor::get_rectangle);
            let probe = self.send_control(contact, Probe { rectangle, ..Probe::default() });
            Some((contact, self.await_briefly(probe).await?.load))
        };
        join_all(contacts.into_iter().map(probe_peer)).await.into_iter().flatten().collect()
    }

    pub fn handle_probe(&self, request: Probe) -> ProbeReply {
        let site = request.includes_site.then(|| self.draw_site()).flatten();
        let now = self.runtime.now();
        let mut load =
            request.rectangle.map_or_else(|| self.get_load(), |keys| self.get_load_for(&keys));
        let mut reservation = self.reservation.lock();
        let Reservation { byte_count, expiry_time } = &mut *reservation;
        if now >= *expiry_time {
            (*byte_count, *expiry_time) = (0, now + self.config.failure_timeout);
        }
        load.load_bytes = load.load_bytes.saturating_add(*byte_count);
        *byte_count = byte_count.saturating_add(request.reserved_bytes).min(MAX_RESERVED_BYTES);
        ProbeReply { load, site }
    }

    /// Returns this peer's load as a holder of `rectangle`. A hash partition may be held anywhere.
    pub fn get_load_for(&self, rectangle: &Rectangle) -> PeerLoad {
        let is_misplaced = rectangle.hashes == Default::default()
            && self.membership.lock().table.is_misplaced(&rectangle.interval);
        PeerLoad { is_misplaced, ..self.get_load() }
    }

    pub fn get_load(&self) -> PeerLoad {
        let totals = self.holder.get_totals();
        let weight = self.membership.lock().load.weight;
        let usage = match self.holder.has_failed() {
            true => StoreUsage::default(),
            false => self.holder.store.get_usage(),
        };
        let expected_fragment_bytes = totals.summary.value_bytes / DATA_FRAGMENT_COUNT as u64;
        PeerLoad {
            incarnation: self.incarnation,
            zone: self.config.zone.clone(),
            load_bytes: totals.load_bytes,
            written_bytes_per_second: self.compute_write_rate(&KeyInterval::default()),
            weight,
            is_misplaced: false,
            slot_count: totals.slot_count,
            rebuild_count: self.tasks.repair_queues.get_rebuild_count(),
            queued_bytes: self.transport.get_counters().queued_bytes,
            is_leaving: self.is_leaving(),
            free_bytes: Some(usage.writable_bytes),
            repair_reserve_bytes: usage.repairable_bytes - usage.writable_bytes,
            backlog_bytes: expected_fragment_bytes.saturating_sub(totals.summary.fragment_bytes),
        }
    }

    /// Records a batch of entries that this holder is about to commit.
    pub fn record_commit(&self, entries: &[(Key, Entry)]) {
        let Some((key, _)) = entries.last() else { return };
        let slot_bytes = entries.iter().map(|(_, entry)| estimate_entry_bytes(entry)).sum();
        // A copy, because the key is a slice of the whole request.
        let write = RecentWrite { time: self.runtime.now(), key: Key::from(&key[..]), slot_bytes };
        self.membership.lock().load.history.record_write(write);
    }

    /// Returns the bytes per second that recent writes added to this peer's slots in `interval`.
    pub fn compute_write_rate(&self, interval: &KeyInterval) -> u64 {
        self.membership.lock().load.history.compute_rate(interval, self.runtime.now())
    }

    /// Returns a key of each recent batch of writes in `interval`, newest first.
    pub fn list_recent_keys(&self, interval: &KeyInterval) -> Vec<Key> {
        let history = &self.membership.lock().load.history;
        history.list_writes(interval, self.runtime.now()).map(|write| write.key.clone()).collect()
    }

    pub fn get_mean_load(&self) -> LoadLevel {
        self.membership.lock().load.mean.get_level(self.runtime.now())
    }

    pub(super) fn merge_mean_load(&self, estimate: LoadLevel) {
        let own_level = self.get_load().get_level();
        self.membership.lock().load.mean.merge_estimate(estimate, own_level, self.runtime.now());
    }

    pub(super) fn update_weight(&self) {
        let mut membership = self.membership.lock();
        membership.load.weight = membership.table.compute_own_weight();
    }
}
