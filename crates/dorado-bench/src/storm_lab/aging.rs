//! Mixes the holders of a cluster by replacing its peers, as steady churn would over hours.
//!
//! A round takes at most 2 holders of any range, and starts only after the previous round's slots
//! were replaced, so every range keeps its quorums.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::{rngs::StdRng, seq::SliceRandom};

use super::range_map::{RangeMap, index_clients};
use crate::{
    checker::FRAGMENT_COUNT,
    clock::{Clock, parse_duration},
    cluster::{
        Cluster,
        monitor::{Health, Snapshot},
        process::delete_peer_data,
    },
    faults::injector::ProcessControl,
    log_progress,
};

/// The longest wait for the slots of one round to be replaced.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The holders of one range that a round of aging replaces. Slots may move after the range map was
/// read, so this leaves a margin.
const MAX_REPLACED_HOLDER_COUNT: usize = 2;

/// The amount of aging.
#[derive(Clone, Debug, clap::Args)]
pub struct AgingOptions {
    /// Peers that are replaced by fresh ones, as a multiple of --peers
    #[arg(long, default_value_t = 1.0)]
    turnover: f64,
    /// Time after which no further round of replacements starts
    #[arg(long, default_value = "5m", value_parser = parse_duration)]
    aging_timeout: Duration,
}

/// Replaces peers by fresh ones in rounds that lose no data, and returns their number.
pub async fn age_cluster(
    options: &AgingOptions,
    cluster: &Arc<Cluster>,
    map: &mut RangeMap,
    random: &mut StdRng,
) -> Result<usize> {
    let clock = Clock::start();
    let peer_count = cluster.list_live_peers().len();
    let target_count = (options.turnover * peer_count as f64) as usize;
    let mut queue: Vec<usize> = (0..peer_count).collect();
    queue.shuffle(random);
    let mut replaced_count = 0;
    loop {
        let snapshot = wait_until_repaired(cluster, map).await?;
        let placement = map.measure_placement(&snapshot);
        log_progress(format_args!("{replaced_count} peers replaced: {placement}"));
        if replaced_count >= target_count || clock.now() >= options.aging_timeout {
            return Ok(replaced_count);
        }
        let peers = cluster.list_live_peers();
        let candidates = queue.iter().map(|&index| (index, peers[index].entry.peer_id.as_str()));
        let selected_indexes = select_peers_to_replace(map, candidates);
        // The peers that have run longest are the first candidates of the next round.
        queue.sort_by_key(|index| selected_indexes.contains(index));
        let replace_peer = async |&index: &usize| {
            let entry = cluster.kill_peer(index).await?;
            delete_peer_data(&entry).await?;
            cluster.restart_peer(&entry).await
        };
        try_join_all(selected_indexes.iter().map(replace_peer)).await?;
        replaced_count += selected_indexes.len();
    }
}

/// Returns true if every peer answers and few ranges are degraded. Rebalancing never pauses.
pub fn is_quiet(health: &Health) -> bool {
    health.unresponsive_peer_count == 0
        && health.degraded_slot_count <= health.range_count * FRAGMENT_COUNT as u64 / 50
}

/// Waits until every slot names a live peer and few ranges are degraded, and refreshes `map`.
async fn wait_until_repaired(cluster: &Arc<Cluster>, map: &mut RangeMap) -> Result<Snapshot> {
    let clock = Clock::start();
    loop {
        let failure_count;
        (*map, failure_count) = map.refresh(cluster, Duration::ZERO).await;
        let snapshot = Snapshot::take(cluster).await;
        let health = snapshot.summarize_health();
        let clients = index_clients(cluster);
        let dead_count = map.0.values().flatten().filter(|id| !clients.contains_key(*id)).count();
        if failure_count == 0 && dead_count == 0 && is_quiet(&health) {
            return Ok(snapshot);
        }
        ensure!(
            clock.now() < REPAIR_TIMEOUT,
            "after {REPAIR_TIMEOUT:?}, {dead_count} slots name dead peers and {failure_count} ranges \
             cannot be located: {health}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the indexes of as many `candidates`, in order, as leave every range enough holders.
fn select_peers_to_replace<'a>(
    map: &RangeMap,
    candidates: impl Iterator<Item = (usize, &'a str)>,
) -> Vec<usize> {
    let mut ranges_by_peer: HashMap<&str, Vec<usize>> = HashMap::new();
    for (range_index, holders) in map.0.values().enumerate() {
        holders.iter().for_each(|id| ranges_by_peer.entry(id).or_default().push(range_index));
    }
    let mut replaced_counts = vec![0; map.0.len()];
    let mut selected_indexes = Vec::new();
    for (index, peer_id) in candidates {
        let ranges = ranges_by_peer.get(peer_id).map_or(&[][..], Vec::as_slice);
        if !ranges.is_empty()
            && ranges.iter().all(|&r| replaced_counts[r] < MAX_REPLACED_HOLDER_COUNT)
        {
            ranges.iter().for_each(|&range_index| replaced_counts[range_index] += 1);
            selected_indexes.push(index);
        }
    }
    selected_indexes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_of_aging_takes_at_most_2_holders_of_a_range() {
        let peer_ids: Vec<String> = (0..24).map(|index| index.to_string()).collect();
        let ranges =
            [(String::new(), peer_ids[..14].to_vec()), ("m".into(), peer_ids[10..].to_vec())];
        let candidates = peer_ids.iter().map(String::as_str).enumerate();
        assert_eq!(select_peers_to_replace(&RangeMap(ranges.into()), candidates), [0, 1, 14, 15]);
    }
}
