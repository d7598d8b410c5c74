//! One storm on a copy of a prepared cluster.

use std::{ops::Range, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use rand::{SeedableRng, rngs::StdRng};

use super::{
    RANGE_SIZE_FLAG,
    audit::{audit_readings, return_peers},
    manifest::Manifest,
    range_map::RangeMap,
    report::StormReport,
    schedule::{Kill, assign_victims, run_kills},
    timeline::{record_timeline, track_holders},
};
use crate::{
    clock::{Clock, parse_duration, parse_positive_duration},
    cluster::{
        Cluster, ClusterOptions,
        churn::{ChurnOptions, parse_fraction},
        monitor::{Snapshot, wait_until_settled},
    },
    history::History,
    log_progress,
    main_job::{load::LoadGenerator, parse_load, report::Settings, schedule_requests},
    workload::{DESIGN_SCAN_RATE, DESIGN_WRITE_RATE, Profile},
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
    /// Only print each kill as its time in seconds, the victim's index and any fresh peer's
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

    fn build_settings(&self, station_count: u32, duration: Duration) -> Settings {
        Settings {
            profile: Profile::Large,
            peer_count: station_count as usize,
            station_count,
            load: self.load,
            write_rate: self.load * DESIGN_WRITE_RATE * f64::from(station_count),
            scan_rate: self.load * DESIGN_SCAN_RATE * f64::from(station_count),
            duration_s: duration.as_secs_f64(),
            seed: self.seed,
            expects_outages: true,
        }
    }

    /// Returns the kills in a cluster of `peer_count` peers, and the generator that drew them.
    pub fn generate_kills(&self, peer_count: u32) -> Result<(Vec<Kill>, StdRng)> {
        let (peer_count, mut random) = (peer_count as usize, StdRng::seed_from_u64(self.seed));
        let load_end = self.get_storm_period().end + self.recovery_duration;
        let departures =
            self.build_churn_options().generate_script(peer_count, load_end, &mut random);
        Ok((assign_victims(departures, peer_count, &mut random)?, random))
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

/// Copies the prepared cluster into the directory of `cluster`, starts it and runs the storm.
pub async fn run_storm(
    options: &RunOptions,
    manifest: &Manifest,
    cluster: Arc<Cluster>,
) -> Result<StormReport> {
    let storm = options.get_storm_period();
    let load_end = storm.end + options.recovery_duration;
    let settings = options.build_settings(manifest.peer_count, load_end);
    let (kills, mut random) = options.generate_kills(manifest.peer_count)?;
    let arrivals = schedule_requests(&settings, load_end, &mut random);
    let session = manifest.create_session(History::create(options.history.as_deref())?);

    if cluster.is_local() {
        log_progress(format_args!("copying {}", options.from.display()));
        manifest.copy_cluster(&options.from, cluster.get_directory()?).await?;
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
    log_progress(format_args!("sending {} requests, with {} kills", arrivals.len(), kills.len()));
    let (start, clock) = (session.clock.now(), Clock::start());
    let send_period = |period: Range<Duration>| {
        let arrivals = arrivals.iter().filter(|arrival| period.contains(&arrival.time));
        LoadGenerator::new(session.clone(), cluster.clone(), start, None)
            .send_arrivals(arrivals.copied().collect())
    };
    let (warmup_load, calm_load, storm_load, recovery_load, (churn, kills), timeline, maps) = tokio::join!(
        send_period(Duration::ZERO..options.warmup_duration),
        send_period(options.warmup_duration..storm.start),
        send_period(storm.clone()),
        send_period(storm.end..load_end),
        run_kills(kills, &cluster, clock, options.return_after),
        record_timeline(&cluster, baseline, clock, load_end, options.repair_timeout),
        track_holders(&cluster, map, clock, load_end),
    );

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
        settings,
        node_flags: options.build_cluster_options(manifest).node_flags,
        storm_period_s: storm.start.as_secs_f64()..storm.end.as_secs_f64(),
        copy_s,
        start_s,
        start_error,
        settling,
        placement,
        warmup_load,
        calm_load,
        storm_load,
        recovery_load,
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
