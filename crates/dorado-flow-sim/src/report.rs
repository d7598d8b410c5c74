//! What a run measures. A range's level is the most fragments that any of its values lacks.

use rand::RngExt;

use crate::{
    link::REBALANCE_CLASS,
    range::{LEVEL_COUNT, UNREADABLE_LEVEL},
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

/// Sums over a period of steady churn. The arrays are indexed by level, and 5 is unreadable.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CalmReport {
    /// The time spent at each level, summed over the ranges.
    pub level_seconds: [f64; LEVEL_COUNT],
    /// The number of times that a range rose to each level.
    pub entry_counts: [u64; LEVEL_COUNT],
    /// The time online, summed over the peers.
    pub online_seconds: f64,
    /// Bytes uploaded in the repair classes.
    pub repair_bytes: f64,
    /// Bytes uploaded in the rebalance class.
    pub rebalance_bytes: f64,
    /// The return grace at the end of the period, or its maximum over several.
    pub grace_s: f64,
}

impl CalmReport {
    /// Adds the sums of another period.
    pub fn add_report(&mut self, other: &CalmReport) {
        for level in 0..LEVEL_COUNT {
            self.level_seconds[level] += other.level_seconds[level];
            self.entry_counts[level] += other.entry_counts[level];
        }
        self.online_seconds += other.online_seconds;
        self.repair_bytes += other.repair_bytes;
        self.rebalance_bytes += other.rebalance_bytes;
        self.grace_s = self.grace_s.max(other.grace_s);
    }

    /// Converts a sum of bytes to Mbit/s per online peer.
    pub fn compute_mbit_s(&self, bytes: f64) -> f64 {
        bytes / 125e3 / self.online_seconds
    }

    /// Returns the mean share of the ranges that are readable and at `level` or above.
    pub fn compute_level_share(&self, level: usize) -> f64 {
        self.level_seconds[level..UNREADABLE_LEVEL].iter().sum::<f64>()
            / self.level_seconds.iter().sum::<f64>()
    }
}

/// The outcome of a storm.
#[derive(Clone, Debug, PartialEq)]
pub struct StormReport {
    /// Ranges with a value that was unreadable at any time of the run.
    pub unreadable_count: usize,
    /// The number of times that a range rose to 4 missing fragments.
    pub critical_count: u64,
    /// The time from the storm's end until the readable ranges that lack a fragment are at most 1.5
    /// times their calm mean, or `None` if `max_recovery_s` passed first.
    pub recovery_s: Option<f64>,
    /// The same for the ranges that lack at least 2 fragments.
    pub elevated_recovery_s: Option<f64>,
}

pub struct Statistics {
    level_counts: [usize; LEVEL_COUNT],
    sums: CalmReport,
}

impl Statistics {
    pub fn new(range_count: usize) -> Statistics {
        let mut level_counts = [0; LEVEL_COUNT];
        level_counts[0] = range_count;
        Statistics { level_counts, sums: CalmReport::default() }
    }

    pub fn record_transition(&mut self, old_level: usize, new_level: usize) {
        self.level_counts[old_level] -= 1;
        self.level_counts[new_level] += 1;
        (old_level + 1..=new_level).for_each(|level| self.sums.entry_counts[level] += 1);
    }

    pub fn record_step(&mut self, step_s: f64, online_count: usize) {
        for (seconds, count) in self.sums.level_seconds.iter_mut().zip(self.level_counts) {
            *seconds += count as f64 * step_s;
        }
        self.sums.online_seconds += online_count as f64 * step_s;
    }
}

impl Simulation {
    pub fn measure_calm(&mut self) -> CalmReport {
        self.statistics.sums = CalmReport::default();
        self.uplinks.sent_bytes.fill(0.0);
        self.run_for(self.config.calm_s);
        CalmReport {
            repair_bytes: self.uplinks.sent_bytes[..REBALANCE_CLASS].iter().sum(),
            rebalance_bytes: self.uplinks.sent_bytes[REBALANCE_CLASS],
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
                    self.statistics.level_counts[level..UNREADABLE_LEVEL].iter().sum();
                let normal_count = calm.compute_level_share(level) * self.ranges.len() as f64;
                if count as f64 <= NORMAL_FACTOR * normal_count {
                    recovery_s.get_or_insert(self.now_s - end_s);
                }
            }
        }
        StormReport {
            unreadable_count: self.ranges.iter().filter(|range| range.was_unreadable).count(),
            critical_count: self.statistics.sums.entry_counts[UNREADABLE_LEVEL - 1],
            recovery_s: recovery_times[0],
            elevated_recovery_s: recovery_times[1],
        }
    }
}
