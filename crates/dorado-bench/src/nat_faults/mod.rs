//! Checks that peers behind routers stay full holders through the faults of a home network.
//!
//! There are exactly 14 peers, so each is a holder of every key and none can be replaced. After each
//! fault, every peer must get an answer from every other.

mod limits;

use std::{fmt, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rustix::process::Signal;
use serde::Serialize;

use self::limits::LimitUse;
use crate::{
    Report,
    checker::FRAGMENT_COUNT,
    clock::{Clock, parse_duration, retry_until_timeout},
    cluster::{
        Cluster, ClusterOptions, Peer,
        monitor::{Paths, Snapshot},
        process::send_signal,
        testbed::Router,
    },
    log_progress,
};

const ROUTERS: [Router; 5] =
    [Router::None, Router::Cone, Router::Symmetric, Router::Mapping, Router::Cone];
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);

/// The flags of `nat-faults`.
#[derive(Clone, Debug, clap::Args)]
pub struct NatFaultsOptions {
    /// How long peers sleep
    #[arg(long, default_value = "45s", value_parser = parse_duration)]
    sleep: Duration,
    /// Do not measure the traffic under load against the limits
    #[arg(long)]
    skip_limits: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl NatFaultsOptions {
    /// Returns the options of the cluster, which has a fixed size, routers and limits.
    pub fn build_cluster_options(&self) -> ClusterOptions {
        let mut options = self.cluster.clone();
        options.peers = FRAGMENT_COUNT as u32;
        options.testbed.routers = ROUTERS.into();
        options.node_flags.extend(limits::format_flags());
        options
    }
}

/// The recovery from each fault, and the use of the limits.
#[derive(Default, Serialize)]
pub struct NatFaultsReport {
    /// Each fault, and the seconds from its end until every peer answered every other.
    recoveries: Vec<(&'static str, f64)>,
    paths: Paths,
    limit_uses: Vec<LimitUse>,
}

impl Report for NatFaultsReport {
    fn list_failures(&self) -> Vec<String> {
        let excessive = self.limit_uses.iter().filter(|limit_use| limit_use.is_excessive());
        excessive.map(ToString::to_string).collect()
    }
}

impl fmt::Display for NatFaultsReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(output, "paths: {}", self.paths)?;
        for (fault, seconds) in &self.recoveries {
            writeln!(output, "{fault}: all peers answer each other after {seconds:.1} s")?;
        }
        self.limit_uses.iter().try_for_each(|limit_use| writeln!(output, "{limit_use}"))
    }
}

/// Returns when every live peer stores a new value, and gets an answer from every live holder.
async fn wait_for_recovery(cluster: &Cluster, fault: &'static str) -> Result<(&'static str, f64)> {
    let (clock, peers) = (Clock::start(), cluster.list_live_peers());
    let check_peer = async |peer: &Peer| {
        let key = format!("{fault}/{}", peer.entry.index);
        peer.client.put(&key, key.clone()).await?;
        let holders = peer.client.locate(&key).await?.holders;
        let answer_count = holders.iter().filter(|holder| holder.has_fragment.is_some()).count();
        ensure!(answer_count == peers.len(), "{answer_count} of {} peers answer", peers.len());
        let stored = peers[0].client.get(&key).await?;
        ensure!(stored.is_some_and(|stored| stored.value == key), "wrong value for {key:?}");
        Ok(())
    };
    try_join_all(peers.iter().map(async |peer| {
        let result = retry_until_timeout(RECOVERY_TIMEOUT, || check_peer(peer)).await;
        result.with_context(|| format!("peer {} has not recovered: {fault}", peer.entry.index))
    }))
    .await?;
    log_progress(format_args!("recovered after {:.1?}: {fault}", clock.now()));
    Ok((fault, clock.now().as_secs_f64()))
}

/// Returns the paths once every peer has found its reachability, and cone NATs are punched.
async fn wait_for_paths(cluster: &Cluster) -> Result<Paths> {
    let check_paths = || async {
        let peers = cluster.list_live_peers();
        let get_router = |peer: &Peer| Ok(cluster.get_testbed()?.get_home(peer.entry.index).router);
        let routers: Vec<Router> =
            peers.iter().map(|peer| get_router(peer)).collect::<Result<_>>()?;
        let cone_count = routers.iter().filter(|router| **router == Router::Cone).count() as u64;
        for (peer, router) in peers.iter().zip(routers) {
            // This dials every other peer.
            peer.client.locate("any key").await?;
            let status = peer.client.get_status().await?;
            let expected = match router {
                Router::None => ("direct", 0),
                Router::Mapping => ("mapped", status.punched_connection_count),
                Router::Cone => ("relayed", cone_count - 1),
                Router::Symmetric => ("relayed", status.punched_connection_count),
            };
            let actual = (status.reachability.as_str(), status.punched_connection_count);
            ensure!(
                actual.0 == expected.0 && actual.1 >= expected.1,
                "peer {} has reachability and punched connections {actual:?}, expected {expected:?}",
                peer.entry.index
            );
        }
        Ok(Snapshot::take(cluster).await.count_paths())
    };
    retry_until_timeout(RECOVERY_TIMEOUT, check_paths).await
}

/// Starts `cluster`, and applies each fault to one peer behind each kind of router.
pub async fn run_nat_faults(
    options: &NatFaultsOptions,
    cluster: Arc<Cluster>,
) -> Result<NatFaultsReport> {
    cluster.start().await?;
    let testbed = cluster.get_testbed()?;
    let mut report = NatFaultsReport::default();
    report.recoveries.push(wait_for_recovery(&cluster, "start").await?);
    report.paths = wait_for_paths(&cluster).await?;
    if !options.skip_limits {
        report.limit_uses = limits::measure_limit_uses(&cluster).await?;
    }
    let victims = &cluster.list_live_peers()[ROUTERS.len()..][..4];
    let homes: Vec<_> = victims.iter().map(|peer| testbed.get_home(peer.entry.index)).collect();

    homes.iter().try_for_each(|home| home.set_public_address(3))?;
    report.recoveries.push(wait_for_recovery(&cluster, "changed address").await?);
    wait_for_paths(&cluster).await?;

    victims.iter().try_for_each(|peer| send_signal(&peer.entry, Signal::STOP))?;
    homes.iter().try_for_each(|home| home.disconnect())?;
    tokio::time::sleep(options.sleep).await;
    homes.iter().try_for_each(|home| home.set_public_address(3))?;
    victims.iter().try_for_each(|peer| send_signal(&peer.entry, Signal::CONT))?;
    report.recoveries.push(wait_for_recovery(&cluster, "sleep").await?);

    let killed = victims.iter().map(|peer| cluster.kill_peer(peer.entry.index));
    let killed: Vec<_> = killed.collect::<Result<_>>()?;
    homes.iter().try_for_each(|home| home.disconnect())?;
    let connect_homes = async {
        try_join_all(victims.iter().map(|peer| {
            retry_until_timeout(RECOVERY_TIMEOUT, || async {
                let status = peer.client.get_status().await?;
                let is_retrying = status.reachability == "unknown" && status.dial_count > 8;
                ensure!(is_retrying, "peer {} does not wait for its network", peer.entry.index);
                Ok(())
            })
        }))
        .await?;
        homes.iter().try_for_each(|home| home.set_public_address(4))?;
        anyhow::Ok(Clock::start())
    };
    let restarts = try_join_all(killed.iter().map(|entry| cluster.restart_peer(entry)));
    let (clock, _) = tokio::try_join!(connect_homes, restarts)?;
    let (fault, _) = wait_for_recovery(&cluster, "start before the network").await?;
    report.recoveries.push((fault, clock.now().as_secs_f64()));

    let peers = cluster.list_live_peers();
    let statuses = try_join_all(peers.iter().map(|peer| peer.client.get_status())).await?;
    let relays = peers.iter().zip(statuses).filter(|(_, status)| status.relay_client_count > 0);
    let relay = relays.max_by_key(|(_, status)| status.relay_client_count);
    cluster.kill_peer(relay.context("no peer is a relay")?.0.entry.index)?;
    report.recoveries.push(wait_for_recovery(&cluster, "killed relay").await?);
    Ok(report)
}
