//! Fills an empty cluster with drifting Zipf traffic, and measures how evenly, how cheaply and in
//! what order the data is placed.

use std::{fmt, sync::Arc, time::Duration};

use anyhow::Result;
use serde::Serialize;

use super::{
    layout::Layout,
    readings::{Readings, add_range_size},
    traffic::TrafficOptions,
};
use crate::{
    clock::{Clock, parse_duration},
    cluster::{
        Cluster, ClusterOptions,
        monitor::{Settling, Snapshot, wait_until_settled},
    },
    log_progress,
    report::{Report, Verdict},
    statistics::{Latencies, Percentiles, write_percentile_table},
};

const CHECKPOINT_COUNT: usize = 8;

/// The flags of `balance`.
#[derive(Clone, Debug, clap::Args)]
pub struct BalanceOptions {
    /// The longest wait for rebalancing to end after the last write
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    settle_timeout: Duration,
    #[command(flatten)]
    traffic: TrafficOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl BalanceOptions {
    pub fn build_cluster_options(&self) -> ClusterOptions {
        add_range_size(&self.cluster, &self.traffic)
    }
}

/// The cluster at one time.
#[derive(Clone, Copy, Debug, Serialize)]
struct Checkpoint {
    time_s: f64,
    range_count: u64,
    max_to_mean: f64,
    /// Rebalance and repair traffic so far. No peer fails, so both are due to moves.
    moved_bytes: u64,
    /// That traffic over the stored fragment bytes.
    moved_per_stored_byte: f64,
    reconfiguration_count: u64,
}

impl Checkpoint {
    async fn take(cluster: &Cluster, clock: Clock) -> Checkpoint {
        let snapshot = Snapshot::take(cluster).await;
        let health = snapshot.summarize_health();
        let stored_bytes = snapshot.sum_field(|status| status.stored_bytes) as f64;
        let max_bytes = snapshot.list_statuses().map(|status| status.stored_bytes).max();
        let moved_bytes = snapshot.sum_field(|s| s.rebalance_sent_bytes + s.repair_sent_bytes);
        let checkpoint = Checkpoint {
            time_s: clock.now().as_secs_f64(),
            range_count: health.range_count,
            max_to_mean: max_bytes.unwrap_or(0) as f64 * health.peer_count as f64 / stored_bytes,
            moved_bytes,
            moved_per_stored_byte: moved_bytes as f64 / stored_bytes,
            reconfiguration_count: snapshot.sum_field(|status| status.reconfiguration_count),
        };
        log_progress(checkpoint);
        checkpoint
    }
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "{:>4.0} s: {} ranges, max/mean {:.2}, {:.2} moved per stored byte, {} epochs",
            self.time_s,
            self.range_count,
            self.max_to_mean,
            self.moved_per_stored_byte,
            self.reconfiguration_count
        )
    }
}

/// The figures of `balance`.
#[derive(Clone, Debug, Serialize)]
pub struct BalanceReport {
    /// The last one follows the settling.
    checkpoints: Vec<Checkpoint>,
    writes: Percentiles,
    settling: Settling,
    moved_per_value_byte: f64,
    layout: Layout,
    /// The share of the readings in hash partitions, which `layout` leaves out.
    partitioned_share: f64,
    verification_error: Option<String>,
}

/// Starts `cluster` and measures it.
pub async fn run_balance(options: &BalanceOptions, cluster: Arc<Cluster>) -> Result<BalanceReport> {
    cluster.start().await?;
    let clients = cluster.list_clients();
    let readings = Readings::generate(&options.traffic, clients.len(), options.cluster.seed);
    let rate = options.traffic.write_rate * clients.len() as f64;
    let (clock, mut latencies, mut checkpoints) = (Clock::start(), Latencies::default(), vec![]);
    for part in readings.schedule.chunks(readings.schedule.len().div_ceil(CHECKPOINT_COUNT)) {
        readings.write_readings(part, &clients, rate, &mut latencies).await?;
        checkpoints.push(Checkpoint::take(&cluster, clock).await);
    }
    let settling = wait_until_settled(&cluster, options.settle_timeout).await;
    let settled = Checkpoint::take(&cluster, clock).await;
    checkpoints.push(settled);
    let (layout, partitioned_share) = readings.measure_layout(&cluster).await?;
    let verification = readings.verify_stations(&cluster).await;
    Ok(BalanceReport {
        checkpoints,
        writes: latencies.compute_percentiles(),
        settling,
        moved_per_value_byte: settled.moved_bytes as f64 / readings.count_value_bytes() as f64,
        layout,
        partitioned_share,
        verification_error: verification.err().map(|error| error.to_string()),
    })
}

impl Report for BalanceReport {
    fn check_validity(&self, verdict: &mut Verdict) {
        self.verification_error.iter().for_each(|error| verdict.reject(error));
        verdict.require_responsive_peers(self.settling.health.unresponsive_peer_count);
    }
}

impl fmt::Display for BalanceReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.checkpoints.iter().try_for_each(|checkpoint| writeln!(output, "{checkpoint}"))?;
        writeln!(output, "{}\n", self.settling)?;
        write_percentile_table(output, &[("writes", &self.writes)])?;
        writeln!(output, "\n{}", self.layout)?;
        writeln!(
            output,
            "{:.2} bytes moved per value byte; {:.1}% of the readings are hash-partitioned",
            self.moved_per_value_byte,
            self.partitioned_share * 100.0
        )
    }
}
