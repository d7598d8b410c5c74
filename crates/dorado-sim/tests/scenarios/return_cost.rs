//! The traffic of a holder that restarts, and of one that is rebuilt.

use dorado_net::TrafficClass;

use crate::fixture::*;

const KEY_COUNT: usize = 4000;
const VALUE_BYTES: usize = 250;
const SLOT_BYTES: u64 = (KEY_COUNT * VALUE_BYTES / 10) as u64;

/// Returns the bytes that the process of `peer` has sent and received, except for control messages.
fn count_data_bytes(cluster: &Cluster, peer: usize) -> u64 {
    let traffic = cluster.get_node(peer).unwrap().get_status().traffic;
    let count_bytes = |counts: &[u64]| {
        counts.iter().sum::<u64>() - counts[TrafficClass::Control.get_counter_index()]
    };
    count_bytes(&traffic.sent_bytes) + count_bytes(&traffic.received_bytes)
}

fn run_with_small_values(script: impl AsyncFnOnce(&Cluster) + Send + 'static) {
    let options = ClusterOptions { durability_check_share: 0.0, ..ClusterOptions::default() };
    run_script(options, async move |cluster| {
        cluster.start_network(14).await.unwrap();
        put_values(cluster, 0, KEY_COUNT, VALUE_BYTES).await;
        wait_until_stable(cluster).await;
        script(cluster).await;
    });
}

#[test]
fn sync_after_a_restart_transfers_no_entry_that_the_holder_has() {
    run_with_small_values(async |cluster| {
        restart_peers(cluster, &[5]);
        wait_until_stable(cluster).await;
        let byte_count = count_data_bytes(cluster, 5);
        // The entries alone have more bytes than the slot's fragments.
        assert!((1..SLOT_BYTES / 10).contains(&byte_count), "{byte_count} bytes");
    });
}

#[test]
fn rebuild_of_small_values_transfers_little_more_than_ten_fragments_of_each() {
    run_with_small_values(async |cluster| {
        cluster.replace_disk(5, dorado_storage::MemoryFileSystem::new());
        cluster.start_peer(5);
        wait_until_stable(cluster).await;
        assert_eq!(cluster.get_node(5).unwrap().get_status().stored_bytes, SLOT_BYTES);
        // Sync adds the entries once.
        let byte_count = count_data_bytes(cluster, 5);
        assert!(byte_count < 13 * SLOT_BYTES, "{byte_count} bytes");
    });
}
