//! Departures and returns, and the time until a range's leader notices a departure.
//!
//! A peer that leaves permanently outside a storm is replaced at once by a fresh one, and the ring
//! has extra positions for the peers that are between sessions. So the online count is stationary.

use std::{collections::VecDeque, time::Duration};

use dorado_core::{PeerId, repair_policy::ReturnModel};
use rand::RngExt;

use crate::{
    Config,
    job::JobKey,
    link::CLASS_COUNT,
    range::{Disk, Stripes},
    simulation::{Event, Simulation},
};

/// A peer learns of the departures of those in its routing table.
const ROUTING_TABLE_SIZE: usize = 1024;
/// Departures before the run that the return model has seen.
const HISTORY_DEPARTURE_COUNT: usize = 256;

#[derive(Default)]
pub struct Peer {
    pub is_online: bool,
    /// Distinguishes the sessions at this position.
    session: u32,
    departure_s: f64,
    /// A superset of the ranges in which it has a disk.
    pub range_indexes: Vec<u32>,
    pub load_bytes: u64,
    /// Its spares, while it is online.
    pub spare_count: u64,
    pub spare_bytes: u64,
    pub rebuild_count: u64,
    pub used_permit_counts: [usize; CLASS_COUNT],
    pub waiting_jobs: [VecDeque<JobKey>; CLASS_COUNT],
}

/// One peer's return model, whose grace every leader uses.
#[derive(Default)]
pub struct GraceModel {
    returns: ReturnModel,
    /// The model's clock at the start of the run.
    history_s: f64,
    pub grace: Option<Duration>,
    pub is_storm: bool,
}

impl GraceModel {
    fn get_time(&self, now_s: f64) -> Duration {
        Duration::from_secs_f64(self.history_s + now_s)
    }

    pub fn refresh_grace(&mut self, now_s: f64, config: &Config) {
        let max_grace =
            Duration::from_secs_f64(config.failure_timeout_s * config.max_grace_timeouts);
        let now = self.get_time(now_s);
        self.grace = self.returns.choose_grace(now, max_grace);
        self.is_storm = self.returns.is_storm(now);
    }
}

pub fn encode_peer_id(peer: usize) -> PeerId {
    PeerId((peer as u128).to_le_bytes())
}

pub fn decode_peer_id(id: PeerId) -> usize {
    u128::from_le_bytes(id.0) as usize
}

impl Simulation {
    /// Starts the peers, and gives the return model the history of a peer that has run for hours.
    pub fn start_churn(&mut self) {
        let online_share = self.config.peer_count as f64 / self.peers.len() as f64;
        for peer in 0..self.peers.len() {
            if (self.online_count as f64) < (peer + 1) as f64 * online_share {
                self.start_session(peer);
            } else {
                let delay_s = self.draw_exponential(self.config.mean_downtime_s);
                self.schedule_event(delay_s, Event::Return { peer });
            }
        }
        let table_size = self.config.peer_count.min(ROUTING_TABLE_SIZE);
        let gap_s = self.config.get_mean_session_s() / table_size as f64;
        self.grace.history_s = gap_s * HISTORY_DEPARTURE_COUNT as f64;
        for index in 0..HISTORY_DEPARTURE_COUNT {
            let (id, start_s) = (encode_peer_id(self.peers.len() + index), gap_s * index as f64);
            self.grace.returns.record_departure(id, Duration::from_secs_f64(start_s));
            let end_s = start_s + self.draw_exponential(self.config.mean_downtime_s);
            if self.random.random_bool(self.config.return_share) && end_s < self.grace.history_s {
                self.grace.returns.record_return(id, Duration::from_secs_f64(end_s));
            }
        }
    }

    fn start_session(&mut self, peer: usize) {
        self.peers[peer].is_online = true;
        self.peers[peer].session += 1;
        self.online_count += 1;
        let delay_s = self.draw_exponential(self.config.get_mean_session_s());
        self.schedule_event(delay_s, Event::SessionEnd { peer, session: self.peers[peer].session });
    }

    pub fn end_session(&mut self, peer: usize, session: u32) {
        if !self.peers[peer].is_online || self.peers[peer].session != session {
            return;
        }
        let keeps_disk = self.random.random_bool(self.config.return_share);
        self.remove_peer(peer, keeps_disk);
        if keeps_disk {
            let delay_s = self.draw_exponential(self.config.mean_downtime_s);
            self.schedule_event(delay_s, Event::Return { peer });
        } else {
            self.start_session(peer);
        }
    }

    pub fn remove_random_peer(&mut self) {
        while self.online_count > 0 {
            let peer = self.random.random_range(0..self.peers.len());
            if self.peers[peer].is_online {
                return self.remove_peer(peer, false);
            }
        }
    }

    /// Returns true for the online peers in the routing table of the return model's peer.
    fn is_in_routing_table(&self, peer: usize) -> bool {
        peer < ROUTING_TABLE_SIZE * self.peers.len() / self.config.peer_count
    }

    /// Two partners ping a peer every third of the failure timeout. A refusal is confirmed at the
    /// next gossip tick, and silence takes the whole timeout.
    fn draw_detection_delay_s(&mut self) -> f64 {
        let ping_timeouts = self.random.random::<f64>().min(self.random.random()) / 3.0;
        let failure_timeouts = if self.config.is_departure_silent { 1.0 } else { 1.0 / 12.0 };
        (ping_timeouts + failure_timeouts) * self.config.failure_timeout_s
    }

    /// A report takes 2 to 5 hops, each of which waits half a gossip tick on average.
    fn draw_gossip_delay_s(&mut self) -> f64 {
        let hop_s = self.config.failure_timeout_s / 24.0 + self.config.round_trip_s / 2.0;
        hop_s * self.random.random_range(2.0..5.0)
    }

    fn remove_peer(&mut self, peer: usize, keeps_disk: bool) {
        self.online_count -= 1;
        let state = &mut self.peers[peer];
        (state.is_online, state.departure_s) = (false, self.now_s);
        let mut range_indexes = std::mem::take(&mut state.range_indexes);
        range_indexes.sort_unstable();
        range_indexes.dedup();
        if self.is_in_routing_table(peer) {
            let time = self.grace.get_time(self.now_s);
            self.grace.returns.record_departure(encode_peer_id(peer), time);
        }
        let detection_s = self.now_s + self.draw_detection_delay_s();
        let (owner, next_owner) = (Some(peer as u32), keeps_disk.then_some(peer as u32));
        for range_index in range_indexes.iter().map(|index| *index as usize) {
            let notice_s = detection_s + self.draw_gossip_delay_s();
            let expiry_s = self.get_spare_expiry_s(notice_s);
            self.edit_copies(range_index, |copies| {
                for (_, disk) in copies.iter_mut().filter(|(_, disk)| disk.peer == owner) {
                    *disk = Disk { peer: next_owner, is_online: false, expiry_s, ..*disk };
                }
            });
            self.schedule_spare_check(range_index, expiry_s);
            let range = &mut self.ranges[range_index];
            if let Some(slot_index) = range.select_slots(|slot| slot.disk.peer == owner).first() {
                let slot = &mut range.slots[slot_index];
                slot.disk = Disk { peer: next_owner, is_online: false, expiry_s, ..slot.disk };
                slot.transition_s = notice_s;
                if self.config.is_departure_silent {
                    range.stall_end_s = range.stall_end_s.max(detection_s);
                }
                self.cancel_job(range_index, slot_index);
                self.schedule_check(range_index, notice_s);
            }
            self.update_level(range_index);
        }
        self.fail_transfers(peer);
        if keeps_disk {
            self.peers[peer].range_indexes = range_indexes;
        } else {
            self.peers[peer].load_bytes = 0;
        }
    }

    /// Brings a peer's disks online. They lack the values that were written in its absence.
    pub fn return_peer(&mut self, peer: usize) {
        self.start_session(peer);
        if self.is_in_routing_table(peer) {
            let time = self.grace.get_time(self.now_s);
            self.grace.returns.record_return(encode_peer_id(peer), time);
        }
        let downtime_s = self.now_s - self.peers[peer].departure_s;
        let written_bytes = 1.4 * self.config.get_write_bytes_s() * downtime_s;
        let missed_share = (written_bytes / self.config.peer_bytes).min(1.0);
        let owner = Some(peer as u32);
        for range_index in self.peers[peer].range_indexes.clone() {
            let range_index = range_index as usize;
            let range = &mut self.ranges[range_index];
            let stripe_count = range.all_stripes.count_ones();
            let missed_count = missed_share * f64::from(stripe_count) + self.random.random::<f64>();
            // A range with an unreadable value has no write quorum, so it has had no writes.
            let is_writable = range.level < crate::range::UNREADABLE_LEVEL;
            let kept: Stripes =
                range.all_stripes.unbounded_shr(if is_writable { missed_count as u32 } else { 0 });
            let restore_disk = |disk: &mut Disk| {
                if disk.peer == owner {
                    *disk = Disk { is_online: true, stripes: disk.stripes & kept, ..*disk };
                }
            };
            range.slots.iter_mut().for_each(|slot| restore_disk(&mut slot.disk));
            self.edit_copies(range_index, |copies| {
                copies.iter_mut().for_each(|(_, disk)| restore_disk(disk))
            });
            self.schedule_spare_check(range_index, self.now_s + self.config.failure_timeout_s);
            let range = &self.ranges[range_index];
            if let Some(slot_index) = range.select_slots(|slot| slot.disk.peer == owner).first() {
                self.reenter_slot(range_index, slot_index);
            }
            self.update_level(range_index);
        }
    }
}
