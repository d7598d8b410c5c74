//! Moves this peer's position to where the data is.
//!
//! A light peer takes as its position a key drawn from a heavy peer's data. Positions are
//! therefore samples of the key distribution, and ring ranks track its quantiles. Keys never move:
//! the peer leaves the windows of its old ranges and enters those of new ones, and each range's
//! leader moves slots accordingly.

use std::{ops::ControlFlow, sync::Arc};

use dorado_core::{
    Contact, Direction, Key, Rectangle,
    placement::{Candidate, PeerLoad, estimate_slot_bytes, should_relocate},
};
use dorado_runtime::Instant;
use futures::future::join_all;

use crate::{
    peer::Peer,
    rpc::messages::{Probe, ProbeReply},
};

/// Peers whose load is compared with this peer's in one attempt.
const SAMPLE_SIZE: usize = 3;
/// The longest time after a fruitless attempt, and the shortest after a move, in failure timeouts.
const MAX_INTERVAL_TIMEOUTS: u32 = 16;
const MAX_BACKOFF_DOUBLINGS: u32 = 5;

const MAX_RESERVED_BYTES: u64 = 1 << 48;

/// The load that is about to move to this peer. Without it, every range would move a slot to the
/// same light peer at once, and then all would move away again.
#[derive(Default)]
pub struct Reservation {
    byte_count: u64,
    expiry_time: Instant,
}

impl Peer {
    pub async fn run_relocation(self: Arc<Self>) {
        let timeout = self.config.failure_timeout;
        let mut interval = timeout / 4;
        let mut move_count = 0;
        loop {
            self.runtime.sleep(self.runtime.add_jitter(interval)).await;
            if !self.is_initialized() || self.is_leaving() {
                continue;
            }
            if self.try_relocation().await {
                // Slots take time to arrive. A peer that gets none, wherever it goes, slows down.
                interval = timeout * (MAX_INTERVAL_TIMEOUTS << move_count);
                move_count = (move_count + 1).min(MAX_BACKOFF_DOUBLINGS);
            } else {
                interval = (interval.max(timeout) * 2).min(timeout * MAX_INTERVAL_TIMEOUTS);
                move_count = move_count.saturating_sub(1);
            }
        }
    }

    async fn try_relocation(self: &Arc<Self>) -> bool {
        let has_position = !self.membership.lock().table.get_own_record().position.is_empty();
        let candidates = self.probe_candidates(self.sample_peers(SAMPLE_SIZE)).await;
        let own_load = self.get_load();
        let heaviest = candidates.into_iter().max_by_key(|(_, load)| load.load_bytes);
        let Some((contact, _)) =
            heaviest.filter(|(_, load)| should_relocate(&own_load, has_position, load))
        else {
            return false;
        };
        // A peer that already holds data stays with it when it takes its first position.
        let source =
            if !has_position && own_load.slot_count > 0 { self.config.contact } else { contact };
        let probe =
            self.send_control(source, Probe { includes_sample_key: true, ..Probe::default() });
        let Some(position) = self.await_briefly(probe).await.and_then(|reply| reply.sample_key)
        else {
            return false;
        };
        tracing::debug!(%position, "moving on the ring");
        self.membership.lock().table.update_own_record(|record| record.position = position);
        self.save_membership();
        true
    }

    /// Returns those of `contacts` that answer, with their loads.
    pub async fn probe_candidates(self: &Arc<Self>, contacts: Vec<Contact>) -> Vec<Candidate> {
        let probe_peer = async |contact: Contact| {
            let probe = self.send_control(contact, Probe::default());
            Some((contact, self.await_briefly(probe).await?.load))
        };
        join_all(contacts.into_iter().map(probe_peer)).await.into_iter().flatten().collect()
    }

    pub fn handle_probe(&self, request: Probe) -> ProbeReply {
        let sample_key = request.includes_sample_key.then(|| self.draw_sample_key()).flatten();
        let (mut load, now) = (self.get_load(), self.runtime.now());
        let mut reservation = self.reservation.lock();
        let Reservation { byte_count, expiry_time } = &mut *reservation;
        if now >= *expiry_time {
            (*byte_count, *expiry_time) = (0, now + self.config.failure_timeout);
        }
        load.load_bytes = load.load_bytes.saturating_add(*byte_count);
        *byte_count = byte_count.saturating_add(request.reserved_bytes).min(MAX_RESERVED_BYTES);
        ProbeReply { load, sample_key }
    }

    pub fn get_load(&self) -> PeerLoad {
        let totals = self.holder.get_totals();
        PeerLoad {
            incarnation: self.incarnation,
            zone: self.config.zone.clone(),
            load_bytes: totals.load_bytes,
            slot_count: totals.slot_count,
            rebuild_count: self.tasks.repair_queues.get_rebuild_count(),
            is_leaving: self.is_leaving(),
            free_bytes: Some(if self.holder.has_failed() {
                0
            } else {
                self.holder.store.get_usage().writable_bytes
            }),
        }
    }

    /// Draws a held range by size, and then one of its keys.
    fn draw_sample_key(&self) -> Option<Key> {
        let mut regions = self.holder.list_regions(&Rectangle::default());
        regions.retain(|piece| piece.value.summary.entry_count > 0);
        let weights =
            regions.iter().map(|piece| estimate_slot_bytes(&piece.value.summary) as usize);
        let mut offset = self.runtime.generate_below(weights.clone().sum());
        let index = weights
            .take_while(|weight| {
                offset.checked_sub(*weight).inspect(|rest| offset = *rest).is_some()
            })
            .count();
        let piece = regions.get(index)?;
        let mut skip_count = self.runtime.generate_below(piece.value.summary.entry_count as usize);
        let mut key = None;
        let visited = self.holder.scan_rows(&piece.rectangle, Direction::Forward, |row| {
            if skip_count == 0 {
                key = Some(row.key.into());
                return ControlFlow::Break(());
            }
            skip_count -= 1;
            ControlFlow::Continue(())
        });
        visited.ok().and(key)
    }
}
