//! The cluster's health and its holders, from the start of the load to the end of repair.

use std::{collections::HashMap, sync::Arc, time::Duration};

use serde::Serialize;

use super::range_map::RangeMap;
use crate::{
    clock::Clock,
    cluster::{
        Cluster,
        monitor::{Health, Snapshot, Work, WorkMeter},
    },
    log_progress,
};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
const SAMPLES_PER_PROGRESS_LINE: usize = 5;
/// Lost fragments stay missing, so repair has also ended once the backlog has not fallen for this long.
const STALL_PERIOD: Duration = Duration::from_secs(15);
/// The duration of one pass that locates every range.
const HOLDER_SWEEP_PERIOD: Duration = Duration::from_secs(20);

/// The cluster at one time.
#[derive(Clone, Copy, Debug, Serialize)]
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

/// What the peers reported.
#[derive(Serialize)]
pub struct Timeline {
    /// The health over time.
    pub samples: Vec<Sample>,
    /// The work of all peers.
    pub work: Work,
    /// The fragment bytes that the killed peers last reported.
    pub lost_fragment_bytes: u64,
}

/// Samples `cluster` until `load_end`, and then until repair ends or for at most `repair_timeout`.
pub async fn record_timeline(
    cluster: &Cluster,
    baseline: Snapshot,
    clock: Clock,
    load_end: Duration,
    repair_timeout: Duration,
) -> Timeline {
    let mut meter = WorkMeter::new(baseline);
    let (mut samples, mut stored_bytes) = (Vec::new(), HashMap::new());
    let (mut lowest_backlog, mut progress_time) = (u64::MAX, load_end);
    loop {
        let (time, snapshot) = (clock.now(), Snapshot::take(cluster).await);
        let health = snapshot.summarize_health();
        stored_bytes.extend(snapshot.list_statuses().map(|s| (s.peer_id.clone(), s.stored_bytes)));
        meter.add_snapshot(snapshot);
        let Work { repair_sent_bytes, rebalance_sent_bytes, .. } = meter.work;
        let time_s = time.as_secs_f64();
        samples.push(Sample { time_s, health, repair_sent_bytes, rebalance_sent_bytes });
        if samples.len() % SAMPLES_PER_PROGRESS_LINE == 0 {
            log_progress(format_args!("{time_s:.0} s: {health}"));
        }
        // The slots of the last victims may not be replaced yet, so an empty backlog is not enough.
        if time >= load_end {
            if health.missing_fragment_count < lowest_backlog {
                (lowest_backlog, progress_time) = (health.missing_fragment_count, time);
            }
            let deadline = (progress_time + STALL_PERIOD).min(load_end + repair_timeout);
            if health.is_repaired() || time >= deadline {
                break;
            }
        }
        clock.sleep_until(time + SAMPLE_INTERVAL).await;
    }
    stored_bytes.retain(|peer_id, _| cluster.is_dead(peer_id));
    Timeline { samples, work: meter.work, lost_fragment_bytes: stored_bytes.values().sum() }
}

/// Returns `initial` and one map for each sweep that starts before `load_end`.
pub async fn track_holders(
    cluster: &Arc<Cluster>,
    initial: RangeMap,
    clock: Clock,
    load_end: Duration,
) -> Vec<RangeMap> {
    let mut maps = vec![initial];
    while clock.now() < load_end {
        let sweep_end = clock.now() + HOLDER_SWEEP_PERIOD;
        let sweep = maps[maps.len() - 1].refresh(cluster, HOLDER_SWEEP_PERIOD);
        let result = tokio::time::timeout(3 * HOLDER_SWEEP_PERIOD, sweep).await;
        maps.extend(result.map(|(map, _)| map));
        clock.sleep_until(sweep_end).await;
    }
    maps
}
