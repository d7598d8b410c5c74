//! The memory, CPU time and disk space of a peer: when idle, and with data under load.

mod idle;
mod loaded;

use std::{fmt, fs, sync::Arc};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use crate::cluster::{Cluster, Peer};

/// The subcommands of `footprint`.
#[derive(clap::Subcommand)]
pub enum FootprintCommand {
    /// Measure the memory and the CPU time of each peer of an empty, idle cluster
    Idle(idle::IdleOptions),
    /// Measure memory, disk space and scan latency with a tenth of the data, then with all of it
    #[command(mut_arg("peers", |peers| peers.default_value("14")))]
    Loaded(loaded::LoadedOptions),
}

/// Runs `command`, and prints its report.
pub async fn run_footprint(
    command: &FootprintCommand,
    json_file: Option<fs::File>,
) -> Result<std::process::ExitCode> {
    match command {
        FootprintCommand::Idle(options) => {
            let run = |cluster| idle::measure_idle_peers(options, cluster);
            crate::run_benchmark(&options.cluster, run, json_file).await
        }
        FootprintCommand::Loaded(options) => {
            let run = |cluster| loaded::measure_loaded_peers(options, cluster);
            crate::run_benchmark(&options.cluster, run, json_file).await
        }
    }
}

/// The distribution of one figure over the peers.
#[derive(Clone, Copy, Debug, Serialize)]
struct Spread {
    median: f64,
    p99: f64,
    maximum: f64,
}

impl Spread {
    /// Applies `measure` to each of `peers`, of which there is at least one.
    fn measure_peers(
        peers: &[Arc<Peer>],
        measure: impl Fn(&Peer) -> Result<f64>,
    ) -> Result<Spread> {
        let mut values = peers.iter().map(|peer| measure(peer)).collect::<Result<Vec<f64>>>()?;
        values.sort_by(f64::total_cmp);
        let [median, p99, maximum] = [50, 99, 100]
            .map(|percent| values[(values.len() * percent / 100).min(values.len() - 1)]);
        Ok(Spread { median, p99, maximum })
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Spread { median, p99, maximum } = self;
        let p99 = if p99 < maximum { format!("p99 {p99:.2}, ") } else { String::new() };
        output.pad(&format!("{median:.2} ({p99}max {maximum:.2})"))
    }
}

/// Starts `cluster`, and returns its peers, whose processes must be on this machine.
async fn start_local_peers(cluster: &Cluster) -> Result<Vec<Arc<Peer>>> {
    ensure!(cluster.is_local(), "footprint reads /proc, so it cannot use --attach");
    cluster.start().await?;
    Ok(cluster.list_live_peers())
}

/// Returns the field `name` of `/proc/{pid}/status` in MB, over `peers`.
fn measure_memory_mb(peers: &[Arc<Peer>], name: &str) -> Result<Spread> {
    Spread::measure_peers(peers, |peer| {
        let status = fs::read_to_string(format!("/proc/{}/status", peer.entry.pid));
        let status = status.unwrap_or_default();
        let line = status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
        let line = line.with_context(|| format!("peer {} has exited", peer.entry.index))?;
        Ok(line.trim().trim_end_matches(" kB").parse::<f64>()? * 1024.0 / 1e6)
    })
}

/// Returns the result of `work`, and the highest resident memory of the peers during it in MB.
async fn measure_peak_memory_mb<T>(
    peers: &[Arc<Peer>],
    work: impl Future<Output = Result<T>>,
) -> Result<(T, Spread)> {
    for peer in peers {
        // This value resets the kernel's high-water mark to the current resident memory.
        let path = format!("/proc/{}/clear_refs", peer.entry.pid);
        fs::write(&path, "5").with_context(|| format!("cannot write {path}"))?;
    }
    Ok((work.await?, measure_memory_mb(peers, "VmHWM")?))
}
