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

use anyhow::{Result, anyhow};
use dorado_client::{Client, Timestamp};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;

use super::report::{AppendReport, PhaseReport, ScanCost, WriteRate};
use crate::{
    clock::{Clock, parse_duration, parse_positive_duration, retry_until_timeout},
    cluster::{
        Cluster, ClusterOptions,
        monitor::{Snapshot, WorkMeter, wait_until_settled},
    },
    driver::ScanRequest,
    load::generator::run_closed_loop,
    log_progress,
    session::named_keys::{Change, NamedKeySession},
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
const PRELOAD_BATCH_LENGTH: usize = 500;
const PRELOAD_RETRY_TIMEOUT: Duration = Duration::from_secs(60);
/// A writer's pause after a refusal.
const REFUSAL_BACKOFF: Duration = Duration::from_millis(100);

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
    session: Arc<NamedKeySession>,
    value_bytes: usize,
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

/// Writes an empty value for each of `key_count` random keys.
async fn preload_keys(
    cluster: &Cluster,
    session: &NamedKeySession,
    key_count: usize,
) -> Result<()> {
    let keys: Vec<String> = (0..key_count).map(|_| generate_key(None)).collect();
    for batch in keys.chunks(PRELOAD_BATCH_LENGTH) {
        let write_batch = async || {
            let peer = cluster.choose_peer(None);
            session.write_batch(&peer.client, batch, Change::Put { value_bytes: 0 }).await
        };
        retry_until_timeout(PRELOAD_RETRY_TIMEOUT, write_batch)
            .await
            .map_err(|error| anyhow!("cannot preload the keys: {error}"))?;
    }
    Ok(())
}

/// Writes one key of the current phase. A writer never ends by itself.
async fn write_next_key(load: Arc<Load>, client: Client) -> Option<()> {
    let key = generate_key(*load.prefix.lock());
    if load.session.put_key(&client, &key, load.value_bytes).await.is_ok() {
        load.acknowledged_count.fetch_add(1, Relaxed);
    } else {
        load.refused_count.fetch_add(1, Relaxed);
        tokio::time::sleep(REFUSAL_BACKOFF).await;
    }
    Some(())
}

/// Returns scans of [`AUDIT_SCAN_RECORDS`] acknowledged keys each, which tile `prefix`.
fn list_audit_scans(session: &NamedKeySession, prefix: &str) -> Vec<ScanRequest> {
    let end = format!("{prefix}~");
    let keys = session.checker.list_live_keys(prefix.to_owned()..end.clone());
    let bounds: Vec<String> = keys.into_iter().step_by(AUDIT_SCAN_RECORDS).chain([end]).collect();
    let build_request = |[start, end]: &[String; 2]| ScanRequest {
        start: start.clone(),
        end: end.clone(),
        limit: None,
        reverse: false,
    };
    bounds.array_windows().map(build_request).collect()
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
            load.session.scan_keys(&peer.client, request),
        );
        scans.record(scan.await.ok().and_then(Result::ok).map(|scan| scan.latency));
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
async fn measure_scans(
    cluster: &Cluster,
    session: &Arc<NamedKeySession>,
    prefix: Option<&str>,
) -> ScanCost {
    let mut meter = WorkMeter::new(Snapshot::take(cluster).await);
    let scan_once = async |_| {
        session.scan_keys(&cluster.choose_peer(None).client, build_newest_scan(prefix)).await
    };
    let mut scans = stream::iter(0..SCAN_COUNT).map(scan_once).buffer_unordered(2);
    let mut latencies = Latencies::default();
    while let Some(scan) = scans.next().await {
        latencies.record(scan.ok().map(|scan| scan.latency));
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
    let session = &NamedKeySession::new();
    preload_keys(&cluster, session, options.preload).await?;
    wait_until_settled(&cluster, options.settle_timeout).await;
    let load = Arc::new(Load {
        session: session.clone(),
        value_bytes: options.value_bytes,
        prefix: Mutex::default(),
        acknowledged_count: AtomicU64::default(),
        refused_count: AtomicU64::default(),
    });
    let clients = cluster.list_clients();
    let writer_count = clients.len() * usize::from(options.concurrency);
    let writer_load = load.clone();
    let writers = tokio::spawn(run_closed_loop(writer_count, move |index| {
        write_next_key(writer_load.clone(), clients[index % clients.len()].clone())
    }));
    let mut phases = Vec::new();
    for prefix in [None].into_iter().chain(PREFIXES.map(Some)) {
        phases.push(run_phase(options, &cluster, &load, prefix).await);
    }
    writers.abort();
    tokio::time::sleep(SAMPLE_INTERVAL / 2).await;

    log_progress("measuring scans");
    let partitioned_scans = measure_scans(&cluster, session, Some(PREFIXES[1])).await;
    let plain_scans = measure_scans(&cluster, session, None).await;
    let list_scans = |prefix| list_audit_scans(session, prefix);
    let all_scans: Vec<_> = PREFIXES.into_iter().flat_map(list_scans).collect();
    let audit_scans: Vec<_> =
        all_scans.sample(&mut rand::rng(), AUDIT_SCAN_COUNT).cloned().collect();
    let merge_time = wait_until_merged(&cluster, &audit_scans, options.merge_timeout).await;
    log_progress("scanning a sample of the appended keys");
    let scan_once =
        async |request| session.scan_keys(&cluster.choose_peer(None).client, request).await;
    let audit = stream::iter(audit_scans).map(scan_once).buffer_unordered(CONCURRENT_SCAN_COUNT);
    let audit: Vec<_> = audit.collect().await;
    let mut errors = session.write_errors.lock().clone();
    errors.merge(&session.scan_errors.lock());
    Ok(AppendReport {
        peer_count: cluster.list_live_peers().len(),
        value_bytes: options.value_bytes,
        phases,
        partitioned_scans,
        plain_scans,
        merge_s: merge_time.map(|time| time.as_secs_f64()),
        audited_record_count: audit.iter().flatten().map(|scan| scan.record_count).sum(),
        incomplete_audit_count: audit.iter().filter(|scan| scan.is_err()).count(),
        errors,
        violations: session.checker.get_violations(),
    })
}
