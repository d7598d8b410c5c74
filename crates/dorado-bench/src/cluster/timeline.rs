//! The cluster's health and resource use, from the start of a load to its end or to that of repair.

use std::{collections::HashMap, ops::Range, time::Duration};

use serde::Serialize;

use super::{
    Cluster,
    monitor::{Health, Snapshot, Work, WorkMeter},
};
use crate::{clock::Clock, log_progress};

/// Status requests per second above which the sampling slows down.
const MAX_STATUS_RATE: usize = 200;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// Lost fragments stay missing, so repair has also ended once the backlog has not fallen for this long.
const STALL_PERIOD: Duration = Duration::from_secs(15);
/// Samples in a third of a period below which no trend is inferred.
const MIN_TREND_SAMPLE_COUNT: usize = 3;

/// The cluster's health at one time.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Sample {
    /// The time from the start of the load.
    pub time_s: f64,
    /// The health.
    #[serde(flatten)]
    pub health: Health,
    /// The bytes sent for repair since the start of the load.
    pub repair_sent_bytes: u64,
    /// The bytes sent for rebalancing since then.
    pub rebalance_sent_bytes: u64,
}

/// What the peers reported during the load.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Timeline {
    /// The health over time.
    pub samples: Vec<Sample>,
    /// Whether the repair backlog grew outside the storm.
    pub is_backlog_growing: bool,
    /// The work of all peers.
    pub work: Work,
    /// The median resident memory of a peer at the end. 0 for an attached cluster.
    pub median_rss_bytes: u64,
    /// The highest resident memory of a peer in any sample. 0 for an attached cluster.
    pub max_rss_bytes: u64,
    /// The fragment bytes that the killed peers last reported.
    pub lost_fragment_bytes: u64,
}

/// Samples `cluster` for `duration` from now, and then until repair ends or for at most
/// `repair_timeout`. `baseline` precedes the load.
pub async fn record_timeline(
    cluster: &Cluster,
    baseline: Snapshot,
    duration: Duration,
    repair_timeout: Duration,
    storm_period: Option<Range<Duration>>,
) -> Timeline {
    let clock = Clock::start();
    let interval_s = cluster.list_live_peers().len().div_ceil(MAX_STATUS_RATE);
    let mut timeline = Timeline::default();
    let mut stored_bytes = HashMap::new();
    let mut record_stored_bytes = |snapshot: &Snapshot| {
        stored_bytes.extend(snapshot.list_statuses().map(|s| (s.peer_id.clone(), s.stored_bytes)));
    };
    record_stored_bytes(&baseline);
    let mut meter = WorkMeter::new(baseline);
    let mut next_log_time = PROGRESS_INTERVAL;
    let mut lowest_backlog = u64::MAX;
    let mut repair_progress_time = duration;
    loop {
        let next_time = clock.now() + Duration::from_secs(interval_s as u64);
        clock.sleep_until(next_time.min(duration + repair_timeout)).await;
        let time = clock.now();
        let snapshot = Snapshot::take(cluster).await;
        let health = snapshot.summarize_health();
        record_stored_bytes(&snapshot);
        timeline.record_memory(&snapshot);
        meter.add_snapshot(snapshot);
        let Work { repair_sent_bytes, rebalance_sent_bytes, .. } = meter.work;
        let time_s = time.as_secs_f64();
        timeline.samples.push(Sample { time_s, health, repair_sent_bytes, rebalance_sent_bytes });
        if time >= next_log_time {
            log_progress(format_args!("{} s: {health}", time.as_secs()));
            next_log_time += PROGRESS_INTERVAL;
        }
        if time < duration {
            continue;
        }
        if health.missing_fragment_count < lowest_backlog {
            lowest_backlog = health.missing_fragment_count;
            repair_progress_time = time;
        }
        let deadline = (repair_progress_time + STALL_PERIOD).min(duration + repair_timeout);
        // The slots of the last killed peers may not be replaced yet, so an empty backlog is not enough.
        if health.is_repaired() || time >= deadline {
            break;
        }
    }
    stored_bytes.retain(|peer_id, _| cluster.is_dead(peer_id));
    Timeline {
        is_backlog_growing: is_growing_outside_storm(&timeline.samples, storm_period),
        work: meter.work,
        lost_fragment_bytes: stored_bytes.values().sum(),
        ..timeline
    }
}

impl Timeline {
    fn record_memory(&mut self, snapshot: &Snapshot) {
        let mut rss_bytes: Vec<u64> = snapshot.list_rss_bytes().collect();
        rss_bytes.sort_unstable();
        self.median_rss_bytes = rss_bytes.get(rss_bytes.len() / 2).copied().unwrap_or(0);
        self.max_rss_bytes = self.max_rss_bytes.max(rss_bytes.last().copied().unwrap_or(0));
    }
}

/// Returns true if the backlog grows before or after `storm_period`.
pub fn is_growing_outside_storm(samples: &[Sample], storm_period: Option<Range<Duration>>) -> bool {
    let Some(Range { start, end }) = storm_period else { return is_growing(samples) };
    let count_before = |time: Duration| samples.partition_point(|s| s.time_s < time.as_secs_f64());
    is_growing(&samples[..count_before(start)]) || is_growing(&samples[count_before(end)..])
}

/// Each kill raises the backlog for a while. It grows only if, in the last third of `samples`, it
/// never falls to the peak of the first third.
fn is_growing(samples: &[Sample]) -> bool {
    let count = samples.len() / 3;
    let backlogs = samples.iter().map(|sample| sample.health.missing_fragment_count);
    count >= MIN_TREND_SAMPLE_COUNT
        && backlogs.clone().rev().take(count).min() > backlogs.take(count).max()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_samples(get_backlog: impl Fn(u32) -> u32) -> Vec<Sample> {
        let build_sample = |time_s| {
            let missing_fragment_count = get_backlog(time_s).into();
            let health = Health { missing_fragment_count, ..Health::default() };
            Sample { time_s: time_s.into(), health, ..Sample::default() }
        };
        (0..90).map(build_sample).collect()
    }

    #[test]
    fn backlog_grows_only_if_repair_does_not_catch_up() {
        let compute_spike = |time_s| if time_s % 10 < 3 { 100 + time_s } else { 0 };
        assert!(!is_growing(&build_samples(compute_spike)));
        assert!(is_growing(&build_samples(|time_s| compute_spike(time_s) + 5 * time_s)));
    }

    #[test]
    fn backlog_of_a_storm_is_excused_while_it_shrinks() {
        let storm_period = Some(Duration::from_secs(40)..Duration::from_secs(50));
        let shrinking = build_samples(|time_s| if time_s < 40 { 0 } else { 1000 - time_s });
        assert!(is_growing_outside_storm(&shrinking, None));
        assert!(!is_growing_outside_storm(&shrinking, storm_period.clone()));
        let growing = build_samples(|time_s| if time_s < 40 { 0 } else { 1000 + time_s });
        assert!(is_growing_outside_storm(&growing, storm_period));
    }
}
