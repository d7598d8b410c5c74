//! Dorado's load generator and history checker. It drives any `dorado` binary through the public
//! commands and the HTTP API, and checks every reply. See `docs/testing/benchmarks.md`.

mod checker;
mod clock;
mod cluster;
mod cold_reads;
mod driver;
mod faults;
mod fill;
mod footprint;
mod health;
mod history;
mod hotspots;
mod linearizability;
mod load;
mod long_scans;
mod main_job;
mod multi_host;
mod nat_faults;
mod placement;
mod report;
mod retention;
mod scan_cost;
mod session;
mod statistics;
mod storm_lab;
mod throughput;
mod weather;
mod workload;

use std::{
    fmt::Display,
    fs::File,
    io::{self, Write},
    path::PathBuf,
    process::ExitCode,
    sync::Arc,
};

use anyhow::{Context, Result, anyhow};
use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    cluster::{Cluster, ClusterOptions},
    report::{Report, publish_report},
};

/// Dorado's load generator and history checker
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// Also write the report to this file, as JSON
    #[arg(long, global = true, value_name = "FILE")]
    json: Option<PathBuf>,
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    /// Scan stations while they append and the peers churn, and check every reply
    MainJob(main_job::MainJobOptions),
    /// Run the main job on many machines, each with its own peers and load generator
    #[command(subcommand)]
    MultiHost(multi_host::MultiHostCommand),
    /// Measure how soon the network's health shows killed peers, a full network and an unreadable range
    Health(health::HealthOptions),
    /// Run the main job under a retention policy, and check that disk use and ranges stay flat
    Retention(retention::RetentionOptions),
    /// Measure the time and the peer traffic of one scan on an idle cluster, optionally beside etcd
    ScanCost(scan_cost::ScanCostOptions),
    /// Measure the highest rate of puts, gets and scans, optionally beside etcd and MinIO
    Throughput(throughput::ThroughputOptions),
    /// Measure goodput beyond the capacity, and the stall when a peer is killed or paused at it
    Overload(throughput::OverloadOptions),
    /// Check contended keys for linearizability while peers are killed, paused and partitioned
    Linearizability(linearizability::LinearizabilityOptions),
    /// Count the ranges that a storm of departures makes unreadable, on capped links
    #[command(subcommand)]
    StormLab(storm_lab::StormLabCommand),
    /// Load a cluster through every peer until it is full, kill peers, and read every value
    Fill(fill::FillOptions),
    /// Check scans across hundreds of ranges while they split, merge and move and the peers churn
    LongScans(long_scans::LongScansOptions),
    /// Fill an empty cluster with drifting Zipf traffic, and measure balance, moves and key order
    Balance(placement::balance::BalanceOptions),
    /// Measure the cost of an idle peer, and the hops of cold lookups under churn
    Routing(placement::routing::RoutingOptions),
    /// Measure writes at a single append point, and scans of a popular station
    #[command(subcommand)]
    Hotspots(hotspots::HotspotsCommand),
    /// Check peers behind routers through address changes, sleep and the loss of a relay
    NatFaults(nat_faults::NatFaultsOptions),
    /// Time reads from 10 holders on home links over TCP and QUIC, on new and on idle connections
    ColdReads(cold_reads::ColdReadsOptions),
    /// Measure what a saturated peer leaves to a TCP flow on a slow home link. Requires
    /// `unshare --net` as root
    SharedLink(cold_reads::shared_link::SharedLinkOptions),
    /// Measure the memory, CPU time and disk space of a peer
    #[command(subcommand)]
    Footprint(footprint::FootprintCommand),
}

/// Writes one line to stderr. A closed stderr must not prevent the cleanup, so errors are ignored.
fn log_progress(message: impl Display) {
    writeln!(io::stderr(), "[{:.0}] {message}", jiff::Timestamp::now()).ok();
}

fn main() -> Result<ExitCode> {
    let Arguments { json, benchmark } = Arguments::parse();
    // Each peer takes at least one connection.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let create_file = |path: PathBuf| {
        File::create(&path).with_context(|| format!("cannot create {}", path.display()))
    };
    let json_file = json.map(create_file).transpose()?;
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        match &benchmark {
            Benchmark::MainJob(options) => {
                let run = |cluster| main_job::run_main_job(options, cluster);
                run_benchmark(&options.resolve_cluster(), run, json_file).await
            }
            Benchmark::MultiHost(command) => multi_host::run_multi_host(command, json_file).await,
            Benchmark::Health(options) => {
                let run = |cluster| health::run_health(options, cluster);
                run_benchmark(&options.cluster, run, json_file).await
            }
            Benchmark::Retention(options) => {
                let run = |cluster| retention::run_retention(options, cluster);
                run_benchmark(&options.cluster, run, json_file).await
            }
            Benchmark::ScanCost(options) => {
                let run = |cluster| scan_cost::run_scan_cost(options, cluster);
                run_benchmark(&options.cluster, run, json_file).await
            }
            Benchmark::Throughput(options) => {
                publish_report(&throughput::run_throughput(options).await?, json_file)
            }
            Benchmark::Overload(options) => {
                let run = |cluster| throughput::run_overload(options, cluster);
                run_benchmark(&options.cluster, run, json_file).await
            }
            Benchmark::StormLab(command) => storm_lab::run_storm_lab(command, json_file).await,
            Benchmark::Linearizability(options) => {
                let run = |cluster| linearizability::run_linearizability(options, cluster);
                run_benchmark(&options.build_cluster_options(), run, json_file).await
            }
            Benchmark::Fill(options) => {
                let run = |cluster| fill::run_fill(options, cluster);
                run_benchmark(&options.build_cluster_options(), run, json_file).await
            }
            Benchmark::Footprint(command) => footprint::run_footprint(command, json_file).await,
            Benchmark::Hotspots(command) => hotspots::run_hotspots(command, json_file).await,
            Benchmark::NatFaults(options) => {
                let run = |cluster| nat_faults::run_nat_faults(options, cluster);
                run_benchmark(&options.build_cluster_options(), run, json_file).await
            }
            Benchmark::ColdReads(options) => {
                let report = tokio::task::block_in_place(|| cold_reads::run_cold_reads(options));
                publish_report(&report?, json_file)
            }
            Benchmark::SharedLink(options) => {
                let report = tokio::task::block_in_place(|| {
                    cold_reads::shared_link::run_shared_link(options)
                });
                publish_report(&report?, json_file)
            }
            Benchmark::Balance(options) => {
                let run = |cluster| placement::balance::run_balance(options, cluster);
                run_benchmark(&options.build_cluster_options(), run, json_file).await
            }
            Benchmark::Routing(options) => {
                let run = |cluster| placement::routing::run_routing(options, cluster);
                run_benchmark(&options.build_cluster_options(), run, json_file).await
            }
            Benchmark::LongScans(options) => {
                let run = |cluster| long_scans::run_long_scans(options, cluster);
                run_benchmark(&options.build_cluster_options(), run, json_file).await
            }
        }
    });
    // After a signal, the scheduler or the checker may still be running on a blocking thread.
    runtime.shutdown_background();
    result
}

/// Runs a benchmark until it ends or a signal arrives, and stops its cluster in either case.
async fn run_benchmark<R: Report, Run: Future<Output = Result<R>>>(
    options: &ClusterOptions,
    run: impl FnOnce(Arc<Cluster>) -> Run,
    json_file: Option<File>,
) -> Result<ExitCode> {
    let cluster = Arc::new(Cluster::create(options)?);
    let result = run_until_signal(run(cluster.clone())).await;
    let stop_result = cluster.stop().await.inspect_err(|error| log_progress(format!("{error:#}")));
    let exit_code = publish_report(&result?, json_file)?;
    Ok(if stop_result.is_ok() { exit_code } else { ExitCode::FAILURE })
}

/// Returns the result of `run`, or an error if SIGINT or SIGTERM arrives first.
async fn run_until_signal<T>(run: impl Future<Output = Result<T>>) -> Result<T> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        result = run => result,
        _ = interrupt.recv() => Err(anyhow!("interrupted by SIGINT")),
        _ = terminate.recv() => Err(anyhow!("interrupted by SIGTERM")),
    }
}
