//! The reader's traffic and time for a scan of small values whose holders lack fragments. The links
//! are those of `LinkOptions::default()`.

use dorado_net::TrafficClass;
use dorado_sim::LinkOptions;

use crate::fixture::*;

const KEY_COUNT: usize = 5000;
const VALUE_BYTES: usize = 250;
const TOTAL_VALUE_BYTES: usize = KEY_COUNT * VALUE_BYTES;
/// Naming every key to one holder would take 55 kB.
const MAX_SENT_BYTES: usize = 10_000;

#[derive(Clone, Copy, Debug, Default)]
struct ScanCost {
    record_count: usize,
    sent_bytes: usize,
    received_bytes: usize,
    duration: Duration,
}

/// Runs `script` on one range with `KEY_COUNT` values, in which no fragment is repaired or handed
/// off. It receives the holders, and a peer with no slot.
fn run_without_repair(script: impl AsyncFnOnce(&Cluster, &[usize], usize)) {
    run_with_options(disable_spares(ClusterOptions::default()), script);
}

fn run_with_options(options: ClusterOptions, script: impl AsyncFnOnce(&Cluster, &[usize], usize)) {
    run_script(ClusterOptions { durability_check_share: 0.0, ..options }, async |cluster| {
        cluster.start_network(20).await.unwrap();
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        let reader = (0..20).find(|peer| !holders.contains(peer)).unwrap();
        block_placement(cluster, reader);
        put_values(cluster, holders[13], KEY_COUNT, VALUE_BYTES).await;
        wait_until_stable(cluster).await;
        assert_eq!(cluster.list_ranges().len(), 1);
        // The load has moved slots.
        let holders = cluster.list_holders(KEY.as_bytes());
        cluster.get_network().add_filter(move |message| match message.decode_request() {
            Some(
                Request::Peer(PeerRequest::FetchFragments(_))
                | Request::Range(_, RangeRequest::PutFragments(_)),
            ) if message.source != reader => Verdict::Reset,
            Some(Request::Range(_, RangeRequest::ReadPage(read)))
                if read.query.reads_values && message.class.is_background() =>
            {
                Verdict::Reset
            }
            _ => Verdict::Deliver,
        });
        script(cluster, &holders, reader).await;
    });
}

/// Isolates `holder` until the peer that replaces it has the entries.
async fn replace_holder(cluster: &Cluster, holder: usize) -> FaultId {
    let partition = isolate_peers(cluster, &[holder]);
    wait_until_replaced(cluster, holder).await;
    wait_until_stable(cluster).await;
    partition
}

/// Scans all keys, and checks that exactly those without a record are reported missing.
async fn measure_scan(cluster: &Cluster, reader: usize, label: &str) -> ScanCost {
    // The reader learns the present descriptor.
    get_version(cluster, reader).await.unwrap();
    let cost = Arc::new(Mutex::new(ScanCost::default()));
    let counter = cost.clone();
    let filter = cluster.get_network().add_filter(move |message| {
        if message.class == TrafficClass::Foreground && message.source == reader {
            counter.lock().sent_bytes += message.payload.len();
        } else if message.class == TrafficClass::Foreground && message.target == reader {
            counter.lock().received_bytes += message.payload.len();
        }
        Verdict::Deliver
    });
    let (start_time, request) =
        (cluster.get_time(), cluster.build_scan_request(KeyInterval::default()));
    let (records, summary) = cluster.scan(reader, request).await.unwrap();
    let duration = cluster.get_time() - start_time;
    cluster.get_network().remove_fault(filter);
    let is_missing = |key: &Key| summary.missing.iter().any(|gap| gap.interval.contains_key(key));
    let missing_count = cluster.list_written_keys().iter().filter(|key| is_missing(key)).count();
    assert_eq!(records.len() + missing_count, KEY_COUNT, "{label}");
    let cost = ScanCost { record_count: records.len(), duration, ..*cost.lock() };
    println!("{label}: {cost:?}");
    cost
}

fn assert_complete(cost: ScanCost, max_duration: Duration) {
    assert_eq!(cost.record_count, KEY_COUNT);
    assert!(cost.sent_bytes < MAX_SENT_BYTES, "{cost:?}");
    assert!(
        cost.received_bytes < 2 * TOTAL_VALUE_BYTES,
        "the scan received twice the bytes of its values: {cost:?}"
    );
    assert!(cost.duration < max_duration, "{cost:?}");
}

/// Replaces the first 4 of `holders`, and checks the cost of scans after each, with and without a slow holder.
async fn assert_scan_costs(cluster: &Cluster, holders: &[usize], reader: usize) {
    let mut costs = vec![measure_scan(cluster, reader, "calm").await];
    for (index, &holder) in holders[..4].iter().enumerate() {
        replace_holder(cluster, holder).await;
        let label = format!("{} replaced", index + 1);
        costs.push(measure_scan(cluster, reader, &label).await);
        // The reader then asks a spare holder, which may be one without fragments.
        let slow_holder = holders[5];
        let delay = cluster.get_network().add_filter(move |message| {
            match (message.source, message.target) == (reader, slow_holder) {
                true => Verdict::Delay(Duration::from_millis(400)),
                false => Verdict::Deliver,
            }
        });
        costs.push(measure_scan(cluster, reader, &format!("{label}, 1 slow")).await);
        cluster.get_network().remove_fault(delay);
    }
    costs.into_iter().for_each(|cost| assert_complete(cost, Duration::from_secs(2)));
}

#[test]
fn scan_sends_few_bytes_while_up_to_four_holders_lack_fragments() {
    run_without_repair(assert_scan_costs);
}

#[test]
fn scan_receives_few_bytes_although_complete_slots_have_spares() {
    run_with_options(ClusterOptions::default(), async |cluster, _, reader| {
        assert_scan_costs(cluster, &sort_holders_by_spare_count(cluster), reader).await;
    });
}

#[test]
fn scan_reports_nine_fragments_within_its_timeout_and_finds_a_tenth_on_an_earlier_holder() {
    run_without_repair(async |cluster, holders, reader| {
        let mut partitions = Vec::new();
        for &holder in &holders[..5] {
            partitions.push(replace_holder(cluster, holder).await);
        }
        let silent_cost = measure_scan(cluster, reader, "9 fragments, silent sources").await;
        holders[..5].iter().for_each(|&holder| cluster.crash_peer(holder, CrashKind::Kill));
        partitions.into_iter().for_each(|fault| cluster.get_network().remove_fault(fault));
        let refused_cost = measure_scan(cluster, reader, "9 fragments, killed sources").await;
        let slow_reader = cluster.add_peer(LinkOptions {
            uplink_bytes_per_second: 250_000,
            downlink_bytes_per_second: 250_000,
            ..LinkOptions::default()
        });
        block_placement(cluster, slow_reader);
        wait_until_ready(cluster, slow_reader).await;
        let slow_cost = measure_scan(cluster, slow_reader, "9 fragments, 2 Mbit/s reader").await;
        block_placement(cluster, holders[0]);
        cluster.start_peer(holders[0]);
        wait_until_stable(cluster).await;
        assert!(!cluster.list_holders(KEY.as_bytes()).contains(&holders[0]));
        let earlier_cost = measure_scan(cluster, reader, "10th on an earlier holder").await;
        holders[1..5].iter().for_each(|&holder| cluster.start_peer(holder));
        for cost in [silent_cost, refused_cost, slow_cost] {
            assert_eq!(cost.record_count, 0);
            assert!(cost.sent_bytes < MAX_SENT_BYTES, "{cost:?}");
            assert!(cost.received_bytes < 2 * TOTAL_VALUE_BYTES, "{cost:?}");
            assert!(cost.duration < cluster.get_options().request_timeout, "{cost:?}");
        }
        assert_complete(earlier_cost, Duration::from_secs(2));
    });
}

#[test]
fn scan_returns_the_values_between_scattered_gaps_and_names_the_keys_that_it_lacks() {
    run_without_repair(async |cluster, holders, reader| {
        for &holder in &holders[..4] {
            replace_holder(cluster, holder).await;
        }
        let partition = replace_holder(cluster, holders[4]).await;
        // Every 16th key keeps the version that has 9 fragments.
        let keys = cluster.list_written_keys().into_iter().enumerate();
        let writes = keys.filter(|(index, _)| index % 16 != 0);
        let writes =
            writes.map(|(_, key)| Write { key, value: Some(cluster.generate_value(VALUE_BYTES)) });
        let results = cluster.write_batch(holders[13], writes.collect()).await.unwrap();
        assert!(results.iter().all(Result::is_ok));
        wait_until_stable(cluster).await;
        let gap_cost = measure_scan(cluster, reader, "scattered gaps").await;
        assert_eq!(gap_cost.record_count, results.len());
        assert!(gap_cost.received_bytes < 2 * TOTAL_VALUE_BYTES, "{gap_cost:?}");
        // The earlier holder has 16 times the fragments that are lacking, so it is asked by name.
        let source = holders[4];
        block_requests(cluster, move |message, _| message.source == source);
        block_placement(cluster, source);
        let named_counts = record_requests(cluster, move |message, request| match request {
            Request::Peer(PeerRequest::FetchFragments(fetch)) if message.target == source => {
                Some(fetch.0.0.len())
            }
            _ => None,
        });
        cluster.get_network().remove_fault(partition);
        let cost = measure_scan(cluster, reader, "scattered, 10th on an earlier holder").await;
        assert_eq!(cost.record_count, KEY_COUNT);
        assert!(cost.received_bytes < 2 * TOTAL_VALUE_BYTES, "{cost:?}");
        assert_eq!(*named_counts.lock(), [KEY_COUNT - results.len()]);
    });
}
