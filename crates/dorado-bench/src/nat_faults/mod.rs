//! Checks that peers behind routers stay full holders through the faults of a home network.
//!
//! There are exactly 14 peers, so each is a holder of every key and none can be replaced. After each
//! fault, every peer must get an answer from every other.

mod faults;
mod limits;

use std::{fmt, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use futures::future::try_join_all;
use serde::Serialize;

use self::{faults::AffectedPeers, limits::LimitUse};
use crate::{
    checker::FRAGMENT_COUNT,
    clock::{Clock, parse_duration, retry_until_timeout},
    cluster::{
        Cluster, ClusterOptions, Peer,
        monitor::{Paths, Snapshot},
        testbed::Router,
    },
    log_progress,
    report::{Report, Verdict},
};

const ROUTERS: [Router; 5] =
    [Router::None, Router::Cone, Router::Symmetric, Router::Mapping, Router::Cone];
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Check {
    /// Measure the traffic under load against the limits
    Limits,
    /// Change the public addresses
    ChangedAddress,
    /// Pause the peers, while their routers forget their mappings
    Sleep,
    /// Restart the peers before their networks are up
    LateNetwork,
    /// Restart every router while the public peers are off
    RouterRestart,
    /// Restart every router and its machine while the public peers are off
    PowerCut,
    /// Restart a mapped peer and its router, which grants the earlier port only on request
    MappedPort,
    /// Cut off the relay with the most clients until they have others
    SilentRelay,
    /// Kill the relay with the most clients
    KilledRelay,
}

/// The flags of `nat-faults`.
#[derive(Clone, Debug, clap::Args)]
pub struct NatFaultsOptions {
    /// How long peers sleep
    #[arg(long, default_value = "45s", value_parser = parse_duration)]
    sleep: Duration,
    /// Run only these checks, after that of the paths
    #[arg(long, value_delimiter = ',', default_values = ["limits", "changed-address", "sleep", "late-network", "silent-relay", "killed-relay"])]
    checks: Vec<Check>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl NatFaultsOptions {
    /// Returns the options of the cluster, which has a fixed size, routers and limits.
    pub fn build_cluster_options(&self) -> ClusterOptions {
        let mut options = self.cluster.clone();
        options.peers = FRAGMENT_COUNT as u32;
        options.testbed.routers = ROUTERS.into();
        options.testbed.setting = None;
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
    fn check_validity(&self, verdict: &mut Verdict) {
        for limit_use in &self.limit_uses {
            verdict.require(!limit_use.is_excessive(), limit_use);
        }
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

/// Fails unless `peer` gets an answer from `expected_count` holders of `key`.
async fn check_answers(peer: &Peer, key: &str, expected_count: usize) -> Result<()> {
    let holders = peer.client.locate(key).await?.holders;
    let answer_count = holders.iter().filter(|holder| holder.has_fragment.is_some()).count();
    ensure!(answer_count == expected_count, "{answer_count} of {expected_count} peers answer");
    Ok(())
}

/// Returns when every live peer stores a new value, and gets an answer from every live holder.
async fn wait_for_recovery(
    cluster: &Cluster,
    fault: &'static str,
    clock: Clock,
) -> Result<(&'static str, f64)> {
    let peers = cluster.list_live_peers();
    let check_peer = async |peer: &Peer| {
        let key = format!("{fault}/{}", peer.entry.index);
        peer.client.put(&key, key.clone()).await?;
        check_answers(peer, &key, peers.len()).await?;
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
        let get_router =
            |peer: &Peer| Ok(cluster.get_testbed()?.get_home(peer.entry.index).kind.router);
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

/// Starts `cluster`, and runs the checks in turn.
pub async fn run_nat_faults(
    options: &NatFaultsOptions,
    cluster: Arc<Cluster>,
) -> Result<NatFaultsReport> {
    cluster.start().await?;
    let mut report = NatFaultsReport::default();
    report.recoveries.push(wait_for_recovery(&cluster, "start", Clock::start()).await?);
    report.paths = wait_for_paths(&cluster).await?;
    let affected_peers = &AffectedPeers::select(&cluster, ROUTERS.len()..ROUTERS.len() + 4)?;
    for check in &options.checks {
        let (fault, clock) = match check {
            Check::Limits => {
                report.limit_uses = limits::measure_limit_uses(&cluster).await?;
                continue;
            }
            Check::ChangedAddress => ("changed address", affected_peers.change_addresses()?),
            Check::Sleep => ("sleep", affected_peers.pause_peers(options.sleep).await?),
            Check::LateNetwork => {
                ("start before the network", affected_peers.start_offline().await?)
            }
            Check::RouterRestart => ("router restart", faults::cut_power(&cluster, false).await?),
            Check::PowerCut => ("power cut", faults::cut_power(&cluster, true).await?),
            Check::MappedPort => ("mapped port", faults::check_mapped_port(&cluster).await?),
            Check::SilentRelay => ("silent relay", faults::cut_off_relay(&cluster).await?),
            Check::KilledRelay => ("killed relay", faults::kill_relay(&cluster).await?),
        };
        report.recoveries.push(wait_for_recovery(&cluster, fault, clock).await?);
        wait_for_paths(&cluster).await?;
    }
    Ok(report)
}
