//! One storm on a copy of a prepared cluster.

use std::{ops::Range, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};

use super::{
    RANGE_SIZE_FLAG,
    audit::{audit_readings, return_peers},
    manifest::Manifest,
    range_map::{RangeMap, track_holders},
    report::StormReport,
};
use crate::{
    checker::FRAGMENT_COUNT,
    clock::{parse_duration, parse_positive_duration},
    cluster::{
        Cluster, ClusterOptions,
        monitor::{Snapshot, wait_until_settled},
        timeline::record_timeline,
    },
    faults::{
        churn::{ChurnOptions, Population, parse_fraction},
        injector::Injector,
        schedule::{Fault, Replacement, Schedule},
    },
    history::History,
    load::{
        parse_load,
        plan::{Layout, Plan},
        stations::StationLoad,
    },
    log_progress,
    report::load::{LoadReport, Settings},
};

/// Passes that locate the ranges before the load. The sweeps during the load complete the map.
const MAP_ATTEMPT_COUNT: usize = 3;

/// The flags of `storm-lab run`.
#[derive(Clone, Debug, clap::Args)]
pub struct RunOptions {
    /// The directory that `storm-lab prepare` created. It is not changed
    #[arg(long, value_name = "DIR")]
    pub from: PathBuf,
    /// The `dorado` binary to measure
    #[arg(long, default_value = "target/release/dorado")]
    dorado: PathBuf,
    /// Directory in which the copy is created. On tmpfs, the peers do not queue for one disk
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    data_root: PathBuf,
    /// Keep the data and logs of the stopped copy
    #[arg(long)]
    keep: bool,
    /// Use the running peers of this cluster.json. Another tool kills and starts them on schedule
    #[arg(long, value_name = "FILE", requires = "start_time")]
    #[arg(conflicts_with_all = ["dorado", "keep", "return_after", "node_flags"])]
    attach: Option<PathBuf>,
    /// When the load and the schedule start, as in 2027-01-07T15:00:00Z
    #[arg(long, value_name = "TIME", requires = "attach")]
    start_time: Option<jiff::Timestamp>,
    /// Only print each kill as its time in seconds, the killed peer's index and any fresh peer's
    #[arg(long)]
    pub print_schedule: bool,
    /// Seed of the arrivals, the rankings and the kills
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Each peer's uplink
    #[arg(long, default_value = "5700kbit", value_name = "RATE")]
    upload_limit: String,
    /// Each peer's downlink
    #[arg(long, default_value = "28600kbit", value_name = "RATE")]
    download_limit: String,
    /// Multiple of the design load
    #[arg(long, default_value_t = 0.285, value_parser = parse_load)]
    load: f64,
    /// Median session of the steady churn, which lasts as long as the load
    #[arg(long, default_value = "18m", value_parser = parse_positive_duration)]
    median_session: Duration,
    /// Share of the peers that the storm kills in addition
    #[arg(long, default_value_t = 0.15, value_parser = parse_fraction)]
    storm_fraction: f64,
    /// Duration of the load that fills the caches. The summary leaves out its latencies
    #[arg(long, default_value = "20s", value_parser = parse_duration)]
    warmup_duration: Duration,
    /// Duration of the timed load before the storm
    #[arg(long, default_value = "45s", value_parser = parse_positive_duration)]
    calm_duration: Duration,
    /// Time over which the storm's kills are spread
    #[arg(long, default_value = "60s", value_parser = parse_positive_duration)]
    storm_duration: Duration,
    /// Duration of the load after the storm
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    recovery_duration: Duration,
    /// Maximum wait for the restarted cluster to settle
    #[arg(long, default_value = "40s", value_parser = parse_duration)]
    settle_timeout: Duration,
    /// Maximum wait for repair after the load, and for the losses to be readable after a return
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    repair_timeout: Duration,
    /// After the audit, restart the killed peers with their disks and read the losses again
    #[arg(long)]
    return_after: bool,
    /// Write every request and reply of the load to this file, as JSON lines
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Further flags for every `dorado node`, such as --failure-timeout
    #[arg(last = true)]
    node_flags: Vec<String>,
}

impl RunOptions {
    /// Returns the options of the copy of the cluster that `manifest` describes.
    pub fn build_cluster_options(&self, manifest: &Manifest) -> ClusterOptions {
        let flags = [
            RANGE_SIZE_FLAG.into(),
            format!("--upload-limit={}", self.upload_limit),
            format!("--download-limit={}", self.download_limit),
        ];
        ClusterOptions {
            dorado: self.dorado.clone(),
            peers: manifest.peer_count,
            base_port: manifest.base_port,
            data_root: self.data_root.clone(),
            keep: self.keep,
            attach: self.attach.clone(),
            assigns_group_ids: false,
            testbed: Default::default(),
            seed: self.seed,
            node_flags: [&flags[..], &self.node_flags].concat(),
        }
    }

    /// Returns the departures from a cluster of `peer_count` peers.
    pub fn generate_schedule(&self, peer_count: u32) -> Result<Schedule> {
        let layout = Layout::for_one_host(peer_count as usize);
        let population = Population::new(layout, FRAGMENT_COUNT, layout.count_peers());
        self.build_churn_options().generate_schedule(population, 0, self.get_duration(), self.seed)
    }

    fn get_duration(&self) -> Duration {
        self.get_storm_period().end + self.recovery_duration
    }

    fn get_storm_period(&self) -> Range<Duration> {
        let start = self.warmup_duration + self.calm_duration;
        start..start + self.storm_duration
    }

    fn build_churn_options(&self) -> ChurnOptions {
        ChurnOptions {
            median_session: Some(self.median_session),
            storm_fraction: Some(self.storm_fraction),
            storm_start: self.get_storm_period().start,
            storm_duration: self.storm_duration,
            ..ChurnOptions::default()
        }
    }
}

/// Prints the time in seconds, the peer's index and any fresh peer's index of each departure.
pub fn print_schedule(schedule: &Schedule) {
    for scheduled in schedule.list_faults() {
        let Fault::Departure { peer_index, replacement, .. } = scheduled.fault else { continue };
        let kill = format!("{:.3} {peer_index}", scheduled.start_period.start.as_secs_f64());
        match replacement {
            Replacement::FreshPeer { peer_index: fresh_index } => println!("{kill} {fresh_index}"),
            _ => println!("{kill}"),
        }
    }
}

/// Copies the prepared cluster into the directory of `cluster`, starts it and runs the storm.
pub async fn run_storm(
    options: &RunOptions,
    manifest: &Manifest,
    cluster: Arc<Cluster>,
) -> Result<StormReport> {
    let storm = options.get_storm_period();
    let load_end = options.get_duration();
    let schedule = options.generate_schedule(manifest.peer_count)?;
    let session = manifest.create_session(History::create(options.history.as_deref())?);

    if cluster.is_local() {
        log_progress(format_args!("copying {}", options.from.display()));
        manifest.copy_cluster(&options.from, cluster.get_directory()?).await?;
        manifest.confirm_moves(&options.dorado, cluster.get_directory()?).await?;
    }
    let copy_s = session.clock.now().as_secs_f64();
    // `cluster up` also fails, with its peers running, if the one peer through which it probes
    // cannot write to one range. The load and the audit measure that through all peers.
    let start_error = cluster.start().await.err().map(|error| format!("{error:#}"));
    if let Some(message) = &start_error {
        log_progress(message);
        cluster.admit_new_peers().await.with_context(|| message.clone())?;
    }
    let start_s = session.clock.now().as_secs_f64() - copy_s;
    let settling = wait_until_settled(&cluster, options.settle_timeout).await;
    let mut map = RangeMap::from_stations(session.get_workload());
    for _ in 0..MAP_ATTEMPT_COUNT {
        let failure_count;
        (map, failure_count) = map.refresh(&cluster, Duration::ZERO).await;
        if failure_count == 0 {
            break;
        }
    }
    let baseline = Snapshot::take(&cluster).await;
    let placement = map.measure_placement(&baseline);

    if let Some(start_time) = options.start_time {
        let delay = Duration::try_from(start_time.duration_since(jiff::Timestamp::now()));
        tokio::time::sleep(delay.with_context(|| format!("--start-time {start_time} has passed"))?)
            .await;
    }
    let peer_count = manifest.peer_count as usize;
    let plan = Plan::new(manifest.get_workload(), peer_count, options.load, load_end, options.seed);
    let requests: Vec<_> = plan.generate_requests().collect();
    let kill_count = schedule.list_faults().count();
    log_progress(format_args!("sending {} requests, with {kill_count} kills", requests.len()));
    let load = StationLoad::new(&plan, &session, &cluster, session.clock.now());
    let mut injector = Injector::new(&cluster, session.clock);
    injector.history = session.history.clone();
    injector.deletes_data = cluster.is_local() && !options.return_after;
    let (replies, churn, timeline, maps) = tokio::join!(
        load.send_requests(requests.clone()),
        injector.run_schedule(&schedule),
        record_timeline(&cluster, baseline, load_end, options.repair_timeout, Some(storm.clone())),
        track_holders(&cluster, map, load_end),
    );
    let kills = injector.list_kills();
    let report_period = |period: Range<Duration>| {
        let exchanges = requests.iter().zip(&replies.completions);
        LoadReport::build(&plan, exchanges.filter(|(request, _)| period.contains(&request.time)))
    };

    log_progress("locating every reading");
    let audit = audit_readings(&session, &cluster, &maps, &kills).await;
    let unresponsive_peers = Snapshot::take(&cluster).await.unresponsive_peers;
    let mut peer_return = None;
    if options.return_after {
        let (map, timeout) = (&maps[maps.len() - 1], options.repair_timeout);
        peer_return = Some(return_peers(&session, &cluster, &kills, &audit, map, timeout).await?);
    }
    session.history.flush()?;
    Ok(StormReport {
        settings: Settings::from_plan(&plan),
        node_flags: options.build_cluster_options(manifest).node_flags,
        storm_period_s: storm.start.as_secs_f64()..storm.end.as_secs_f64(),
        copy_s,
        start_s,
        start_error,
        settling,
        placement,
        warmup_load: report_period(Duration::ZERO..options.warmup_duration),
        calm_load: report_period(options.warmup_duration..storm.start),
        storm_load: report_period(storm.clone()),
        recovery_load: report_period(storm.end..load_end),
        request_failures: replies.failures,
        churn,
        kills,
        timeline,
        audit,
        unresponsive_peers,
        peer_return,
        violations: session.checker.get_violations(),
        total_s: session.clock.now().as_secs_f64(),
        summary: Default::default(),
    }
    .with_summary())
}
