//! The cluster's health and resource use during the load.

use std::{ops::Range, time::Duration};

use serde::Serialize;

use crate::{
    clock::Clock,
    cluster::{
        Cluster,
        monitor::{Health, Snapshot, Work, WorkMeter},
    },
    log_progress,
};

/// Status requests per second above which the sampling slows down.
const MAX_STATUS_RATE: usize = 200;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// Samples in a third of a period below which no trend is inferred.
const MIN_TREND_SAMPLE_COUNT: usize = 3;

/// The cluster's health at one time.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Sample {
    /// The time from the start of the load.
    pub time_s: f64,
    /// The health.
    #[serde(flatten)]
    pub health: Health,
}

/// What the peers reported during the load.
#[derive(Clone, Debug, Serialize)]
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
}

/// Samples `cluster` for `duration` from now. `baseline` precedes the load.
pub async fn record_timeline(
    cluster: &Cluster,
    baseline: Snapshot,
    duration: Duration,
    storm_period: Option<Range<Duration>>,
) -> Timeline {
    let clock = Clock::start();
    let interval_s = cluster.list_live_peers().len().div_ceil(MAX_STATUS_RATE);
    let mut meter = WorkMeter::new(baseline);
    let (mut samples, mut median_rss_bytes, mut max_rss_bytes) = (Vec::new(), 0, 0);
    let mut next_progress_time = PROGRESS_INTERVAL;
    while clock.now() < duration {
        clock.sleep_until(duration.min(clock.now() + Duration::from_secs(interval_s as u64))).await;
        let (time, snapshot) = (clock.now(), Snapshot::take(cluster).await);
        let health = snapshot.summarize_health();
        samples.push(Sample { time_s: time.as_secs_f64(), health });
        let mut rss_bytes: Vec<u64> = snapshot.list_rss_bytes().collect();
        rss_bytes.sort_unstable();
        median_rss_bytes = rss_bytes.get(rss_bytes.len() / 2).copied().unwrap_or(0);
        max_rss_bytes = max_rss_bytes.max(rss_bytes.last().copied().unwrap_or(0));
        meter.add_snapshot(snapshot);
        if time >= next_progress_time {
            log_progress(format_args!("{} s: {health}", time.as_secs()));
            next_progress_time += PROGRESS_INTERVAL;
        }
    }
    let is_backlog_growing = is_growing_outside_storm(&samples, storm_period);
    Timeline { samples, is_backlog_growing, work: meter.work, median_rss_bytes, max_rss_bytes }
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
            Sample { time_s: time_s.into(), health }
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
