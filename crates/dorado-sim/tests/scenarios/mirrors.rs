//! Scans of a station that is too popular for its holders' uplinks.

use dorado_core::{Direction, quorum::SLOT_COUNT};
use dorado_node::ScanRequest;
use futures::future::{join, join_all};

use crate::fixture::*;

const PEER_COUNT: usize = 120;
const VALUE_BYTES: usize = 25_000;
const SCANNED_COUNT: usize = 10;
/// A tenth of a home uplink, so that the pages can be short.
const UPLINK_BYTES_PER_SECOND: u64 = 250_000;
/// The holders could send 13 such scans in a second.
const SCAN_INTERVAL: Duration = Duration::from_millis(50);

/// Starts the holders of one station, and readers that hold nothing.
async fn start_station(cluster: &Cluster) {
    let link = dorado_sim::LinkOptions {
        uplink_bytes_per_second: UPLINK_BYTES_PER_SECOND,
        ..Default::default()
    };
    (0..SLOT_COUNT).for_each(|_| _ = cluster.add_peer(link));
    cluster.initialize_network().await.unwrap();
    put_values(cluster, 0, SCANNED_COUNT, VALUE_BYTES).await;
    (SLOT_COUNT..PEER_COUNT).for_each(|_| _ = block_placement(cluster, cluster.add_peer(link)));
    cluster.sleep(4 * FAILURE_TIMEOUT).await;
}

/// Scans the newest readings `scan_count` times through `readers`. Returns the slowest scan's time.
async fn scan_steadily(cluster: &Cluster, readers: &[usize], scan_count: usize) -> Duration {
    let scan_later = async |index: usize| {
        cluster.sleep(SCAN_INTERVAL * index as u32).await;
        let request = ScanRequest {
            direction: Direction::Reverse,
            limit: Some(SCANNED_COUNT as u64),
            ..cluster.build_scan_request(KeyInterval::default())
        };
        let start_time = cluster.get_time();
        let (records, summary) =
            cluster.scan(readers[index % readers.len()], request).await.unwrap();
        assert!(summary.missing.is_empty() && records.len() == SCANNED_COUNT, "{summary:?}");
        cluster.get_time() - start_time
    };
    join_all((0..scan_count).map(scan_later)).await.into_iter().max().unwrap()
}

#[test]
fn mirrors_carry_more_than_the_holders_could_and_their_loss_costs_only_time() {
    let options = ClusterOptions {
        durability_check_share: 0.0,
        configure_node: Arc::new(|config| {
            config.upload_bytes_per_second = Some(UPLINK_BYTES_PER_SECOND)
        }),
        ..ClusterOptions::default()
    };
    run_script(options, async |cluster| {
        start_station(cluster).await;
        let readers: Vec<_> = (SLOT_COUNT..SLOT_COUNT + 20).collect();
        scan_steadily(cluster, &readers, 100).await;

        // The checkers fail a scan that lacks a reading which was acknowledged before it.
        let append_readings = async {
            for number in 0..5 {
                let key = format!("{KEY}/new{number}").into();
                let write = Write { key, value: Some(cluster.generate_value(VALUE_BYTES)) };
                cluster.write(PEER_COUNT - 1, write).await.unwrap();
                cluster.sleep(10 * SCAN_INTERVAL).await;
            }
        };
        let (slowest, ()) = join(scan_steadily(cluster, &readers, 120), append_readings).await;
        assert!(slowest < Duration::from_millis(1500), "{slowest:?}");

        (SLOT_COUNT + 20..PEER_COUNT)
            .for_each(|peer| cluster.crash_peer(peer, CrashKind::PowerLoss));
        scan_steadily(cluster, &readers, 10).await;
    });
}
