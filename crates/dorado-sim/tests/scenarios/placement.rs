//! The placement that a network reaches when it grows from one range.

use dorado_core::distribution::get_max_rank_distance;

use crate::fixture::*;

const PEER_COUNT: usize = 64;
const STATION_COUNT: usize = 16;
const READING_COUNT: usize = 25;

#[test]
fn empty_cluster_becomes_balanced_ordered_and_mixed() {
    run_script(build_options(8), async |cluster| {
        cluster.start_network(PEER_COUNT).await.unwrap();
        for reading in 0..READING_COUNT {
            let build_reading = |station| build_put(cluster, &format!("{station:02}/{reading:02}"));
            let writes = (0..STATION_COUNT).map(build_reading).collect();
            assert!(cluster.write_batch(reading, writes).await.unwrap().iter().all(Result::is_ok));
            cluster.sleep(2 * FAILURE_TIMEOUT).await;
        }
        wait_until_stable(cluster).await;
        let statuses = (0..PEER_COUNT).map(|peer| cluster.get_node(peer).unwrap().get_status());
        let mut statuses: Vec<_> = statuses.collect();
        statuses.sort_by_key(|status| (status.position.clone(), status.peer_id));
        let ranges = cluster.list_ranges();

        let slot_counts = statuses.iter().map(|status| status.range_count);
        let mean_count = slot_counts.clone().sum::<u64>() as f64 / PEER_COUNT as f64;
        let max_to_mean = slot_counts.max().unwrap() as f64 / mean_count;
        assert!(max_to_mean <= 1.5, "max/mean slots is {max_to_mean}");

        let is_near = |range: &Descriptor, holder_rank: usize| {
            let rank = statuses.partition_point(|status| status.position < range.interval.start);
            let distance = rank.abs_diff(holder_rank);
            distance.min(PEER_COUNT - distance) <= get_max_rank_distance(PEER_COUNT)
        };
        let mut near_count = 0;
        for range in &ranges {
            let is_holder = |rank: &usize| range.find_slot(statuses[*rank].peer_id).is_some();
            near_count += (0..PEER_COUNT).filter(is_holder).filter(|r| is_near(range, *r)).count();
        }
        // A random placement has 55% of its holders that near.
        let near_share = near_count as f64 / (mean_count * PEER_COUNT as f64);
        assert!(near_share >= 0.95, "{near_share} of the holders are near their ranges");

        let count_shared = |[left, right]: &[Arc<Descriptor>; 2]| {
            left.slots.iter().filter(|slot| right.find_slot(slot.contact.id).is_some()).count()
        };
        let shared_count: usize = ranges.array_windows().map(count_shared).sum();
        let mean_shared_count = shared_count as f64 / (ranges.len() - 1) as f64;
        // The children of a split share 14 holders, and two random draws from the window share 7.
        assert!(mean_shared_count <= 12.0, "adjacent ranges share {mean_shared_count} holders");

        let moved_count: u64 = statuses.iter().map(|status| status.fragments_repaired).sum();
        let written_count: u64 = statuses.iter().map(|status| status.fragments_written).sum();
        assert!(
            2 * moved_count <= written_count,
            "{moved_count} of {written_count} fragments moved"
        );
    });
}

#[test]
fn peers_with_a_quarter_of_the_uplink_hold_few_slots_but_keep_spares() {
    let is_slow = |id: dorado_core::PeerId| id.0[0].is_multiple_of(4);
    let configure_node = build_options(8).configure_node;
    let options = ClusterOptions {
        configure_node: Arc::new(move |config| {
            configure_node(config);
            let rate = if is_slow(config.contact.id) { 625_000 } else { 2_500_000 };
            config.upload_bytes_per_second = Some(rate);
        }),
        ..build_options(8)
    };
    run_script(options, async |cluster| {
        cluster.start_network(40).await.unwrap();
        for reading in 0..12 {
            let build_reading = |station| build_put(cluster, &format!("{station:02}/{reading:02}"));
            let writes = (0..STATION_COUNT).map(build_reading).collect();
            assert!(cluster.write_batch(reading, writes).await.unwrap().iter().all(Result::is_ok));
            cluster.sleep(2 * FAILURE_TIMEOUT).await;
        }
        wait_until_stable(cluster).await;
        let statuses = (0..40).map(|peer| cluster.get_node(peer).unwrap().get_status());
        let (slow, fast): (Vec<_>, Vec<_>) = statuses.partition(|status| is_slow(status.peer_id));
        let compute_ratio = |get_count: fn(&dorado_node::NodeStatus) -> u64| {
            let [slow_mean, fast_mean] = [&slow, &fast].map(|statuses| {
                statuses.iter().map(get_count).sum::<u64>() as f64 / statuses.len() as f64
            });
            slow_mean / fast_mean
        };
        let slot_ratio = compute_ratio(|status| status.range_count);
        assert!(slot_ratio <= 0.5, "slow peers have {slot_ratio} of the slots of the others");
        let spare_ratio = compute_ratio(|status| status.spare_count);
        assert!(spare_ratio >= 0.5, "slow peers have {spare_ratio} of the spares of the others");
    });
}

/// An empty peer has the lowest load, so it once got the slots of misplaced and of failed holders.
#[test]
fn peers_that_are_too_small_for_one_slot_get_none() {
    let is_small = |id: dorado_core::PeerId| id.0[0].is_multiple_of(6);
    let configure_node = build_options(8).configure_node;
    let options = ClusterOptions {
        configure_node: Arc::new(move |config| {
            configure_node(config);
            let rate = if is_small(config.contact.id) { 25_000 } else { 2_500_000 };
            config.upload_bytes_per_second = Some(rate);
        }),
        ..build_options(8)
    };
    run_script(options, async |cluster| {
        cluster.start_network(48).await.unwrap();
        wait_until_stable(cluster).await;
        let first_holders = cluster.list_holders(b"");
        for reading in 0..8 {
            let build_reading = |station| build_put(cluster, &format!("{station:02}/{reading:02}"));
            let writes = (0..STATION_COUNT).map(build_reading).collect();
            assert!(cluster.write_batch(reading, writes).await.unwrap().iter().all(Result::is_ok));
            cluster.sleep(2 * FAILURE_TIMEOUT).await;
        }
        wait_until_stable(cluster).await;
        for peer in (0..48).filter(|peer| !first_holders.contains(peer)) {
            let status = cluster.get_node(peer).unwrap().get_status();
            let fragment_count = status.fragments_written + status.fragments_repaired;
            assert!(!is_small(status.peer_id) || fragment_count == 0, "peer {peer}: {status:?}");
        }
    });
}

/// Every former holder once offered its copy as a further spare during the first 20 T of its process.
#[test]
fn moves_in_a_young_network_leave_one_spare_for_each_slot() {
    run_script(build_options(8), async |cluster| {
        cluster.start_network(48).await.unwrap();
        for reading in 0..4 {
            let build_reading = |station| build_put(cluster, &format!("{station:02}/{reading:02}"));
            let writes = (0..STATION_COUNT).map(build_reading).collect();
            assert!(cluster.write_batch(reading, writes).await.unwrap().iter().all(Result::is_ok));
            cluster.sleep(FAILURE_TIMEOUT).await;
        }
        wait_until_stable(cluster).await;
        for range in cluster.list_ranges() {
            let spare_counts =
                Vec::from_iter((0..14).map(|index| range.list_spares(index).count()));
            assert_eq!(spare_counts, [1; 14], "spares of {:?}", range.interval);
        }
    });
}

/// Positions that were all drawn from the first keys of a load made the later holders misplaced.
#[test]
fn peers_of_a_young_network_take_their_positions_with_their_first_slots() {
    run_script(build_options(8), async |cluster| {
        cluster.start_network(PEER_COUNT).await.unwrap();
        put_values(cluster, 0, 10, 100).await;
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        wait_until_stable(cluster).await;
        assert!(cluster.list_ranges().len() > 1);
        for peer in 0..PEER_COUNT {
            let status = cluster.get_node(peer).unwrap().get_status();
            let has_held_slot = status.fragments_written + status.fragments_repaired > 0;
            if status.range_count > 0 {
                assert!(!status.position.is_empty(), "holder {peer} has no position");
            } else if !has_held_slot && status.region_count == 0 {
                assert!(status.position.is_empty(), "empty peer {peer} has a position");
            }
        }
    });
}
