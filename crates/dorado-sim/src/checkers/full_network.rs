//! Liveness without space: a network that refuses writes still repairs, scans and deletes.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Descriptor, Key, PeerId,
    quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT},
};
use dorado_node::{RequestError, Write};

use super::{check_idle_traffic, check_recovery, recovery::Recovery};
use crate::{Cluster, CrashKind, Violation, ViolationKind};

/// The share of the peers whose loss a full network must repair.
const STORM_PERCENT: usize = 15;
const STATION_COUNT: usize = 8;
/// Consecutive batches without any acknowledged write, after which the network counts as full.
const REFUSED_BATCH_COUNT: usize = 2;
/// Bounds the fill of a network that never refuses.
const MAX_BATCH_COUNT: usize = 2000;

/// The writes that fill a network.
#[derive(Clone, Copy, Debug)]
pub struct Fill {
    /// The length of each value.
    pub value_bytes: usize,
    /// The writes in each batch.
    pub batch_size: usize,
}

impl Fill {
    /// Appends to several stations until all refuse. Returns the keys that were acknowledged.
    pub async fn write_until_refused(self, cluster: &Cluster) -> Result<Vec<Key>, Violation> {
        let mut acknowledged_keys = Vec::new();
        let mut refused_count = 0;
        for first_number in (0..MAX_BATCH_COUNT).map(|index| index * self.batch_size) {
            let keys: Vec<Key> = (first_number..first_number + self.batch_size)
                .map(|number| format!("full{}/{number:06}", number % STATION_COUNT).into())
                .collect();
            let put_key = |key: &Key| Write {
                key: key.clone(),
                value: Some(cluster.generate_value(self.value_bytes)),
            };
            let writes = keys.iter().map(put_key).collect();
            let results = cluster.write_batch(cluster.choose_running_peer(), writes).await;
            let (results, previous_count) = (results.unwrap_or_default(), acknowledged_keys.len());
            // Back-pressure does not show that the network is full.
            let is_backlogged = results.contains(&Err(RequestError::Backlogged));
            for (key, result) in keys.into_iter().zip(results) {
                acknowledged_keys.extend(result.is_ok().then_some(key));
            }
            let is_refused = acknowledged_keys.len() == previous_count && !is_backlogged;
            refused_count = if is_refused { refused_count + 1 } else { 0 };
            if refused_count == REFUSED_BATCH_COUNT {
                return Ok(acknowledged_keys);
            }
        }
        let detail = format!("fill: {} writes were not refused", acknowledged_keys.len());
        Err(ViolationKind::NoProgress.with_detail(detail))
    }
}

/// Fills a network whose peers have a storage limit, and destroys 15% of them. Checks that it then
/// serves complete scans, restores 14 fragments, falls idle, and frees its space through deletes.
/// Each step has `timeout`.
pub async fn check_full_network(
    cluster: &Cluster,
    fill: Fill,
    timeout: Duration,
) -> Result<(), Violation> {
    let keys = fill.write_until_refused(cluster).await?;
    cluster.add_to_counter("run.keys_in_full_networks", keys.len() as u64);
    Recovery::new(cluster, timeout).check_redundancy().await?;
    let peers = cluster.list_running_peers();
    let lost_count = (peers.len() * STORM_PERCENT / 100).min(peers.len() - SLOT_COUNT);
    let lost_peers = cluster.fork_random().sample_items(peers, lost_count);
    let recovery = Recovery::new(cluster, timeout);
    let mut unrepaired_ids = Vec::new();
    for peer in lost_peers {
        let id = cluster.get_contact(peer).id;
        // One more loss before a repair would destroy the values of such a range.
        let is_endangered = |range: &Arc<Descriptor>| {
            let is_holder = |id: &&PeerId| {
                range.find_slot(**id).is_some()
                    || range.earlier_holders.iter().any(|holder| holder.contact.id == **id)
            };
            is_holder(&&id)
                && unrepaired_ids.iter().filter(is_holder).count()
                    >= SLOT_COUNT - DATA_FRAGMENT_COUNT
        };
        if cluster.list_ranges().iter().any(is_endangered) {
            recovery.check_redundancy().await?;
            unrepaired_ids.clear();
        }
        unrepaired_ids.push(id);
        cluster.crash_peer(peer, CrashKind::PowerLoss);
        cluster.sleep(cluster.get_options().failure_timeout).await;
    }
    recovery.check_redundancy().await?;
    check_idle_traffic(cluster, timeout).await?;
    check_deletion_frees_space(cluster, &keys, fill, timeout).await
}

/// Deletes the `keys` of `fill`, and checks that half of them can be written again.
pub async fn check_deletion_frees_space(
    cluster: &Cluster,
    keys: &[Key],
    fill: Fill,
    timeout: Duration,
) -> Result<(), Violation> {
    Recovery::new(cluster, timeout).write_keys(keys, None).await?;
    let recovery = Recovery::new(cluster, timeout);
    for keys in keys[..keys.len() / 2].chunks(fill.batch_size) {
        recovery.write_keys(keys, Some(fill.value_bytes)).await?;
    }
    check_recovery(cluster, timeout).await
}
