//! The passes by which a holder fills its slot, in the order of its [`RepairPlan`].
//!
//! As in the peer, a pass keeps the queue and the view of the other holders that it started with,
//! until it ends or an epoch cancels it.

use dorado_core::{
    SlotSet, WriteId,
    repair_plan::{Deficit, RepairPlan, RepairStep, ValuePart},
    repair_policy::Risk,
};

use crate::{
    SharedOrder,
    batch::BatchKey,
    link::{Class, REBALANCE_CLASS},
    range::{Stripes, UNREADABLE_LEVEL},
    simulation::{Event, Simulation},
};

slotmap::new_key_type! {
    pub struct JobKey;
}

const MAX_RETRY_TIMEOUTS: f64 = 4.0;

/// The repair of one slot in one epoch.
pub struct Job {
    pub range_index: usize,
    pub slot_index: usize,
    pub peer: usize,
    pub plan: RepairPlan,
    /// `None` during Sync, and in the delay before another attempt.
    step: Option<RepairStep>,
    /// The queue of the current pass, which is also the traffic class of a copy.
    pub class: Class,
    pub has_permit: bool,
    /// The stripes that the current pass has yet to visit.
    remaining: Stripes,
    pub batches: Vec<BatchKey>,
    /// Each online holder and the length of its send queue at the last survey.
    pub queue_lengths: Vec<(usize, usize)>,
    pub last_progress_s: f64,
    retry_count: u32,
}

impl Job {
    fn is_rebuilding(&self) -> bool {
        self.step.is_some() && !self.is_copying()
    }

    pub fn is_copying(&self) -> bool {
        matches!(self.step, Some(RepairStep::Copy { .. }))
    }

    pub fn is_shared(&self) -> bool {
        matches!(self.step, Some(RepairStep::RebuildJointly { .. }))
    }
}

impl Simulation {
    pub fn classify_repair(&self, missing_count: usize) -> Class {
        Risk::from_missing_count(if self.config.is_first_come { 1 } else { missing_count }) as Class
    }

    /// Starts the repair of a slot, if its holder is online and lacks fragments.
    pub fn create_job(&mut self, range_index: usize, slot_index: usize) {
        let range = &mut self.ranges[range_index];
        let is_lacking = range.get_lacking_stripes(slot_index) != 0;
        let slot = &mut range.slots[slot_index];
        let Some(peer) = slot.disk.get_online_peer().filter(|_| is_lacking) else { return };
        let key = self.jobs.insert(Job {
            range_index,
            slot_index,
            peer,
            plan: RepairPlan::new(slot_index),
            step: None,
            class: REBALANCE_CLASS,
            has_permit: false,
            remaining: 0,
            batches: Vec::new(),
            queue_lengths: Vec::new(),
            last_progress_s: 0.0,
            retry_count: 0,
        });
        slot.job = Some(key);
        let delay_s = (slot.transition_s - self.now_s).max(0.0) + self.config.round_trip_s;
        self.schedule_event(delay_s, Event::ResumeJob(key));
    }

    pub fn cancel_job(&mut self, range_index: usize, slot_index: usize) {
        if let Some(key) = self.ranges[range_index].slots[slot_index].job.take() {
            self.set_step(key, None);
            for batch in self.jobs.remove(key).into_iter().flat_map(|job| job.batches) {
                self.batches.remove(batch);
            }
            self.schedule_spare_check(range_index, self.now_s);
        }
    }

    /// Ends the current pass, and gives its permit to the next waiting job.
    fn set_step(&mut self, key: JobKey, step: Option<RepairStep>) {
        let job = &mut self.jobs[key];
        let (peer, class) = (&mut self.peers[job.peer], job.class);
        peer.rebuild_count -= u64::from(job.is_rebuilding());
        job.step = step;
        peer.rebuild_count += u64::from(job.is_rebuilding());
        if !std::mem::take(&mut job.has_permit) {
            return;
        }
        let mut waiting = std::iter::from_fn(|| peer.waiting_jobs[class].pop_front());
        match waiting.find(|next| self.jobs.contains_key(*next)) {
            Some(next) => {
                self.jobs[next].has_permit = true;
                self.schedule_event(0.0, Event::ResumeJob(next));
            }
            None => peer.used_permit_counts[class] -= 1,
        }
    }

    fn start_pass(&mut self, key: JobKey, step: RepairStep, class: Class, stripes: Stripes) {
        self.set_step(key, Some(step));
        let job = &mut self.jobs[key];
        (job.class, job.remaining) = (class, stripes);
        let peer = &mut self.peers[job.peer];
        if peer.used_permit_counts[class] < self.config.concurrent_range_count {
            peer.used_permit_counts[class] += 1;
            job.has_permit = true;
            self.advance_job(key);
        } else {
            peer.waiting_jobs[class].push_back(key);
        }
    }

    /// Fills the pipeline of the current pass, or starts the next step once the pass has ended.
    pub fn advance_job(&mut self, key: JobKey) {
        let Some(job) = self.jobs.get(key) else { return };
        if job.has_permit {
            while self.jobs[key].batches.len() < self.config.pipeline_depth
                && let stripes @ 1.. = self.take_next_stripes(key)
            {
                self.start_batch(key, stripes);
            }
        }
        let job = &self.jobs[key];
        let (range_index, slot_index) = (job.range_index, job.slot_index);
        if !job.batches.is_empty() {
            return;
        }
        if self.ranges[range_index].get_lacking_stripes(slot_index) == 0 {
            return self.cancel_job(range_index, slot_index);
        }
        self.start_next_step(key);
    }

    fn start_next_step(&mut self, key: JobKey) {
        let timeout_s = self.config.failure_timeout_s;
        let job = &mut self.jobs[key];
        let takeover_s = job.last_progress_s + self.config.takeover_timeouts * timeout_s;
        if job.step == Some(RepairStep::AwaitDeliveries) && self.now_s < takeover_s {
            return self.schedule_deadline(takeover_s, Event::ResumeJob(key));
        }
        let Some(step) = job.plan.poll_step() else {
            job.plan = RepairPlan::new(job.slot_index);
            job.retry_count += 1;
            let timeout_count = f64::from(job.retry_count).min(MAX_RETRY_TIMEOUTS);
            self.set_step(key, None);
            return self.schedule_event(timeout_s * timeout_count, Event::ResumeJob(key));
        };
        let range = &self.ranges[job.range_index];
        let has_copy_source = range.find_copy_source(job.slot_index, Stripes::MAX).is_some();
        let (class, stripes) = match step {
            RepairStep::Survey => {
                self.assess_deficit(key);
                return self.start_next_step(key);
            }
            RepairStep::AwaitDeliveries => {
                job.last_progress_s = self.now_s;
                self.set_step(key, Some(step));
                return self.start_next_step(key);
            }
            RepairStep::Copy { .. } if !has_copy_source => return self.start_next_step(key),
            RepairStep::Copy { missing_count: 0 } => (REBALANCE_CLASS, Stripes::MAX),
            RepairStep::Copy { missing_count } | RepairStep::RebuildRemainder { missing_count } => {
                (self.classify_repair(missing_count), Stripes::MAX)
            }
            RepairStep::RebuildJointly { part, missing_count } => {
                (self.classify_repair(missing_count), self.select_stripes(&self.jobs[key], part))
            }
        };
        self.start_pass(key, step, class, stripes);
    }

    fn assess_deficit(&mut self, key: JobKey) {
        let job = &mut self.jobs[key];
        let range = &self.ranges[job.range_index];
        let silent = range.select_slots(|slot| !slot.disk.is_online);
        let mut lacking = SlotSet::ALL - silent - range.get_complete_slots(self.now_s);
        lacking.remove(job.slot_index);
        job.plan.handle_deficit(Deficit { silent, lacking, ..Deficit::default() });
        if self.config.prefers_short_queues {
            let peers = range.slots.iter().filter_map(|slot| slot.disk.get_online_peer());
            job.queue_lengths =
                peers.map(|peer| (peer, self.uplinks.count_repair_transfers(peer))).collect();
        }
    }

    /// Values are divided by their random write ids. A stripe of many values evens that out.
    fn select_stripes(&self, job: &Job, part: ValuePart) -> Stripes {
        let is_single_value = self.ranges[job.range_index].all_stripes != Stripes::MAX;
        let get_write_id = |stripe: u64| match is_single_value {
            true => {
                let product =
                    (job.range_index as u64 * 64 + stripe).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                (product ^ product >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32
            }
            false => stripe,
        };
        let own = (0..64).filter(|stripe| part.contains_write(WriteId(get_write_id(*stripe))));
        own.fold(0, |stripes, stripe| stripes | 1 << stripe)
    }

    /// Removes the stripes of the next batch from the pass, and returns them.
    fn take_next_stripes(&mut self, key: JobKey) -> Stripes {
        let job = &mut self.jobs[key];
        let range = &self.ranges[job.range_index];
        job.remaining &= range.get_lacking_stripes(job.slot_index);
        if job.is_copying() {
            let source = range.find_copy_source(job.slot_index, job.remaining);
            job.remaining &= source.map_or(0, |disk| disk.stripes);
        } else if !self.config.reads_unreadable_values && range.level == UNREADABLE_LEVEL {
            job.remaining &= !range.group_by_level()[UNREADABLE_LEVEL];
        }
        let order = if job.is_shared() { self.config.shared_order } else { SharedOrder::Ascending };
        if job.is_shared() {
            let others = job
                .plan
                .get_deficit()
                .lacking
                .into_iter()
                .map(|index| range.get_lacking_stripes(index));
            job.remaining &= others.fold(0, |all, stripes| all | stripes);
        }
        let mut eligible = job.remaining;
        if order == SharedOrder::MostMissing {
            let mut groups = range.group_by_level().into_iter().map(|group| group & job.remaining);
            eligible = groups.rfind(|group| *group != 0).unwrap_or(0);
        }
        let mut stripes = 0;
        while eligible != 0 && f64::from(range.count_bytes(stripes)) < self.config.batch_bytes {
            let is_descending = order == SharedOrder::Descending;
            stripes |=
                1 << if is_descending { eligible.ilog2() } else { eligible.trailing_zeros() };
            eligible &= !stripes;
        }
        job.remaining &= !stripes;
        stripes
    }
}
