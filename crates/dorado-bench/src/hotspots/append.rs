//! Writes as fast as the cluster allows: random keys, then time-first keys, then time-first keys
//! at another point of the key space. Then measures scans, and how long the partitions remain.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use dorado_client::{Client, Timestamp};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;

use super::{
    ledger::Ledger,
    report::{AppendReport, PhaseReport, ScanCost, WriteRate},
};
use crate::{
    clock::{Clock, parse_duration, parse_positive_duration},
    cluster::{
        Cluster, ClusterOptions,
        monitor::{Snapshot, WorkMeter, wait_until_settled},
    },
    driver::ScanRequest,
    log_progress,
    statistics::Latencies,
};

/// The time between two lines of the timeline.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// The prefixes of the two append points. Random keys have 16 hexadecimal digits, and lie around both.
const PREFIXES: [&str; 2] = ["3f/", "b7/"];
/// The records of a measured scan, and the scans of each kind.
const SCAN_LIMIT: u64 = 20;
const SCAN_COUNT: usize = 20;
/// The scans of the final audit, the records of each, and those that run at a time.
const AUDIT_SCAN_COUNT: usize = 20;
const AUDIT_SCAN_RECORDS: usize = 100;
const CONCURRENT_SCAN_COUNT: usize = 4;

/// The flags of `hotspots append`.
#[derive(Clone, Debug, clap::Args)]
pub struct AppendOptions {
    /// Length of each value
    #[arg(long, default_value_t = 100_000)]
    value_bytes: usize,
    /// Writes that each peer has in flight
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    concurrency: u8,
    /// Empty values with random keys that are written first. With `--range-entries`, they make the ranges
    /// over which the random keys spread
    #[arg(long, default_value_t = 0)]
    preload: usize,
    /// Maximum wait for the cluster to settle, after the preload
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    settle_timeout: Duration,
    /// Time from the start of each phase until its measurement
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    reaction: Duration,
    /// The same for the random keys
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    warmup: Duration,
    /// Duration of each measurement
    #[arg(long, default_value = "15s", value_parser = parse_positive_duration)]
    duration: Duration,
    /// Maximum wait for the partitions to merge, after the writes
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    merge_timeout: Duration,
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

/// What the writers share.
struct Load {
    ledger: Ledger,
    /// The prefix of the time-first keys, or `None` for random keys.
    prefix: Mutex<Option<&'static str>>,
    acknowledged_count: AtomicU64,
    refused_count: AtomicU64,
}

/// The counters at one time.
struct Sample {
    time: Duration,
    acknowledged_count: u64,
    refused_count: u64,
    fragment_counts: HashMap<String, u64>,
    /// The totals of all peers: bytes sent for clients, bytes sent for anything, and epochs.
    totals: [u64; 3],
}

fn generate_key(prefix: Option<&str>) -> String {
    let number: u64 = rand::random();
    match prefix {
        Some(prefix) => format!("{prefix}{:.3}/{:08x}", Timestamp::now(), number as u32),
        None => format!("{number:016x}"),
    }
}

async fn write_repeatedly(load: Arc<Load>, client: Client) {
    loop {
        let key = generate_key(*load.prefix.lock());
        if load.ledger.write_key(&client, key).await {
            load.acknowledged_count.fetch_add(1, Relaxed);
        } else {
            load.refused_count.fetch_add(1, Relaxed);
            tokio::time::sleep(SAMPLE_INTERVAL / 50).await;
        }
    }
}

async fn take_sample(cluster: &Cluster, load: &Load, clock: Clock) -> Sample {
    let (time, acknowledged_count) = (clock.now(), load.acknowledged_count.load(Relaxed));
    let snapshot = Snapshot::take(cluster).await;
    let counts =
        snapshot.list_statuses().map(|peer| (peer.peer_id.clone(), peer.fragments_written));
    Sample {
        time,
        acknowledged_count,
        refused_count: load.refused_count.load(Relaxed),
        fragment_counts: counts.collect(),
        totals: [
            snapshot.sum_field(|status| status.foreground_sent_bytes),
            snapshot.sum_field(|status| status.peer_sent_bytes),
            snapshot.sum_field(|status| status.reconfiguration_count),
        ],
    }
}

fn compare_samples(first: &Sample, last: &Sample) -> WriteRate {
    let counts = last.fragment_counts.iter().filter_map(|(peer, count)| {
        Some(count.saturating_sub(*first.fragment_counts.get(peer)?) as f64)
    });
    let counts: Vec<_> = counts.collect();
    let mean_count = counts.iter().sum::<f64>() / counts.len() as f64;
    let [foreground_bytes, sent_bytes, epoch_count] =
        std::array::from_fn(|index| last.totals[index].saturating_sub(first.totals[index]));
    let acknowledged_count = last.acknowledged_count - first.acknowledged_count;
    WriteRate {
        end_s: last.time.as_secs_f64(),
        writes_per_second: acknowledged_count as f64 / (last.time - first.time).as_secs_f64(),
        refused_count: last.refused_count - first.refused_count,
        max_to_mean_load: counts.iter().copied().fold(0.0, f64::max) / mean_count,
        foreground_share: foreground_bytes as f64 / sent_bytes as f64,
        epoch_count,
    }
}

/// Returns the number of partitions at the newest key of `prefix`, as seen from one of them.
async fn count_partitions(cluster: &Cluster, key: &str) -> Option<u64> {
    let location = cluster.choose_peer(None).client.locate(key).await.ok()?;
    let parse_bound = |text: &str| u128::from_str_radix(text, 16).ok();
    let end = location.hash_end.as_deref().map_or(Some(1 << 64), parse_bound)?;
    u64::try_from((1 << 64) / end.checked_sub(parse_bound(&location.hash_start)?)?.max(1)).ok()
}

fn build_newest_scan(prefix: Option<&str>) -> ScanRequest {
    // A random key's scan runs towards the middle, where it meets no append point.
    let (start, end) = match prefix {
        Some(prefix) => (prefix.to_owned(), format!("{prefix}~")),
        None => ("4".into(), format!("{:08x}", rand::random_range(0x5000_0000..0xb000_0000u32))),
    };
    ScanRequest { start, end, limit: Some(SCAN_LIMIT), reverse: true }
}

async fn run_phase(
    options: &AppendOptions,
    cluster: &Cluster,
    load: &Load,
    prefix: Option<&'static str>,
) -> PhaseReport {
    *load.prefix.lock() = prefix;
    let name = prefix.map_or("random keys".into(), |prefix| format!("append at {prefix}"));
    let clock = Clock::start();
    let start = if prefix.is_some() { options.reaction } else { options.warmup };
    let (mut samples, mut timeline) = (vec![take_sample(cluster, load, clock).await], Vec::new());
    let (mut time, mut first_index, mut scans) = (Duration::ZERO, 0, Latencies::default());
    while time < start + options.duration {
        time = (time + SAMPLE_INTERVAL).min(if time < start {
            start
        } else {
            start + options.duration
        });
        let (peer, request) = (cluster.choose_peer(None), build_newest_scan(prefix));
        // A scan that outlasts the interval would shift the samples, so it counts as failed.
        let scan = tokio::time::timeout(
            time.saturating_sub(clock.now()),
            load.ledger.scan_keys(&peer.client, &request),
        );
        scans.record(scan.await.ok().flatten().map(|(_, latency)| latency));
        clock.sleep_until(time).await;
        let sample = take_sample(cluster, load, clock).await;
        let rate = compare_samples(&samples[samples.len() - 1], &sample);
        log_progress(format_args!("{name}: {rate}"));
        timeline.push(rate);
        first_index = if time == start { samples.len() } else { first_index };
        samples.push(sample);
    }
    PhaseReport {
        measured: compare_samples(&samples[first_index], &samples[samples.len() - 1]),
        partition_count: count_partitions(cluster, &generate_key(prefix)).await,
        scans: scans.compute_percentiles(),
        name,
        timeline,
    }
}

/// Scans the newest records of `prefix` through random peers, while nothing is written.
async fn measure_scans(cluster: &Cluster, ledger: &Ledger, prefix: Option<&str>) -> ScanCost {
    let mut meter = WorkMeter::new(Snapshot::take(cluster).await);
    let scan_once = async |_| {
        ledger.scan_keys(&cluster.choose_peer(None).client, &build_newest_scan(prefix)).await
    };
    let mut scans = stream::iter(0..SCAN_COUNT).map(scan_once).buffer_unordered(2);
    let mut latencies = Latencies::default();
    while let Some(scan) = scans.next().await {
        latencies.record(scan.map(|(_, latency)| latency));
    }
    meter.add_snapshot(Snapshot::take(cluster).await);
    ScanCost {
        latencies: latencies.compute_percentiles(),
        bytes_per_scan: meter.work.foreground_sent_bytes / SCAN_COUNT as u64,
        partition_count: count_partitions(cluster, &build_newest_scan(prefix).end).await,
    }
}

/// Returns the time until no range in `scans` is a partition, unless `timeout` passes first.
async fn wait_until_merged(
    cluster: &Cluster,
    scans: &[ScanRequest],
    timeout: Duration,
) -> Option<Duration> {
    let clock = Clock::start();
    while clock.now() < timeout {
        let counts = stream::iter(scans).map(|scan| count_partitions(cluster, &scan.start));
        let counts: Vec<_> = counts.buffer_unordered(CONCURRENT_SCAN_COUNT).collect().await;
        if counts.iter().all(|count| *count == Some(1)) {
            return Some(clock.now());
        }
        let mean_count = counts.iter().flatten().sum::<u64>() as f64 / counts.len() as f64;
        log_progress(format_args!("the appended keys have {mean_count:.1} partitions on average"));
        tokio::time::sleep(2 * SAMPLE_INTERVAL).await;
    }
    None
}

/// Starts `cluster` and runs the three phases on it.
pub async fn run_append(options: &AppendOptions, cluster: Arc<Cluster>) -> Result<AppendReport> {
    cluster.start().await?;
    let (prefix, acknowledged_count, refused_count) = Default::default();
    let ledger = Ledger::new(options.value_bytes);
    let load = Arc::new(Load { ledger, prefix, acknowledged_count, refused_count });
    load.ledger
        .preload_keys(&cluster, (0..options.preload).map(|_| generate_key(None)).collect())
        .await?;
    wait_until_settled(&cluster, options.settle_timeout).await;
    let mut writers = JoinSet::new();
    for client in cluster.list_clients() {
        for _ in 0..options.concurrency {
            writers.spawn(write_repeatedly(load.clone(), client.clone()));
        }
    }
    let mut phases = Vec::new();
    for prefix in [None].into_iter().chain(PREFIXES.map(Some)) {
        phases.push(run_phase(options, &cluster, &load, prefix).await);
    }
    writers.shutdown().await;
    tokio::time::sleep(SAMPLE_INTERVAL / 2).await;

    let ledger = &load.ledger;
    log_progress("measuring scans");
    let partitioned_scans = measure_scans(&cluster, ledger, Some(PREFIXES[1])).await;
    let plain_scans = measure_scans(&cluster, ledger, None).await;
    let list_scans = |prefix| ledger.list_scans(prefix, &format!("{prefix}~"), AUDIT_SCAN_RECORDS);
    let all_scans: Vec<_> = PREFIXES.into_iter().flat_map(list_scans).collect();
    let audit_scans: Vec<_> =
        all_scans.sample(&mut rand::rng(), AUDIT_SCAN_COUNT).cloned().collect();
    let merge_time = wait_until_merged(&cluster, &audit_scans, options.merge_timeout).await;
    log_progress("scanning a sample of the appended keys");
    let scan_once =
        async |request| ledger.scan_keys(&cluster.choose_peer(None).client, request).await;
    let audit = stream::iter(&audit_scans).map(scan_once).buffer_unordered(CONCURRENT_SCAN_COUNT);
    let audit: Vec<_> = audit.collect().await;
    Ok(AppendReport {
        peer_count: cluster.list_live_peers().len(),
        value_bytes: options.value_bytes,
        phases,
        partitioned_scans,
        plain_scans,
        merge_s: merge_time.map(|time| time.as_secs_f64()),
        audited_record_count: audit.iter().flatten().map(|(count, _)| count).sum(),
        incomplete_audit_count: audit.iter().filter(|scan| scan.is_none()).count(),
        errors: ledger.errors.lock().clone(),
        violations: ledger.violations.lock().clone(),
    })
}
