//! The totals of a network that no routing table covers.

use dorado_core::census::Census;
use futures::future::join_all;

use crate::fixture::*;

const PEER_COUNT: usize = 48;
/// A minute, at the default failure timeout.
const DETECTION_TIMEOUT_COUNT: u32 = 20;

async fn read_census(cluster: &Cluster, peer: usize) -> Census {
    let request = async |node: dorado_node::Node| Ok(node.read_census().await?.0);
    cluster.run_request(peer, "read_census", request).await.unwrap()
}

/// Does not check for a recovery, which some scripts make impossible.
fn run_with_small_tables(script: impl AsyncFnOnce(&Cluster)) {
    let options = ClusterOptions {
        configure_node: Arc::new(|config| {
            config.range_entry_limit = 8;
            config.routing_table_size = 32;
        }),
        ..ClusterOptions::default()
    };
    let report = run_scenario(options, async |cluster| {
        cluster.start_network(PEER_COUNT).await.unwrap();
        put_values(cluster, 0, 24, 100).await;
        wait_until_stable(cluster).await;
        script(cluster).await;
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

#[test]
fn all_peers_read_exact_totals_with_a_few_requests_each() {
    run_with_small_tables(async |cluster| {
        let requests = record_requests(cluster, |_, request| {
            let is_census = matches!(
                request,
                Request::Peer(PeerRequest::CollectCensus(_) | PeerRequest::ReadCensus(_))
            );
            is_census.then_some(())
        });
        for census in join_all((0..PEER_COUNT).map(|peer| read_census(cluster, peer))).await {
            assert!(!census.is_partial && census.used_bytes > 0, "{census:?}");
            assert_eq!([census.live_peer_count, census.dead_peer_count], [PEER_COUNT as u64, 0]);
            assert_eq!(census.range_count, cluster.list_ranges().len() as u64);
            assert_eq!(census.unreadable_ranges.get_count(), 0);
        }
        let request_count = requests.lock().len();
        assert!(request_count <= 3 * PEER_COUNT, "{request_count} requests");
    });
}

fn assert_unreadable_range_is_shown(dead_holder_count: usize) {
    run_with_small_tables(async |cluster| {
        let key = b"key/0010";
        let holders = cluster.list_holders(key);
        let dead_peers = &holders[..dead_holder_count];
        dead_peers.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::PowerLoss));
        let deadline = cluster.get_time() + DETECTION_TIMEOUT_COUNT * FAILURE_TIMEOUT;
        loop {
            let census = read_census(cluster, cluster.choose_running_peer()).await;
            assert!(cluster.get_time() < deadline, "{census:?}");
            let is_named =
                census.unreadable_ranges.intervals.iter().any(|keys| keys.contains_key(key));
            if is_named && census.live_peer_count == (PEER_COUNT - dead_holder_count) as u64 {
                assert!(census.dead_peer_count > 0, "{census:?}");
                break;
            }
            cluster.sleep(FAILURE_TIMEOUT).await;
        }
    });
}

#[test]
fn dead_peers_and_their_unreadable_range_are_shown_within_a_minute() {
    assert_unreadable_range_is_shown(6);
}

#[test]
fn range_without_any_holder_is_shown_within_a_minute() {
    assert_unreadable_range_is_shown(14);
}

#[test]
fn growth_of_a_young_network_is_not_extrapolated() {
    run_on_range_without_spares(16, async |cluster, _, _| {
        put_values(cluster, 0, 24, 100).await;
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        let early_growth = read_census(cluster, 0).await.growth_bytes_per_hour;
        cluster.sleep(100 * FAILURE_TIMEOUT).await;
        assert!(early_growth > 0);
        assert_eq!(read_census(cluster, 0).await.growth_bytes_per_hour, early_growth);
    });
}

#[test]
fn repair_after_departures_is_no_growth() {
    run_on_range_without_spares(16, async |cluster, holders, _| {
        put_values(cluster, 0, 24, 100).await;
        // These writes leave the period over which the growth is measured.
        cluster.sleep(1250 * FAILURE_TIMEOUT).await;
        holders[..2].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::PowerLoss));
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        wait_until_stable(cluster).await;
        let peer = cluster.choose_running_peer();
        assert_eq!(read_census(cluster, peer).await.estimate_time_until_full(), None);
        put_value(cluster, peer, "new").await;
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        assert!(read_census(cluster, peer).await.estimate_time_until_full().is_some());
    });
}

#[test]
fn young_network_reports_no_more_growth_than_it_has_had() {
    run_on_range(14, async |cluster, _, _| {
        put_values(cluster, 0, 10, 100_000).await;
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        let Census { growth_bytes_per_hour, stored_bytes, .. } = read_census(cluster, 0).await;
        let growth_percent = 100 * growth_bytes_per_hour / stored_bytes as i64;
        assert!((95..105).contains(&growth_percent), "{growth_percent}% of the stored bytes");
    });
}
