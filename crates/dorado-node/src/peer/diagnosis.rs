//! The facts from which `dorado doctor` explains an unhealthy peer.

use std::{net::SocketAddr, time::Duration};

use dorado_net::{CallError, Destination, RootPublicKey, TrafficClass};
use dorado_storage::StoreUsage;
use futures::future::{join, join_all};

use super::Peer;
use crate::rpc::{Encoded, RpcError, messages::ReadClock};

/// Peers that one diagnosis calls, at most.
const PROBE_COUNT: usize = 5;

/// The state of one peer's store, and the result of calling a few other peers.
#[derive(Clone, Debug)]
pub struct Diagnosis {
    /// The address that other peers dial.
    pub address: SocketAddr,
    /// Calls to random live peers, or to join addresses if this peer knows no live peer. They are
    /// followed by the last earlier call that was refused because this peer is revoked.
    pub probes: Vec<PeerProbe>,
    /// The space of the store.
    pub usage: StoreUsage,
    /// True from a failure of the store until it has been reopened.
    pub has_store_failed: bool,
    /// The median of the plausible Unix times of this peer and its neighbours.
    pub median_unix_time_s: Option<u32>,
    /// The key that signs for this peer's network.
    pub root_public_key: RootPublicKey,
}

/// One call to another peer.
#[derive(Clone, Debug)]
pub struct PeerProbe {
    /// The address that was called.
    pub address: SocketAddr,
    /// The seconds by which this peer's wall clock is ahead of the other's, or why the call failed.
    pub clock_offset_s: Result<f64, CallError>,
}

impl Peer {
    pub async fn diagnose(&self, timeout: Duration) -> Diagnosis {
        let live_peers = self.ring.sample_peers(PROBE_COUNT).into_iter();
        let mut destinations: Vec<Destination> = live_peers.map(Into::into).collect();
        if destinations.is_empty() {
            let addresses = self.ring.sample_seed_addresses(PROBE_COUNT).into_iter();
            destinations.extend(addresses.map(|address| Destination { address, peer: None }));
        }
        let probes = destinations.into_iter().map(async |destination| {
            let offset =
                self.rpc.runtime.run_with_timeout(timeout, self.compare_clock(destination));
            let reason = format!("{}: no answer within {timeout:?}", destination.address);
            let clock_offset_s = offset.await.unwrap_or(Err(CallError::Unreachable(reason)));
            PeerProbe { address: destination.address, clock_offset_s }
        });
        let read_time = self.rpc.runtime.run_with_timeout(timeout, self.ring.read_median_time());
        let (mut probes, median_time) = join(join_all(probes), read_time).await;
        // Revoked peers do not learn of their revocation, so they still answer each other.
        let refusal = self.rpc.get_revocation_refusal();
        probes.extend(
            refusal.map(|(address, error)| PeerProbe { address, clock_offset_s: Err(error) }),
        );
        Diagnosis {
            address: self.ring.get_contact().address,
            probes,
            median_unix_time_s: median_time.flatten(),
            root_public_key: self.ring.config.root_public_key.clone(),
            usage: self.holder.regions.get_usage(),
            has_store_failed: self.has_store_failed(),
        }
    }

    /// Returns true if the store has failed, or its disk is unusable.
    pub(super) fn has_store_failed(&self) -> bool {
        self.holder.regions.has_failed() || self.holder.get_disk_fault().is_some()
    }

    async fn compare_clock(&self, destination: Destination) -> Result<f64, CallError> {
        let request = Encoded::for_peer(ReadClock);
        match self.rpc.call_destination(destination, &request, TrafficClass::Control, None).await {
            Ok(time) => Ok(self.rpc.runtime.get_unix_time().as_secs_f64() - time.as_secs_f64()),
            Err(RpcError::Transport(error)) => Err(error),
            Err(RpcError::Refused(refusal)) => Err(CallError::Refused(refusal.to_string())),
        }
    }
}
