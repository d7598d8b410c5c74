//! Scans that must not report readable keys as missing.

use dorado_net::TrafficClass;

use crate::{fixture::*, loss_evidence::delay_requests};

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
