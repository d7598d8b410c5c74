//! What a run measures. A range's level is the most fragments that any of its values lacks.

use rand::RngExt;

use crate::{
    link::REBALANCE_CLASS,
    range::{NO_QUORUM_LEVEL, Range, UNREADABLE_LEVEL},
    simulation::{Event, Simulation},
};

/// Redundancy is normal when at most this multiple of the calm mean of ranges lacks a fragment.
const NORMAL_FACTOR: f64 = 1.5;

/// The results of one run.
#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    /// The period before the storm.
    pub calm: CalmReport,
    /// The storm and the recovery, if there was one.
    pub storm: Option<StormReport>,
}

/// Sums by level, over the ranges. The last level is a loss.
#[derive(Clone, Debug, PartialEq)]
pub struct LevelSums {
    /// The time spent at each level.
    pub seconds: Vec<f64>,
    /// The number of times that a range rose to each level.
    pub entry_counts: Vec<u64>,
    /// True if a failed slot recovers as fast however many others have failed.
    pub is_recovery_independent: bool,
}

impl LevelSums {
    fn new(loss_level: usize, is_recovery_independent: bool) -> LevelSums {
        LevelSums {
            seconds: vec![0.0; loss_level + 1],
            entry_counts: vec![0; loss_level + 1],
            is_recovery_independent,
        }
    }

    /// Returns the level at which a range is unreadable.
    pub fn get_loss_level(&self) -> usize {
        self.seconds.len() - 1
    }

    /// Returns the mean share of the ranges that are readable and at `level` or above.
    pub fn compute_level_share(&self, level: usize) -> f64 {
        self.seconds[level..self.get_loss_level()].iter().sum::<f64>()
            / self.seconds.iter().sum::<f64>()
    }

    fn add_sums(&mut self, other: &LevelSums) {
        for level in 0..self.seconds.len() {
            self.seconds[level] += other.seconds[level];
            self.entry_counts[level] += other.entry_counts[level];
        }
    }
}

/// Sums over a period of steady churn.
#[derive(Clone, Debug, PartialEq)]
pub struct CalmReport {
    /// By the most fragments that any value of a range lacks.
    pub fragments: LevelSums,
    /// By the slots without a synced holder.
    pub voters: LevelSums,
    /// The time online, summed over the peers.
    pub online_seconds: f64,
    /// Bytes uploaded in the repair classes.
    pub repair_bytes: f64,
    /// Bytes uploaded to move slots, and to copy those whose earlier holder is online.
    pub rebalance_bytes: f64,
    /// Bytes uploaded to new spares and to those that have returned.
    pub spare_copy_bytes: f64,
    /// The online spares of a slot, times `online_seconds`.
    pub spare_seconds: f64,
    /// The return grace at the end of the period, or its maximum over several.
    pub grace_s: f64,
}

impl Default for CalmReport {
    fn default() -> CalmReport {
        CalmReport {
            fragments: LevelSums::new(UNREADABLE_LEVEL, false),
            voters: LevelSums::new(NO_QUORUM_LEVEL, true),
            online_seconds: 0.0,
            repair_bytes: 0.0,
            rebalance_bytes: 0.0,
            spare_copy_bytes: 0.0,
            spare_seconds: 0.0,
            grace_s: 0.0,
        }
    }
}

impl CalmReport {
    /// Adds the sums of another period.
    pub fn add_report(&mut self, other: &CalmReport) {
        self.fragments.add_sums(&other.fragments);
        self.voters.add_sums(&other.voters);
        self.online_seconds += other.online_seconds;
        self.repair_bytes += other.repair_bytes;
        self.rebalance_bytes += other.rebalance_bytes;
        self.spare_copy_bytes += other.spare_copy_bytes;
        self.spare_seconds += other.spare_seconds;
        self.grace_s = self.grace_s.max(other.grace_s);
    }

    /// Converts a sum of bytes to Mbit/s per online peer.
    pub fn compute_mbit_s(&self, bytes: f64) -> f64 {
        bytes / 125e3 / self.online_seconds
    }
}

/// The outcome of a storm.
#[derive(Clone, Debug, PartialEq)]
pub struct StormReport {
    /// Ranges that had an unreadable value, or no quorum, at any time of the run.
    pub unreadable_count: usize,
    /// Those of them that had no quorum.
    pub no_quorum_count: usize,
    /// The number of times that a range rose to 4 missing fragments.
    pub critical_count: u64,
    /// The time from the storm's end until the readable ranges that lack a fragment are at most 1.5
    /// times their calm mean, or `None` if `max_recovery_s` passed first.
    pub recovery_s: Option<f64>,
    /// The same for the ranges that lack at least 2 fragments.
    pub elevated_recovery_s: Option<f64>,
}

pub struct Statistics {
    /// The ranges at each level of fragments, and of voters.
    level_counts: [Vec<usize>; 2],
    sums: CalmReport,
}

impl Statistics {
    pub fn new(range_count: usize) -> Statistics {
        let mut level_counts = [UNREADABLE_LEVEL, NO_QUORUM_LEVEL].map(|level| vec![0; level + 1]);
        level_counts.iter_mut().for_each(|counts| counts[0] = range_count);
        Statistics { level_counts, sums: CalmReport::default() }
    }

    fn list_levels(&mut self) -> impl Iterator<Item = (&mut Vec<usize>, &mut LevelSums)> {
        self.level_counts.iter_mut().zip([&mut self.sums.fragments, &mut self.sums.voters])
    }

    /// Records a range's old and new level of fragments, and of voters.
    pub fn record_transitions(&mut self, transitions: [(usize, usize); 2]) {
        for ((counts, sums), (old_level, new_level)) in self.list_levels().zip(transitions) {
            counts[old_level] -= 1;
            counts[new_level] += 1;
            (old_level + 1..=new_level).for_each(|level| sums.entry_counts[level] += 1);
        }
    }

    pub fn record_spare_copy(&mut self, byte_count: f32) {
        self.sums.spare_copy_bytes += f64::from(byte_count);
    }

    pub fn record_step(&mut self, step_s: f64, online_count: usize, spares_per_slot: f64) {
        for (counts, sums) in self.list_levels() {
            for (seconds, count) in sums.seconds.iter_mut().zip(counts) {
                *seconds += *count as f64 * step_s;
            }
        }
        self.sums.online_seconds += online_count as f64 * step_s;
        self.sums.spare_seconds += online_count as f64 * step_s * spares_per_slot;
    }
}

impl Simulation {
    pub fn measure_calm(&mut self) -> CalmReport {
        self.statistics.sums = CalmReport::default();
        self.uplinks.sent_bytes.fill(0.0);
        self.run_for(self.config.calm_s);
        CalmReport {
            repair_bytes: self.uplinks.sent_bytes[..REBALANCE_CLASS].iter().sum(),
            rebalance_bytes: (self.uplinks.sent_bytes[REBALANCE_CLASS]
                - self.statistics.sums.spare_copy_bytes)
                .max(0.0),
            grace_s: self.grace.grace.unwrap_or_default().as_secs_f64(),
            ..std::mem::take(&mut self.statistics.sums)
        }
    }

    pub fn measure_storm(&mut self, calm: &CalmReport) -> StormReport {
        for _ in 0..(self.config.storm_share * self.config.peer_count as f64).round() as usize {
            let delay_s = self.config.storm_s * self.random.random::<f64>();
            self.schedule_event(delay_s, Event::StormDeparture);
        }
        self.run_for(self.config.storm_s + self.config.step_s);
        let end_s = self.now_s;
        let mut recovery_times = [None; 2];
        while recovery_times.contains(&None) && self.now_s - end_s < self.config.max_recovery_s {
            self.run_step();
            for (level, recovery_s) in (1..).zip(&mut recovery_times) {
                let count: usize =
                    self.statistics.level_counts[0][level..UNREADABLE_LEVEL].iter().sum();
                let normal_count =
                    calm.fragments.compute_level_share(level) * self.ranges.len() as f64;
                if count as f64 <= NORMAL_FACTOR * normal_count {
                    recovery_s.get_or_insert(self.now_s - end_s);
                }
            }
        }
        let count_ranges =
            |predicate: fn(&&Range) -> bool| self.ranges.iter().filter(predicate).count();
        StormReport {
            unreadable_count: count_ranges(|range| range.was_unreadable || range.has_lost_quorum),
            no_quorum_count: count_ranges(|range| range.has_lost_quorum),
            critical_count: self.statistics.sums.fragments.entry_counts[UNREADABLE_LEVEL - 1],
            recovery_s: recovery_times[0],
            elevated_recovery_s: recovery_times[1],
        }
    }
}
