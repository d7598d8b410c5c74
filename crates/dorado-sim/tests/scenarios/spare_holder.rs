//! The holders beyond a quorum that a peer on a home link asks for its first page of a range.

use dorado_core::quorum::{READ_QUORUM, SLOT_COUNT};
use dorado_sim::LinkOptions;

use crate::fixture::*;

/// Enough for segments in every share of the listing, and few enough for one page.
const KEY_COUNT: usize = 3000;
/// Longer than the longest hedge delay, and shorter than the silence timeout.
const REQUEST_DELAY: Duration = Duration::from_secs(2);

#[test]
fn scan_on_home_links_needs_no_hedge_for_any_one_slow_holder() {
    let options = ClusterOptions {
        durability_check_share: 0.01,
        configure_node: Arc::new(|config| {
            config.read_cache_bytes = None;
        }),
        ..ClusterOptions::default()
    };
    run_script(options, async |cluster| {
        cluster.start_network(14).await.unwrap();
        let keys = put_values(cluster, 0, KEY_COUNT, 250).await;
        let reader = cluster.add_peer(LinkOptions::default());
        block_placement(cluster, reader);
        wait_until_ready(cluster, reader).await;
        wait_until_stable(cluster).await;
        let reads = record_requests(cluster, move |message, request| {
            let is_read = matches!(request, Request::Range(_, RangeRequest::ReadPage(_)));
            (is_read && message.source == reader).then_some((message.target, message.time))
        });
        // The first scan opens the connections, so that later requests leave at the same time. It also
        // shows that the values are small.
        assert_eq!(scan_all(cluster, reader).await, keys);
        assert_eq!(std::mem::take(&mut *reads.lock()).len(), SLOT_COUNT);
        assert_eq!(scan_all(cluster, reader).await, keys);
        let asked_holders = Vec::from_iter(reads.lock().iter().map(|(holder, _)| *holder));
        assert!(asked_holders.len() >= READ_QUORUM, "asked holders: {asked_holders:?}");

        for slow_holder in asked_holders {
            cluster.sleep(FAILURE_TIMEOUT).await;
            reads.lock().clear();
            let fault = cluster.get_network().add_filter(move |message| {
                let is_read =
                    matches!(message.decode_range_request(), Some(RangeRequest::ReadPage(_)));
                let is_slow = is_read && message.target == slow_holder;
                if is_slow { Verdict::Delay(REQUEST_DELAY) } else { Verdict::Deliver }
            });
            let start_time = cluster.get_time();
            assert_eq!(scan_all(cluster, reader).await, keys);
            let duration = cluster.get_time() - start_time;
            cluster.get_network().remove_fault(fault);

            let reads = reads.lock();
            assert!(reads.iter().any(|(holder, _)| *holder == slow_holder), "{reads:?}");
            // A hedge, or a second request for the slow holder's share, would be sent later.
            let is_one_round = reads.iter().all(|(_, time)| *time == reads[0].1);
            assert!(is_one_round, "p{slow_holder} is slow, and the requests are {reads:?}");
            assert_eq!(reads.len(), READ_QUORUM + 1);
            assert!(duration < FAILURE_TIMEOUT / 3, "p{slow_holder} is slow: {duration:?}");
        }
    });
}

#[test]
fn scan_on_a_local_network_asks_no_spare_holder_in_spite_of_an_upload_limit() {
    const BYTES_PER_SECOND: u64 = 1 << 30;
    let link = LinkOptions {
        uplink_bytes_per_second: BYTES_PER_SECOND,
        downlink_bytes_per_second: BYTES_PER_SECOND,
        latency: Duration::from_micros(100),
        max_jitter: Duration::ZERO,
    };
    let options = ClusterOptions {
        configure_node: Arc::new(|config| config.upload_bytes_per_second = Some(BYTES_PER_SECOND)),
        ..ClusterOptions::default()
    };
    run_script(options, async move |cluster| {
        for _ in 0..14 {
            cluster.add_peer(link);
        }
        cluster.initialize_network().await.unwrap();
        let keys = put_values(cluster, 0, 20, 250).await;
        let reader = cluster.add_peer(link);
        block_placement(cluster, reader);
        wait_until_ready(cluster, reader).await;
        wait_until_stable(cluster).await;
        let reads = record_requests(cluster, move |message, request| {
            let is_read = matches!(request, Request::Range(_, RangeRequest::ReadPage(_)));
            (is_read && message.source == reader).then_some(())
        });
        // A reader assumes a home link until it has timed a quorum.
        for expected_count in [SLOT_COUNT, READ_QUORUM] {
            assert_eq!(scan_all(cluster, reader).await, keys);
            assert_eq!(std::mem::take(&mut *reads.lock()).len(), expected_count);
        }
    });
}
