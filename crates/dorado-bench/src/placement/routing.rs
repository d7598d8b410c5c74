//! The cost of an idle peer, and the hops of cold lookups under churn.

use std::{fmt, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use rand::seq::IndexedRandom;
use serde::Serialize;

use super::{
    layout::HopCounts,
    readings::{Readings, add_range_size},
    traffic::TrafficOptions,
};
use crate::{
    clock::{Clock, parse_duration, parse_positive_duration},
    cluster::{
        Cluster, ClusterOptions,
        monitor::{Settling, Snapshot, WorkMeter, wait_until_settled},
    },
    driver::complete_request,
    faults::{
        churn::{ChurnOptions, forbid_with_churn},
        injector::{FaultReport, Injector},
    },
    load::generator::run_paced_loop,
    log_progress,
    report::{Report, Verdict},
    statistics::{Latencies, Percentiles, write_percentile_table},
};

/// The peers that write. The others have no cached descriptor when the lookups start.
const WRITER_COUNT: usize = 14;
const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);
const LOCATE_INTERVAL: Duration = Duration::from_millis(10);
const LOCATE_CONCURRENCY: usize = 256;

/// The flags of `routing`.
#[derive(Clone, Debug, clap::Args)]
#[command(mut_arg("attach", forbid_with_churn))]
pub struct RoutingOptions {
    /// Time from the end of rebalancing to the idle period, in which the peers' intervals grow
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    idle_delay: Duration,
    /// Length of the idle period
    #[arg(long, default_value = "60s", value_parser = parse_positive_duration)]
    idle_duration: Duration,
    /// Length of the period of lookups and churn
    #[arg(long, default_value = "60s", value_parser = parse_positive_duration)]
    duration: Duration,
    #[command(flatten)]
    traffic: TrafficOptions,
    #[command(flatten)]
    churn: ChurnOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl RoutingOptions {
    pub fn build_cluster_options(&self) -> ClusterOptions {
        add_range_size(&self.cluster, &self.traffic)
    }
}

/// Means over the peers, without any client request.
#[derive(Clone, Copy, Debug, Serialize)]
struct IdleCost {
    slot_count: f64,
    known_peer_count: f64,
    frame_bytes_per_second: f64,
    /// With TLS, TCP and IP headers, acknowledgements and handshakes. It includes every other
    /// program in this network namespace.
    loopback_bytes_per_second: f64,
    cpu_percent: f64,
}

/// The figures of `routing`.
#[derive(Clone, Debug, Serialize)]
pub struct RoutingReport {
    settling: Settling,
    idle: IdleCost,
    churn: FaultReport,
    locates: Percentiles,
    /// The lookups of the peers that are live at the end.
    hops: HopCounts,
}

/// Starts `cluster` and measures it.
pub async fn run_routing(options: &RoutingOptions, cluster: Arc<Cluster>) -> Result<RoutingReport> {
    cluster.start().await?;
    let (clients, seed) = (cluster.list_clients(), options.cluster.seed);
    let readings = Readings::generate(&options.traffic, clients.len(), seed);
    let rate = options.traffic.write_rate * clients.len() as f64;
    let writers = &clients[..WRITER_COUNT.min(clients.len())];
    readings.write_readings(&readings.schedule, writers, rate, &mut Latencies::default()).await?;
    let settling = wait_until_settled(&cluster, SETTLE_TIMEOUT).await;
    tokio::time::sleep(options.idle_delay).await;
    log_progress("measuring the idle cluster");
    let idle = measure_idle_cost(&cluster, options.idle_duration).await?;

    log_progress("locating random keys");
    let schedule =
        options.churn.generate_schedule(cluster.get_population(), 0, options.duration, seed)?;
    let before = Snapshot::take(&cluster).await;
    let injector = Injector::new(&cluster, Clock::start());
    let (churn, locates) = tokio::join!(
        injector.run_schedule(&schedule),
        locate_random_keys(cluster.clone(), &readings, options.duration),
    );
    let mut hops = HopCounts::default();
    for status in Snapshot::take(&cluster).await.list_statuses() {
        let earlier = before.list_statuses().find(|earlier| earlier.peer_id == status.peer_id);
        for (index, count) in status.lookup_hop_counts.iter().enumerate() {
            let earlier_count = earlier.map_or(0, |earlier| earlier.lookup_hop_counts[index]);
            hops.add_lookups(index + 1, count.saturating_sub(earlier_count));
        }
    }
    Ok(RoutingReport { settling, idle, churn, locates, hops })
}

async fn measure_idle_cost(cluster: &Cluster, duration: Duration) -> Result<IdleCost> {
    let mut meter = WorkMeter::new(Snapshot::take(cluster).await);
    let (start_bytes, clock) = (read_loopback_bytes()?, Clock::start());
    tokio::time::sleep(duration).await;
    let (loopback_bytes, elapsed) = (read_loopback_bytes()? - start_bytes, clock.now());
    let snapshot = Snapshot::take(cluster).await;
    let peer_count = snapshot.list_statuses().count() as f64;
    let slot_count = snapshot.sum_field(|status| status.range_count) as f64 / peer_count;
    let known_peer_count = snapshot.sum_field(|status| status.known_peer_count) as f64 / peer_count;
    meter.add_snapshot(snapshot);
    let peer_seconds = peer_count * elapsed.as_secs_f64();
    Ok(IdleCost {
        slot_count,
        known_peer_count,
        frame_bytes_per_second: meter.work.peer_sent_bytes as f64 / peer_seconds,
        loopback_bytes_per_second: loopback_bytes as f64 / peer_seconds,
        cpu_percent: meter.work.cpu_ms as f64 / 10.0 / peer_seconds,
    })
}

fn read_loopback_bytes() -> Result<u64> {
    let devices = std::fs::read_to_string("/proc/net/dev").context("cannot read /proc/net/dev")?;
    let counters = devices.lines().find_map(|line| line.trim_start().strip_prefix("lo:"));
    let byte_count = counters.and_then(|counters| counters.split_whitespace().next()?.parse().ok());
    byte_count.context("/proc/net/dev has no byte count for lo")
}

async fn locate_random_keys(
    cluster: Arc<Cluster>,
    readings: &Readings,
    duration: Duration,
) -> Percentiles {
    let choose_key = |_| {
        let reading = readings.schedule.choose(&mut rand::rng()).expect("a reading was written");
        readings.generate_key(*reading)
    };
    let locate_count = duration.div_duration_f64(LOCATE_INTERVAL) as usize;
    let keys: Vec<String> = (0..locate_count).map(choose_key).collect();
    let clock = Clock::start();
    let locate_key = move |scheduled_at: Duration, key: String| {
        let cluster = cluster.clone();
        async move {
            let peer = cluster.choose_peer(None);
            let is_located = complete_request(peer.client.locate(&key)).await.is_ok();
            // A request to a peer that the churn killed meanwhile says nothing about routing.
            (is_located || !cluster.is_dead(&peer.entry.peer_id))
                .then(|| is_located.then(|| clock.now() - scheduled_at))
        }
    };
    let outcomes =
        run_paced_loop(clock, LOCATE_CONCURRENCY, LOCATE_INTERVAL, keys.into_iter(), locate_key);
    outcomes.await.into_iter().flatten().collect::<Latencies>().compute_percentiles()
}

impl Report for RoutingReport {
    fn check_validity(&self, verdict: &mut Verdict) {
        verdict.require_zero(self.locates.failure_count, "locates failed");
        verdict.require_empty(&self.churn.errors, "steps of the churn script failed");
    }
}

impl fmt::Display for RoutingReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let IdleCost { slot_count, known_peer_count, cpu_percent, .. } = self.idle;
        writeln!(output, "{}", self.settling)?;
        writeln!(
            output,
            "idle, per peer: {slot_count:.0} slots, {known_peer_count:.0} known peers, \
             {:.0} B/s of frames, {:.0} B/s on lo, {cpu_percent:.3}% of a core",
            self.idle.frame_bytes_per_second, self.idle.loopback_bytes_per_second
        )?;
        writeln!(output, "{} kills; {}\n", self.churn.kill_count, self.hops)?;
        write_percentile_table(output, &[("locates", &self.locates)])
    }
}
