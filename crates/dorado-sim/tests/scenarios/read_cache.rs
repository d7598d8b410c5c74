//! Scans through a peer that caches large values.

use crate::fixture::*;

#[test]
fn repeated_scan_transfers_only_the_values_that_changed() {
    const VALUE_BYTES: usize = 20_000;
    let configure_node =
        Arc::new(|config: &mut dorado_node::NodeConfig| config.read_cache_bytes = Some(1 << 20));
    run_script(ClusterOptions { configure_node, ..ClusterOptions::default() }, async |cluster| {
        cluster.start_network(15).await.unwrap();
        let keys = put_values(cluster, 0, 20, VALUE_BYTES).await;
        let count_received = || {
            let traffic = cluster.get_node(1).unwrap().get_status().traffic;
            traffic.received_bytes[dorado_net::TrafficClass::Foreground.get_counter_index()]
                as usize
        };
        let scan_records = async || {
            let start_bytes = count_received();
            let request = cluster.build_scan_request(KeyInterval::default());
            let (records, summary) = cluster.scan(1, request).await.unwrap();
            assert_eq!(summary.missing, []);
            (records, count_received() - start_bytes)
        };
        wait_until_stable(cluster).await;
        let (mut expected, first_bytes) = scan_records().await;
        assert!(first_bytes > 15 * VALUE_BYTES, "{first_bytes} bytes");

        let value = cluster.generate_value(VALUE_BYTES);
        let write = Write { key: keys[3].clone(), value: Some(value.clone()) };
        (expected[3].version, expected[3].value) =
            (cluster.write(0, write).await.unwrap().version, value);
        delete_key(cluster, 0, &expected.remove(7).key.to_string()).await;
        let (records, second_bytes) = scan_records().await;
        assert_eq!(records, expected);
        assert!(second_bytes < 3 * VALUE_BYTES, "{second_bytes} bytes");
    });
}
