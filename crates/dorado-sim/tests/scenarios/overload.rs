//! The aftermath of refused writes: their pending fragments must go quickly, and cost little.

use dorado_net::TrafficClass;
use dorado_node::NodeStatus;
use dorado_sim::LinkOptions;

use crate::fixture::*;

const SLOW_LINK: LinkOptions = LinkOptions {
    uplink_bytes_per_second: 375_000,
    downlink_bytes_per_second: 1_875_000,
    latency: Duration::from_millis(20),
    max_jitter: Duration::from_millis(2),
};

/// More than one message lists.
const SMALL_WRITE_COUNT: usize = 3000;
/// Gossip and surveys alone send about 100 KB in 20 failure timeouts.
const MAX_CONTROL_BYTES: usize = 300_000;

/// The payload bytes that all peers sent.
#[derive(Clone, Copy, Debug, Default)]
struct Traffic {
    control_bytes: usize,
    background_bytes: usize,
}

fn sum_statuses(cluster: &Cluster, select: impl Fn(NodeStatus) -> u64) -> u64 {
    let nodes = cluster.list_running_peers().into_iter().filter_map(|peer| cluster.get_node(peer));
    nodes.map(|node| select(node.get_status())).sum()
}

/// Runs `action`, and returns the traffic meanwhile.
async fn measure_traffic(cluster: &Cluster, action: impl Future<Output = ()>) -> Traffic {
    let traffic = Arc::new(Mutex::new(Traffic::default()));
    let writer = traffic.clone();
    let filter = cluster.get_network().add_filter(move |message| {
        match message.class {
            TrafficClass::Control => writer.lock().control_bytes += message.payload.len(),
            TrafficClass::Foreground => {}
            _ => writer.lock().background_bytes += message.payload.len(),
        }
        Verdict::Deliver
    });
    action.await;
    cluster.get_network().remove_fault(filter);
    *traffic.lock()
}

/// Runs `script` on one range with slow links. It receives the holders by slot, and a writer with a
/// fast link that holds no slot.
fn run_on_slow_range(
    peer_count: usize,
    keeps_spares: bool,
    script: impl AsyncFnOnce(&Cluster, &[usize], usize),
) {
    let options = ClusterOptions { durability_check_share: 0.0, ..ClusterOptions::default() };
    run_script(if keeps_spares { options } else { disable_spares(options) }, async |cluster| {
        (0..peer_count).for_each(|_| _ = cluster.add_peer(SLOW_LINK));
        cluster.initialize_network().await.unwrap();
        let link = LinkOptions { uplink_bytes_per_second: 125_000_000, ..LinkOptions::default() };
        let writer = cluster.add_peer(link);
        block_placement(cluster, writer);
        wait_until_stable(cluster).await;
        script(cluster, &cluster.list_holders(KEY.as_bytes()), writer).await;
    });
}

/// Stores `write_count` values on all holders but 3, so that `writer` refuses them. It needs a network
/// without spares, as admission would otherwise end the batch after its first part.
async fn refuse_writes(cluster: &Cluster, writer: usize, write_count: usize, value_bytes: usize) {
    let blocked_holders = cluster.list_holders(KEY.as_bytes())[11..].to_vec();
    let fault = block_requests(cluster, move |message, request| {
        matches!(request, RangeRequest::StoreFragments(_))
            && blocked_holders.contains(&message.target)
    });
    let build_write = |index| Write {
        key: format!("refused/{index:05}").into(),
        value: Some(cluster.generate_value(value_bytes)),
    };
    let writes = (0..write_count).map(build_write).collect();
    let request = cluster.run_request(writer, "write_batch", async |node| {
        Ok(node.write_batch(writes, FAILURE_TIMEOUT).await)
    });
    assert!(request.await.unwrap().iter().all(Result::is_err));
    cluster.get_network().remove_fault(fault);
    let stored_bytes = sum_statuses(cluster, |status| status.stored_bytes);
    assert!(stored_bytes as usize >= write_count * value_bytes, "only {stored_bytes} B are stored");
}

async fn wait_until_collected(cluster: &Cluster) {
    let is_empty = || sum_statuses(cluster, |status| status.stored_bytes) == 0;
    let timeout = 10 * FAILURE_TIMEOUT;
    assert!(cluster.wait_until(timeout, is_empty).await, "timeout: the garbage collection");
}

#[test]
fn refused_writes_cause_no_traffic_while_a_holder_is_down_and_little_afterwards() {
    run_on_slow_range(14, false, async |cluster, holders, writer| {
        refuse_writes(cluster, writer, SMALL_WRITE_COUNT, 250).await;
        cluster.crash_peer(holders[13], CrashKind::Kill);
        let traffic = measure_traffic(cluster, cluster.sleep(20 * FAILURE_TIMEOUT)).await;
        assert!(
            traffic.control_bytes < MAX_CONTROL_BYTES && traffic.background_bytes == 0,
            "{traffic:?}"
        );

        cluster.start_peer(holders[13]);
        let traffic = measure_traffic(cluster, wait_until_collected(cluster)).await;
        assert!(traffic.control_bytes < MAX_CONTROL_BYTES, "{traffic:?}");
    });
}

#[test]
fn refused_writes_are_collected_with_one_inspection_by_each_holder() {
    run_on_slow_range(14, false, async |cluster, _, writer| {
        refuse_writes(cluster, writer, SMALL_WRITE_COUNT, 250).await;
        let row_counts = record_requests(cluster, |_, request| match request {
            Request::Range(_, RangeRequest::InspectEntries(rows)) => Some(rows.0.0.len()),
            _ => None,
        });
        let traffic = measure_traffic(cluster, wait_until_collected(cluster)).await;
        assert!(traffic.control_bytes < MAX_CONTROL_BYTES, "{traffic:?}");
        // 11 holders have the fragments, and each asks the 13 others.
        assert_eq!(row_counts.lock().iter().sum::<usize>(), 11 * 13 * SMALL_WRITE_COUNT);
    });
}

#[test]
fn new_holder_does_not_rebuild_refused_writes() {
    run_on_slow_range(15, false, async |cluster, holders, writer| {
        let value_bytes = 100_000;
        refuse_writes(cluster, writer, 400, value_bytes).await;
        cluster.crash_peer(holders[13], CrashKind::Kill);
        let traffic = measure_traffic(cluster, wait_until_collected(cluster)).await;
        // Each rebuild would cost the size of its value. Lists and inspections cost less than 5 of them.
        assert!(traffic.background_bytes < 5 * value_bytes, "{traffic:?}");
    });
}

#[test]
fn abandoned_write_stops_using_the_uplink() {
    run_on_slow_range(14, true, async |cluster, holders, _| {
        // The uplink needs 15 s for this value.
        let write = Write { key: KEY.into(), value: Some(cluster.generate_value(4_000_000)) };
        let process = cluster.get_process(holders[0]).unwrap();
        let request = cluster.run_request(holders[0], "write", async move |node| {
            let write = node.write(write, STEP_TIMEOUT);
            Ok(process.as_runtime().run_with_timeout(FAILURE_TIMEOUT, write).await)
        });
        assert!(request.await.unwrap().is_none());
        let index = TrafficClass::Foreground.get_counter_index();
        let get_sent_bytes = || sum_statuses(cluster, |status| status.traffic.sent_bytes[index]);
        let sent_bytes = get_sent_bytes();
        assert!(sent_bytes > 1_000_000, "the write sent only {sent_bytes} B");
        cluster.sleep(5 * FAILURE_TIMEOUT).await;
        assert_eq!(get_sent_bytes(), sent_bytes);
    });
}

#[test]
fn full_holder_fetches_no_fragments() {
    run_on_slow_range(14, true, async |cluster, holders, writer| {
        let full_holder = holders[13];
        let fault = block_requests(cluster, move |message, request| {
            message.target == full_holder && matches!(request, RangeRequest::StoreFragments(_))
        });
        put_values(cluster, writer, 2, 100_000).await;
        cluster.get_network().remove_fault(fault);
        cluster.sleep(FAILURE_TIMEOUT / 6).await;
        cluster.inject_disk_fault(full_holder, |disk| disk.set_capacity(Some(0)));
        let traffic = measure_traffic(cluster, cluster.sleep(20 * FAILURE_TIMEOUT)).await;
        assert_eq!(sum_statuses(cluster, |status| status.missing_fragment_count), 2);
        assert_eq!(traffic.background_bytes, 0);
        cluster.clear_disk_faults(full_holder);
    });
}
