//! The spares of a range: the leader's changes of them, and their copies.
//!
//! A change of the spares costs an epoch, which is neglected: it waits until no repair is running. The
//! copies of new writes count as foreground traffic, which overstates their priority.

use dorado_core::{
    SlotSet,
    admission::{compute_slot_limit, compute_spare_ratio},
    placement::PeerLoad,
    quorum::SLOT_COUNT,
    spares::{EXTRA_CANDIDATE_COUNT, SpareBudget, take_best_spare},
    timing::Timing,
};

use crate::{
    churn::decode_peer_id,
    range::{Disk, Stripes, UNREADABLE_LEVEL},
    simulation::{Event, Simulation},
};

/// From the event that makes a change due until its epoch: a survey, probes and Paxos.
const CHANGE_ROUND_TRIPS: f64 = 7.0;

impl Simulation {
    pub fn get_spare_budget(&self, peer: usize) -> SpareBudget {
        let peer = &self.peers[peer];
        let capacity_bytes = (self.config.peer_bytes / self.config.fill) as u64;
        let spare_ratio = compute_spare_ratio(self.config.peer_count);
        SpareBudget {
            is_enabled: self.config.max_spares_per_slot > 0,
            load_bytes: peer.load_bytes,
            spare_bytes: peer.spare_bytes,
            disk_bytes: peer.load_bytes + peer.spare_bytes,
            capacity_bytes,
            slot_limit_bytes: compute_slot_limit(capacity_bytes, spare_ratio),
            missing_bytes: 0,
            garbage_bytes: 0,
            share_bytes: self.mean_load_bytes,
            max_slot_bytes: self.config.range_size_bytes as u64 / 10,
        }
    }

    pub fn get_spare_expiry_s(&self, failure_s: f64) -> f64 {
        let timeout = std::time::Duration::from_secs_f64(self.config.failure_timeout_s);
        failure_s + Timing::new(timeout).spare_grace.as_secs_f64()
    }

    pub fn schedule_spare_check(&mut self, range: usize, due_s: f64) {
        if self.config.max_spares_per_slot > 0 && self.config.is_repair_enabled {
            let time_s = due_s + CHANGE_ROUND_TRIPS * self.config.round_trip_s;
            self.schedule_deadline(time_s, Event::CheckSpares { range });
        }
    }

    /// Applies `edit` to the copies of a range, and updates the totals of their peers.
    pub fn edit_copies<T>(
        &mut self,
        range_index: usize,
        edit: impl FnOnce(&mut Vec<(usize, Disk)>) -> T,
    ) -> T {
        self.count_spares(range_index, -1);
        let output = edit(&mut self.ranges[range_index].earlier_disks);
        self.count_spares(range_index, 1);
        output
    }

    fn count_spares(&mut self, range_index: usize, sign: i64) {
        let range = &self.ranges[range_index];
        let spares = range.earlier_disks.iter().filter(|(_, disk)| disk.is_spare);
        for peer in spares.filter_map(|(_, disk)| disk.get_online_peer()) {
            let peer = &mut self.peers[peer];
            peer.spare_count = peer.spare_count.wrapping_add_signed(sign);
            peer.spare_bytes =
                peer.spare_bytes.wrapping_add_signed(sign * range.get_slot_bytes() as i64);
        }
    }

    /// Delists the spares that have failed, lists returned copies, appoints spares and starts their copies.
    pub fn check_spares(&mut self, range_index: usize) {
        let range = &self.ranges[range_index];
        let synced =
            range.select_slots(|slot| slot.disk.is_online && slot.transition_s <= self.now_s);
        let is_repairing =
            range.slots.iter().any(|slot| slot.job.is_some()) && range.level < UNREADABLE_LEVEL;
        if synced == SlotSet::ALL && !is_repairing {
            self.list_returned_copies(range_index);
            let now_s = self.now_s;
            self.edit_copies(range_index, |copies| {
                for (_, disk) in copies.iter_mut().filter(|(_, disk)| !disk.is_online) {
                    disk.is_spare &= now_s < disk.expiry_s;
                }
                copies.retain(|(_, disk)| disk.is_spare || !disk.is_online && disk.peer.is_some());
            });
            self.appoint_spares(range_index, 0);
            self.update_level(range_index);
        }
        (0..self.ranges[range_index].earlier_disks.len())
            .for_each(|position| self.start_copy(range_index, position));
    }

    fn list_returned_copies(&mut self, range_index: usize) {
        for position in 0..self.ranges[range_index].earlier_disks.len() {
            let range = &self.ranges[range_index];
            let (slot_index, disk) = range.earlier_disks[position];
            let Some(peer) = disk.get_online_peer().filter(|_| !disk.is_spare) else { continue };
            let budget = self.get_spare_budget(peer);
            // Only a peer that has been away has an expiry. An outgoing holder stays if it is the only spare.
            let max_count = if disk.expiry_s > 0.0 { self.config.max_spares_per_slot } else { 1 };
            if range.list_spares(slot_index).count() < max_count
                && budget.spare_bytes + range.get_slot_bytes() <= budget.get_max_bytes()
                && !range.has_holder(peer)
            {
                self.edit_copies(range_index, |copies| copies[position].1.is_spare = true);
            }
        }
    }

    /// Gives each slot without a spare a new one, which starts with `stripes`.
    pub fn appoint_spares(&mut self, range_index: usize, stripes: Stripes) {
        let range = &self.ranges[range_index];
        let slot_bytes = range.get_slot_bytes();
        let slots = SlotSet::ALL - range.get_spared_slots();
        if slots.is_empty() || self.config.max_spares_per_slot == 0 {
            return;
        }
        let peers = self.draw_outsiders(range_index, slots.len() + EXTRA_CANDIDATE_COUNT, true);
        let mut candidates = self.probe_candidates(&peers);
        for index in slots {
            let Some((contact, _)) =
                take_best_spare(&mut candidates, &PeerLoad::default(), &[], slot_bytes)
            else {
                // The leader's next survey of an idle range.
                return self.schedule_spare_check(
                    range_index,
                    self.now_s + 10.0 * self.config.failure_timeout_s,
                );
            };
            let peer = decode_peer_id(contact.id);
            let disk = Disk { is_spare: true, ..Disk::new(peer, stripes) };
            self.edit_copies(range_index, |copies| copies.push((index, disk)));
            self.peers[peer].range_indexes.push(range_index as u32);
        }
    }

    /// Starts the next batch for the copy at `position`, if that is a spare which lacks stripes of its holder.
    fn start_copy(&mut self, range_index: usize, position: usize) {
        let range = &self.ranges[range_index];
        let (slot_index, disk) = range.earlier_disks[position];
        let slot = &range.slots[slot_index];
        let is_filling = slot.job.is_some() && range.level < UNREADABLE_LEVEL;
        let is_idle =
            disk.is_spare && !disk.batch.is_some_and(|key| self.batches.contains_key(key));
        let mut lacking = slot.disk.get_online_stripes() & !disk.stripes;
        let (Some(holder), Some(spare)) = (slot.disk.get_online_peer(), disk.get_online_peer())
        else {
            return;
        };
        if !is_idle || is_filling || lacking == 0 {
            return;
        }
        let mut stripes = 0;
        while lacking != 0 && f64::from(range.count_bytes(stripes)) < self.config.batch_bytes {
            stripes |= 1 << lacking.trailing_zeros();
            lacking &= !stripes;
        }
        let key =
            self.start_spare_batch(SpareCopy { range_index, slot_index, holder, spare }, stripes);
        self.ranges[range_index].earlier_disks[position].1.batch = Some(key);
    }

    /// Stores the `stripes` of a batch, unless either end has left or changed its role, and starts the next.
    pub fn finish_copy(&mut self, copy: SpareCopy, stripes: Stripes) {
        let range = &mut self.ranges[copy.range_index];
        let has_holder = range.slots[copy.slot_index].disk.get_online_peer() == Some(copy.holder);
        let is_spare = |(index, disk): &(usize, Disk)| {
            *index == copy.slot_index && disk.get_online_peer() == Some(copy.spare)
        };
        if let Some(position) = range.earlier_disks.iter().position(is_spare) {
            range.earlier_disks[position].1.stripes |= if has_holder { stripes } else { 0 };
            self.start_copy(copy.range_index, position);
        }
    }

    /// Returns the mean number of online spares of a slot.
    pub fn count_spares_per_slot(&self) -> f64 {
        let spare_count: u64 = self.peers.iter().map(|peer| peer.spare_count).sum();
        spare_count as f64 / (self.ranges.len() * SLOT_COUNT) as f64
    }
}

/// The two ends of a transfer from a holder to its spare.
#[derive(Clone, Copy)]
pub struct SpareCopy {
    pub range_index: usize,
    pub slot_index: usize,
    pub holder: usize,
    pub spare: usize,
}
