//! The cost of a peer that only gossips and detects failures. No request is sent meanwhile.

use std::{collections::HashMap, fmt, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use serde::Serialize;

use super::{Spread, measure_memory_mb, measure_peak_memory_mb, start_local_peers};
use crate::{
    clock::{Clock, parse_duration, parse_positive_duration},
    cluster::{
        Cluster, ClusterOptions, Peer,
        monitor::{Snapshot, WorkMeter},
        process::read_process_usage,
    },
    report::{Report, Verdict},
};

/// The goal for the anonymous memory of an idle peer.
const ANONYMOUS_GOAL_MB: f64 = 6.0;

/// The flags of `footprint idle`.
#[derive(Clone, Debug, clap::Args)]
pub struct IdleOptions {
    /// Time between the start of the cluster and the measurement
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    warmup: Duration,
    /// Duration of the measurement. CPU time has a resolution of 10 ms
    #[arg(long, default_value = "60s", value_parser = parse_positive_duration)]
    duration: Duration,
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

/// The figures of `footprint idle`.
#[derive(Clone, Debug, Serialize)]
pub struct IdleReport {
    peer_count: usize,
    peak_resident_mb: Spread,
    /// The part of resident memory that no file backs, so that no other process shares it.
    anonymous_mb: Spread,
    /// True if no peer has more of it than [`ANONYMOUS_GOAL_MB`].
    meets_goal: bool,
    cpu_percent: Spread,
    sent_bytes_per_peer_second: f64,
    unresponsive_peer_count: usize,
}

fn read_cpu_ms(peer: &Peer) -> Result<u64> {
    let usage = read_process_usage(peer.entry.pid);
    Ok(usage.with_context(|| format!("peer {} has exited", peer.entry.index))?.cpu_ms)
}

/// Starts `cluster` and measures it.
pub async fn measure_idle_peers(
    options: &IdleOptions,
    cluster: Arc<Cluster>,
) -> Result<IdleReport> {
    let peers = start_local_peers(&cluster).await?;
    tokio::time::sleep(options.warmup).await;
    let mut meter = WorkMeter::new(Snapshot::take(&cluster).await);
    let clock = Clock::start();
    let initial_cpu_ms = (peers.iter().map(|peer| Ok((peer.entry.pid, read_cpu_ms(peer)?))))
        .collect::<Result<HashMap<u32, u64>>>()?;
    let ((), peak_resident_mb) = measure_peak_memory_mb(&peers, async {
        tokio::time::sleep(options.duration).await;
        Ok(())
    })
    .await?;
    let duration_s = clock.now().as_secs_f64();
    let cpu_percent = Spread::measure_peers(&peers, |peer| {
        Ok((read_cpu_ms(peer)? - initial_cpu_ms[&peer.entry.pid]) as f64 / 10.0 / duration_s)
    })?;
    let snapshot = Snapshot::take(&cluster).await;
    let unresponsive_peer_count = snapshot.unresponsive_peers.len();
    meter.add_snapshot(snapshot);
    let anonymous_mb = measure_memory_mb(&peers, "RssAnon")?;
    Ok(IdleReport {
        peer_count: peers.len(),
        peak_resident_mb,
        anonymous_mb,
        meets_goal: anonymous_mb.maximum <= ANONYMOUS_GOAL_MB,
        cpu_percent,
        sent_bytes_per_peer_second: meter.work.peer_sent_bytes as f64
            / (peers.len() as f64 * duration_s),
        unresponsive_peer_count,
    })
}

impl Report for IdleReport {
    fn check_validity(&self, verdict: &mut Verdict) {
        verdict.require_responsive_peers(self.unresponsive_peer_count);
    }
}

impl fmt::Display for IdleReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(output, "the median of {} idle peers", self.peer_count)?;
        let outcome = if self.meets_goal { "meets" } else { "MISSES" };
        writeln!(
            output,
            "anonymous memory (MB)      {}; the largest {outcome} the goal of {ANONYMOUS_GOAL_MB}",
            self.anonymous_mb
        )?;
        writeln!(output, "peak resident memory (MB)  {}", self.peak_resident_mb)?;
        writeln!(output, "CPU (% of a core)          {}", self.cpu_percent)?;
        writeln!(output, "bytes sent per second      {:.0} (mean)", self.sent_bytes_per_peer_second)
    }
}
