//! `dorado cluster`: peers on the loopback interface, one process each.
//!
//! Nothing supervises the peers. The commands share only the files in the cluster's directory.

mod down;
mod launcher;
mod ports;
mod readiness;
mod state;
mod up;

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::ensure;
use clap::{Args, Subcommand};

pub use self::{
    launcher::Launcher,
    state::ClusterDirectory,
    up::{ClusterOptions, Startup},
};
use crate::process::StopSignals;

/// How often a foreground `cluster up` reaps peers that have ended.
const REAP_INTERVAL: Duration = Duration::from_millis(100);

/// The subcommands of `dorado cluster`.
#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Create a cluster or restart it with its data, and wait until writes succeed
    Up {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// Exit once the cluster is ready, and leave the peers running
        #[arg(long)]
        detach: bool,
        #[command(flatten)]
        options: ClusterOptions,
    },
    /// Start new peers, and wait until they have joined
    Add {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// Number of peers to add
        #[arg(long, value_name = "N", default_value_t = 1)]
        #[arg(value_parser = clap::value_parser!(u16).range(1..))]
        peers: u16,
    },
    /// Stop the peers, and keep their data
    Down(DirectoryArgument),
}

/// The `--data-dir` flag.
#[derive(Args)]
pub struct DirectoryArgument {
    /// Directory of the cluster [default: cluster/ in the default data directory]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

/// Runs a subcommand of `dorado cluster`.
pub async fn run_cluster_command(command: ClusterCommand) -> anyhow::Result<()> {
    match command {
        ClusterCommand::Up { directory, detach, options } => {
            run_up(&ClusterDirectory::resolve(directory.data_dir)?, options, detach).await
        }
        ClusterCommand::Add { directory, peers } => {
            run_add(&ClusterDirectory::resolve(directory.data_dir)?, peers.into()).await
        }
        ClusterCommand::Down(directory) => {
            run_down(&ClusterDirectory::resolve(directory.data_dir)?).await
        }
    }
}

async fn run_up(
    directory: &ClusterDirectory,
    options: ClusterOptions,
    is_detached: bool,
) -> anyhow::Result<()> {
    let start_time = Instant::now();
    let startup = Startup::prepare(directory, options).await?;
    let mut signals = StopSignals::register()?;
    let mut launcher = Launcher::new(directory, is_detached)?;
    let start_cluster = async {
        match startup.start_peers(&mut launcher).await {
            Ok(()) => Ok(startup.wait_until_ready(&mut launcher).await),
            Err(error) if launcher.has_timed_out() => Ok(Err(error)),
            Err(error) => Err(error),
        }
    };
    let readiness = signals.run_until_signal(start_cluster).await?;
    // The peers of a restarted cluster keep running, to serve the ranges that are intact.
    let readiness = match readiness {
        Err(error) if !startup.is_restart() => return Err(error),
        other => other.map_err(|error| error.context("the peers are running, but are not ready")),
    };
    directory.publish_cluster_file()?;
    let peer_count = startup.list_active_indexes(&launcher).len();
    drop(startup);
    if readiness.is_ok() {
        let (path, duration) = (directory.get_path().display(), start_time.elapsed());
        println!("Cluster is ready: {peer_count} peers in {path}, after {duration:.1?}.");
    }
    if is_detached {
        launcher.release_children();
        return readiness;
    }
    if let Err(error) = readiness {
        eprintln!("warning: {error:#}");
    }
    println!("Press Ctrl-C to stop the peers.");
    while tokio::time::timeout(REAP_INTERVAL, signals.wait_for_signal()).await.is_err() {
        launcher.reap_children();
    }
    run_down(directory).await
}

async fn run_add(directory: &ClusterDirectory, peer_count: usize) -> anyhow::Result<()> {
    // Checked before the lock file is created, so that a wrong path gets no files.
    directory.read_state()?;
    let _lock = directory.lock_startup(false)?;
    let indexes = directory.update_state(|state| {
        let mut records = state.peers.iter().filter_map(|peer| peer.record.as_ref());
        ensure!(
            records.any(|record| matches!(directory.find_peer_pid(record.index), Ok(Some(_)))),
            "no peer of {} is running: start the cluster with `dorado cluster up`",
            directory.get_path().display()
        );
        ports::allocate_peers(state, peer_count)
    })?;
    let mut signals = StopSignals::register()?;
    let mut launcher = Launcher::new(directory, true)?;
    signals.run_until_signal(launcher.start_peers(indexes.clone())).await?;
    directory.publish_cluster_file()?;
    launcher.release_children();
    println!("Peers {} to {} have joined.", indexes.start, indexes.end - 1);
    Ok(())
}

async fn run_down(directory: &ClusterDirectory) -> anyhow::Result<()> {
    down::stop_peers(directory).await?;
    println!("The peers have stopped. Their data is in {}.", directory.get_path().display());
    Ok(())
}
