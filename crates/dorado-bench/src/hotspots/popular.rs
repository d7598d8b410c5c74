//! Runs the main job's load without churn, and reports the scans by the popularity of their station.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use anyhow::Result;
use rand::{SeedableRng, rngs::StdRng};
use tokio::task::JoinSet;

use super::report::PopularReport;
use crate::{
    arrivals::{SCAN_SKEW, WRITE_SKEW, generate_arrivals},
    clock::{parse_duration, parse_positive_duration},
    cluster::{
        Cluster, ClusterOptions,
        monitor::{Snapshot, wait_until_settled},
    },
    history::History,
    log_progress,
    main_job::parse_load,
    session::Session,
    statistics::{Latencies, MessageGroups},
    workload::{DESIGN_SCAN_RATE, DESIGN_WRITE_RATE, Profile, Workload},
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
    let session = Session::new(workload, History::create(None)?);
    session.preload_stations(&cluster.list_clients(), PRELOAD_CONCURRENCY).await?;
    let settling = wait_until_settled(&cluster, options.settle_timeout).await;

    let mut random = StdRng::seed_from_u64(options.cluster.seed);
    let mut arrivals = Vec::new();
    for (is_scan, rate, skew) in
        [(false, DESIGN_WRITE_RATE, WRITE_SKEW), (true, DESIGN_SCAN_RATE, SCAN_SKEW)]
    {
        let (rate, random) =
            (rate * options.load * station_count as f64, StdRng::from_rng(&mut random));
        let schedule =
            generate_arrivals(rate, skew, station_count as u32, WARMUP + options.duration, random);
        arrivals.extend(schedule.map(|(time, station)| (time, station, is_scan)));
    }
    arrivals.sort();
    log_progress(format_args!("sending {} requests", arrivals.len()));
    let sum_sent_bytes =
        async || Snapshot::take(&cluster).await.sum_field(|status| status.foreground_sent_bytes);
    let (first_sent_bytes, start) = (sum_sent_bytes().await, session.clock.now());
    let mut requests = JoinSet::new();
    for (time, station, is_scan) in arrivals {
        session.clock.sleep_until(start + time).await;
        let (session, peer) = (session.clone(), cluster.choose_peer(None));
        requests.spawn(async move {
            let outcome = if is_scan {
                let request = session.get_workload().build_profile_scan(station);
                session.scan_station(&peer.client, station, request).await.outcome
            } else {
                session.write_reading(&peer.client, session.checker.allocate_reading(station)).await
            };
            (
                (is_scan && time >= WARMUP).then_some(station),
                outcome.replied_at.saturating_sub(start + time),
                outcome.failure,
            )
        });
    }

    let (mut stations, mut errors) = (vec![Vec::new(); station_count], MessageGroups::default());
    for (station, latency, failure) in requests.join_all().await {
        failure.iter().for_each(|error| errors.record(error));
        if let Some(station) = station {
            stations[station as usize].push(failure.is_none().then_some(latency));
        }
    }
    stations.sort_by_key(|scans| Reverse(scans.len()));
    let compute_percentiles = |stations: &[Vec<Option<Duration>>]| {
        let mut latencies = Latencies::default();
        stations.iter().flatten().for_each(|latency| latencies.record(*latency));
        latencies.compute_percentiles()
    };
    Ok(PopularReport {
        profile: options.profile,
        peer_count: station_count,
        settling,
        most_popular: compute_percentiles(&stations[..1]),
        median: compute_percentiles(&stations[station_count / 4..station_count * 3 / 4]),
        all: compute_percentiles(&stations),
        foreground_sent_bytes: sum_sent_bytes().await.saturating_sub(first_sent_bytes),
        errors,
        violations: session.checker.get_violations(),
    })
}
