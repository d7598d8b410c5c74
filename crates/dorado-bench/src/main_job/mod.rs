//! The main job: researchers scan stations while the stations append and the peers churn.

mod audit;
pub mod load;
pub mod report;
pub mod timeline;

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::Result;
use rand::{SeedableRng, rngs::StdRng};

use self::{
    load::{Arrival, LoadGenerator},
    report::{MainJobReport, Settings},
};
use crate::{
    arrivals::{SCAN_SKEW, WRITE_SKEW, generate_arrivals},
    availability::{OutageOptions, RequestKind},
    clock::{Clock, parse_duration, parse_positive_duration},
    cluster::{
        Cluster, ClusterOptions,
        churn::{ChurnOptions, forbid_with_churn, run_script},
        monitor::{Snapshot, wait_until_settled},
        process::measure_disk_bytes,
    },
    history::History,
    log_progress,
    session::Session,
    workload::{DESIGN_SCAN_RATE, DESIGN_WRITE_RATE, Profile, Workload},
};

/// The flags of `main-job`.
#[derive(Clone, Debug, clap::Args)]
#[command(mut_arg("attach", forbid_with_churn))]
pub struct MainJobOptions {
    /// The size of a reading and the form of a scan
    #[arg(long, value_enum, default_value = "small")]
    profile: Profile,
    /// Number of stations [default: one for each peer]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    stations: Option<u32>,
    /// Multiple of the design load, which is 0.75 writes/s and 0.125 scans/s for each peer
    #[arg(long, default_value_t = 1.0, value_parser = parse_load)]
    load: f64,
    /// Duration of the load
    #[arg(long, default_value = "60s", value_parser = parse_positive_duration)]
    duration: Duration,
    /// Stations that are preloaded in parallel
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..))]
    preload_concurrency: u16,
    /// Maximum wait for the cluster to settle, after the preload
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    settle_timeout: Duration,
    /// Maximum time spent locating preloaded readings. Those located are a uniform sample
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    locate_budget: Duration,
    /// Write each station's readings through one peer, as a station does, and not through random ones
    #[arg(long)]
    station_peers: bool,
    /// Write every request and reply to this file, as JSON lines
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    #[command(flatten)]
    churn: ChurnOptions,
    #[command(flatten)]
    outages: OutageOptions,
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

/// Parses a multiple of the design load.
pub fn parse_load(text: &str) -> Result<f64> {
    let load = text.parse()?;
    anyhow::ensure!(load > 0.0 && load <= 10_000.0, "load must be above 0 and at most 10000");
    Ok(load)
}

/// Starts `cluster` and runs the main job on it.
pub async fn run_main_job(
    options: &MainJobOptions,
    cluster: Arc<Cluster>,
) -> Result<MainJobReport> {
    let history = History::create(options.history.as_deref())?;
    let start_clock = Clock::start();
    cluster.start().await?;
    let start_s = start_clock.now().as_secs_f64();

    let settings = build_settings(options, cluster.list_live_peers().len());
    let mut random = StdRng::seed_from_u64(settings.seed);
    let workload = Workload::new(options.profile, settings.station_count);
    let session = Session::new(workload, history);
    log_progress(format_args!("preloading {} stations", settings.station_count));
    let concurrency = options.preload_concurrency.into();
    let preload_errors = session.preload_stations(&cluster.list_clients(), concurrency).await?;
    let preload_s = session.clock.now().as_secs_f64();
    log_progress(format_args!("preloaded in {preload_s:.1} s"));
    let settling_before = wait_until_settled(&cluster, options.settle_timeout).await;

    let arrivals = schedule_requests(&settings, options.duration, &mut random);
    let script = options.churn.generate_script(settings.peer_count, options.duration, &mut random);
    let storm_period = options.churn.get_storm_period();
    let baseline = Snapshot::take(&cluster).await;
    log_progress(format_args!("sending {} requests, with {} kills", arrivals.len(), script.len()));
    let start = session.clock.now();
    let generator =
        LoadGenerator::new(session.clone(), cluster.clone(), start, storm_period.clone());
    let generator = if options.station_peers { generator.with_station_peers() } else { generator };
    let (load, churn, timeline) = tokio::join!(
        generator.send_arrivals(arrivals),
        run_script(script, cluster.clone(), session.history.clone(), session.clock, start),
        timeline::record_timeline(&cluster, baseline, options.duration, storm_period),
    );

    let settling_after = wait_until_settled(&cluster, options.outages.recovery_timeout).await;
    log_progress("scanning and locating every reading");
    let audit = audit::audit_cluster(&session, &cluster, options.locate_budget, &mut random).await;
    let last_snapshot = Snapshot::take(&cluster).await;
    let value_bytes =
        (audit.preloaded_count + audit.appended_count) * options.profile.get_value_bytes();
    let disk_bytes: u64 = if cluster.is_local() {
        cluster.list_live_peers().iter().map(|peer| measure_disk_bytes(&peer.entry.data_dir)).sum()
    } else {
        last_snapshot.sum_field(|status| status.disk_bytes)
    };
    session.history.flush()?;
    Ok(MainJobReport {
        settings,
        start_s,
        preload_s,
        preload_errors,
        settling_before,
        load,
        churn,
        timeline,
        settling_after,
        audit,
        paths: last_snapshot.count_paths(),
        final_health: last_snapshot.summarize_health(),
        unresponsive_peers: last_snapshot.unresponsive_peers,
        disk_bytes_per_value_byte: disk_bytes as f64 / value_bytes as f64,
        violations: session.checker.get_violations(),
    })
}

fn build_settings(options: &MainJobOptions, peer_count: usize) -> Settings {
    Settings {
        profile: options.profile,
        peer_count,
        station_count: options.stations.unwrap_or(peer_count as u32),
        load: options.load,
        write_rate: options.load * DESIGN_WRITE_RATE * peer_count as f64,
        scan_rate: options.load * DESIGN_SCAN_RATE * peer_count as f64,
        duration_s: options.duration.as_secs_f64(),
        seed: options.cluster.seed,
        expects_outages: options.outages.expect_outages,
    }
}

/// Returns the writes and scans within `duration`, in time order.
pub fn schedule_requests(
    settings: &Settings,
    duration: Duration,
    random: &mut StdRng,
) -> Vec<Arrival> {
    let mut arrivals = Vec::new();
    for (kind, rate, skew) in [
        (RequestKind::Write, settings.write_rate, WRITE_SKEW),
        (RequestKind::Scan, settings.scan_rate, SCAN_SKEW),
    ] {
        let random = StdRng::from_rng(random);
        let schedule = generate_arrivals(rate, skew, settings.station_count, duration, random);
        arrivals.extend(schedule.map(|(time, station)| Arrival { time, kind, station }));
    }
    arrivals.sort_by_key(|arrival| arrival.time);
    arrivals
}
