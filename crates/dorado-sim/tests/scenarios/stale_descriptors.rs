//! Descriptors that reach a peer after their range has split.

use dorado_core::packing;

use crate::fixture::*;

#[test]
fn stale_descriptor_of_many_ranges_adds_no_region() {
    run_script(disable_spares(build_options(8)), async |cluster| {
        cluster.start_network(24).await.unwrap();
        wait_until_stable(cluster).await;
        let stale = get_descriptor(cluster);
        let holders = cluster.list_holders(KEY.as_bytes());
        put_values(cluster, 0, 64, 100).await;
        wait_until_stable(cluster).await;
        let range_count = cluster.list_ranges().len();
        assert!(range_count >= 8, "{range_count} ranges, expected at least 8");
        let list_adopted = |peer| cluster.get_node(peer).unwrap().list_adopted_descriptors();
        // `stale` names the first of these peers, and only overlaps the regions of the second.
        let peers = [true, false].map(|is_named| {
            let has_some_ranges = |peer| (1..range_count).contains(&list_adopted(peer).len());
            (0..cluster.get_peer_count())
                .find(|&peer| holders.contains(&peer) == is_named && has_some_ranges(peer))
                .expect("a peer holds some ranges but not all")
        });
        for peer in peers {
            // An isolated peer that restarts knows only the descriptors of its own regions.
            let partition = isolate_peers(cluster, &[peer]);
            restart_peers(cluster, &[peer]);
            let expected = list_adopted(peer);
            cluster.install_descriptor(peer, packing::encode(&stale).into()).await.unwrap();
            assert_eq!(list_adopted(peer), expected, "p{peer}");
            cluster.get_network().remove_fault(partition);
        }
    });
}

#[test]
fn writer_that_no_holder_redirects_asks_one_at_once() {
    let options = ClusterOptions {
        max_disk_delay: Duration::ZERO,
        // This limit leaves holders no budget for redirects, so they send one in five.
        configure_node: Arc::new(|config| config.upload_bytes_per_second = Some(1000)),
        ..ClusterOptions::default()
    };
    run_script(options, async |cluster| {
        cluster.start_network(15).await.unwrap();
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        let writer = (0..15).find(|peer| !holders.contains(peer)).unwrap();
        put_value(cluster, writer, KEY).await;
        let lookup_times = record_requests(cluster, move |message, request| {
            let is_lookup = matches!(request, Request::Peer(PeerRequest::Lookup(_)));
            (is_lookup && message.source == writer).then_some(message.time)
        });
        cluster.get_network().add_filter(move |message| match message.decode_request() {
            Some(Request::Peer(PeerRequest::Gossip(_) | PeerRequest::Publish(_)))
                if [message.source, message.target].contains(&writer) =>
            {
                Verdict::Reset
            }
            _ => Verdict::Deliver,
        });
        block_placement(cluster, writer);
        // No holder redirects 0.8^14 = 4.4% of the puts, so 60 puts have no such case in 7% of the runs.
        let mut put_count = 0;
        while put_count < 60 || lookup_times.lock().is_empty() {
            put_count += 1;
            assert!(put_count <= 400, "every put was redirected");
            change_epoch(cluster, holders[0]).await;
            wait_until_stable(cluster).await;
            let start = cluster.get_time();
            put_value(cluster, writer, KEY).await;
            let duration = cluster.get_time() - start;
            assert!(duration < FAILURE_TIMEOUT / 6, "the put took {duration:?}");
        }
    });
}
