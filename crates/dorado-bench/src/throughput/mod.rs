//! The highest rates of Dorado and of its rivals, on the same cores and with one load generator.
//!
//! A round starts each store in turn with an empty disk, preloads it, and measures every operation
//! at every concurrency. Only one store runs at a time.

mod cores;
mod generator;
mod measurement;
mod overload;
mod report;

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use clap::builder::RangedU64ValueParser;
use dorado_client::Client;
use serde::Serialize;

pub use self::overload::{OverloadOptions, run_overload};
use self::{
    cores::GeneratorCores,
    generator::{Arrivals, Generator, Operation},
    measurement::Period,
    report::{Run, ThroughputReport},
};
use crate::{
    clock::{parse_duration, parse_positive_duration},
    cluster::{Cluster, ClusterOptions, monitor::wait_until_settled},
    driver::{Driver, etcd::EtcdCluster, minio::MinioServer},
    log_progress, run_until_signal,
    workload::Profile,
};

const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A store with a higher median latency is saturated, so no higher concurrency is tried.
const SATURATED_LATENCY_MS: f64 = 500.0;

/// The workload, and the duration of one measurement.
#[derive(Clone, Debug, Serialize, clap::Args)]
pub struct LoadOptions {
    /// The size of a reading
    #[arg(long, value_enum, default_value = "small")]
    profile: Profile,
    /// Readings in a scan [default: 5000 if small, 20 if large]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    scan_length: Option<u32>,
    /// Number of stations
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=40_000))]
    stations: u32,
    /// Load before each measurement
    #[arg(long, default_value = "1s", value_parser = parse_duration)]
    warmup: Duration,
    /// Duration of each measurement
    #[arg(long, default_value = "5s", value_parser = parse_positive_duration)]
    duration: Duration,
    /// Confine the store to this many cores, and the load generator to the others
    #[arg(long, value_name = "N")]
    store_cores: Option<usize>,
}

impl LoadOptions {
    fn get_scan_length(&self) -> u32 {
        self.scan_length.unwrap_or(self.profile.get_scan_count())
    }
}

/// The flags of `throughput`.
#[derive(Clone, Debug, clap::Args)]
pub struct ThroughputOptions {
    #[command(flatten)]
    load: LoadOptions,
    /// What to measure, in this order
    #[arg(long, value_enum, value_delimiter = ',', default_value = "get,scan,mix,put")]
    operations: Vec<Operation>,
    /// Numbers of clients to try, ascending
    #[arg(long, value_delimiter = ',', default_value = "16,64,256,1024")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(1..=16_384))]
    concurrency: Vec<usize>,
    /// Number of rounds. Each starts every store anew
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Also measure a 5-member cluster of this etcd binary
    #[arg(long, value_name = "PATH")]
    etcd: Option<PathBuf>,
    /// Also measure this MinIO binary, with 10 data and 4 parity drives
    #[arg(long, value_name = "PATH")]
    minio: Option<PathBuf>,
    /// Do not measure Dorado
    #[arg(long)]
    rivals_only: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

/// Starts and preloads `cluster`. Returns its generator, and its processes if they are local.
async fn prepare_dorado(
    cluster: &Arc<Cluster>,
    options: &LoadOptions,
    seed: u64,
    cores: GeneratorCores,
) -> Result<(Arc<Generator<Client>>, Vec<u32>)> {
    cluster.start().await?;
    let peers = cluster.clone();
    let create_clients = move || peers.list_clients().iter().map(Client::with_new_pool).collect();
    let generator = Generator::preload(options, seed, cores, create_clients).await?;
    let settling = wait_until_settled(cluster, SETTLE_TIMEOUT).await;
    ensure!(settling.health.is_repaired(), "after the preload, the cluster has {settling}");
    let local_peers = cluster.list_live_peers().into_iter().filter(|_| cluster.is_local());
    Ok((generator, local_peers.map(|peer| peer.entry.pid).collect()))
}

async fn measure_store<D: Driver>(
    store: &'static str,
    generator: Arc<Generator<D>>,
    pids: &[u32],
    options: &ThroughputOptions,
    report: &mut ThroughputReport,
) -> Result<()> {
    for &operation in &options.operations {
        for &concurrency in &options.concurrency {
            let arrivals = Arrivals::ClosedLoop(concurrency);
            let period = Period::run(&generator, pids, &options.load, operation, arrivals).await?;
            let run = Run { store, operation, concurrency, measurement: period.summarize() };
            log_progress(&run);
            let is_saturated = run.measurement.latency.p50_ms > SATURATED_LATENCY_MS;
            report.add_run(run, &period);
            if is_saturated {
                break;
            }
        }
    }
    report.add_violations(store, generator.session.checker.get_violations());
    Ok(())
}

/// Measures every store that `options` names.
pub async fn run_throughput(options: &ThroughputOptions) -> Result<ThroughputReport> {
    let (load, ClusterOptions { seed, data_root, .. }) = (&options.load, &options.cluster);
    let cores = GeneratorCores::reserve(load.store_cores)?;
    let mut report = ThroughputReport::new(load.clone());
    for _ in 0..options.rounds {
        if !options.rivals_only {
            let cluster = Arc::new(Cluster::create(&options.cluster)?);
            let result = run_until_signal(async {
                let (generator, pids) = prepare_dorado(&cluster, load, *seed, cores).await?;
                measure_store("Dorado", generator, &pids, options, &mut report).await
            })
            .await;
            result.and(cluster.stop().await)?;
        }
        run_until_signal(async {
            if let Some(binary) = &options.etcd {
                let etcd = EtcdCluster::start(binary, data_root).await?;
                let generator =
                    Generator::preload(load, *seed, cores, etcd.get_client_factory()).await?;
                measure_store("etcd", generator, &etcd.list_pids(), options, &mut report).await?;
            }
            if let Some(binary) = &options.minio {
                let minio = MinioServer::start(binary, data_root).await?;
                let generator =
                    Generator::preload(load, *seed, cores, minio.get_client_factory()).await?;
                measure_store("MinIO", generator, &minio.list_pids(), options, &mut report).await?;
            }
            Ok(())
        })
        .await?;
    }
    Ok(report)
}
