//! The division of a scan's traffic among the holders.

use dorado_core::quorum::{READ_QUORUM, SLOT_COUNT};
use dorado_sim::LinkOptions;

use crate::fixture::*;

const KEY_COUNT: usize = 3000;
/// On home links, a reader that expects small values asks one spare holder.
const ONE_STEP_REQUEST_COUNT: usize = READ_QUORUM + 1;

#[test]
fn holders_send_similar_parts_of_a_scan_with_one_query_each() {
    let options = ClusterOptions { durability_check_share: 0.0, ..ClusterOptions::default() };
    run_script(options, async |cluster| {
        cluster.start_network(14).await.unwrap();
        let keys = put_values(cluster, 0, KEY_COUNT, 250).await;
        let reader = cluster.add_peer(LinkOptions::default());
        block_placement(cluster, reader);
        wait_until_ready(cluster, reader).await;
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        let asked_holders = record_requests(cluster, move |message, request| {
            let is_read = matches!(request, Request::Range(_, RangeRequest::ReadPage(_)));
            (is_read && message.source == reader).then_some(message.target)
        });
        let count_sent_bytes = || {
            let counter_index = dorado_net::TrafficClass::Foreground.get_counter_index();
            let get_traffic = |&peer| cluster.get_node(peer).unwrap().get_status().traffic;
            Vec::from_iter(holders.iter().map(|peer| get_traffic(peer).sent_bytes[counter_index]))
        };
        let start_bytes = count_sent_bytes();
        assert_eq!(scan_all(cluster, reader).await, keys);
        let first_holders = std::mem::take(&mut *asked_holders.lock());
        assert_eq!(first_holders.len(), SLOT_COUNT);
        // A holder has 25 bytes of each value, and an entry takes about 30.
        for (end, start) in count_sent_bytes().into_iter().zip(start_bytes) {
            assert!(end - start < 40 * KEY_COUNT as u64, "a holder sent {} bytes", end - start);
        }

        // Another holder takes over the parts of one that fails.
        let failed_holder = first_holders[3];
        block_requests(cluster, move |message, _| message.target == failed_holder);
        assert_eq!(scan_all(cluster, reader).await, keys);
        let asked_holders = asked_holders.lock();
        assert_eq!(
            asked_holders.iter().filter(|holder| **holder != failed_holder).count(),
            ONE_STEP_REQUEST_COUNT
        );
    });
}

#[test]
fn scans_of_small_values_spread_over_all_holders() {
    let options = ClusterOptions { durability_check_share: 0.0, ..ClusterOptions::default() };
    run_script(options, async |cluster| {
        cluster.start_network(14).await.unwrap();
        let keys = put_values(cluster, 0, KEY_COUNT, 250).await;
        wait_until_stable(cluster).await;
        // Each reader first learns that the values are small.
        let scan_through_all = async || {
            for reader in 0..14 {
                assert_eq!(scan_all(cluster, reader).await, keys);
            }
        };
        scan_through_all().await;
        let asked_holders = record_requests(cluster, |message, request| {
            matches!(
                request,
                Request::Range(_, RangeRequest::ReadPage(_))
                    | Request::Peer(PeerRequest::FetchBlock(_))
            )
            .then_some(message.target)
        });
        scan_through_all().await;
        // A reader's request to itself is no message.
        let count_reads = |holder| asked_holders.lock().iter().filter(|&&h| h == holder).count();
        assert_eq!(Vec::from_iter((0..14).map(count_reads)), [ONE_STEP_REQUEST_COUNT - 1; 14]);
    });
}
