//! Scans from holders and spares whose uplinks differ. None of them has published its rate.

use dorado_net::TrafficClass;
use dorado_sim::LinkOptions;

use crate::fixture::*;

const PEER_COUNT: usize = 30;
/// The 200 KB of one slot take 4 s at this rate.
const SLOW_BYTES_PER_SECOND: u64 = 50_000;

/// Scans `key_count` values `COUNT` times while the uplinks of the first `slow_count` holders are slow.
/// Returns each scan's time, and the bytes that its peer received for each byte of the values.
fn measure_scans<const COUNT: usize>(
    key_count: usize,
    value_bytes: usize,
    slow_count: usize,
) -> [(Duration, f64); COUNT] {
    let mut results = Vec::new();
    let options = ClusterOptions { durability_check_share: 0.0, ..ClusterOptions::default() };
    run_script(options, async |cluster| {
        cluster.start_network(PEER_COUNT).await.unwrap();
        wait_for_spare_count(cluster, 14).await;
        wait_until_stable(cluster).await;
        let keys = put_values(cluster, 0, key_count, value_bytes).await;
        let reader = cluster.add_peer(LinkOptions::default());
        block_placement(cluster, reader);
        wait_until_ready(cluster, reader).await;
        wait_until_stable(cluster).await;
        get_version(cluster, reader).await.unwrap();
        let (holders, network) = (cluster.list_holders(KEY.as_bytes()), cluster.get_network());
        let set_uplinks = |bytes_per_second| {
            holders[..slow_count]
                .iter()
                .for_each(|&peer| network.set_uplink(peer, bytes_per_second));
        };
        set_uplinks(SLOW_BYTES_PER_SECOND);
        let received_bytes = Arc::new(Mutex::new(0));
        let counter = received_bytes.clone();
        network.add_filter(move |message| {
            if message.class == TrafficClass::Foreground && message.target == reader {
                *counter.lock() += message.payload.len();
            }
            Verdict::Deliver
        });
        for _ in 0..COUNT {
            let start = cluster.get_time();
            assert_eq!(scan_all(cluster, reader).await, keys);
            let byte_count = std::mem::take(&mut *received_bytes.lock());
            results.push((
                cluster.get_time() - start,
                byte_count as f64 / (key_count * value_bytes) as f64,
            ));
        }
        println!("{key_count} values, {slow_count} slow holders: {results:?}");
        set_uplinks(LinkOptions::default().uplink_bytes_per_second);
    });
    results.try_into().unwrap()
}

#[test]
fn scan_on_equal_links_receives_each_fragment_once() {
    let [(duration, traffic_ratio)] = measure_scans(20, 100_000, 0);
    assert!(duration < Duration::from_millis(450), "{duration:?}");
    assert!(traffic_ratio < 1.05, "{traffic_ratio}");
}

#[test]
fn scan_of_large_values_takes_the_fragments_of_six_slow_holders_from_spares() {
    let [(duration, traffic_ratio)] = measure_scans(20, 100_000, 6);
    assert!(duration < Duration::from_millis(1500), "{duration:?}");
    assert!(traffic_ratio < 1.55, "{traffic_ratio}");
}

#[test]
fn scan_of_small_values_does_not_wait_for_the_fragments_of_slow_holders() {
    for slow_count in [2, 4] {
        for (duration, traffic_ratio) in measure_scans::<3>(5000, 250, slow_count) {
            assert!(duration < Duration::from_millis(1500), "{duration:?}");
            assert!(traffic_ratio < 2.0, "{traffic_ratio}");
        }
    }
}

#[test]
fn blocks_arrive_while_the_quorum_is_late_and_the_quorum_still_decides_the_versions() {
    const DIAL_TIME: Duration = Duration::from_millis(450);
    let options = ClusterOptions { durability_check_share: 0.0, ..ClusterOptions::default() };
    run_script(options, async |cluster| {
        cluster.start_network(PEER_COUNT).await.unwrap();
        wait_until_stable(cluster).await;
        let keys = put_values(cluster, 0, 20, 100_000).await;
        let reader = cluster.add_peer(LinkOptions::default());
        block_placement(cluster, reader);
        wait_until_ready(cluster, reader).await;
        wait_until_stable(cluster).await;
        get_version(cluster, reader).await.unwrap();
        let late_holders = cluster.list_holders(KEY.as_bytes())[..6].to_vec();
        let quorum_time = cluster.get_time() + DIAL_TIME;
        // The bytes before `quorum_time`, and after it.
        let received_bytes = Arc::new(Mutex::new([0; 2]));
        let counters = received_bytes.clone();
        let filter = cluster.get_network().add_filter(move |message| {
            let is_foreground = message.class == TrafficClass::Foreground;
            if is_foreground && message.target == reader {
                counters.lock()[usize::from(message.time > quorum_time)] += message.payload.len();
            }
            match is_foreground
                && message.source == reader
                && late_holders.contains(&message.target)
            {
                true => Verdict::Delay(quorum_time.saturating_sub(message.time)),
                false => Verdict::Deliver,
            }
        });
        // Only the late holders list this write.
        let overwrite_key = async {
            cluster.sleep(Duration::from_millis(60)).await;
            put_value(cluster, 0, &format!("{KEY}/0007")).await
        };
        let (scanned_keys, _) =
            futures::future::join(scan_all(cluster, reader), overwrite_key).await;
        assert_eq!(scanned_keys, keys);
        let [early_bytes, late_bytes] = *received_bytes.lock();
        assert!(early_bytes > 1_500_000 && late_bytes < 600_000, "{early_bytes}, {late_bytes}");
        cluster.get_network().remove_fault(filter);
    });
}

#[test]
fn scans_through_a_slow_downlink_end_in_the_order_of_their_starts() {
    let options = ClusterOptions { durability_check_share: 0.0, ..ClusterOptions::default() };
    run_script(options, async |cluster| {
        cluster.start_network(PEER_COUNT).await.unwrap();
        wait_until_stable(cluster).await;
        let keys = put_values(cluster, 0, 20, 100_000).await;
        let link = LinkOptions { downlink_bytes_per_second: 3_125_000, ..LinkOptions::default() };
        let reader = cluster.add_peer(link);
        block_placement(cluster, reader);
        wait_until_ready(cluster, reader).await;
        wait_until_stable(cluster).await;
        get_version(cluster, reader).await.unwrap();
        let start = cluster.get_time();
        let measure_scan = async |delay_ms| {
            cluster.sleep(Duration::from_millis(delay_ms)).await;
            assert_eq!(scan_all(cluster, reader).await, keys);
            (cluster.get_time() - start).as_millis()
        };
        // One scan takes 640 ms of the link, after two round trips.
        let ends_ms = futures::future::join(measure_scan(0), measure_scan(20)).await;
        assert!(ends_ms.0 < 1000 && ends_ms.1 < 1700, "{ends_ms:?}");
    });
}

/// The quorum needs two slow holders, whose entries are as large as their fragments.
#[test]
#[should_panic(expected = "the scan waits for slow holders")]
fn scan_of_small_values_does_not_wait_for_six_slow_holders() {
    pin_seed(1);
    for (duration, _) in measure_scans::<3>(5000, 250, 6) {
        assert!(duration < Duration::from_millis(1500), "the scan waits for slow holders");
    }
}
