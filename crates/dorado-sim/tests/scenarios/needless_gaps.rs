//! Scans that must not report readable keys as missing.

use dorado_core::{Direction, coverage::MissingCause};
use dorado_net::TrafficClass;
use dorado_node::ScanRequest;
use dorado_sim::{LinkOptions, Process};

use crate::{fixture::*, loss_evidence::delay_requests};

const OVERWRITTEN_VALUE_BYTES: usize = 4000;

#[test]
fn overwritten_key_is_scanned_through_a_holder_that_misses_its_writes() {
    run_script(ClusterOptions::default(), async |cluster| {
        cluster.start_network(14).await.unwrap();
        let keys = put_values(cluster, 0, 20, 20_000).await;
        put_value(cluster, 0, KEY).await;
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        let (reader, writer) = (holders[3], holders[13]);
        block_requests(cluster, move |message, _| {
            (message.source, message.target) == (writer, reader)
        });
        // Each version is released before a separate fetch of its fragments arrives.
        delay_requests(cluster, Duration::from_secs(1), move |message, request| {
            message.source == reader
                && matches!(request, Request::Peer(PeerRequest::FetchFragments(_)))
        });
        let (process, client) = (cluster.create_process(), cluster.clone());
        process.as_runtime().spawn(async move {
            loop {
                drop(client.write(writer, build_put(&client, KEY)).await);
            }
        });
        cluster.sleep(FAILURE_TIMEOUT).await;
        let start_time = cluster.get_time();
        assert_eq!(scan_all(cluster, reader).await.len(), keys.len() + 1);
        let duration = cluster.get_time() - start_time;
        assert!(duration < 3 * cluster.get_options().request_timeout, "{duration:?}");
        process.kill();
    });
}

#[test]
fn scan_reads_slow_ranges_and_those_with_stale_descriptors_after_an_unreadable_one() {
    for (leaving_count, delay) in [(6, Duration::from_millis(200)), (0, Duration::from_secs(3))] {
        run_script(build_options(16), async |cluster| {
            cluster.start_network(14).await.unwrap();
            let keys = put_values(cluster, 0, 128, 100).await;
            block_placement(cluster, 14);
            let reader = cluster.add_peer(Default::default());
            wait_until_stable(cluster).await;
            scan_all(cluster, reader).await;
            for peer in 0..leaving_count {
                cluster.add_peer(Default::default());
                let node = cluster.get_node(peer).unwrap();
                node.set_leaving(true);
                wait_until(cluster, "the peer leaves", || node.get_status().region_count == 0)
                    .await;
                cluster.shut_down_peer(peer).await;
            }
            wait_until_stable(cluster).await;
            let unreadable = cluster.find_descriptor(&keys[0]).unwrap().interval.clone();
            cluster.get_network().add_filter(move |message| match message.decode_request() {
                Some(Request::Range(range, _)) if message.source == reader => {
                    match range.rectangle.interval.start.is_empty() {
                        true => Verdict::Reset,
                        false if message.class == TrafficClass::Foreground => Verdict::Delay(delay),
                        false => Verdict::Deliver,
                    }
                }
                _ => Verdict::Deliver,
            });
            // A scan with a limit reads no range ahead of its first failure.
            let mut request = cluster.build_scan_request(KeyInterval::default());
            request.limit = Some(1000);
            let (_, summary) = cluster.scan(reader, request).await.unwrap();
            let missing: Vec<_> = summary.missing.into_iter().map(|gap| gap.interval).collect();
            assert_eq!(missing, [unreadable]);
        });
    }
}

/// Overwrites each of `keys` in turn, with `interval` between two puts, until the process is killed.
fn start_overwrites(cluster: &Cluster, keys: Vec<Key>, interval: Duration) -> Process {
    let (process, cluster) = (cluster.create_process(), cluster.clone());
    let runtime = process.clone();
    process.as_runtime().spawn(async move {
        for (index, key) in keys.into_iter().enumerate().cycle() {
            let write = Write { key, value: Some(cluster.generate_value(OVERWRITTEN_VALUE_BYTES)) };
            let client = cluster.clone();
            runtime.as_runtime().spawn(async move { drop(client.write(index % 14, write).await) });
            cluster.sleep(interval).await;
        }
    });
    process
}

#[test]
fn scan_of_overwritten_keys_keeps_its_verified_records() {
    const KEY_COUNT: usize = 300;
    let options = ClusterOptions { durability_check_share: 0.0, ..ClusterOptions::default() };
    run_script(options, async |cluster| {
        cluster.start_network(14).await.unwrap();
        let keys = put_values(cluster, 0, KEY_COUNT, OVERWRITTEN_VALUE_BYTES).await;
        // The page takes 2 s, in which each key is overwritten more than once.
        let link = LinkOptions { downlink_bytes_per_second: 600_000, ..LinkOptions::default() };
        block_placement(cluster, 14);
        let reader = cluster.add_peer(link);
        wait_until_ready(cluster, reader).await;
        wait_until_stable(cluster).await;
        assert_eq!(scan_all(cluster, reader).await, keys);
        let writers = start_overwrites(cluster, keys.clone(), Duration::from_millis(4));
        cluster.sleep(FAILURE_TIMEOUT).await;
        for direction in [Direction::Forward, Direction::Reverse] {
            let request = cluster.build_scan_request(KeyInterval::default());
            let start_time = cluster.get_time();
            let (records, summary) =
                cluster.scan(reader, ScanRequest { direction, ..request }).await.unwrap();
            assert_eq!((records.len(), summary.missing), (KEY_COUNT, Vec::new()));
            let duration = cluster.get_time() - start_time;
            assert!(duration < 2 * cluster.get_options().request_timeout, "{duration:?}");
        }
        writers.kill();
    });
}

#[test]
fn key_that_is_overwritten_faster_than_it_is_read_is_not_called_unavailable() {
    run_script(ClusterOptions::default(), async |cluster| {
        cluster.start_network(14).await.unwrap();
        put_value(cluster, 0, KEY).await;
        block_placement(cluster, 14);
        let reader = cluster.add_peer(LinkOptions::default());
        wait_until_ready(cluster, reader).await;
        wait_until_stable(cluster).await;
        // The holders answer with versions from different times, and no fragment is fetched afterwards.
        cluster.get_network().add_filter(move |message| match message.decode_request() {
            Some(Request::Range(_, RangeRequest::ReadPage(_))) if message.source == reader => {
                Verdict::Delay(Duration::from_millis(100) * message.target as u32)
            }
            Some(Request::Peer(_))
                if message.source == reader && message.class == TrafficClass::Foreground =>
            {
                Verdict::Reset
            }
            _ => Verdict::Deliver,
        });
        let writers = start_overwrites(cluster, vec![KEY.into()], Duration::from_millis(400));
        cluster.sleep(FAILURE_TIMEOUT).await;
        let request = cluster.build_scan_request(KeyInterval::default());
        let (_, summary) = cluster.scan(reader, request).await.unwrap();
        let causes = Vec::from_iter(summary.missing.iter().map(|gap| gap.cause));
        assert_eq!(causes, [MissingCause::Unreadable], "{:?}", summary.missing);
        writers.kill();
    });
}
