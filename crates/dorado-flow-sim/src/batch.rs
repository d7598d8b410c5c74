//! One batch of a pass: read from the sources, store, and deliver to the others that lack it.
//!
//! A transfer occupies the sender's uplink and the receiver's downlink. A batch waits for its
//! slowest source, and stores only the stripes that are still readable when the last byte arrives.

use dorado_core::{
    SlotSet,
    quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT},
    repair_policy::{Risk, get_share_repair_risk},
};
use rand::seq::SliceRandom;

use crate::{
    job::JobKey,
    link::{Class, REBALANCE_CLASS},
    range::{Disk, Stripes, UNREADABLE_LEVEL},
    simulation::{Event, Simulation},
    spares::SpareCopy,
};

slotmap::new_key_type! {
    pub struct BatchKey;
}

/// Fragment sizes that Clay repair reads in all, including padding.
const CLAY_READ_FRAGMENTS: f32 = 3.28;
/// A holder sends this much to its spare, and waits for the answer.
const SPARE_MESSAGE_BYTES: f64 = 65_536.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Requesting,
    Reading,
    Delivering,
}

pub struct Batch {
    job: JobKey,
    /// The ends of a copy to a spare, which has no job.
    spare_copy: Option<SpareCopy>,
    stage: Stage,
    stripes: Stripes,
    class: Class,
    /// The other slots that lacked some of the stripes when the batch started.
    receivers: SlotSet,
    transfer_count: u32,
}

impl Batch {
    pub fn is_waiting_for(&self, stage: Stage) -> bool {
        self.stage == stage && self.transfer_count > 0
    }

    /// Returns true if that transfer was the last.
    pub fn finish_transfer(&mut self) -> bool {
        self.transfer_count -= 1;
        self.transfer_count == 0
    }
}

impl Simulation {
    pub fn start_batch(&mut self, job_key: JobKey, stripes: Stripes) {
        let job = &self.jobs[job_key];
        let range = &self.ranges[job.range_index];
        let (mut receivers, mut class) = (SlotSet::EMPTY, job.class);
        let mut delay_s = self.config.round_trip_s;
        if !job.is_copying() {
            let deficit = job.plan.get_deficit();
            // The stripes that the most receivers lack are found by one intersection per count.
            let mut groups = [0; SLOT_COUNT];
            groups[0] = stripes;
            for index in deficit.lacking {
                let lacking = range.get_lacking_stripes(index) & stripes;
                if lacking != 0 && range.slots[index].disk.is_online {
                    receivers.insert(index);
                    (1..=receivers.len()).rev().for_each(|n| groups[n] |= groups[n - 1] & lacking);
                }
            }
            let other_count = groups.iter().rposition(|group| *group != 0).unwrap_or(0);
            class = self.classify_repair(deficit.silent.len() + other_count + 1);
            // The offer that asks the other holders what they lack.
            delay_s += if deficit.lacking.is_empty() { 0.0 } else { self.config.round_trip_s };
        }
        let stage = Stage::Requesting;
        let batch = Batch {
            job: job_key,
            spare_copy: None,
            stage,
            stripes,
            class,
            receivers,
            transfer_count: 0,
        };
        let key = self.batches.insert(batch);
        self.jobs[job_key].batches.push(key);
        self.schedule_event(delay_s, Event::ResumeBatch(key));
    }

    pub fn start_spare_batch(&mut self, copy: SpareCopy, stripes: Stripes) -> BatchKey {
        let key = self.batches.insert(Batch {
            job: JobKey::default(),
            spare_copy: Some(copy),
            stage: Stage::Requesting,
            stripes,
            class: REBALANCE_CLASS,
            receivers: SlotSet::EMPTY,
            transfer_count: 0,
        });
        let byte_count = f64::from(self.ranges[copy.range_index].count_bytes(stripes));
        let round_trip_count = (byte_count / SPARE_MESSAGE_BYTES).ceil();
        self.schedule_event(round_trip_count * self.config.round_trip_s, Event::ResumeBatch(key));
        key
    }

    fn advance_spare_batch(&mut self, key: BatchKey, copy: SpareCopy) {
        let batch = &mut self.batches[key];
        let stripes = batch.stripes;
        if batch.stage == Stage::Requesting
            && self.peers[copy.holder].is_online
            && self.peers[copy.spare].is_online
        {
            let bytes = self.ranges[copy.range_index].count_bytes(stripes);
            batch.stage = Stage::Delivering;
            batch.transfer_count = 2;
            self.uplinks.push_transfer(copy.holder, batch.class, key, batch.stage, bytes);
            self.downlinks.push_transfer(copy.spare, batch.class, key, batch.stage, bytes);
            self.statistics.record_spare_copy(bytes);
        } else {
            self.batches.remove(key);
            self.finish_copy(copy, stripes);
        }
    }

    /// Continues a batch that has no transfer in flight.
    pub fn advance_batch(&mut self, key: BatchKey) {
        let Some(batch) = self.batches.get(key) else { return };
        if let Some(copy) = batch.spare_copy {
            return self.advance_spare_batch(key, copy);
        }
        let stall_end_s = self.ranges[self.jobs[batch.job].range_index].stall_end_s;
        match batch.stage {
            Stage::Requesting => self.start_reading(key),
            Stage::Reading if self.now_s < stall_end_s => {
                return self.schedule_deadline(stall_end_s, Event::ResumeBatch(key));
            }
            Stage::Reading => self.start_delivering(key),
            Stage::Delivering => return self.finish_batch(key),
        }
        if self.batches[key].transfer_count == 0 {
            self.advance_batch(key);
        }
    }

    fn start_reading(&mut self, key: BatchKey) {
        let batch = &mut self.batches[key];
        batch.stage = Stage::Reading;
        let (job, stripes, mut class) = (&self.jobs[batch.job], batch.stripes, batch.class);
        let range = &self.ranges[job.range_index];
        let copy_source = range.find_copy_source(job.slot_index, stripes);
        let is_copy = job.is_copying()
            || batch.receivers.is_empty()
                && copy_source.is_some_and(|disk| stripes & !disk.stripes == 0);
        let mut sources = Vec::with_capacity(SLOT_COUNT);
        let (mut read_share, mut spare_count) = (1.0, 0);
        if is_copy {
            sources.extend(copy_source);
        } else {
            let others =
                range.slots.iter().enumerate().filter(|(index, _)| *index != job.slot_index);
            let disks = others.map(|(_, slot)| slot.disk);
            sources.extend(disks.filter(|disk| stripes & !disk.get_online_stripes() == 0));
            let is_busy = |disk: &Disk| {
                let limit = self.config.busy_source_share.zip(disk.get_online_peer());
                limit.is_some_and(|(limit, peer)| self.uplinks.get_foreground_share(peer) > limit)
            };
            if self.config.uses_clay_repair
                && sources.len() == SLOT_COUNT - 1
                && !sources.iter().any(is_busy)
            {
                read_share = CLAY_READ_FRAGMENTS / sources.len() as f32;
                if !self.config.is_first_come {
                    class = get_share_repair_risk(self.grace.is_storm) as Class;
                }
            } else if sources.len() >= DATA_FRAGMENT_COUNT {
                sources.shuffle(&mut self.random);
                sources.sort_by_key(|disk| {
                    let is_source = |(peer, _): &&(usize, _)| Some(*peer) == disk.get_online_peer();
                    (is_busy(disk), job.queue_lengths.iter().find(is_source).map(|(_, n)| *n))
                });
                let max_spare_count =
                    if class < Risk::Low as Class { self.config.spare_source_count } else { 0 };
                sources.truncate(DATA_FRAGMENT_COUNT + max_spare_count);
                spare_count = (sources.len() - DATA_FRAGMENT_COUNT) as u32;
            } else {
                let disks = range.slots.iter().map(|slot| slot.disk);
                let disks = disks.chain(range.earlier_disks.iter().map(|(_, disk)| *disk));
                sources = disks.filter(|disk| disk.get_online_stripes() & stripes != 0).collect();
            }
        }
        let mut total_bytes = 0.0;
        for (peer, disk) in sources.iter().filter_map(|disk| Some((disk.get_online_peer()?, disk)))
        {
            let bytes = range.count_bytes(disk.stripes & stripes) * read_share;
            self.uplinks.push_transfer(peer, class, key, batch.stage, bytes);
            total_bytes += bytes;
            batch.transfer_count += 1;
        }
        self.downlinks.push_transfer(job.peer, class, key, batch.stage, total_bytes);
        batch.transfer_count = batch.transfer_count + 1 - spare_count;
    }

    fn start_delivering(&mut self, key: BatchKey) {
        let batch = &mut self.batches[key];
        batch.stage = Stage::Delivering;
        let job = &self.jobs[batch.job];
        let (range_index, slot_index) = (job.range_index, job.slot_index);
        let range = &self.ranges[range_index];
        if job.is_copying() {
            let source = range.find_copy_source(slot_index, batch.stripes);
            batch.stripes &= source.map_or(0, |disk| disk.stripes);
        } else if range.level == UNREADABLE_LEVEL {
            batch.stripes &= !range.group_by_level()[UNREADABLE_LEVEL];
        }
        for index in batch.receivers {
            let bytes = range.count_bytes(range.get_lacking_stripes(index) & batch.stripes);
            if let Some(receiver) = range.slots[index].disk.get_online_peer() {
                self.uplinks.push_transfer(job.peer, batch.class, key, batch.stage, bytes);
                self.downlinks.push_transfer(receiver, batch.class, key, batch.stage, bytes);
                batch.transfer_count += 2;
            }
        }
        let stripes = batch.stripes;
        self.store_stripes(range_index, slot_index, stripes);
    }

    fn finish_batch(&mut self, key: BatchKey) {
        let Some(batch) = self.batches.remove(key) else { return };
        let job = &mut self.jobs[batch.job];
        job.batches.retain(|other| *other != key);
        let range_index = job.range_index;
        for index in batch.receivers {
            self.store_stripes(range_index, index, batch.stripes);
        }
        self.advance_job(batch.job);
    }

    fn store_stripes(&mut self, range_index: usize, slot_index: usize, stripes: Stripes) {
        let range = &mut self.ranges[range_index];
        let slot = &mut range.slots[slot_index];
        let Some(job) = slot.job.filter(|_| stripes & !slot.disk.stripes != 0) else { return };
        slot.disk.stripes |= stripes;
        self.jobs[job].last_progress_s = self.now_s;
        if range.get_lacking_stripes(slot_index) == 0 {
            if self.config.max_spares_per_slot == 0 {
                range.earlier_disks.retain(|(index, _)| *index != slot_index);
            }
            // A job with a permit may still be delivering, and ends after its last batch.
            if !self.jobs[job].has_permit {
                self.cancel_job(range_index, slot_index);
            }
        }
        self.update_level(range_index);
    }

    /// Ends the transfers of a departed peer. The read from a substitute source is neglected.
    pub fn fail_transfers(&mut self, peer: usize) {
        let transfers = [self.uplinks.take_transfers(peer), self.downlinks.take_transfers(peer)];
        for (key, stage) in transfers.into_iter().flatten() {
            if self
                .batches
                .get_mut(key)
                .is_some_and(|batch| batch.is_waiting_for(stage) && batch.finish_transfer())
            {
                self.schedule_event(self.config.round_trip_s, Event::ResumeBatch(key));
            }
        }
    }
}
