//! A range's leader: replaces failed holders and moves slots, by the policies of `dorado-core`.
//!
//! Candidates are ranked when they are probed, and get their slots only after Paxos. So leaders
//! that react to one departure choose from the same stale loads, as real ones do.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    time::Duration,
};

use dorado_core::{
    Contact, SlotSet,
    load::LoadLevel,
    peer_health::Suspicion,
    placement::{Candidate, PeerLoad, take_best_candidate},
    planner::{HolderHealth, Silences, SurveyResult},
    quorum::{MAX_JOINING_SLOTS, SLOT_COUNT},
    rebalancing::{MoveContext, choose_move},
    region::Role,
    spares::SpareLoad,
    survey::{FillState, HolderReport, Reports},
    timing::Timing,
};
use rand::RngExt;

use crate::{
    CandidateRanking,
    churn::{Peer, decode_peer_id, encode_peer_id},
    range::{Disk, NO_QUORUM_LEVEL, Range, Slot},
    simulation::{Event, Simulation},
};

/// A survey, and a probe over a new TCP and TLS connection.
const PROBE_ROUND_TRIPS: f64 = 4.0;
/// Both phases of Paxos, and the announcement.
const PAXOS_ROUND_TRIPS: f64 = 2.5;
/// New connections to the other holders, and the entries.
const SYNC_ROUND_TRIPS: f64 = 4.0;
const MOVE_CANDIDATE_COUNT: usize = 4;
/// An idle range is surveyed every 10 failure timeouts, and some surveys skip the search.
const MOVE_SEARCH_TIMEOUTS: f64 = 15.0;
/// The model sends no message.
const NO_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);
const MAX_DRAWS_PER_CANDIDATE: usize = 64;

impl Simulation {
    /// Draws up to `count` online peers of the range's window that have no slot in it, and with
    /// `skips_copies` no copy of one either.
    pub fn draw_outsiders(
        &mut self,
        range_index: usize,
        count: usize,
        skips_copies: bool,
    ) -> Vec<usize> {
        let position_count = self.peers.len();
        let center = range_index * position_count / self.config.get_range_count();
        let width = self.config.get_window_size() * position_count / self.online_count.max(1);
        let width = width.min(position_count);
        let mut peers = Vec::with_capacity(count);
        for _ in 0..count * MAX_DRAWS_PER_CANDIDATE {
            let offset = self.random.random_range(0..width);
            let peer = (center + position_count + offset - width / 2) % position_count;
            let range = &self.ranges[range_index];
            let is_member =
                if skips_copies { range.has_member(peer) } else { range.has_holder(peer) };
            let is_new = !peers.contains(&peer) && !is_member;
            peers.extend((is_new && self.peers[peer].is_online).then_some(peer));
            if peers.len() == count {
                break;
            }
        }
        peers
    }

    fn get_load(&self, peer: usize) -> PeerLoad {
        let Peer { load_bytes, rebuild_count, spare_count, .. } = self.peers[peer];
        let room_bytes = self.get_spare_budget(peer).get_room_bytes();
        let spares = SpareLoad { spare_count, room_bytes };
        PeerLoad { load_bytes, rebuild_count, spares, ..PeerLoad::default() }
    }

    pub fn probe_candidates(&self, peers: &[usize]) -> Vec<Candidate> {
        let probe_peer = |&peer| {
            (Contact { id: encode_peer_id(peer), address: NO_ADDRESS }, self.get_load(peer))
        };
        peers.iter().map(probe_peer).collect()
    }

    /// Schedules the decision of a survey that starts at `survey_s`.
    pub fn schedule_check(&mut self, range: usize, survey_s: f64) {
        let time_s = survey_s + PROBE_ROUND_TRIPS * self.config.round_trip_s;
        let next_check_s = &mut self.ranges[range].next_check_s;
        // An earlier check schedules this one again, if it is still needed.
        if self.config.is_repair_enabled && (*next_check_s <= self.now_s || time_s < *next_check_s)
        {
            *next_check_s = time_s;
            self.schedule_deadline(time_s, Event::Check { range });
        }
    }

    /// Proposes replacements for the holders that are due, and schedules a check for the next one.
    pub fn check_range(&mut self, range_index: usize) {
        let range = &self.ranges[range_index];
        let online = range.select_slots(|slot| slot.disk.is_online);
        if range.is_proposing || range.quorum_level == NO_QUORUM_LEVEL {
            return;
        }
        let survey_s = self.now_s - PROBE_ROUND_TRIPS * self.config.round_trip_s;
        let pending = range.select_slots(|slot| slot.transition_s > survey_s);
        let unnoticed = pending - online;
        let timeout_s = self.config.failure_timeout_s;
        let timing =
            Timing::new(Duration::from_secs_f64(timeout_s * self.config.replacement_delay_scale));
        let mut silences = Silences::default();
        let due =
            silences.find_failed_slots(&self.survey_holders(range, unnoticed, survey_s), &timing);
        let free_count = MAX_JOINING_SLOTS.saturating_sub((pending & online).len());
        let mut failed = SlotSet::EMPTY;
        due.into_iter().take(free_count).for_each(|index| failed.insert(index));
        let notice_times_s = unnoticed.into_iter().map(|index| range.slots[index].transition_s);
        let next_survey_s = notice_times_s
            .chain(silences.next_due_time.map(|time| time.as_secs_f64()))
            .chain((due != failed).then_some(self.now_s + timeout_s / 3.0))
            .fold(f64::INFINITY, f64::min);
        if !failed.is_empty() {
            let replacements = self.choose_replacements(range_index, failed);
            self.propose_epoch(range_index, replacements);
        } else if next_survey_s.is_finite() {
            self.schedule_check(range_index, next_survey_s);
        }
    }

    /// Returns what a survey at `survey_s` shows. A holder whose departure is `unnoticed` still counts
    /// as complete.
    fn survey_holders(&self, range: &Range, unnoticed: SlotSet, survey_s: f64) -> SurveyResult {
        let complete = range.get_complete_slots(survey_s) | unnoticed;
        let create_report = |index: usize| {
            let is_complete = complete.contains(index);
            (is_complete || range.slots[index].disk.is_online).then(|| HolderReport {
                address: NO_ADDRESS,
                load: PeerLoad::default(),
                traffic: Default::default(),
                range_load: 0,
                role: Role::Synced,
                is_named_synced: true,
                summary: Default::default(),
                fill_state: if is_complete { FillState::Complete } else { FillState::Filling },
                synced_mark: None,
                needs_new_epoch: false,
                digest_changes: Default::default(),
                missing_witnesses: Default::default(),
            })
        };
        let get_health = |slot: Slot| HolderHealth {
            suspicion: Suspicion::Confirmed,
            failure_start: Some(Duration::from_secs_f64(slot.transition_s)),
            is_absent: false,
            late_answer_time: None,
        };
        SurveyResult {
            defers_addresses: false,
            reports: Reports((0..SLOT_COUNT).map(create_report).collect()),
            holder_health: range.slots.map(get_health),
            return_grace: self.grace.grace,
            requested_closure: None,
            spare_changes: Vec::new(),
            is_written: false,
            slowdown: 1.0,
            duration: Duration::ZERO,
            now: Duration::from_secs_f64(survey_s.max(0.0)),
        }
    }

    /// Returns pairs of a slot index and a peer. A spare or an earlier holder of a slot is preferred.
    fn choose_replacements(&mut self, range_index: usize, failed: SlotSet) -> Vec<(usize, usize)> {
        let peers = self.draw_outsiders(range_index, self.config.candidate_count, true);
        let mut candidates = self.probe_candidates(&peers);
        if self.config.candidate_ranking == CandidateRanking::Load {
            candidates.iter_mut().for_each(|(_, load)| load.rebuild_count = 0);
        }
        let range = &self.ranges[range_index];
        let choose_peer = |index: usize| {
            let earlier = range.find_copy_source(index, range.all_stripes);
            let earlier = earlier.and_then(|disk| disk.get_online_peer());
            let peer = earlier.filter(|peer| !range.has_holder(*peer)).or_else(|| {
                let best = take_best_candidate(&mut candidates, &[], range.get_slot_bytes());
                best.map(|(contact, _)| decode_peer_id(contact.id))
            });
            Some((index, peer?))
        };
        failed.into_iter().filter_map(choose_peer).collect()
    }

    fn propose_epoch(&mut self, range: usize, replacements: Vec<(usize, usize)>) {
        self.ranges[range].is_proposing = true;
        let delay_s = PAXOS_ROUND_TRIPS * self.config.round_trip_s;
        self.schedule_event(delay_s, Event::Epoch { range, replacements });
    }

    /// A returning holder enters its slot again in a new epoch, and runs Sync.
    pub fn reenter_slot(&mut self, range: usize, slot_index: usize) {
        let delay_s = (PROBE_ROUND_TRIPS + PAXOS_ROUND_TRIPS) * self.config.round_trip_s;
        self.start_sync(range, slot_index, self.now_s + delay_s);
        self.schedule_event(delay_s, Event::Epoch { range, replacements: Vec::new() });
    }

    fn start_sync(&mut self, range: usize, slot_index: usize, start_s: f64) {
        let end_s = start_s + SYNC_ROUND_TRIPS * self.config.round_trip_s;
        self.ranges[range].slots[slot_index].transition_s = end_s;
        self.schedule_deadline(end_s, Event::SyncEnd { range });
    }

    /// Applies `replacements`, and restarts the range's repairs, which cancels their batches.
    pub fn start_epoch(&mut self, range_index: usize, replacements: &[(usize, usize)]) {
        self.ranges[range_index].is_proposing = false;
        if self.ranges[range_index].quorum_level == NO_QUORUM_LEVEL && !replacements.is_empty() {
            return;
        }
        (0..SLOT_COUNT).for_each(|slot_index| self.cancel_job(range_index, slot_index));
        for &(slot_index, peer) in replacements {
            if self.peers[peer].is_online && !self.ranges[range_index].has_holder(peer) {
                self.assign_slot(range_index, slot_index, peer);
                self.start_sync(range_index, slot_index, self.now_s);
            }
        }
        self.update_level(range_index);
        (0..SLOT_COUNT).for_each(|slot_index| self.create_job(range_index, slot_index));
        if self.ranges[range_index].slots.iter().any(|slot| !slot.disk.is_online) {
            self.schedule_check(range_index, self.now_s + self.config.failure_timeout_s / 6.0);
        }
    }

    pub fn assign_slot(&mut self, range_index: usize, slot_index: usize, peer: usize) {
        let outgoing = self.ranges[range_index].slots[slot_index].disk;
        let keeps_copies = self.config.max_spares_per_slot > 0;
        let stripes = self.edit_copies(range_index, |copies| {
            // A copy of another slot is handed off, unless it may be the last.
            let is_own = |(index, disk): &mut (usize, Disk)| {
                disk.peer == Some(peer as u32)
                    && (*index == slot_index || keeps_copies && disk.is_spare)
            };
            let own =
                copies.extract_if(.., is_own).filter(|(index, _)| *index == slot_index).last();
            let is_spare = own.is_some_and(|(_, disk)| disk.is_spare);
            if is_spare || outgoing.peer.is_some() {
                let expiry_s = if outgoing.is_online { 0.0 } else { outgoing.expiry_s };
                copies.push((slot_index, Disk { is_spare, expiry_s, ..outgoing }));
            }
            own.map_or(0, |(_, disk)| disk.stripes)
        });
        let range = &mut self.ranges[range_index];
        range.slots[slot_index].disk = Disk::new(peer, stripes);
        if let Some(outgoing_peer) = outgoing.peer {
            self.peers[outgoing_peer as usize].load_bytes -= range.get_slot_bytes();
        }
        self.peers[peer].load_bytes += range.get_slot_bytes();
        self.peers[peer].range_indexes.push(range_index as u32);
    }

    /// Lets the ranges whose turn falls in this step search for a move.
    pub fn search_moves(&mut self) {
        if !self.config.is_repair_enabled || !self.config.is_rebalancing_enabled {
            return;
        }
        let range_count = self.ranges.len();
        let rate = range_count as f64 / (MOVE_SEARCH_TIMEOUTS * self.config.failure_timeout_s);
        let turns =
            (self.now_s * rate) as usize..((self.now_s + self.config.step_s) * rate) as usize;
        // A prime stride spreads the searches of one step over the ring.
        turns.for_each(|turn| self.search_move(turn % range_count * 15_485_863 % range_count));
    }

    fn search_move(&mut self, range_index: usize) {
        let range = &self.ranges[range_index];
        if range.is_proposing || range.get_complete_slots(self.now_s) != SlotSet::ALL {
            return;
        }
        let holders = range.slots.each_ref().map(|slot| slot.disk.peer.unwrap_or(0) as usize);
        let slot_bytes = range.get_slot_bytes();
        let peers = self.draw_outsiders(range_index, MOVE_CANDIDATE_COUNT, false);
        let (loads, candidates) =
            (holders.map(|peer| self.get_load(peer)), self.probe_candidates(&peers));
        let total_bytes: u64 = loads.iter().map(|load| load.load_bytes).sum();
        // The holders' mean stands in for the network's, which peers learn by gossip.
        let mean =
            LoadLevel { bytes: total_bytes as f32 / SLOT_COUNT as f32, bytes_per_second: 0.0 };
        let context = MoveContext { slot_bytes, mean, ..MoveContext::default() };
        let Some((slot_index, index)) = choose_move(&loads, &candidates, &context) else { return };
        let spares = self.ranges[range_index].list_spares(slot_index);
        let spares: Vec<_> = spares.filter_map(Disk::get_online_peer).collect();
        let peer = match choose_move(&loads, &self.probe_candidates(&spares), &context) {
            Some((moved_index, spare_index)) if moved_index == slot_index => spares[spare_index],
            _ => peers[index],
        };
        self.propose_epoch(range_index, vec![(slot_index, peer)]);
    }
}
