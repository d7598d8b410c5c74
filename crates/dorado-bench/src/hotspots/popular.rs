//! Runs the main job's load without churn, and reports the scans by the popularity of their station.

use std::{sync::Arc, time::Duration};

use anyhow::Result;

use super::report::PopularReport;
use crate::{
    clock::{parse_duration, parse_positive_duration},
    cluster::{
        Cluster, ClusterOptions,
        monitor::{Snapshot, wait_until_settled},
    },
    history::History,
    load::{parse_load, plan::Plan, stations::StationLoad},
    log_progress,
    report::load::{LoadReport, Settings},
    session::Session,
    workload::{Profile, Workload},
};

const PRELOAD_CONCURRENCY: usize = 32;
/// The first scans only start the measurement of the holders' load, and are not counted.
const WARMUP: Duration = Duration::from_secs(10);

/// The flags of `hotspots popular`.
#[derive(Clone, Debug, clap::Args)]
pub struct PopularOptions {
    /// The size of a reading and the form of a scan
    #[arg(long, value_enum, default_value = "large")]
    profile: Profile,
    /// Multiple of the design load, which is 0.75 writes/s and 0.125 scans/s for each peer
    #[arg(long, default_value_t = 1.0, value_parser = parse_load)]
    load: f64,
    /// Duration of the measurement
    #[arg(long, default_value = "60s", value_parser = parse_positive_duration)]
    duration: Duration,
    /// Maximum wait for the cluster to settle, after the preload
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    settle_timeout: Duration,
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

/// Starts `cluster`, preloads one station for each peer, and runs the load.
pub async fn run_popular(options: &PopularOptions, cluster: Arc<Cluster>) -> Result<PopularReport> {
    cluster.start().await?;
    let station_count = cluster.list_live_peers().len();
    let workload = Workload::new(options.profile, station_count as u32);
    let session = Session::new(workload.clone(), History::default());
    session.preload_stations(&cluster.list_clients(), PRELOAD_CONCURRENCY).await?;
    let settling = wait_until_settled(&cluster, options.settle_timeout).await;

    let sum_sent_bytes =
        async || Snapshot::take(&cluster).await.sum_field(|status| status.foreground_sent_bytes);
    let first_sent_bytes = sum_sent_bytes().await;
    let duration = WARMUP + options.duration;
    let plan = Plan::new(workload, station_count, options.load, duration, options.cluster.seed);
    let requests: Vec<_> = plan.generate_requests().collect();
    log_progress(format_args!("sending {} requests", requests.len()));
    let load = StationLoad::new(&plan, &session, &cluster, session.clock.now());
    let replies = load.send_requests(requests.clone()).await;
    let exchanges = requests.iter().zip(&replies.completions);
    Ok(PopularReport {
        settings: Settings::from_plan(&plan),
        settling,
        load: LoadReport::build(&plan, exchanges.filter(|(request, _)| request.time >= WARMUP)),
        foreground_sent_bytes: sum_sent_bytes().await.saturating_sub(first_sent_bytes),
        request_failures: replies.failures,
        violations: session.checker.get_violations(),
    })
}
