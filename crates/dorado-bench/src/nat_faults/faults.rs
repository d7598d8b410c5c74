//! The faults of a home network. Each returns the clock by which its recovery is timed.

use std::{net::SocketAddr, ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rustix::process::Signal;

use super::{RECOVERY_TIMEOUT, check_answers};
use crate::{
    clock::{Clock, retry_until_timeout},
    cluster::{
        Cluster, Peer,
        process::send_signal,
        testbed::{Home, Router},
    },
    faults::injector::ProcessControl,
};

/// One peer behind each kind of router. A fault applies to all of them at once.
pub struct AffectedPeers<'a> {
    cluster: &'a Cluster,
    indexes: Range<usize>,
    homes: Vec<Arc<Home>>,
}

impl<'a> AffectedPeers<'a> {
    pub fn select(cluster: &'a Cluster, indexes: Range<usize>) -> Result<AffectedPeers<'a>> {
        let testbed = cluster.get_testbed()?;
        let homes = indexes.clone().map(|index| testbed.get_home(index)).collect();
        Ok(AffectedPeers { cluster, indexes, homes })
    }

    fn list_peers(&self) -> Vec<Arc<Peer>> {
        let peers = self.cluster.list_live_peers().into_iter();
        peers.filter(|peer| self.indexes.contains(&peer.entry.index)).collect()
    }

    pub fn change_addresses(&self) -> Result<Clock> {
        self.homes.iter().try_for_each(|home| home.change_public_address())?;
        Ok(Clock::start())
    }

    pub async fn pause_peers(&self, duration: Duration) -> Result<Clock> {
        let peers = self.list_peers();
        peers.iter().try_for_each(|peer| send_signal(&peer.entry, Signal::STOP))?;
        self.homes.iter().try_for_each(|home| home.disconnect())?;
        tokio::time::sleep(duration).await;
        self.homes.iter().try_for_each(|home| home.reconnect())?;
        peers.iter().try_for_each(|peer| send_signal(&peer.entry, Signal::CONT))?;
        Ok(Clock::start())
    }

    /// Restarts the peers without a network, and gives them new addresses once they are retrying.
    pub async fn start_offline(&self) -> Result<Clock> {
        let peers = self.list_peers();
        let killed = peers.iter().map(|peer| self.cluster.kill_peer(peer.entry.index));
        let killed = try_join_all(killed).await?;
        self.homes.iter().try_for_each(|home| home.disconnect())?;
        let connect_homes = async {
            try_join_all(peers.iter().map(|peer| {
                retry_until_timeout(RECOVERY_TIMEOUT, || async {
                    let status = peer.client.get_status().await?;
                    let is_retrying = status.reachability == "unknown" && status.dial_count > 8;
                    ensure!(is_retrying, "peer {} does not wait for its network", peer.entry.index);
                    Ok(())
                })
            }))
            .await?;
            self.change_addresses()
        };
        let restarts = try_join_all(killed.iter().map(|entry| self.cluster.restart_peer(entry)));
        Ok(tokio::try_join!(connect_homes, restarts)?.0)
    }
}

/// Stops the public peers and restarts every router, with its machine if `includes_machines`. The
/// public peers return only after the others have recovered through their mapped ports.
pub async fn cut_power(cluster: &Cluster, includes_machines: bool) -> Result<Clock> {
    let testbed = cluster.get_testbed()?;
    let (mut public_peers, mut home_peers, mut homes) = (Vec::new(), Vec::new(), Vec::new());
    for index in cluster.list_live_peers().iter().map(|peer| peer.entry.index) {
        let home = testbed.get_home(index);
        if home.kind.router == Router::None {
            public_peers.push(cluster.kill_peer(index).await?);
            continue;
        }
        // A cluster keeps one live peer. The first home has no mapping.
        if includes_machines && !homes.is_empty() {
            home_peers.push(cluster.kill_peer(index).await?);
        }
        homes.push(home);
    }
    homes.iter().try_for_each(|home| home.disconnect())?;
    for peer in cluster.list_live_peers() {
        let check_peer = || async {
            let peer_count = peer.client.get_status().await?.known_peer_count;
            ensure!(peer_count == 1, "peer {} has not noticed the outage", peer.entry.index);
            Ok(())
        };
        retry_until_timeout(RECOVERY_TIMEOUT, check_peer).await?;
    }
    homes.iter().try_for_each(|home| home.remove_mappings())?;
    homes.iter().try_for_each(|home| home.reconnect())?;
    let clock = Clock::start();
    try_join_all(home_peers.iter().map(|entry| cluster.restart_peer(entry))).await?;
    // They are too few to acknowledge a write.
    let peers = cluster.list_live_peers();
    for peer in &peers {
        let check_peer = || check_answers(peer, "start/0", peers.len());
        let result = retry_until_timeout(2 * RECOVERY_TIMEOUT, check_peer).await;
        result.with_context(|| format!("peer {} needs a public peer", peer.entry.index))?;
    }
    try_join_all(public_peers.iter().map(|entry| cluster.restart_peer(entry))).await?;
    Ok(clock)
}

/// Restarts a mapped peer and its router, and fails unless the peer has its public port again.
pub async fn check_mapped_port(cluster: &Cluster) -> Result<Clock> {
    let (testbed, peers) = (cluster.get_testbed()?, cluster.list_live_peers());
    let get_home = |peer: &Peer| testbed.get_home(peer.entry.index);
    let peer = peers.iter().find(|peer| get_home(peer).kind.router == Router::Mapping);
    let peer = peer.context("no router maps ports")?;
    let get_mapped_address = || async {
        let status = peer.client.get_status().await?;
        ensure!(status.reachability == "mapped", "peer {} has no mapping", peer.entry.index);
        Ok(status.advertised_address)
    };
    let expected = retry_until_timeout(RECOVERY_TIMEOUT, get_mapped_address).await?;
    let entry = cluster.kill_peer(peer.entry.index).await?;
    get_home(peer).remove_mappings()?;
    get_home(peer).change_default_port();
    let clock = Clock::start();
    cluster.restart_peer(&entry).await?;
    let actual = retry_until_timeout(RECOVERY_TIMEOUT, get_mapped_address).await?;
    ensure!(actual == expected, "the mapped address has changed from {expected:?} to {actual:?}");
    Ok(clock)
}

/// Returns the index and the address of the relay with the most clients.
async fn find_busiest_relay(cluster: &Cluster) -> Result<(usize, Option<SocketAddr>)> {
    let peers = cluster.list_live_peers();
    let statuses = try_join_all(peers.iter().map(|peer| peer.client.get_status())).await?;
    let relays = peers.iter().zip(statuses).filter(|(_, status)| status.relay_client_count > 0);
    let relay = relays.max_by_key(|(_, status)| status.relay_client_count);
    let (peer, status) = relay.context("no peer is a relay")?;
    Ok((peer.entry.index, status.advertised_address))
}

pub async fn kill_relay(cluster: &Cluster) -> Result<Clock> {
    cluster.kill_peer(find_busiest_relay(cluster).await?.0).await?;
    Ok(Clock::start())
}

/// Disconnects a relay until its clients have others. The clock starts at the disconnection.
pub async fn cut_off_relay(cluster: &Cluster) -> Result<Clock> {
    let (index, address) = find_busiest_relay(cluster).await?;
    let (home, clock) = (cluster.get_testbed()?.get_home(index), Clock::start());
    home.disconnect()?;
    let check_addresses = || async {
        for peer in cluster.list_live_peers().iter().filter(|peer| peer.entry.index != index) {
            let has_moved = peer.client.get_status().await?.advertised_address != address;
            ensure!(has_moved, "peer {} has not left its silent relay", peer.entry.index);
        }
        Ok(())
    };
    retry_until_timeout(RECOVERY_TIMEOUT, check_addresses).await?;
    home.reconnect()?;
    Ok(clock)
}
