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

#[test]
fn scan_with_a_limit_asks_the_next_range_before_the_values_of_the_first_have_arrived() {
    let options = ClusterOptions {
        durability_check_share: 0.05,
        configure_node: Arc::new(|config| config.range_entry_limit = 40),
        ..ClusterOptions::default()
    };
    run_script(options, async |cluster| {
        cluster.start_network(14).await.unwrap();
        let keys = put_values(cluster, 0, 60, VALUE_BYTES).await;
        wait_until(cluster, "the range has split", || cluster.list_ranges().len() > 1).await;
        let reader = cluster.add_peer(LinkOptions::default());
        block_placement(cluster, reader);
        wait_until_ready(cluster, reader).await;
        wait_until_stable(cluster).await;
        assert_eq!(scan_all(cluster, reader).await, keys);
        let boundary =
            cluster.list_ranges().iter().map(|x| x.interval.start.clone()).max().unwrap();
        let index = keys.partition_point(|key| *key < boundary);
        let expected = &keys[index - 5..index + 3];
        // Each time has true for a page of the next range, and false for a block.
        let requests = record_requests(cluster, move |message, request| {
            let is_next_page = match request {
                Request::Range(_, RangeRequest::ReadPage(read))
                    if read.query.interval.start >= boundary =>
                {
                    true
                }
                Request::Peer(PeerRequest::FetchFragments(_)) => false,
                _ => return None,
            };
            (message.source == reader).then_some((is_next_page, message.time))
        });
        let interval = KeyInterval { start: expected[0].clone(), end: None };
        let request = ScanRequest {
            limit: Some(expected.len() as u64),
            ..cluster.build_scan_request(interval)
        };
        let (records, summary) = cluster.scan(reader, request).await.unwrap();
        assert!(records.iter().map(|record| &record.key).eq(expected));
        assert_eq!(summary.missing, []);
        let [block_time, page_time] =
            [false, true].map(|kind| requests.lock().iter().find(|x| x.0 == kind).unwrap().1);
        let round_trip = 4 * LinkOptions::default().latency;
        assert!(page_time < block_time + round_trip, "{block_time:?}, {page_time:?}");
    });
}
