//! Scans whose queries travel to the holders with their lookups.

use dorado_core::{Direction, quorum::READ_QUORUM};
use dorado_node::ScanRequest;

use crate::fixture::*;

const PEER_COUNT: usize = 24;
const KEY_COUNT: usize = 30;
const ROUND_TRIP: Duration = Duration::from_millis(84);

/// Runs `script` with the keys of several ranges, and a reader that no connection helps.
fn run_forwarded(script: impl AsyncFnOnce(&Cluster, usize, Vec<Key>)) {
    let options = ClusterOptions {
        durability_check_share: 0.05,
        max_disk_delay: Duration::from_millis(1),
        configure_node: Arc::new(|config| config.range_entry_limit = KEY_COUNT as u64 - 5),
        ..ClusterOptions::default()
    };
    run_script(options, async |cluster| {
        cluster.start_network(PEER_COUNT).await.unwrap();
        let keys = put_values(cluster, 0, KEY_COUNT, 1000).await;
        wait_until(cluster, "the range splits", || cluster.list_ranges().len() == 2).await;
        wait_until_stable(cluster).await;
        cluster.get_network().set_connected_share(0.0);
        // The peer before a key is the end of its route.
        let get_position = |peer: &usize| cluster.get_node(*peer).unwrap().get_status().position;
        let mut peers: Vec<_> = (0..PEER_COUNT).collect();
        peers.sort_by_key(get_position);
        script(cluster, peers[PEER_COUNT / 2], keys).await;
    });
}

/// Collects the holders that `reader` asks for pages itself.
fn record_direct_reads(cluster: &Cluster, reader: usize) -> Arc<Mutex<Vec<usize>>> {
    record_requests(cluster, move |message, request| {
        let is_read = matches!(request, Request::Range(_, RangeRequest::ReadPage(read)) if read.query.reads_values);
        (is_read && message.source == reader).then_some(message.target)
    })
}

/// Gives `verdict` to the first `count` peers that are sent a request for which `is_selected`.
fn fail_first_targets(
    cluster: &Cluster,
    count: usize,
    verdict: Verdict,
    is_selected: impl Fn(&Request) -> bool + Send + 'static,
) -> FaultId {
    let mut targets = Vec::new();
    cluster.get_network().add_filter(move |message| {
        if !message.decode_request().is_some_and(|request| is_selected(&request)) {
            return Verdict::Deliver;
        }
        if targets.len() < count && !targets.contains(&message.target) {
            targets.push(message.target);
        }
        if targets.contains(&message.target) { verdict } else { Verdict::Deliver }
    })
}

async fn time_scan(cluster: &Cluster, reader: usize, keys: &[Key]) -> Duration {
    let start_time = cluster.get_time();
    assert_eq!(scan_all(cluster, reader).await, keys);
    cluster.get_time() - start_time
}

#[test]
fn scan_across_two_ranges_needs_no_request_of_its_reader() {
    run_forwarded(async |cluster, reader, mut keys| {
        let direct_reads = record_direct_reads(cluster, reader);
        // A few hops, the requests to the holders, and their deliveries, but no hedge delay.
        assert!(time_scan(cluster, reader, &keys).await < 4 * ROUND_TRIP);

        keys.reverse();
        for limit in [3, KEY_COUNT - 3] {
            let request = ScanRequest {
                direction: Direction::Reverse,
                limit: Some(limit as u64),
                ..cluster.build_scan_request(KeyInterval::default())
            };
            let (records, summary) = cluster.scan(reader, request).await.unwrap();
            assert!(
                summary.missing.is_empty() && records.iter().map(|r| &r.key).eq(&keys[..limit])
            );
        }
        assert_eq!(*direct_reads.lock(), [0; 0]);
    });
}

#[test]
fn silent_hop_or_silent_holders_cost_a_few_round_trips() {
    let is_hop = |request: &Request| matches!(request, Request::Peer(PeerRequest::ForwardRead(_)));
    let is_holder =
        |request: &Request| matches!(request, Request::Range(_, RangeRequest::RequestDelivery(_)));
    for (count, is_selected) in [(1, is_hop as fn(&Request) -> bool), (3, is_holder)] {
        run_forwarded(async |cluster, reader, keys| {
            fail_first_targets(cluster, count, Verdict::Drop, is_selected);
            let duration = time_scan(cluster, reader, &keys).await;
            assert!(duration < 8 * ROUND_TRIP, "{duration:?} with {count} silent peers");
        });
    }
}

#[test]
fn reader_asks_the_holders_itself_if_no_delivery_arrives() {
    run_forwarded(async |cluster, reader, keys| {
        let direct_reads = record_direct_reads(cluster, reader);
        let is_part =
            |request: &Request| matches!(request, Request::Peer(PeerRequest::DeliverPart(_)));
        fail_first_targets(cluster, 1, Verdict::Drop, is_part);
        assert!(time_scan(cluster, reader, &keys).await < FAILURE_TIMEOUT);
        assert!(direct_reads.lock().len() >= READ_QUORUM);
    });
}

#[test]
fn late_deliveries_of_one_scan_do_not_answer_the_next() {
    run_forwarded(async |cluster, reader, mut keys| {
        let delay_parts = |delay| {
            cluster.get_network().add_filter(move |message| match message.decode_request() {
                Some(Request::Peer(PeerRequest::DeliverPart(_))) => Verdict::Delay(delay),
                _ => Verdict::Deliver,
            })
        };
        let arrival_time = cluster.get_time() + FAILURE_TIMEOUT;
        let fault = delay_parts(FAILURE_TIMEOUT);
        assert_eq!(scan_all(cluster, reader).await, keys);
        cluster.get_network().remove_fault(fault);
        delete_key(cluster, 0, &keys.remove(1).to_string()).await;

        // The second scan waits for its own deliveries when those of the first arrive.
        cluster.sleep(arrival_time - cluster.get_time() - 2 * ROUND_TRIP).await;
        delay_parts(FAILURE_TIMEOUT);
        assert_eq!(scan_all(cluster, reader).await, keys);
    });
}
