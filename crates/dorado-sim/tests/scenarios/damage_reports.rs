//! What the status, a scan and a listing of the ranges report after disks were lost, and how soon.

use dorado_core::Direction;
use dorado_node::{MissingCause, NodeStatus, RangeHealth, ScanRequest};

use crate::fixture::*;

/// Runs `script` on 14 peers with `key_count` values. The cluster need not recover afterwards.
fn run_on_values(entry_limit: u64, key_count: usize, script: impl AsyncFnOnce(&Cluster, &[Key])) {
    let options = ClusterOptions {
        durability_check_share: 0.0,
        configure_node: Arc::new(move |config| config.range_entry_limit = entry_limit),
        ..ClusterOptions::default()
    };
    let report = run_scenario(options, async |cluster| {
        cluster.start_network(14).await?;
        let keys = put_values(cluster, 0, key_count, 100).await;
        wait_until_stable(cluster).await;
        let is_repaired = || sum_statuses(cluster, |status| status.degraded_range_count) == 0;
        wait_until(cluster, "no range is degraded", is_repaired).await;
        script(cluster, &keys).await;
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

fn sum_statuses(cluster: &Cluster, get_count: impl Fn(NodeStatus) -> u64) -> u64 {
    let nodes = (0..cluster.get_peer_count()).filter_map(|peer| cluster.get_node(peer));
    nodes.map(|node| get_count(node.get_status())).sum()
}

#[test]
fn no_moment_shows_a_finished_repair_before_an_emptied_peer_is_refilled() {
    run_on_values(50, 200, async |cluster, _| {
        let expected_bytes = sum_statuses(cluster, |status| status.stored_bytes);
        for peer in 11..14 {
            // Surveys are rare by then, so none of them notices the emptied peer in time.
            cluster.sleep(20 * FAILURE_TIMEOUT).await;
            empty_disks(cluster, peer..peer + 1);
            let count_backlog = |status: NodeStatus| {
                u64::from(!status.is_ready)
                    + status.degraded_range_count
                    + status.missing_fragment_count
            };
            let deadline = cluster.get_time() + STEP_TIMEOUT;
            while sum_statuses(cluster, count_backlog) > 0 && cluster.get_time() < deadline {
                cluster.sleep(Duration::from_millis(5)).await;
            }
            assert_eq!(sum_statuses(cluster, |status| status.stored_bytes), expected_bytes);
        }
    });
}

#[test]
fn every_holder_counts_ranges_without_a_quorum_or_without_enough_fragments() {
    for emptied_count in [5, 6] {
        run_on_values(50, 200, async |cluster, _| {
            assert_eq!(sum_statuses(cluster, |status| status.unreadable_range_count), 0);
            empty_disks(cluster, 14 - emptied_count..14);
            for _ in 0..3 {
                cluster.sleep(10 * FAILURE_TIMEOUT).await;
                for peer in 0..8 {
                    let status = cluster.get_node(peer).unwrap().get_status();
                    assert_eq!(status.unreadable_range_count, cluster.list_ranges().len() as u64);
                }
            }
        });
    }
}

#[test]
fn listing_of_many_lost_ranges_takes_no_timeout_for_each() {
    run_on_values(4, 1000, async |cluster, _| {
        let ranges = cluster.list_ranges();
        empty_disks(cluster, 8..14);
        wait_until_ready(cluster, 13).await;
        let start_time = cluster.get_time();
        let timeout = cluster.get_options().request_timeout;
        let (mut listed, mut page_count) = (Vec::new(), 0);
        let mut next_key = Some(Key::default());
        while let Some(start) = next_key {
            let list = async move |node: dorado_node::Node| {
                node.list_ranges(KeyInterval { start, end: None }, timeout).await
            };
            let page = cluster.run_request(13, "list_ranges", list).await.unwrap();
            assert_eq!(page.unknown, []);
            assert!(
                page.ranges
                    .iter()
                    .all(|range| range.is_lost() && range.health == RangeHealth::Unreadable)
            );
            listed.extend(page.ranges.into_iter().map(|range| range.descriptor));
            next_key = page.next_key;
            page_count += 1;
        }
        assert!(page_count > 1 && listed == ranges, "{} of {} ranges", listed.len(), ranges.len());
        let duration = cluster.get_time() - start_time;
        assert!(
            duration < timeout * ranges.len() as u32 / 20,
            "{duration:?} for {} ranges",
            ranges.len()
        );
    });
}

#[test]
fn scan_with_a_small_limit_passes_unavailable_values_as_fast_as_one_without() {
    run_on_values(500, 2000, async |cluster, keys| {
        empty_disks(cluster, 9..14);
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        wait_until_stable(cluster).await;
        // Only the keys in the middle are readable.
        for key in &keys[990..1020] {
            put_value(cluster, 0, &key.to_string()).await;
        }
        let measure_scan = async |direction, limit| {
            let request = ScanRequest {
                direction,
                limit,
                ..cluster.build_scan_request(KeyInterval::default())
            };
            let start_time = cluster.get_time();
            let (records, summary) = cluster.scan(0, request).await.unwrap();
            assert_eq!(records.len() as u64, limit.unwrap_or(30));
            assert!(!summary.missing.is_empty());
            assert!(summary.missing.iter().all(|gap| gap.cause == MissingCause::UnavailableValues));
            // Nothing beyond the last record is reported.
            let is_missing =
                |key: &&Key| summary.missing.iter().any(|gap| gap.interval.contains_key(key));
            let expected_count = match (limit, direction) {
                (None, _) => 1970,
                (Some(_), Direction::Forward) => 990,
                (Some(_), Direction::Reverse) => 980,
            };
            assert_eq!(keys.iter().filter(is_missing).count(), expected_count);
            cluster.get_time() - start_time
        };
        let unlimited_duration = measure_scan(Direction::Forward, None).await;
        for direction in [Direction::Forward, Direction::Reverse] {
            for limit in [1, 20, 30] {
                let duration = measure_scan(direction, Some(limit)).await;
                println!(
                    "{direction:?}, limit {limit}: {duration:?}, unlimited: {unlimited_duration:?}"
                );
                assert!(duration < 2 * unlimited_duration);
            }
        }
    });
}
