//! Ranges that split by load, and what becomes of them.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use dorado_core::{
    Activity, Direction, Entry, hotspot::HotspotPolicy, page::is_segment_end, quorum::SLOT_COUNT,
    traffic::REQUEST_BYTES,
};
use dorado_sim::{Process, check_loss_recovery};

use crate::fixture::*;

/// Writes per failure timeout. Their load is 4 times the one at which a range may split.
const WRITE_RATE: u32 = 120;
/// With this many peers, an append point has 5 times the mean load and becomes 4 partitions.
const PEER_COUNT: usize = 70;

pub fn build_hotspot_options() -> ClusterOptions {
    let load = (u64::from(WRITE_RATE) * REQUEST_BYTES) as f64 / FAILURE_TIMEOUT.as_secs_f64();
    let options = build_options(100_000);
    ClusterOptions {
        durability_check_share: 0.0,
        configure_node: Arc::new(move |config| {
            config.hotspot_policy = HotspotPolicy { min_load: load / 4.0, ..config.hotspot_policy };
        }),
        ..options
    }
}

/// Writes the key of each number in turn, through random peers, until the process is killed.
fn start_writes(cluster: &Cluster, format_key: fn(usize) -> String) -> Process {
    start_writes_at_rate(cluster, WRITE_RATE, format_key)
}

/// Does the same with `write_rate` writes per failure timeout.
fn start_writes_at_rate(
    cluster: &Cluster,
    write_rate: u32,
    format_key: fn(usize) -> String,
) -> Process {
    let (process, cluster) = (cluster.create_process(), cluster.clone());
    let runtime = process.clone();
    process.as_runtime().spawn(async move {
        for number in 0.. {
            let value = Some(cluster.generate_value(10));
            let (client, write) =
                (cluster.clone(), Write { key: format_key(number).into(), value });
            runtime.as_runtime().spawn(async move {
                drop(client.write(client.choose_running_peer(), write).await);
            });
            cluster.sleep(FAILURE_TIMEOUT / write_rate).await;
        }
    });
    process
}

fn list_hot_ranges(cluster: &Cluster) -> Vec<Arc<Descriptor>> {
    let mut ranges = cluster.list_ranges();
    ranges.retain(|range| range.activity != Activity::Cold);
    ranges
}

/// Returns true if there are hot ranges, and the busiest peer has slots in `max_count` of them.
fn is_spread(cluster: &Cluster, max_count: usize) -> bool {
    let (ranges, mut slot_counts) = (list_hot_ranges(cluster), BTreeMap::new());
    for slot in ranges.iter().flat_map(|range| &range.slots) {
        *slot_counts.entry(slot.contact.id).or_insert(0) += 1;
    }
    ranges.iter().all(|range| range.activity == Activity::Hot)
        && slot_counts.into_values().max() == Some(max_count)
}

/// Appends to the station between two others until its partitions have spread.
pub async fn partition_station(cluster: &Cluster) -> Process {
    cluster.start_network(PEER_COUNT).await.unwrap();
    for key in ["a/1", "c/1"] {
        let write = Write { key: key.into(), value: Some(cluster.generate_value(10)) };
        cluster.write(0, write).await.unwrap();
    }
    let writers = start_writes(cluster, |number| format!("b/{number:06}"));
    let is_spread = cluster.wait_until(10 * FAILURE_TIMEOUT, || is_spread(cluster, 1)).await;
    assert!(is_spread, "not spread in 10 failure timeouts: {:?}", list_hot_ranges(cluster));
    writers
}

#[test]
fn append_point_is_partitioned_and_merges_when_it_cools() {
    run_script(build_hotspot_options(), async |cluster| {
        let writers = partition_station(cluster).await;
        let partitions = list_hot_ranges(cluster);
        assert_eq!(partitions.len(), 4);
        for partition in &partitions {
            assert!(partition.interval.start.starts_with(b"b/0"), "{partition:?}");
            assert_eq!(partition.interval.end, Some("c".into()));
        }
        for (direction, limit) in [(Direction::Forward, None), (Direction::Reverse, Some(20))] {
            let mut request = cluster.build_scan_request(KeyInterval::default());
            (request.direction, request.limit) = (direction, limit);
            let (records, summary) = cluster.scan(1, request).await.unwrap();
            assert!(summary.missing.is_empty() && records.len() >= 20, "{summary:?}");
        }
        writers.kill();
        let is_merged = || cluster.list_ranges().iter().all(|range| !range.is_partition());
        assert!(cluster.wait_until(100 * FAILURE_TIMEOUT, is_merged).await);
    });
}

/// The later load is 0.4 of the one at which a range may split, and 3 times the one at which it cools.
#[test]
fn partitions_merge_when_a_key_divides_their_remaining_load() {
    run_script(build_hotspot_options(), async |cluster| {
        partition_station(cluster).await.kill();
        let format_key = |number| format!("b{}/{number:06}", number % 9);
        let writers = start_writes_at_rate(cluster, WRITE_RATE / 10, format_key);
        let is_merged = || cluster.list_ranges().iter().all(|range| !range.is_partition());
        let has_merged = cluster.wait_until(150 * FAILURE_TIMEOUT, is_merged).await;
        assert!(has_merged, "the partitions have not merged");
        writers.kill();
    });
}

/// Each burst is as much as makes a partition warm if it lasts, and the mean load is far below that.
#[test]
fn partitions_merge_although_they_cool_at_different_times() {
    run_script(build_hotspot_options(), async |cluster| {
        partition_station(cluster).await.kill();
        let is_merged = || cluster.list_ranges().iter().all(|range| !range.is_partition());
        let deadline = cluster.get_time() + 150 * FAILURE_TIMEOUT;
        while !is_merged() {
            assert!(cluster.get_time() < deadline, "the partitions have not merged");
            let format_key = |number| format!("b{}/{:?}", number % 9, cluster.get_time());
            let put_number = async |number| put_value(cluster, number, &format_key(number)).await;
            futures::future::join_all((0..14).map(put_number)).await;
            cluster.sleep(2 * FAILURE_TIMEOUT).await;
        }
    });
}

#[test]
fn sorted_bulk_load_is_not_partitioned() {
    run_script(build_hotspot_options(), async |cluster| {
        cluster.start_network(PEER_COUNT).await.unwrap();
        // These batches have 8 times the load of `start_writes`.
        let create_put = |number: u32| Write {
            key: format!("b/{number:06}").into(),
            value: Some(cluster.generate_value(10)),
        };
        let write_later = async |index: u32| {
            cluster.sleep(FAILURE_TIMEOUT * index / 24).await;
            let puts = (index * 200..(index + 1) * 200).map(create_put).collect();
            assert!(cluster.write_batch(0, puts).await.unwrap().iter().all(Result::is_ok));
        };
        futures::future::join_all((0..3 * 24).map(write_later)).await;
        assert!(cluster.list_ranges().iter().all(|range| !range.is_partition()));
    });
}

/// The writers divide each holder's grant, so that each sends its batches one value at a time.
#[test]
fn sorted_bulk_load_is_not_partitioned_although_grants_divide_its_batches() {
    const WRITER_COUNT: usize = 16;
    run_script(build_hotspot_options(), async |cluster| {
        cluster.start_network(PEER_COUNT).await.unwrap();
        wait_until_stable(cluster).await;
        let end_time = cluster.get_time() + 6 * FAILURE_TIMEOUT;
        let write_batches = async |peer| {
            while cluster.get_time() < end_time {
                let create_put = |index| Write {
                    key: format!("b/{:09}/{peer}{index}", cluster.get_time().as_micros()).into(),
                    value: Some(cluster.generate_value(100_000)),
                };
                cluster.write_batch(peer, (0..4).map(create_put).collect()).await.unwrap();
            }
        };
        futures::future::join_all((0..WRITER_COUNT).map(write_batches)).await;
        assert!(cluster.list_descriptors().iter().all(|range| !range.is_partition()));
    });
}

#[test]
fn load_of_many_stations_splits_between_them_and_stays_split() {
    run_script(build_hotspot_options(), async |cluster| {
        cluster.start_network(PEER_COUNT).await.unwrap();
        let writers = start_writes(cluster, |number| format!("s{}/{number:06}", number % 9));
        let list_intervals =
            || Vec::from_iter(cluster.list_ranges().iter().map(|range| range.get_rectangle()));
        // The window has 28 peers, so 3 or 4 ranges give some of them 2 slots.
        let is_divided = || list_intervals().len() >= 3 && is_spread(cluster, 2);
        assert!(
            cluster.wait_until(20 * FAILURE_TIMEOUT, is_divided).await,
            "{:?}",
            list_intervals()
        );
        // A hot range may still split, so the bounds are final only later. None may disappear.
        let mut rectangles = list_intervals();
        let initial_count = rectangles.len();
        let has_merged = || {
            let previous = std::mem::replace(&mut rectangles, list_intervals());
            previous
                .iter()
                .any(|old| rectangles.iter().all(|new| new.interval.start != old.interval.start))
        };
        assert!(!cluster.wait_until(10 * FAILURE_TIMEOUT, has_merged).await, "{rectangles:?}");
        assert!(rectangles.len() <= initial_count + 1, "{rectangles:?}");
        assert!(cluster.list_ranges().iter().all(|range| !range.is_partition()));
        assert!(rectangles.iter().all(|range| range.interval.start.len() <= 2), "{rectangles:?}");
        // The ranges are small enough to merge, but must not while they are hot.
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        assert_eq!(list_intervals(), rectangles);
        writers.kill();
        wait_until(cluster, "two ranges merge", || list_intervals().len() < rectangles.len()).await;
    });
}

#[test]
fn lost_partition_is_reported_missing_and_can_be_declared() {
    let report = run_scenario(build_hotspot_options(), async |cluster| {
        partition_station(cluster).await.kill();
        cluster.sleep(2 * FAILURE_TIMEOUT).await;
        let lost = list_hot_ranges(cluster).remove(0);
        let mut keys = cluster.list_written_keys();
        keys.retain(|key| lost.interval.contains_key(key));
        let holders = cluster.list_holders(keys.iter().find(|key| lost.contains_key(key)).unwrap());
        holders[..6].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        let peer = cluster.choose_running_peer();
        let (records, summary) = cluster.scan_keys(peer, lost.interval.clone()).await.unwrap();
        let missing: Vec<_> = summary.missing.into_iter().map(|part| part.interval).collect();
        assert_eq!(missing, std::slice::from_ref(&lost.interval));
        assert!(
            !records.is_empty() && records.iter().all(|record| !lost.contains_key(&record.key))
        );
        check_loss_recovery(cluster, &[], STEP_TIMEOUT).await?;
        let ranges = cluster.list_ranges();
        assert!(
            ranges.iter().any(|range| range.get_generation() > 0 && range.hashes == lost.hashes)
        );
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

/// Counts the bytes of the foreground replies that `peers` send.
fn count_reply_bytes(cluster: &Cluster, peers: Vec<usize>) -> Arc<Mutex<usize>> {
    let byte_count = Arc::new(Mutex::new(0));
    let counter = byte_count.clone();
    cluster.get_network().add_filter(move |message| {
        let is_reply = !message.is_request && message.class == dorado_net::TrafficClass::Foreground;
        if is_reply && peers.contains(&message.source) {
            *counter.lock() += message.payload.len();
        }
        Verdict::Deliver
    });
    byte_count
}

/// Starts 14 holders with `readings`. Returns `count` peers that hold nothing.
async fn start_popular_station(
    cluster: &Cluster,
    readings: Vec<Write>,
    count: usize,
) -> Vec<usize> {
    cluster.start_network(14).await.unwrap();
    wait_until_stable(cluster).await;
    assert!(cluster.write_batch(0, readings).await.unwrap().iter().all(Result::is_ok));
    let add_reader = |_| {
        let reader = cluster.add_peer(Default::default());
        block_placement(cluster, reader);
        reader
    };
    let readers = (0..count).map(add_reader).collect();
    cluster.sleep(2 * FAILURE_TIMEOUT).await;
    readers
}

/// Gives `upload_limit` to the first 14 peers, which are the holders.
fn build_popular_options(upload_limit: u64) -> ClusterOptions {
    let started_count = AtomicUsize::new(0);
    ClusterOptions {
        durability_check_share: 0.0,
        configure_node: Arc::new(move |config| {
            let is_holder = started_count.fetch_add(1, Relaxed) < SLOT_COUNT;
            config.upload_bytes_per_second = is_holder.then_some(upload_limit);
        }),
        ..ClusterOptions::default()
    }
}

#[test]
fn new_reading_of_a_popular_station_reaches_its_readers_through_relays() {
    assert_readers_forward_new_reading(build_popular_options(100_000));
}

#[test]
#[should_panic(expected = "the holders sent")]
fn new_reading_of_a_popular_station_is_forwarded_by_readers_with_slow_uplinks() {
    assert_readers_forward_new_reading(ClusterOptions {
        configure_node: Arc::new(|config| config.upload_bytes_per_second = Some(300_000)),
        ..build_popular_options(300_000)
    });
}

fn assert_readers_forward_new_reading(options: ClusterOptions) {
    const VALUE_BYTES: usize = 30_000;
    run_script(options, async |cluster| {
        let create_put = |number: usize| Write {
            key: format!("s/{number}").into(),
            value: Some(cluster.generate_value(VALUE_BYTES)),
        };
        let other_keys = ["t/0", "u/0"];
        let other_puts = other_keys
            .map(|key| Write { key: key.into(), value: Some(cluster.generate_value(2_400_000)) });
        let puts = (0..4).map(create_put).chain(other_puts).collect();
        let readers = start_popular_station(cluster, puts, 24).await;
        let (earlier, later) = readers.split_at(16);
        let scan_station = async |readers: &[usize], prefix: &str| {
            let count_records = async |reader: &usize| {
                let request = cluster.build_scan_request(KeyInterval::from_prefix(prefix));
                let (records, summary) = cluster.scan(*reader, request).await.unwrap();
                assert!(summary.missing.is_empty(), "{summary:?}");
                records.len()
            };
            futures::future::join_all(readers.iter().map(count_records)).await
        };
        // Only a busy holder refers readers. Each other station takes at least 6 times the bytes that make it busy.
        for other_key in other_keys {
            scan_station(earlier, other_key).await;
            scan_station(earlier, "s/").await;
            scan_station(earlier, "s/").await;
        }
        cluster.write(0, create_put(4)).await.unwrap();

        let reply_bytes = count_reply_bytes(cluster, (0..14).collect());
        assert_eq!(scan_station(&later[1..], "s/").await, [5; 7]);
        let sent_bytes = *reply_bytes.lock();
        // Without relays the new reading alone would cost 7 times its size.
        assert!(sent_bytes < 4 * VALUE_BYTES, "the holders sent {sent_bytes} B to 7 readers");

        cluster.write(0, create_put(5)).await.unwrap();
        let gone = earlier.iter().chain(&later[1..]);
        gone.for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        assert_eq!(scan_station(&later[..1], "s/").await, [6]);
    });
}

#[test]
fn sudden_crowd_is_served_by_readers_that_have_not_finished_and_survives_their_crash() {
    const VALUE_BYTES: usize = 100_000;
    const READER_COUNT: usize = 70;
    run_script(build_popular_options(2_500_000), async |cluster| {
        let create_put = |number: usize| Write {
            key: format!("s/{number:02}").into(),
            value: Some(cluster.generate_value(VALUE_BYTES)),
        };
        let puts = (0..20).map(create_put).collect();
        let readers = start_popular_station(cluster, puts, READER_COUNT + 4).await;
        let (crowd, late_readers) = readers.split_at(READER_COUNT);
        let scan_station = async |(index, reader): (usize, &usize)| {
            cluster.sleep(Duration::from_millis(5) * index as u32).await;
            assert_eq!(scan_all(cluster, *reader).await.len(), 20);
        };
        // Every reader arrives before the first has finished.
        let reply_bytes = count_reply_bytes(cluster, (0..14).collect());
        futures::future::join_all(crowd.iter().enumerate().map(scan_station)).await;
        let (sent_bytes, read_bytes) = (*reply_bytes.lock(), READER_COUNT * 20 * VALUE_BYTES);
        assert!(sent_bytes < read_bytes * 4 / 5, "the holders sent {sent_bytes} of {read_bytes} B");

        // The holders still name the forwarders.
        crowd.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        futures::future::join_all(late_readers.iter().enumerate().map(scan_station)).await;
    });
}

#[test]
fn readers_of_a_popular_station_get_its_entries_and_values_from_each_other() {
    const READING_COUNT: usize = 2000;
    // The digests alone must keep every holder busy. One that is not sends its whole page.
    run_script(build_popular_options(10_000), async |cluster| {
        let create_put = |number: usize| Write {
            key: format!("s/{number:06}").into(),
            value: Some(cluster.generate_value(100)),
        };
        let puts = (0..READING_COUNT).map(create_put).collect();
        let readers = start_popular_station(cluster, puts, 12).await;
        let scan_station = async |reader: usize| scan_all(cluster, reader).await.len();
        // Scans at several times the holders' nominal limit, until some readers are old enough.
        let (last_reader, earlier) = readers.split_last().unwrap();
        let keep_busy = async |count: usize| {
            let scan_later = async |index: usize| {
                cluster.sleep(Duration::from_millis(50) * index as u32).await;
                scan_station(earlier[index % earlier.len()]).await
            };
            futures::future::join_all((0..count).map(scan_later)).await
        };
        keep_busy(60).await;

        // Holders always list a page's first and last segments, whose lengths are random. This
        // interval has 5 entries of each.
        let request = cluster.build_scan_request(KeyInterval::default());
        let (records, _) = cluster.scan(earlier[0], request).await.unwrap();
        let segment_ends: Vec<_> = (4..READING_COUNT - 5)
            .filter(|&index| is_segment_end(&Entry::new(records[index].version, None)))
            .collect();
        let expected = &records[segment_ends[0] - 4..=segment_ends[segment_ends.len() - 1] + 5];
        let end = Some(expected[expected.len() - 1].key.get_successor());
        let request =
            cluster.build_scan_request(KeyInterval { start: expected[0].key.clone(), end });
        let reply_bytes = count_reply_bytes(cluster, (0..14).collect());
        assert_eq!(cluster.scan(*last_reader, request).await.unwrap().0, expected);
        let sent_bytes = *reply_bytes.lock();
        let entry_bytes = expected.len() * 30;
        assert!(sent_bytes < entry_bytes / 3, "the holders sent {sent_bytes} B");

        // Neither an overwrite, a delete nor an append that the caches lack may be missed.
        let delete = Write { key: "s/000900".into(), value: None };
        let writes =
            vec![create_put(500), delete, create_put(READING_COUNT), create_put(READING_COUNT + 1)];
        assert!(cluster.write_batch(0, writes).await.unwrap().iter().all(Result::is_ok));
        assert_eq!(scan_station(earlier[0]).await, READING_COUNT + 1);
        earlier.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        assert_eq!(scan_station(0).await, READING_COUNT + 1);
    });
}
