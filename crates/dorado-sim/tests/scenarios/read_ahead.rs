//! Scans of many pages of one range, over home links.

use dorado_core::Direction;
use dorado_node::ScanRequest;
use dorado_sim::LinkOptions;

use crate::fixture::*;

const VALUE_BYTES: usize = 100_000;
const KEY_COUNT: usize = 400;

#[test]
fn long_scan_keeps_the_downlink_busy() {
    run_script(
        ClusterOptions { durability_check_share: 0.05, ..ClusterOptions::default() },
        async |cluster| {
            cluster.start_network(14).await.unwrap();
            let keys = put_values(cluster, 0, KEY_COUNT, VALUE_BYTES).await;
            let reader = cluster.add_peer(LinkOptions::default());
            block_placement(cluster, reader);
            wait_until_ready(cluster, reader).await;
            wait_until_stable(cluster).await;
            for direction in [Direction::Forward, Direction::Reverse] {
                let request =
                    ScanRequest { direction, ..cluster.build_scan_request(KeyInterval::default()) };
                let start_time = cluster.get_time();
                let (records, summary) = cluster.scan(reader, request).await.unwrap();
                let bytes_per_second = (KEY_COUNT * VALUE_BYTES) as f64
                    / (cluster.get_time() - start_time).as_secs_f64();
                assert_eq!((records.len(), summary.missing), (keys.len(), Vec::new()));
                let share =
                    bytes_per_second / LinkOptions::default().downlink_bytes_per_second as f64;
                println!("{direction:?}: {share:.3} of the link");
                assert!(share > 0.85, "{direction:?}: {share:.3} of the link");
            }
        },
    );
}
