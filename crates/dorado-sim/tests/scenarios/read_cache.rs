//! Scans through a peer that caches values.

use dorado_core::Direction;
use dorado_node::{Record, ScanRequest};

use crate::fixture::*;

/// Returns the records of a complete scan through peer 1, and the bytes that it received.
async fn measure_scan(cluster: &Cluster, direction: Direction) -> (Vec<Record>, usize) {
    let count_received = || {
        let traffic = cluster.get_node(1).unwrap().get_status().traffic;
        traffic.received_bytes[dorado_net::TrafficClass::Foreground.get_counter_index()] as usize
    };
    let start_bytes = count_received();
    let request = ScanRequest { direction, ..cluster.build_scan_request(KeyInterval::default()) };
    let (records, summary) = cluster.scan(1, request).await.unwrap();
    assert_eq!(summary.missing, []);
    (records, count_received() - start_bytes)
}

#[test]
fn repeated_scan_transfers_only_the_values_that_changed() {
    const VALUE_BYTES: usize = 20_000;
    let configure_node =
        Arc::new(|config: &mut dorado_node::NodeConfig| config.read_cache_bytes = Some(1 << 20));
    run_script(ClusterOptions { configure_node, ..ClusterOptions::default() }, async |cluster| {
        cluster.start_network(15).await.unwrap();
        let keys = put_values(cluster, 0, 20, VALUE_BYTES).await;
        wait_until_stable(cluster).await;
        let (mut expected, first_bytes) = measure_scan(cluster, Direction::Forward).await;
        assert!(first_bytes > 15 * VALUE_BYTES, "{first_bytes} bytes");

        let value = cluster.generate_value(VALUE_BYTES);
        let write = Write { key: keys[3].clone(), value: Some(value.clone()) };
        (expected[3].version, expected[3].value) =
            (cluster.write(0, write).await.unwrap().version, value);
        delete_key(cluster, 0, &expected.remove(7).key.to_string()).await;
        let (records, second_bytes) = measure_scan(cluster, Direction::Forward).await;
        assert_eq!(records, expected);
        assert!(second_bytes < 3 * VALUE_BYTES, "{second_bytes} bytes");
    });
}

#[test]
fn repeated_scan_of_small_values_transfers_only_the_segments_that_changed() {
    const VALUE_BYTES: usize = 250;
    const KEY_COUNT: usize = 3000;
    let configure_node =
        Arc::new(|config: &mut dorado_node::NodeConfig| config.read_cache_bytes = Some(4 << 20));
    let options = ClusterOptions {
        configure_node,
        durability_check_share: 0.01,
        ..ClusterOptions::default()
    };
    run_script(options, async |cluster| {
        cluster.start_network(15).await.unwrap();
        let keys = put_values(cluster, 0, KEY_COUNT, VALUE_BYTES).await;
        wait_until_stable(cluster).await;
        for direction in [Direction::Forward, Direction::Reverse] {
            let (mut expected, first_bytes) = measure_scan(cluster, direction).await;
            assert!(first_bytes > KEY_COUNT * VALUE_BYTES * 3 / 4, "{first_bytes} bytes");

            // As many holders as possible miss each commit, and still have the cached segment.
            let lagging = cluster.list_holders(&keys[0])[..5].to_vec();
            let fault = block_requests(cluster, move |message, request| {
                let RangeRequest::CommitEntries(entries) = request else { return false };
                let is_delete = entries.0.0.iter().any(|(_, entry)| entry.is_tombstone);
                lagging[..if is_delete { 2 } else { 5 }].contains(&message.target)
                    && message.source == 0
            });
            let value = cluster.generate_value(VALUE_BYTES);
            let write = Write { key: expected[1000].key.clone(), value: Some(value.clone()) };
            (expected[1000].version, expected[1000].value) =
                (cluster.write(0, write).await.unwrap().version, value);
            delete_key(cluster, 0, &expected.remove(2000).key.to_string()).await;
            let (records, second_bytes) = measure_scan(cluster, direction).await;
            assert!(records == expected, "{direction:?}");
            assert!(second_bytes < first_bytes / 2, "{second_bytes} of {first_bytes} bytes");
            cluster.get_network().remove_fault(fault);
        }
    });
}

#[test]
fn cached_value_does_not_hide_that_its_key_is_unavailable() {
    let configure_node =
        Arc::new(|config: &mut dorado_node::NodeConfig| config.read_cache_bytes = Some(1 << 20));
    run_script(ClusterOptions { configure_node, ..ClusterOptions::default() }, async |cluster| {
        cluster.start_network(14).await.unwrap();
        let keys = put_values(cluster, 0, 1, 20_000).await;
        wait_until_stable(cluster).await;
        let (records, _) = measure_scan(cluster, Direction::Forward).await;
        for peer in 9..14 {
            cluster.replace_disk(peer, dorado_storage::MemoryFileSystem::new());
            cluster.start_peer(peer);
        }
        cluster.sleep(10 * FAILURE_TIMEOUT).await;

        assert_eq!(measure_scan(cluster, Direction::Forward).await.0, records);
        let node = cluster.get_node(1).unwrap();
        let page =
            node.list_unavailable_keys(KeyInterval::default(), FAILURE_TIMEOUT).await.unwrap();
        assert!(page.entries.keys().eq(&keys), "{page:?}");
        delete_key(cluster, 0, &keys[0].to_string()).await;
    });
}
