//! The main job on many machines, whose load no single generator could send or check.
//!
//! Each host runs some peers and one generator, which sends its share of one global schedule
//! through those peers. The hosts never talk to each other: they derive the schedule from the same
//! flags, and start by their clocks. Each writes a [`record`], and the report checks every scan of
//! every host against the acknowledgements of all.

mod audit;
mod host;
mod load;
mod merge;
mod record;
mod report;

use std::{
    fs::{self, File},
    path::PathBuf,
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};

use self::{
    host::{Host, StartOptions},
    load::RunOptions,
    record::HostRecord,
};
use crate::{
    clock::parse_duration,
    history::History,
    log_progress,
    report::publish_report,
    run_until_signal,
    session::Session,
    workload::{Profile, Workload},
};

/// 2026-01-01, in Unix time. The hosts must agree on it, and no scan refers to the present.
const WINDOW_START_MS: i64 = 1_767_225_600_000;
/// The stations whose preload starts at once, whatever the ramp.
const FIRST_STATION_COUNT: f64 = 25.0;
/// The file in a host's directory that names the preloaded workload.
const WORKLOAD_FILE_NAME: &str = "workload.json";

/// The steps of a run, in order. All but the last run on every host.
#[derive(clap::Subcommand)]
pub enum MultiHostCommand {
    /// Start this host's peers, and leave them running
    Start(StartOptions),
    /// Write this host's share of the stations
    Preload(PreloadOptions),
    /// Send this host's share of the load and the churn, and record the replies
    Run(RunOptions),
    /// Kill this host's peers, and delete their data
    Stop(DirectoryOption),
    /// Check the records of all hosts against each other, and print the figures
    Report {
        /// The largest difference between the clocks of two hosts
        #[arg(long, default_value = "100ms", value_parser = parse_duration)]
        clock_error: Duration,
        /// The record of each host
        #[arg(required = true)]
        records: Vec<PathBuf>,
    },
}

/// The `--directory` flag.
#[derive(Clone, Debug, clap::Args)]
pub struct DirectoryOption {
    /// Directory of this host's peers and their logs, which `start` creates
    #[arg(long)]
    directory: PathBuf,
}

/// The flags of `multi-host preload`.
#[derive(clap::Args)]
pub struct PreloadOptions {
    #[command(flatten)]
    host: DirectoryOption,
    /// The size of a reading and the form of a scan
    #[arg(long, value_enum, default_value = "small")]
    profile: Profile,
    /// Number of stations [default: one for each peer]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    stations: Option<u32>,
    /// Determines the keys and values. It is the same on all hosts, and new for each run
    #[arg(long)]
    run_id: u64,
    /// Stations that this host preloads in parallel
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: u16,
    /// Time over which the number of started stations grows exponentially. An empty cluster has one
    /// range, and needs some seconds to spread it each time that its data doubles
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    ramp: Duration,
}

/// Runs one step.
pub async fn run_multi_host(
    command: &MultiHostCommand,
    json_file: Option<File>,
) -> Result<ExitCode> {
    match command {
        MultiHostCommand::Start(options) => run_until_signal(Host::start(options)).await?,
        MultiHostCommand::Preload(options) => run_until_signal(preload_share(options)).await?,
        MultiHostCommand::Run(options) => run_until_signal(load::run_share(options)).await?,
        MultiHostCommand::Stop(option) => Host::open(&option.directory)?.stop().await?,
        MultiHostCommand::Report { clock_error, records } => {
            let records = records.iter().map(|path| HostRecord::read(path));
            let report = merge::build_report(records.collect::<Result<_>>()?, *clock_error)?;
            return publish_report(&report, json_file);
        }
    }
    Ok(ExitCode::SUCCESS)
}

async fn preload_share(options: &PreloadOptions) -> Result<()> {
    let host = Host::open(&options.host.directory)?;
    let layout = host.get_layout();
    let workload = Workload {
        profile: options.profile,
        station_count: options.stations.unwrap_or(layout.count_peers() as u32),
        run_id: StdRng::seed_from_u64(options.run_id).next_u64(),
        window_start_ms: WINDOW_START_MS,
    };
    let stations = (0..workload.station_count).skip(host.get_index()).step_by(layout.host_count);
    let session = Session::new(workload.clone(), History::default());
    let (clients, errors) = (host.attach().await?.list_clients(), Mutex::default());
    let count_doublings = |count: u32| (f64::from(count) / FIRST_STATION_COUNT).log2().max(0.0);
    let preload_station = async |(station, client)| {
        let share = count_doublings(station) / count_doublings(workload.station_count).max(1.0);
        session.clock.sleep_until(options.ramp.mul_f64(share)).await;
        session.preload_station(client, station, &errors).await
    };
    let stations = stream::iter(stations.zip(clients.iter().cycle())).map(Ok);
    stations.try_for_each_concurrent(usize::from(options.concurrency), preload_station).await?;
    let violations = session.checker.get_violations();
    anyhow::ensure!(violations.count_messages() == 0, "violations: {violations:?}");
    let (duration, retry_count) = (session.clock.now(), errors.lock().count_messages());
    log_progress(format_args!("preloaded in {duration:.1?}, with {retry_count} repeated writes"));
    let path = options.host.directory.join(WORKLOAD_FILE_NAME);
    fs::write(&path, serde_json::to_vec(&workload)?)
        .with_context(|| format!("cannot write {}", path.display()))
}
