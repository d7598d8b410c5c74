//! More load than a link carries: the goodput stays, and the excess is refused early and without effect.

use dorado_node::{Node, NodeStatus, ScanEvent};
use dorado_sim::LinkOptions;
use futures::{StreamExt, future::join_all};

use crate::{
    fixture::*,
    hotspots::{build_hotspot_options, partition_station},
};

const VALUE_BYTES: usize = 100_000;
const SCAN_KEY_COUNT: usize = 10;
/// The first page of a scan on slow links comes from 11 holders.
const SCAN_BYTES: usize = SCAN_KEY_COUNT * VALUE_BYTES * 11 / 10;
const TIMEOUT: Duration = Duration::from_secs(4);
/// The queues have reached their steady length after this long.
const WARMUP_DURATION: Duration = Duration::from_secs(8);
const MEASURED_DURATION: Duration = Duration::from_secs(15);
const MAX_REFUSAL_DELAY: Duration = Duration::from_millis(500);
const UPLINK_BYTES_PER_SECOND: u64 = 1_250_000;
const DOWNLINK_BYTES_PER_SECOND: u64 = 4_000_000;

struct Sample {
    start_time: Duration,
    end_time: Duration,
    /// The message of a refusal.
    result: Result<(), String>,
}

/// Runs `script` on one range, with `client_count` further peers. Every peer has the same slow link.
fn run_with_clients(client_count: usize, script: impl AsyncFnOnce(&Cluster, &[usize])) {
    let link = LinkOptions {
        uplink_bytes_per_second: UPLINK_BYTES_PER_SECOND,
        downlink_bytes_per_second: DOWNLINK_BYTES_PER_SECOND,
        ..LinkOptions::default()
    };
    let options = ClusterOptions {
        durability_check_share: 0.0,
        configure_node: Arc::new(|config| {
            config.upload_bytes_per_second = Some(UPLINK_BYTES_PER_SECOND);
            config.download_bytes_per_second = Some(DOWNLINK_BYTES_PER_SECOND);
        }),
        ..ClusterOptions::default()
    };
    run_script(options, async |cluster| {
        (0..14).for_each(|_| _ = cluster.add_peer(link));
        cluster.initialize_network().await.unwrap();
        put_values(cluster, 0, SCAN_KEY_COUNT, VALUE_BYTES).await;
        let clients: Vec<_> = (0..client_count).map(|_| cluster.add_peer(link)).collect();
        clients.iter().for_each(|client| _ = block_placement(cluster, *client));
        join_all(clients.iter().map(|client| wait_until_ready(cluster, *client))).await;
        wait_until_stable(cluster).await;
        script(cluster, &clients).await;
    });
}

/// Scans the preloaded keys without caches. Anything but all of them or a refusal is a failure.
async fn scan_values(cluster: &Cluster, peer: usize) -> Result<(), String> {
    let mut request = cluster.build_scan_request(KeyInterval::from_prefix(KEY));
    request.timeout = TIMEOUT;
    let scan = async move |node: Node| Ok(node.scan_without_caches(request).collect().await);
    let events: Vec<_> = cluster.run_request(peer, "scan", scan).await.unwrap();
    let Some(ScanEvent::Summary(summary)) = events.last() else { panic!("no summary") };
    if summary.is_refused {
        assert_eq!(events.len(), 1);
        return Err(summary.missing[0].reason.clone());
    }
    assert_eq!((summary.record_count as usize, &summary.missing), (SCAN_KEY_COUNT, &Vec::new()));
    Ok(())
}

/// Starts `send_request` with each index at an even rate, and returns the samples after the warm-up.
async fn offer_load(
    cluster: &Cluster,
    requests_per_second: f64,
    send_request: impl AsyncFn(usize) -> Result<(), String>,
) -> Vec<Sample> {
    let measured_start = cluster.get_time() + WARMUP_DURATION;
    let request_count = (WARMUP_DURATION + MEASURED_DURATION).as_secs_f64() * requests_per_second;
    let run_request = async |index: usize| {
        cluster.sleep(Duration::from_secs_f64(index as f64 / requests_per_second)).await;
        let start_time = cluster.get_time();
        let result = send_request(index).await;
        Sample { start_time, end_time: cluster.get_time(), result }
    };
    let mut samples = join_all((0..request_count as usize).map(run_request)).await;
    samples.retain(|sample| sample.start_time >= measured_start);
    samples
}

/// Checks that `samples` have 80% of `capacity_per_second`, and quick refusals that name `cause`.
fn check_overload(samples: &[Sample], capacity_per_second: f64, cause: &str, max_delay: Duration) {
    let (served, refused): (Vec<_>, Vec<_>) =
        samples.iter().partition(|sample| sample.result.is_ok());
    let goodput = served.len() as f64 / MEASURED_DURATION.as_secs_f64();
    let is_quick = |sample: &&&Sample| {
        sample.end_time - sample.start_time <= max_delay
            && sample.result.as_ref().is_err_and(|reason| reason.contains(cause))
    };
    let quick_count = refused.iter().filter(is_quick).count();
    println!("{goodput:.2} of {capacity_per_second:.2}/s, {quick_count} of {}", refused.len());
    assert!(goodput > 0.8 * capacity_per_second, "{goodput:.2} of {capacity_per_second:.2}/s");
    assert!(quick_count * 100 >= refused.len() * 99, "{quick_count} of {}", refused.len());
}

fn list_statuses(cluster: &Cluster) -> impl Iterator<Item = NodeStatus> {
    (0..cluster.get_peer_count()).map(|peer| cluster.get_node(peer).unwrap().get_status())
}

async fn wait_until_queues_are_empty(cluster: &Cluster) {
    let is_empty = || {
        list_statuses(cluster)
            .all(|status| status.queued_request_count + status.holder_backlog_bytes == 0)
    };
    assert!(cluster.wait_until(TIMEOUT, is_empty).await, "timeout: the queues are empty");
}

#[test]
fn coordinator_keeps_its_downlink_busy_at_ten_times_its_capacity() {
    run_with_clients(1, async |cluster, clients| {
        let capacity = DOWNLINK_BYTES_PER_SECOND as f64 / SCAN_BYTES as f64;
        let scan = async |_| scan_values(cluster, clients[0]).await;
        let samples = offer_load(cluster, 10.0 * capacity, scan).await;
        check_overload(&samples, capacity, "similar requests", MAX_REFUSAL_DELAY);
        wait_until_queues_are_empty(cluster).await;
    });
}

#[test]
fn overloaded_holders_keep_their_goodput_and_their_slots() {
    run_with_clients(12, async |cluster, clients| {
        let epoch = get_descriptor(cluster).epoch;
        let capacity = 14.0 * UPLINK_BYTES_PER_SECOND as f64 / SCAN_BYTES as f64;
        let scan = async |index: usize| scan_values(cluster, clients[index % clients.len()]).await;
        let samples = offer_load(cluster, 3.0 * capacity, scan).await;
        // Unlike a real one, a simulated uplink sends a refusal after one chunk of each queued page.
        check_overload(&samples, capacity, "overloaded", TIMEOUT / 2);
        assert_eq!(get_descriptor(cluster).epoch, epoch);
        wait_until_queues_are_empty(cluster).await;
    });
}

#[test]
fn refused_puts_write_nothing_and_the_others_keep_the_uplink_busy() {
    run_with_clients(1, async |cluster, clients| {
        let capacity = UPLINK_BYTES_PER_SECOND as f64 / (VALUE_BYTES * 14 / 10) as f64;
        let acknowledged_keys = Mutex::new(Vec::new());
        let put_value = async |index: usize| {
            let key = Key::from(format!("put/{index:04}"));
            let write =
                Write { key: key.clone(), value: Some(cluster.generate_value(VALUE_BYTES)) };
            match cluster.write_with_timeout(clients[0], write, TIMEOUT).await {
                Err(ClientError::Request(RequestError::Overloaded(reason))) => return Err(reason),
                result => result.unwrap(),
            };
            acknowledged_keys.lock().push(key);
            Ok(())
        };
        let samples = offer_load(cluster, 3.0 * capacity, put_value).await;
        check_overload(&samples, capacity, "similar requests", MAX_REFUSAL_DELAY);
        let (records, _) = cluster.scan_keys(0, KeyInterval::from_prefix("put/")).await.unwrap();
        acknowledged_keys.lock().sort();
        assert!(records.iter().map(|record| &record.key).eq(&*acknowledged_keys.lock()));
        wait_until_queues_are_empty(cluster).await;
    });
}

#[test]
fn put_that_holders_refuse_has_no_effect_and_a_batch_waits_for_them() {
    let options = ClusterOptions {
        // An eighth of it has room for the fragments of two puts.
        configure_node: Arc::new(|config| config.memory_limit_bytes = 400_000),
        ..ClusterOptions::default()
    };
    run_script(options, async |cluster| {
        cluster.start_network(14).await.unwrap();
        wait_until_stable(cluster).await;
        let create_write = |key: String| Write {
            key: key.into(),
            value: Some(cluster.generate_value(VALUE_BYTES)),
        };
        let keys = Vec::from_iter((0..56).map(|index| format!("put/{index:02}")));
        let puts = keys.iter().enumerate().map(|(index, key)| {
            cluster.write_with_timeout(index % 14, create_write(key.clone()), TIMEOUT * 10)
        });
        let batch = cluster.write_batch(0, ["a", "b"].map(|key| create_write(key.into())).into());
        let (results, batch_results) = futures::future::join(join_all(puts), batch).await;
        assert!(batch_results.unwrap().iter().all(Result::is_ok));

        let mut acknowledged_keys = Vec::new();
        for (key, result) in keys.iter().zip(results) {
            match result {
                Err(ClientError::Request(RequestError::Overloaded(reason))) => {
                    assert!(reason.contains("holders are overloaded"), "{reason}");
                }
                result => {
                    acknowledged_keys.extend(result.map(|_| Some(Key::from(key.clone()))).unwrap())
                }
            }
        }
        assert!(acknowledged_keys.len() < keys.len());
        wait_until_stable(cluster).await;
        let (records, _) = cluster.scan_keys(0, KeyInterval::from_prefix("put/")).await.unwrap();
        assert!(records.iter().map(|record| &record.key).eq(&acknowledged_keys));
    });
}

#[test]
fn coordinator_sends_few_of_the_puts_that_holders_would_refuse() {
    const PUT_COUNT: usize = 200;
    // A holder without memory refuses every write of another peer.
    let memory_limit_bytes = Arc::new(Mutex::new(0));
    let configured_bytes = memory_limit_bytes.clone();
    let options = ClusterOptions {
        configure_node: Arc::new(move |config| {
            config.memory_limit_bytes = *configured_bytes.lock()
        }),
        ..ClusterOptions::default()
    };
    run_script(options, async |cluster| {
        cluster.start_network(14).await.unwrap();
        wait_until_stable(cluster).await;
        let requests = record_requests(cluster, |message, request| {
            let is_store = matches!(request, Request::Range(_, RangeRequest::StoreFragments(_)));
            (is_store && message.target == 1).then_some(())
        });
        for _ in 0..PUT_COUNT {
            let result = cluster.write(0, build_put(cluster, KEY)).await;
            assert!(
                matches!(result, Err(ClientError::Request(RequestError::Overloaded(_)))),
                "{result:?}"
            );
        }
        let request_count = requests.lock().len();
        assert!((1..PUT_COUNT / 4).contains(&request_count), "{request_count}");
        *memory_limit_bytes.lock() = dorado_node::DEFAULT_MEMORY_LIMIT_BYTES;
        restart_peers(cluster, &Vec::from_iter(0..14));
    });
}

#[test]
fn holders_can_refuse_only_the_first_page_of_a_scan() {
    // Without the ends of its pages, one task reads all of them.
    assert_only_the_first_page_is_refusable(false);
}

#[test]
fn holders_can_refuse_no_page_that_a_scan_reads_ahead() {
    assert_only_the_first_page_is_refusable(true);
}

fn assert_only_the_first_page_is_refusable(lists_page_ends: bool) {
    run_script(build_options(1000), async |cluster| {
        cluster.start_network(14).await.unwrap();
        put_values(cluster, 0, 40, 100).await;
        // A holder would list the ends itself.
        let reader = cluster.add_peer(LinkOptions::default());
        block_placement(cluster, reader);
        wait_until_ready(cluster, reader).await;
        wait_until_stable(cluster).await;
        let listings = record_requests(cluster, |_, request| {
            matches!(request, Request::Peer(PeerRequest::ListPageEnds(_))).then_some(())
        });
        cluster.get_network().add_filter(move |message| match message.decode_request() {
            Some(Request::Peer(PeerRequest::ListPageEnds(_))) if !lists_page_ends => Verdict::Reset,
            _ => Verdict::Deliver,
        });
        let reads = record_requests(cluster, |_, request| match request {
            Request::Range(_, RangeRequest::ReadPage(read)) => {
                Some((read.query.interval.start.clone(), read.priority.is_refusable()))
            }
            _ => None,
        });
        let (records, _) = cluster.scan_keys(reader, KeyInterval::default()).await.unwrap();
        assert_eq!(records.len(), 40);
        assert!(!listings.lock().is_empty(), "the scan has not asked for the ends of its pages");
        let mut refusable_starts = Vec::from_iter(
            reads
                .lock()
                .iter()
                .filter(|(_, is_refusable)| *is_refusable)
                .map(|(start, _)| start.clone()),
        );
        refusable_starts.dedup();
        assert_eq!(refusable_starts, [Key::default()]);
    });
}

#[test]
fn holders_cannot_refuse_the_listing_of_partitions_after_the_first_records() {
    run_script(build_hotspot_options(), async |cluster| {
        let writers = partition_station(cluster).await;
        let reader = cluster.add_peer(LinkOptions::default());
        block_placement(cluster, reader);
        wait_until_ready(cluster, reader).await;
        scan_all(cluster, reader).await;
        let reads = record_requests(cluster, move |message, request| match request {
            Request::Range(_, RangeRequest::ReadPage(read)) if message.source == reader => {
                Some((read.query.clone(), read.priority.is_refusable()))
            }
            _ => None,
        });
        // The limit is reached only in the partitions, which follow an ordinary range.
        let mut request = cluster.build_scan_request(KeyInterval::default());
        request.limit = Some(1000);
        let (_, summary) = cluster.scan(reader, request).await.unwrap();
        assert_eq!(summary.missing, []);
        let mut reads = std::mem::take(&mut *reads.lock());
        reads.retain(|(query, _)| !query.interval.start.is_empty());
        assert!(reads.iter().any(|(query, _)| !query.reads_values), "no partition was listed");
        assert!(reads.iter().all(|(_, is_refusable)| !is_refusable));
        writers.kill();
    });
}
