//! How soon the network's health shows killed peers, a full network and an unreadable range.

use std::{
    collections::HashSet,
    fmt,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use dorado_client::NetworkHealth;
use futures::future::{join_all, try_join_all};
use rand::seq::IndexedRandom;
use serde::Serialize;

use crate::{
    clock::retry_until_timeout,
    cluster::{Cluster, ClusterOptions},
    log_progress,
    report::{Report, Verdict},
};

const MAX_DETECTION_TIME: Duration = Duration::from_secs(60);
/// The time after which a measurement fails without a figure.
const DETECTION_TIMEOUT: Duration = Duration::from_secs(300);
/// The random peers that must each show an event.
const OBSERVER_COUNT: usize = 20;
/// The mean free space of a peer above which filling the network would take too long.
const MAX_FREE_BYTES_PER_PEER: u64 = 100_000_000;
const VALUE_BYTES: usize = 100_000;
const MIN_CONCURRENT_PUT_COUNT: usize = 32;
/// The consecutive rounds of puts without a success after which filling fails.
const MAX_FAILED_ROUND_COUNT: usize = 20;
/// The 8 remaining holders can neither answer a read nor replace the others.
const KILLED_HOLDER_COUNT: usize = 6;
const PROBE_KEY: &str = "8";

/// The flags of `health`.
#[derive(Clone, Debug, clap::Args)]
pub struct HealthOptions {
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

/// The seconds from each event until the last observer showed it.
#[derive(Serialize)]
pub struct HealthReport {
    killed_tenth_s: f64,
    full_network_s: f64,
    unreadable_range_s: f64,
}

impl HealthReport {
    fn list_events(&self) -> [(&'static str, f64); 3] {
        [
            ("a killed tenth of the peers", self.killed_tenth_s),
            ("a full network", self.full_network_s),
            ("an unreadable range", self.unreadable_range_s),
        ]
    }
}

impl fmt::Display for HealthReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.list_events().iter().try_for_each(|(event, seconds)| {
            writeln!(output, "{event} was shown after {seconds:.1} s")
        })
    }
}

impl Report for HealthReport {
    fn check_validity(&self, verdict: &mut Verdict) {
        for (event, seconds) in self.list_events() {
            let is_in_time = seconds <= MAX_DETECTION_TIME.as_secs_f64();
            verdict.require(is_in_time, format_args!("{event} took {seconds:.1} s"));
        }
    }
}

/// Returns the seconds until each of some random peers has returned a health that `shows_event`.
async fn measure_detection(
    cluster: &Cluster,
    event: &str,
    shows_event: impl Fn(&NetworkHealth) -> bool,
) -> Result<f64> {
    let (start, clients, shows_event) = (Instant::now(), cluster.list_clients(), &shows_event);
    let observations = clients.sample(&mut rand::rng(), OBSERVER_COUNT).map(|client| {
        retry_until_timeout(DETECTION_TIMEOUT, move || async move {
            let health = client.get_network_health().await?;
            ensure!(shows_event(&health), "{health:?}");
            Ok(())
        })
    });
    try_join_all(observations).await.with_context(|| format!("{event} is not shown"))?;
    let seconds = start.elapsed().as_secs_f64();
    log_progress(format_args!("{event}: shown after {seconds:.1} s"));
    Ok(seconds)
}

/// Returns the indexes of the live holders of [`PROBE_KEY`], and those of the other live peers.
async fn partition_holders(cluster: &Cluster) -> Result<(Vec<usize>, Vec<usize>)> {
    let location = cluster.choose_peer(None).client.locate(PROBE_KEY).await?;
    let ids: HashSet<_> = location.holders.into_iter().map(|holder| holder.peer_id).collect();
    let (mut holders, mut others) = (Vec::new(), Vec::new());
    for peer in cluster.list_live_peers() {
        let is_holder = ids.contains(&peer.entry.peer_id);
        if is_holder { &mut holders } else { &mut others }.push(peer.entry.index);
    }
    Ok((holders, others))
}

/// Writes random keys until most puts of one round are refused for lack of space.
async fn fill_network(cluster: &Cluster) -> Result<()> {
    let value = Bytes::from_iter(rand::random_iter().take(VALUE_BYTES));
    let (mut value_count, mut failed_round_count) = (0, 0);
    let put_count = MIN_CONCURRENT_PUT_COUNT.max(cluster.list_live_peers().len() / 4);
    loop {
        let puts = (0..put_count).map(async |_| {
            let key = format!("{:016x}", rand::random::<u64>());
            cluster.choose_peer(None).client.put(&key, value.clone()).await
        });
        let results = join_all(puts).await;
        let errors = Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err()));
        value_count += results.len() - errors.len();
        let refusals = errors.iter().filter(|error| error.to_string().contains("full"));
        if refusals.count() > put_count * 3 / 4 {
            log_progress(format_args!("the network refuses puts after {value_count} values"));
            return Ok(());
        }
        failed_round_count = if errors.len() == results.len() { failed_round_count + 1 } else { 0 };
        ensure!(failed_round_count < MAX_FAILED_ROUND_COUNT, "every put fails: {}", errors[0]);
    }
}

/// Starts `cluster`, and causes each event in turn.
pub async fn run_health(options: &HealthOptions, cluster: Arc<Cluster>) -> Result<HealthReport> {
    cluster.start().await?;
    let peer_count = u64::from(options.cluster.peers);
    let has_peers = |health: &NetworkHealth, count| {
        health.complete
            && health.live_peer_count == count
            && health.full_range_count + health.unreadable_range_count == 0
    };
    measure_detection(&cluster, "a healthy network", |health| has_peers(health, peer_count))
        .await?;
    let free_bytes = cluster.choose_peer(None).client.get_network_health().await?.free_bytes;
    ensure!(
        free_bytes <= peer_count * MAX_FREE_BYTES_PER_PEER,
        "{free_bytes} free bytes are too many to fill: append `-- --storage-limit 8MB`"
    );

    let (_, others) = partition_holders(&cluster).await?;
    let victims = Vec::from_iter(others.sample(&mut rand::rng(), peer_count as usize / 10));
    try_join_all(victims.iter().map(|&&index| cluster.kill_peer(index))).await?;
    let live_count = peer_count - victims.len() as u64;
    let shows_deaths = |health: &NetworkHealth| has_peers(health, live_count);
    let killed_tenth_s = measure_detection(&cluster, "a killed tenth", shows_deaths).await?;

    fill_network(&cluster).await?;
    let is_full = |health: &NetworkHealth| health.full_range_count > 0;
    let full_network_s = measure_detection(&cluster, "a full network", is_full).await?;

    let (holders, _) = partition_holders(&cluster).await?;
    let victims = holders.into_iter().take(KILLED_HOLDER_COUNT);
    try_join_all(victims.map(|index| cluster.kill_peer(index))).await?;
    // Only the first unreadable ranges are named, and these peers hold others too.
    let shows_range = |health: &NetworkHealth| {
        let intervals = &health.unreadable_intervals;
        health.unreadable_range_count > intervals.len() as u64
            || intervals.iter().any(|keys| {
                *keys.start <= *PROBE_KEY && keys.end.as_deref().is_none_or(|end| PROBE_KEY < end)
            })
    };
    let unreadable_range_s =
        measure_detection(&cluster, "an unreadable range", shows_range).await?;
    Ok(HealthReport { killed_tenth_s, full_network_s, unreadable_range_s })
}
