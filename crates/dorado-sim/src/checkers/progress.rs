//! Liveness of maintenance: it ends under any steady client load, and then it stops sending.

use std::time::Duration;

use dorado_core::{
    Key,
    quorum::{PAXOS_QUORUM, SLOT_COUNT},
    repair_policy::Risk,
};
use dorado_net::TrafficClass;
use dorado_node::Write;
use dorado_storage::MemoryFileSystem;

use super::{check_recovery, recovery::Recovery};
use crate::{Cluster, CrashKind, LinkOptions, Slowness, Violation, ViolationKind};

/// The writes of a steady load in each failure timeout.
const WRITES_PER_TIMEOUT: u32 = 4;
const VALUE_BYTES: usize = 20;
/// A repair that each write of the load prolongs takes 120 failure timeouts for this many keys.
const REPAIRED_KEY_COUNT: usize = 480;
const REPAIR_TIMEOUT_COUNT: u32 = 60;
/// For this many of those keys, one more lacks two fragments.
const SHARED_KEY_INTERVAL: usize = 16;
/// The failure timeouts without traffic that count as idle. No job waits as long between retries.
const IDLE_TIMEOUT_COUNT: u32 = 8;
/// The failure timeouts by which a merge extends the wait for idleness.
const MERGE_TIMEOUT_COUNT: u32 = 20;
/// The failure timeouts for which slow peers get a load.
const SLOW_LOAD_TIMEOUT_COUNT: u32 = 30;

/// A kind of write that a client repeats.
#[derive(Clone, Copy, Debug)]
pub enum SteadyLoad {
    /// Puts each key in turn.
    Overwrites,
    /// Deletes each key in turn.
    Deletes,
    /// Puts new keys after the last one.
    Appends,
}

impl SteadyLoad {
    /// Every kind.
    pub const ALL: [SteadyLoad; 3] =
        [SteadyLoad::Overwrites, SteadyLoad::Deletes, SteadyLoad::Appends];

    /// Returns the output of `check`, during which a client applies this load to `keys`.
    pub async fn run_during<F: Future>(
        self,
        cluster: &Cluster,
        keys: &[Key],
        check: F,
    ) -> F::Output {
        let process = cluster.create_process();
        process.as_runtime().spawn(self.write_keys(cluster.clone(), keys.to_vec()));
        let output = check.await;
        process.kill();
        output
    }

    async fn write_keys(self, cluster: Cluster, keys: Vec<Key>) {
        let Some(last_key) = keys.last() else { return };
        for (number, key) in keys.iter().cycle().enumerate() {
            let value = Some(cluster.generate_value(VALUE_BYTES));
            let write = match self {
                SteadyLoad::Overwrites => Write { key: key.clone(), value },
                SteadyLoad::Deletes => Write { key: key.clone(), value: None },
                SteadyLoad::Appends => {
                    Write { key: format!("{last_key}/{number:04}").into(), value }
                }
            };
            let pause = cluster.sleep(cluster.get_options().failure_timeout / WRITES_PER_TIMEOUT);
            drop(
                futures::future::join(cluster.write(cluster.choose_running_peer(), write), pause)
                    .await,
            );
        }
    }
}

/// Makes one holder of a range lose its disk while another misses a few writes, so that they divide
/// the repair between them. Checks that it ends under `load`.
pub async fn check_repair_under_load(cluster: &Cluster, load: SteadyLoad) -> Result<(), Violation> {
    let timeout = cluster.get_options().failure_timeout * REPAIR_TIMEOUT_COUNT;
    let keys: Vec<Key> =
        (0..REPAIRED_KEY_COUNT).map(|number| format!("load/{number:04}").into()).collect();
    Recovery::new(cluster, timeout).write_keys(&keys, Some(VALUE_BYTES)).await?;
    let holders = cluster.list_holders(&keys[0]);
    let stopped_holders = cluster.fork_random().sample_items(holders, 2);
    cluster.replace_disk(stopped_holders[0], MemoryFileSystem::new());
    cluster.crash_peer(stopped_holders[1], CrashKind::Kill);
    // Overwrites would leave unreferenced fragments, whose collection starts a new epoch and a new repair.
    let shared_keys = keys.iter().step_by(SHARED_KEY_INTERVAL).map(|key| format!("{key}a").into());
    let put_key = |key| Write { key, value: Some(cluster.generate_value(VALUE_BYTES)) };
    let writes = shared_keys.map(put_key).collect();
    drop(cluster.write_batch(cluster.choose_running_peer(), writes).await);
    stopped_holders.into_iter().for_each(|peer| cluster.start_peer(peer));
    load.run_during(cluster, &keys, check_recovery(cluster, timeout)).await
}

/// Checks that a holder that leaves the network hands off everything within `timeout`.
pub async fn check_leave(cluster: &Cluster, timeout: Duration) -> Result<(), Violation> {
    let peers = cluster.list_running_peers();
    if peers.len() == SLOT_COUNT {
        cluster.add_peer(LinkOptions::default());
    }
    let nodes = peers.into_iter().filter_map(|peer| Some((peer, cluster.get_node(peer)?)));
    let (peer, node) = (nodes.max_by_key(|(_, node)| node.get_status().stored_bytes))
        .expect("the cluster has a running peer");
    let has_left = || {
        // A peer whose store is reopened forgets that it is leaving.
        if !node.get_status().is_leaving {
            node.set_leaving(true);
        }
        node.get_status().region_count == 0
    };
    if !cluster.wait_until(timeout, has_left).await {
        let detail = format!("leave: p{peer} still has {} regions", node.get_status().region_count);
        return Err(ViolationKind::NoRecovery.with_detail(detail));
    }
    cluster.shut_down_peer(peer).await;
    Ok(())
}

/// Stops 5 holders of a range, which can then replace them but cannot decode its values. Checks that
/// repair falls idle, and that it ends once they return. Each step has `timeout`.
pub async fn check_repair_without_sources(
    cluster: &Cluster,
    timeout: Duration,
) -> Result<(), Violation> {
    let key = Key::from("sources");
    Recovery::new(cluster, timeout)
        .write_keys(std::slice::from_ref(&key), Some(VALUE_BYTES))
        .await?;
    let holders = cluster.list_holders(&key);
    let stopped_holders = cluster.fork_random().sample_items(holders, SLOT_COUNT - PAXOS_QUORUM);
    stopped_holders.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
    check_idle_traffic(cluster, timeout).await?;
    stopped_holders.into_iter().for_each(|peer| cluster.start_peer(peer));
    check_recovery(cluster, timeout).await
}

/// Makes `peers` slow under a load. Checks that maintenance falls idle after that load, and that the cluster
/// then recovers. Disks stay slow until it is idle, whereas CPUs are slow only during the load. Each step
/// has `timeout`.
pub async fn check_slow_peers(
    cluster: &Cluster,
    peers: &[usize],
    slowness: Slowness,
    timeout: Duration,
) -> Result<(), Violation> {
    check_idle_traffic(cluster, timeout).await?;
    cluster.set_slowness(peers, slowness);
    let duration = cluster.get_options().failure_timeout * SLOW_LOAD_TIMEOUT_COUNT;
    SteadyLoad::Appends.run_during(cluster, &["slow".into()], cluster.sleep(duration)).await;
    cluster.set_slowness(peers, Slowness { poll_duration: Duration::ZERO, ..slowness });
    check_idle_traffic(cluster, timeout).await?;
    cluster.set_slowness(peers, Slowness::default());
    check_recovery(cluster, timeout).await
}

/// Checks that repair, handoff and garbage collection stop sending within `timeout`, whether or not
/// they have succeeded. No client or fault may be active.
///
/// Each merge takes a purge and many moves, and may enable the next one. So each extends the timeout a
/// little, but at most once for each range that exists at the start. A cycle of splits and merges fails.
pub async fn check_idle_traffic(cluster: &Cluster, timeout: Duration) -> Result<(), Violation> {
    let failure_timeout = cluster.get_options().failure_timeout;
    let first_deadline = cluster.get_time() + timeout;
    let range_count = cluster.list_ranges().len() as u64;
    let earlier_merge_count = cluster.count_merges();
    let mut sent_bytes = list_maintenance_bytes(cluster);
    let mut idle_count = 0;
    while idle_count < IDLE_TIMEOUT_COUNT {
        cluster.sleep(failure_timeout).await;
        let previous_bytes = std::mem::replace(&mut sent_bytes, list_maintenance_bytes(cluster));
        idle_count = if sent_bytes == previous_bytes { idle_count + 1 } else { 0 };
        let merge_count = (cluster.count_merges() - earlier_merge_count).min(range_count) as u32;
        let deadline = first_deadline + failure_timeout * MERGE_TIMEOUT_COUNT * merge_count;
        if idle_count == 0 && cluster.get_time() >= deadline {
            sent_bytes.retain(|peer_bytes| !previous_bytes.contains(peer_bytes));
            let detail = format!("peers and their bytes of repair and rebalancing: {sent_bytes:?}");
            return Err(ViolationKind::EndlessTraffic.with_detail(detail));
        }
    }
    Ok(())
}

/// Returns each running peer, with the bytes that it has sent for repair and for rebalancing.
fn list_maintenance_bytes(cluster: &Cluster) -> Vec<(usize, [u64; 2])> {
    let classes = [TrafficClass::Repair(Risk::Low), TrafficClass::Rebalance];
    let measure_peer = |peer| {
        let sent_bytes = cluster.get_node(peer)?.get_status().traffic.sent_bytes;
        Some((peer, classes.map(|class| sent_bytes[class.get_counter_index()])))
    };
    cluster.list_running_peers().into_iter().filter_map(measure_peer).collect()
}
