//! The main job: researchers scan stations while the stations append and the peers churn.

mod audit;
mod links;
mod report;
mod slowest;

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::Result;
use rand::{SeedableRng, rngs::StdRng};

use self::{links::record_links, report::MainJobReport, slowest::SlowestReport};
use crate::{
    clock::{Clock, parse_duration, parse_positive_duration},
    cluster::{
        Cluster, ClusterOptions,
        monitor::{Snapshot, wait_until_settled},
        process::measure_disk_bytes,
        timeline::record_timeline,
    },
    faults::{
        churn::{ChurnOptions, forbid_with_churn},
        injector::Injector,
    },
    history::History,
    load::{
        parse_load,
        plan::Plan,
        priority::PriorityGuard,
        readers::{ReaderPool, check_node_flags},
        stations::StationLoad,
        uploads::{Consoles, get_listener_flag},
    },
    log_progress,
    report::{
        availability::OutageOptions,
        load::{LoadReport, Settings},
    },
    session::Session,
    statistics::MessageGroups,
    workload::{Profile, Workload},
};

/// The median session of `--setting field`.
const FIELD_MEDIAN_SESSION: Duration = Duration::from_secs(3 * 60 * 60);
/// Peers for each reader, by default. Readers restart constantly, so they must stay a small share.
const PEERS_PER_READER: usize = 10;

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
    /// Send only cold scans. Each enters through a reader, and is left out if none is ready
    #[arg(long, conflicts_with = "attach")]
    cold_scans: bool,
    /// Add this many readers: peers that restart after each scan, so that it is cold. A scan enters
    /// through one if any is ready [default: none, or with --cold-scans a tenth of the peers]
    #[arg(long, conflicts_with = "attach", value_parser = clap::value_parser!(u16).range(1..))]
    readers: Option<u16>,
    /// Let every scan read the most popular station
    #[arg(long)]
    popular_station: bool,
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

impl MainJobOptions {
    /// Returns the cluster's options, with the flags that the profile requires.
    pub fn resolve_cluster(&self) -> ClusterOptions {
        let mut cluster = self.cluster.clone();
        if self.profile == Profile::Weather {
            cluster.node_flags.push(get_listener_flag(&self.cluster));
        }
        cluster
    }

    /// Returns the churn flags, with the defaults of the setting.
    fn resolve_churn(&self) -> ChurnOptions {
        let mut churn = self.churn.clone();
        if self.cluster.testbed.is_field() {
            churn.silent_departures = true;
            if churn.churn_interval.is_none() {
                churn.median_session.get_or_insert(FIELD_MEDIAN_SESSION);
            }
        }
        churn
    }

    fn get_reader_count(&self) -> Option<usize> {
        let default_count = (self.cluster.peers as usize).div_ceil(PEERS_PER_READER);
        self.readers.map(usize::from).or(self.cold_scans.then_some(default_count))
    }
}

/// Starts `cluster` and runs the main job on it.
pub async fn run_main_job(
    options: &MainJobOptions,
    cluster: Arc<Cluster>,
) -> Result<MainJobReport> {
    let history = History::create(options.history.as_deref())?;
    if options.get_reader_count().is_some() {
        check_node_flags(&options.cluster.node_flags)?;
    }
    let start_clock = Clock::start();
    cluster.start().await?;
    let readers = match options.get_reader_count() {
        Some(count) => Some(ReaderPool::start(&cluster, count, options.cold_scans).await?),
        None => None,
    };
    let start_s = start_clock.now().as_secs_f64();

    let seed = options.cluster.seed;
    let churn = options.resolve_churn();
    let schedule = churn.generate_schedule(cluster.get_population(), 0, options.duration, seed)?;
    let peer_count = cluster.list_live_peers().len();
    let _priority = cluster.is_local().then(|| PriorityGuard::acquire(peer_count));
    let workload = Workload::new(options.profile, options.stations.unwrap_or(peer_count as u32));
    let create_consoles = || Consoles::create(&cluster, &options.cluster, &workload);
    let consoles = (options.profile == Profile::Weather).then(create_consoles).transpose()?;
    let session = Session::new(workload.clone(), history);
    log_progress(format_args!("preloading {} stations", workload.station_count));
    let concurrency = options.preload_concurrency.into();
    let preload_errors = session.preload_stations(&cluster.list_clients(), concurrency).await?;
    let preload_s = session.clock.now().as_secs_f64();
    log_progress(format_args!("preloaded in {preload_s:.1} s"));
    let settling_before = wait_until_settled(&cluster, options.settle_timeout).await;

    let baseline = Snapshot::take(&cluster).await;
    let plan = Plan {
        storm_period: churn.get_storm_period(),
        has_station_peers: options.station_peers,
        scans_one_station: options.popular_station,
        ..Plan::new(workload, peer_count, options.load, options.duration, seed)
    };
    let requests: Vec<_> = plan.generate_requests().collect();
    let kill_count = schedule.list_faults().count();
    log_progress(format_args!("sending {} requests, with {kill_count} kills", requests.len()));
    let load = StationLoad::new(&plan, &session, &cluster, session.clock.now());
    let mut injector = Injector::new(&cluster, session.clock);
    injector.history = session.history.clone();
    let (replies, churn, timeline, links) = tokio::join!(
        load.with_readers(readers.clone()).with_consoles(consoles).send_requests(requests.clone()),
        injector.run_schedule(&schedule),
        record_timeline(
            &cluster,
            baseline,
            options.duration,
            Duration::ZERO,
            churn.get_storm_period()
        ),
        record_links(&cluster, options.duration),
    );
    let reader_errors = match &readers {
        Some(readers) => readers.finish_restarts().await,
        None => MessageGroups::default(),
    };

    let settling_after = wait_until_settled(&cluster, options.outages.recovery_timeout).await;
    log_progress("scanning and locating every reading");
    let mut random = StdRng::seed_from_u64(seed);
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
        settings: Settings::from_plan(&plan),
        expects_outages: options.outages.expect_outages,
        expects_cold_scans: readers.is_some(),
        start_s,
        preload_s,
        preload_errors,
        settling_before,
        load: LoadReport::build(&plan, requests.iter().zip(&replies.completions)),
        slowest: SlowestReport::build(&cluster, requests.iter().zip(&replies.completions)),
        links: links?,
        request_failures: replies.failures,
        reader_errors,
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
