//! The state of the whole cluster, summed from every live peer's status.
//!
//! Counters start at 0 with a process, so they are differenced per process. A killed process
//! contributes up to its last snapshot.

use std::{collections::HashMap, fmt, sync::Arc, time::Duration};

use dorado_client::Status;
use futures::{StreamExt, stream};
use serde::Serialize;

use super::{
    Cluster, Peer,
    process::{ProcessUsage, read_process_usage},
};
use crate::{checker::FRAGMENT_COUNT, clock::Clock, log_progress};

const STATUS_CONCURRENCY: usize = 128;
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const SETTLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long a cluster must stay idle. It exceeds the peers' default failure timeout of 3 s.
const SETTLE_PERIOD: Duration = Duration::from_secs(5);
/// The same if it has spares, to which holders send their changes after up to 7.5 s.
const SPARE_SETTLE_PERIOD: Duration = Duration::from_secs(9);

/// One answer of one process.
struct PeerSnapshot {
    /// The index and the pid.
    process: (usize, u32),
    status: Status,
    usage: ProcessUsage,
}

/// The status of every live peer at about one time.
pub struct Snapshot {
    peers: Vec<PeerSnapshot>,
    /// The indexes of the live peers that did not answer.
    pub unresponsive_peers: Vec<usize>,
}

impl Snapshot {
    /// Asks every live peer of `cluster` for its status.
    pub async fn take(cluster: &Cluster) -> Snapshot {
        let is_local = cluster.is_local();
        let query_peer = |peer: Arc<Peer>| async move {
            let process @ (index, pid) = (peer.entry.index, peer.entry.pid);
            let answer = tokio::time::timeout(STATUS_TIMEOUT, peer.client.get_status()).await;
            let Ok(Ok(status)) = answer else { return Err(index) };
            let usage = if is_local { read_process_usage(pid) } else { Some(Default::default()) };
            Ok(PeerSnapshot { process, status, usage: usage.ok_or(index)? })
        };
        let mut snapshot = Snapshot { peers: Vec::new(), unresponsive_peers: Vec::new() };
        let mut answers = stream::iter(cluster.list_live_peers())
            .map(query_peer)
            .buffer_unordered(STATUS_CONCURRENCY);
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(peer) => snapshot.peers.push(peer),
                Err(index) => snapshot.unresponsive_peers.push(index),
            }
        }
        snapshot
    }

    /// Returns the sum of one status field over the peers.
    pub fn sum_field(&self, get_field: impl Fn(&Status) -> u64) -> u64 {
        self.peers.iter().map(|peer| get_field(&peer.status)).sum()
    }

    /// Returns the status of each peer that answered.
    pub fn list_statuses(&self) -> impl Iterator<Item = &Status> {
        self.peers.iter().map(|peer| &peer.status)
    }

    /// Returns the same with the index of each peer.
    pub fn list_indexed_statuses(&self) -> impl Iterator<Item = (usize, &Status)> {
        self.peers.iter().map(|peer| (peer.process.0, &peer.status))
    }

    /// Returns the resident memory of each peer.
    pub fn list_rss_bytes(&self) -> impl Iterator<Item = u64> {
        self.peers.iter().map(|peer| peer.usage.rss_bytes)
    }

    /// Returns the open connections by their kind of path.
    pub fn count_paths(&self) -> Paths {
        Paths {
            total_count: self.sum_field(|s| s.open_connection_count) / 2,
            punched_count: self.sum_field(|s| s.punched_connection_count) / 2,
            relayed_count: self.sum_field(|s| s.relayed_connection_count) / 2,
        }
    }

    /// Returns the totals that describe the cluster's health.
    pub fn summarize_health(&self) -> Health {
        Health {
            peer_count: self.peers.len(),
            unresponsive_peer_count: self.unresponsive_peers.len(),
            range_count: self.sum_field(|s| s.range_count).div_ceil(FRAGMENT_COUNT as u64),
            degraded_slot_count: self.sum_field(|s| s.degraded_range_count),
            missing_fragment_count: self.sum_field(|s| s.missing_fragment_count),
        }
    }
}

/// The open connections between the peers.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Paths {
    /// All of them.
    pub total_count: u64,
    /// Those with a direct path through two NATs.
    pub punched_count: u64,
    /// Those that pass through a relay.
    pub relayed_count: u64,
}

impl fmt::Display for Paths {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Paths { total_count, punched_count, relayed_count } = *self;
        let direct_count = total_count.saturating_sub(relayed_count);
        write!(
            output,
            "{total_count} connections, {:.1}% direct: {} dialled, {punched_count} punched, \
             {relayed_count} relayed",
            100.0 * direct_count as f64 / total_count as f64,
            direct_count.saturating_sub(punched_count)
        )
    }
}

/// The size and the repair backlog of the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Health {
    /// The live peers that answered.
    pub peer_count: usize,
    /// The live peers that did not.
    pub unresponsive_peer_count: usize,
    /// The slots that the peers hold, divided by 14.
    pub range_count: u64,
    /// The slots whose holders consider their range degraded.
    pub degraded_slot_count: u64,
    /// The repair backlog: fragments that their holders lack.
    pub missing_fragment_count: u64,
}

impl Health {
    /// Returns true if every live peer answers and has nothing to repair.
    pub fn is_repaired(&self) -> bool {
        self.unresponsive_peer_count == 0
            && self.degraded_slot_count == 0
            && self.missing_fragment_count == 0
    }
}

impl fmt::Display for Health {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "{} peers, {} unresponsive, {} ranges, {} degraded slots, {} missing fragments",
            self.peer_count,
            self.unresponsive_peer_count,
            self.range_count,
            self.degraded_slot_count,
            self.missing_fragment_count
        )
    }
}

/// The outcome of [`wait_until_settled`].
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Settling {
    /// False if the timeout passed first.
    pub has_settled: bool,
    /// The duration of the wait, the idle seconds included.
    pub duration_s: f64,
    /// The last state.
    pub health: Health,
}

impl fmt::Display for Settling {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.has_settled { "settled" } else { "NOT settled" };
        write!(output, "{verdict} after {:.1} s: {}", self.duration_s, self.health)
    }
}

/// Waits until nothing has been degraded, reconfigured or copied to a spare for some seconds, or until
/// `timeout` has passed.
pub async fn wait_until_settled(cluster: &Cluster, timeout: Duration) -> Settling {
    let clock = Clock::start();
    let (mut previous_state, mut idle_since) = (None, Duration::ZERO);
    loop {
        let snapshot = Snapshot::take(cluster).await;
        let health = snapshot.summarize_health();
        let spare_bytes = snapshot.sum_field(|status| status.spare_bytes);
        let reconfiguration_count = snapshot.sum_field(|status| status.reconfiguration_count);
        let state = Some((health, reconfiguration_count, spare_bytes));
        if !health.is_repaired() || state != previous_state {
            (previous_state, idle_since) = (state, clock.now());
        }
        let has_spares = snapshot.sum_field(|status| status.spare_count) > 0;
        let period = if has_spares { SPARE_SETTLE_PERIOD } else { SETTLE_PERIOD };
        let has_settled = clock.now() - idle_since >= period;
        if has_settled || clock.now() >= timeout {
            let settling = Settling { has_settled, duration_s: clock.now().as_secs_f64(), health };
            log_progress(settling);
            return settling;
        }
        tokio::time::sleep(SETTLE_POLL_INTERVAL).await;
    }
}

/// The work of all peers during a period.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Work {
    /// User and system time. 0 for an attached cluster.
    pub cpu_ms: u64,
    /// Bytes sent to other peers, in every class.
    pub peer_sent_bytes: u64,
    /// Those for clients' requests.
    pub foreground_sent_bytes: u64,
    /// Those for repair.
    pub repair_sent_bytes: u64,
    /// Those for rebalancing.
    pub rebalance_sent_bytes: u64,
    /// Descriptors that were decided.
    pub reconfiguration_count: u64,
    /// Descriptor lookups that used the network.
    pub lookup_count: u64,
    /// Disk syncs.
    pub disk_sync_count: u64,
}

/// Accumulates [`Work`] over a sequence of snapshots.
pub struct WorkMeter {
    previous: HashMap<(usize, u32), PeerSnapshot>,
    /// The work since the first snapshot.
    pub work: Work,
}

impl WorkMeter {
    /// Starts from `baseline`. A process that is not in it is counted from its start.
    pub fn new(baseline: Snapshot) -> WorkMeter {
        let previous = baseline.peers.into_iter().map(|peer| (peer.process, peer)).collect();
        WorkMeter { previous, work: Work::default() }
    }

    /// Adds the work up to `snapshot`.
    pub fn add_snapshot(&mut self, snapshot: Snapshot) {
        for peer in snapshot.peers {
            let previous = self.previous.get(&peer.process);
            let compute_increase = |get_counter: fn(&PeerSnapshot) -> u64| {
                get_counter(&peer).saturating_sub(previous.map_or(0, get_counter))
            };
            let work = &mut self.work;
            work.cpu_ms += compute_increase(|p| p.usage.cpu_ms);
            work.peer_sent_bytes += compute_increase(|p| p.status.peer_sent_bytes);
            work.foreground_sent_bytes += compute_increase(|p| p.status.foreground_sent_bytes);
            work.repair_sent_bytes += compute_increase(|p| p.status.repair_sent_bytes);
            work.rebalance_sent_bytes += compute_increase(|p| p.status.rebalance_sent_bytes);
            work.reconfiguration_count += compute_increase(|p| p.status.reconfiguration_count);
            work.lookup_count += compute_increase(|p| p.status.lookup_count);
            work.disk_sync_count += compute_increase(|p| p.status.disk_sync_count);
            self.previous.insert(peer.process, peer);
        }
    }
}
