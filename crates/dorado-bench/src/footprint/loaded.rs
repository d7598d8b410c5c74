//! The cost of a peer with data, at two sizes that differ by a factor of 10.
//!
//! Each stage adds stations, waits until the cluster has settled, measures the disk, times
//! sequential scans of uniformly chosen stations, and then runs a closed loop of 6 puts per scan.
//! Every reply is checked. Among 14 peers, each holds a fragment of every value.

use std::{fmt, sync::Arc, time::Duration};

use anyhow::Result;
use parking_lot::Mutex;
use serde::Serialize;

use super::{Spread, measure_peak_memory_mb, start_local_peers};
use crate::{
    clock::{Clock, parse_positive_duration},
    cluster::{
        Cluster, ClusterOptions,
        monitor::{Settling, Snapshot, WorkMeter, wait_until_settled},
        process::measure_disk_bytes,
    },
    history::History,
    load::generator::run_closed_loop,
    log_progress,
    report::{Report, Verdict},
    session::Session,
    statistics::{Latencies, MessageGroups, Percentiles, write_message_sections},
    workload::{Profile, Workload},
};

const SETTLE_TIMEOUT: Duration = Duration::from_secs(180);
const PRELOAD_CONCURRENCY: usize = 14;
const TIMED_SCAN_COUNT: usize = 500;
const PUTS_PER_SCAN: usize = 6;

/// The flags of `footprint loaded`.
#[derive(Clone, Debug, clap::Args)]
pub struct LoadedOptions {
    /// The size of a reading and the form of a scan
    #[arg(long, value_enum, default_value_t = Profile::Large)]
    profile: Profile,
    /// Stations at the full size [default: 700 MB on each of 14 peers, which is 3200 if large and
    /// 2100 if small]
    #[arg(long, value_parser = clap::value_parser!(u32).range(10..))]
    stations: Option<u32>,
    /// Requests in progress during the load
    #[arg(long, default_value_t = 56, value_parser = clap::value_parser!(u32).range(1..))]
    concurrency: u32,
    /// Duration of the load at each size
    #[arg(long, default_value = "10s", value_parser = parse_positive_duration)]
    duration: Duration,
    /// Most puts of the load at each size, as a percentage of the preloaded readings. The rest of
    /// the load is scans
    #[arg(long, default_value_t = 5)]
    growth_percent: u32,
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

/// The stations of all stages so far.
struct Dataset {
    cluster: Arc<Cluster>,
    stations: Vec<(Arc<Session>, u32)>,
}

impl Dataset {
    fn choose_station(&self) -> &(Arc<Session>, u32) {
        &self.stations[rand::random_range(0..self.stations.len())]
    }

    /// Returns the latency of a scan through a random peer, or its error.
    async fn scan_station(&self) -> Result<Duration, String> {
        let ((session, station), peer) = (self.choose_station(), self.cluster.choose_peer(None));
        let request = session.get_workload().build_profile_scan(*station);
        let sent_at = session.clock.now();
        let outcome = session.scan_station(&peer.client, *station, request).await.outcome;
        outcome.failure.map_or(Ok(outcome.replied_at - sent_at), Err)
    }

    async fn append_reading(&self) -> Result<(), String> {
        let ((session, station), peer) = (self.choose_station(), self.cluster.choose_peer(None));
        let reading = session.checker.allocate_reading(*station);
        session.write_reading(&peer.client, reading).await.failure.map_or(Ok(()), Err)
    }
}

/// The requests of one load.
#[derive(Clone, Debug, Default, Serialize)]
struct LoadCounts {
    put_count: u64,
    scan_count: u64,
    errors: MessageGroups,
}

async fn run_load(
    options: &LoadedOptions,
    dataset: Dataset,
    max_put_count: u64,
) -> Result<LoadCounts> {
    let dataset = Arc::new(dataset);
    let counts = Arc::new(Mutex::new(LoadCounts::default()));
    let clock = Clock::start();
    let duration = options.duration;
    let client_counts = counts.clone();
    let send_request = move |_| {
        let dataset = dataset.clone();
        let counts = client_counts.clone();
        async move {
            if clock.now() >= duration {
                return None;
            }
            let is_put = rand::random_range(0..=PUTS_PER_SCAN) > 0
                && counts.lock().put_count < max_put_count;
            let result = if is_put {
                counts.lock().put_count += 1;
                dataset.append_reading().await
            } else {
                counts.lock().scan_count += 1;
                dataset.scan_station().await.map(drop)
            };
            result.unwrap_or_else(|message| counts.lock().errors.record(&message));
            Some(())
        }
    };
    run_closed_loop(options.concurrency as usize, send_request).await;
    Ok(counts.lock().clone())
}

/// The figures at one size.
#[derive(Clone, Debug, Serialize)]
struct StageReport {
    value_count: u64,
    preload_peak_mb: Spread,
    settling: Settling,
    /// Allocated blocks, as `du` counts them.
    disk_mb: Spread,
    disk_bytes_per_value_byte: f64,
    scans: Percentiles,
    peer_cpu_ms_per_scan: f64,
    load: LoadCounts,
    load_peak_mb: Spread,
}

/// The figures of `footprint loaded`.
#[derive(Clone, Debug, Serialize)]
pub struct LoadedReport {
    stages: Vec<StageReport>,
    violations: Vec<MessageGroups>,
}

/// Starts `cluster` and measures it.
pub async fn measure_loaded_peers(
    options: &LoadedOptions,
    cluster: Arc<Cluster>,
) -> Result<LoadedReport> {
    let (peers, profile) = (start_local_peers(&cluster).await?, options.profile);
    let default_count = if profile == Profile::Large { 3200 } else { 2100 };
    let tenth_count = options.stations.unwrap_or(default_count) / 10;
    let mut dataset = Dataset { cluster: cluster.clone(), stations: Vec::new() };
    let (mut sessions, mut stages, mut value_count) = (Vec::new(), Vec::new(), 0);
    for station_count in [tenth_count, 9 * tenth_count] {
        log_progress(format_args!("adding {station_count} stations"));
        let session = Session::new(Workload::new(profile, station_count), History::default());
        let clients = cluster.list_clients();
        let preload = session.preload_stations(&clients, PRELOAD_CONCURRENCY);
        let (_, preload_peak_mb) = measure_peak_memory_mb(&peers, preload).await?;
        dataset.stations.extend((0..station_count).map(|station| (session.clone(), station)));
        sessions.push(session);
        value_count += u64::from(station_count) * u64::from(profile.get_preload_count());
        let settling = wait_until_settled(&cluster, SETTLE_TIMEOUT).await;
        let disk_mb = Spread::measure_peers(&peers, |peer| {
            Ok(measure_disk_bytes(&peer.entry.data_dir) as f64 / 1e6)
        })?;
        let disk_bytes: u64 = peers.iter().map(|p| measure_disk_bytes(&p.entry.data_dir)).sum();

        let (mut meter, mut scans) =
            (WorkMeter::new(Snapshot::take(&cluster).await), Latencies::default());
        for _ in 0..TIMED_SCAN_COUNT {
            scans
                .record(dataset.scan_station().await.inspect_err(|error| log_progress(error)).ok());
        }
        meter.add_snapshot(Snapshot::take(&cluster).await);

        let max_put_count = value_count * u64::from(options.growth_percent) / 100;
        let copy = Dataset { cluster: cluster.clone(), stations: dataset.stations.clone() };
        let (load, load_peak_mb) =
            measure_peak_memory_mb(&peers, run_load(options, copy, max_put_count)).await?;
        let put_count = load.put_count;
        stages.push(StageReport {
            value_count,
            preload_peak_mb,
            settling,
            disk_mb,
            disk_bytes_per_value_byte: disk_bytes as f64
                / (value_count as f64 * profile.get_value_bytes() as f64),
            scans: scans.compute_percentiles(),
            peer_cpu_ms_per_scan: meter.work.cpu_ms as f64 / TIMED_SCAN_COUNT as f64,
            load,
            load_peak_mb,
        });
        value_count += put_count;
    }
    let violations = sessions.iter().map(|session| session.checker.get_violations()).collect();
    Ok(LoadedReport { stages, violations })
}

impl Report for LoadedReport {
    fn check_validity(&self, verdict: &mut Verdict) {
        for stage in &self.stages {
            verdict.require_empty(&stage.load.errors, "requests of a load failed");
            verdict.require_zero(stage.scans.failure_count, "sequential scans failed");
            verdict.require(stage.settling.has_settled, "a stage did not settle");
        }
        self.violations
            .iter()
            .for_each(|violations| verdict.require_empty(violations, "violations"));
    }
}

impl fmt::Display for LoadedReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut write_row = |name: &str, format_cell: fn(&StageReport) -> String| {
            let cells = self.stages.iter().map(|stage| format!("{:>24}", format_cell(stage)));
            writeln!(output, "{name:<36}{}", cells.collect::<String>())
        };
        write_row("values", |stage| stage.value_count.to_string())?;
        write_row("ranges", |stage| stage.settling.health.range_count.to_string())?;
        write_row("disk per peer (MB)", |stage| stage.disk_mb.to_string())?;
        write_row("disk bytes per value byte", |s| format!("{:.3}", s.disk_bytes_per_value_byte))?;
        write_row("peak memory in the preload (MB)", |stage| stage.preload_peak_mb.to_string())?;
        write_row("peak memory under load (MB)", |stage| stage.load_peak_mb.to_string())?;
        write_row("puts and scans of the load", |stage| {
            format!("{} and {}", stage.load.put_count, stage.load.scan_count)
        })?;
        write_row("sequential scan, p50 and p99 (ms)", |stage| {
            format!("{:.2} and {:.2}", stage.scans.p50_ms, stage.scans.p99_ms)
        })?;
        write_row("peer CPU per scan (ms)", |stage| format!("{:.2}", stage.peer_cpu_ms_per_scan))?;
        let errors = self.stages.iter().map(|stage| ("errors", &stage.load.errors));
        let violations = self.violations.iter().map(|violations| ("violations", violations));
        write_message_sections(output, &errors.chain(violations).collect::<Vec<_>>())
    }
}
