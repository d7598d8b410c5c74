//! Repair ends under client load and without free space, and stops when it can do nothing more.

use dorado_sim::{
    Fill, LinkOptions, SteadyLoad, check_deletion_frees_space, check_full_network,
    check_idle_traffic, check_leave, check_recovery, check_repair_under_load,
};
use dorado_storage::{MemoryFileSystem, StoreOptions};

use crate::fixture::*;

pub const LARGE_FILL: Fill = Fill { value_bytes: 40_000, batch_size: 8 };
pub const SMALL_FILL: Fill = Fill { value_bytes: 250, batch_size: 128 };

pub fn build_store_options(limit_bytes: u64) -> StoreOptions {
    StoreOptions {
        storage_limit_bytes: Some(limit_bytes),
        allocation_unit_bytes: 16,
        ..StoreOptions::default()
    }
}

pub fn build_limited_options(limit_bytes: u64) -> ClusterOptions {
    ClusterOptions {
        durability_check_share: 0.0,
        configure_node: Arc::new(move |config| {
            config.range_size_bytes = limit_bytes / 2;
            config.store = build_store_options(limit_bytes);
        }),
        ..ClusterOptions::default()
    }
}

fn count_missing_fragments(cluster: &Cluster) -> u64 {
    let nodes = cluster.list_running_peers().into_iter().filter_map(|peer| cluster.get_node(peer));
    nodes.map(|node| node.get_status().missing_fragment_count).sum()
}

#[test]
fn shared_repair_ends_under_each_steady_load() {
    for load in SteadyLoad::ALL {
        run_script(
            ClusterOptions { durability_check_share: 0.0, ..Default::default() },
            async |cluster| {
                cluster.start_network(14).await.unwrap();
                wait_until_stable(cluster).await;
                assert_eq!(check_repair_under_load(cluster, load).await, Ok(()), "{load:?}");
            },
        );
    }
}

#[test]
fn leave_ends_under_each_steady_load() {
    for load in SteadyLoad::ALL {
        run_script(build_options(32), async |cluster| {
            cluster.start_network(15).await.unwrap();
            let keys = put_values(cluster, 0, 100, 100).await;
            let leave = check_leave(cluster, 30 * FAILURE_TIMEOUT);
            assert_eq!(load.run_during(cluster, &keys, leave).await, Ok(()), "{load:?}");
        });
    }
}

#[test]
fn full_network_of_large_values_repairs_a_storm() {
    run_script(build_limited_options(500_000), async |cluster| {
        cluster.start_network(20).await.unwrap();
        check_full_network(cluster, LARGE_FILL, STEP_TIMEOUT).await.unwrap();
    });
}

/// No spare yields its space, so repair has only what the store withholds from clients.
#[test]
fn full_network_without_spares_repairs_a_storm_in_its_reserve() {
    run_script(disable_spares(build_limited_options(500_000)), async |cluster| {
        cluster.start_network(20).await.unwrap();
        check_full_network(cluster, LARGE_FILL, STEP_TIMEOUT).await.unwrap();
    });
}

#[test]
fn full_network_of_small_values_scans_and_deletes() {
    run_script(build_limited_options(200_000), async |cluster| {
        cluster.start_network(15).await.unwrap();
        check_full_network(cluster, SMALL_FILL, STEP_TIMEOUT).await.unwrap();
    });
}

#[test]
fn batch_of_deletes_may_be_larger_than_the_free_space() {
    let options = ClusterOptions {
        configure_node: Arc::new(|config| config.store = build_store_options(200_000)),
        ..build_limited_options(200_000)
    };
    run_script(options, async |cluster| {
        cluster.start_network(14).await.unwrap();
        let keys = SMALL_FILL.write_until_refused(cluster).await.unwrap();
        check_deletion_frees_space(cluster, &keys, SMALL_FILL, STEP_TIMEOUT).await.unwrap();
    });
}

#[test]
fn peer_leaves_a_full_network() {
    run_script(build_limited_options(500_000), async |cluster| {
        cluster.start_network(16).await.unwrap();
        let keys = LARGE_FILL.write_until_refused(cluster).await.unwrap();
        check_leave(cluster, STEP_TIMEOUT).await.unwrap();
        check_deletion_frees_space(cluster, &keys, LARGE_FILL, STEP_TIMEOUT).await.unwrap();
    });
}

#[test]
fn repair_without_space_is_idle_until_peers_join() {
    assert_repair_waits_for_space(disable_spares(build_limited_options(500_000)), 22);
}

/// The remaining peers first give the space of all their spares to the slots.
#[test]
fn repair_without_space_is_idle_until_peers_join_although_the_network_had_spares() {
    assert_repair_waits_for_space(build_limited_options(500_000), 44);
}

fn assert_repair_waits_for_space(options: ClusterOptions, peer_count: usize) {
    run_script(options, async |cluster| {
        cluster.start_network(peer_count).await.unwrap();
        let keys = LARGE_FILL.write_until_refused(cluster).await.unwrap();
        for peer in 15..peer_count {
            cluster.crash_peer(peer, CrashKind::Kill);
            cluster.sleep(4 * FAILURE_TIMEOUT).await;
        }
        check_idle_traffic(cluster, STEP_TIMEOUT).await.unwrap();
        assert!(count_missing_fragments(cluster) > 0, "expected the repair reserve to run out");
        (0..2 * (peer_count - 17)).for_each(|_| _ = cluster.add_peer(LinkOptions::default()));
        wait_until(cluster, "repair ends", || count_missing_fragments(cluster) == 0).await;
        // The write that was refused may have taken effect too.
        let mut scanned_keys = scan_all(cluster, 0).await;
        scanned_keys.retain(|key| keys.contains(key));
        assert_eq!(scanned_keys.len(), keys.len());
    });
}

/// Fills the disk of `peer`, apart from the space for metadata.
pub fn fill_disk(cluster: &Cluster, peer: usize) {
    cluster.inject_disk_fault(peer, |disk| disk.set_capacity(Some(disk.get_used_bytes())));
}

#[test]
fn entries_are_not_sent_to_a_full_holder_until_it_has_space() {
    run_on_range(14, async |cluster, holders, _| {
        fill_disk(cluster, holders[13]);
        put_value(cluster, holders[0], KEY).await;
        check_idle_traffic(cluster, 20 * FAILURE_TIMEOUT).await.unwrap();
        assert_eq!(read_durable_version(cluster, holders[13]), None);
        cluster.clear_disk_faults(holders[13]);
        let has_entry = || read_durable_version(cluster, holders[13]).is_some();
        assert!(cluster.wait_until(10 * FAILURE_TIMEOUT, has_entry).await);
    });
}

#[test]
fn handoff_to_a_full_holder_is_idle_until_it_has_space() {
    run_on_range_without_spares(15, async |cluster, holders, outsiders| {
        let (source, receiver) = (holders[13], outsiders[0]);
        put_values(cluster, source, 3, 20_000).await;
        block_placement(cluster, source);
        let fetch_fault =
            cluster.get_network().add_filter(|message| match message.decode_request() {
                Some(Request::Peer(PeerRequest::FetchFragments(_))) => Verdict::Reset,
                _ => Verdict::Deliver,
            });
        let partition = isolate_peers(cluster, &[source]);
        wait_until_replaced(cluster, source).await;
        wait_until_stable(cluster).await;
        fill_disk(cluster, receiver);
        cluster.get_network().remove_fault(fetch_fault);
        cluster.get_network().remove_fault(partition);
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        check_idle_traffic(cluster, 20 * FAILURE_TIMEOUT).await.unwrap();
        let source_node = cluster.get_node(source).unwrap();
        assert!(source_node.get_status().stored_bytes > 0);
        cluster.clear_disk_faults(receiver);
        let has_left = || source_node.get_status().region_count == 0;
        assert!(cluster.wait_until(20 * FAILURE_TIMEOUT, has_left).await, "timeout: the handoff");
    });
}

/// Stops or empties the last 5 of `holders`, and checks that repair asks the others for no fragment.
async fn assert_no_fetches_with_nine_fragments(
    cluster: &Cluster,
    holders: &[usize],
    outsiders: &[usize],
) {
    let keys = put_values(cluster, outsiders[0], 20, 20_000).await;
    cluster.sleep(FAILURE_TIMEOUT).await;
    let fetches = record_requests(cluster, |message, request| match request {
        Request::Peer(PeerRequest::FetchFragments(fetch)) => {
            Some((message.target, fetch.0.0.len()))
        }
        _ => None,
    });
    // Nine fragments remain. One more is on a holder that is down.
    let absent_holder = holders[9];
    cluster.crash_peer(absent_holder, CrashKind::Kill);
    for &peer in &holders[10..] {
        cluster.replace_disk(peer, MemoryFileSystem::new());
        cluster.start_peer(peer);
    }
    wait_until_replaced(cluster, absent_holder).await;
    // A move leaves a live earlier holder, which has none of the fragments.
    cluster.get_node(holders[13]).unwrap().set_leaving(true);
    wait_until_replaced(cluster, holders[13]).await;
    check_idle_traffic(cluster, 30 * FAILURE_TIMEOUT).await.unwrap();
    assert_eq!(count_missing_fragments(cluster), 5 * keys.len() as u64);
    fetches.lock().retain(|(target, _)| holders[..9].contains(target));
    assert_eq!(*fetches.lock(), [], "no intact holder should be asked for a fragment");

    cluster.start_peer(absent_holder);
    check_recovery(cluster, 20 * FAILURE_TIMEOUT).await.unwrap();
}

#[test]
fn unrecoverable_values_are_not_fetched_until_a_holder_returns() {
    run_on_range_without_spares(16, assert_no_fetches_with_nine_fragments);
}

/// The fetches depend on timing, so each run starts at another time.
#[test]
#[should_panic(expected = "no intact holder should be asked for a fragment")]
fn repair_fetches_no_undecodable_value_although_complete_slots_have_spares() {
    for delay_s in 0..40 {
        run_on_range(16, async |cluster, _, outsiders| {
            cluster.sleep(Duration::from_secs(delay_s)).await;
            let mut holders = sort_holders_by_spare_count(cluster);
            holders.reverse();
            assert_no_fetches_with_nine_fragments(cluster, &holders, outsiders).await;
        });
    }
}

#[test]
fn repair_is_idle_although_a_holder_has_the_fragment_of_a_dead_slot() {
    run_on_range(15, async |cluster, holders, outsiders| {
        let (former_holder, successor) = (holders[13], outsiders[0]);
        put_values(cluster, successor, 3, 1000).await;
        let handoff_fault = block_requests(
            cluster,
            |_, request| matches!(request, RangeRequest::OfferFragments(offer) if offer.is_handoff),
        );
        cluster.get_node(former_holder).unwrap().set_leaving(true);
        wait_until_replaced(cluster, former_holder).await;
        wait_until_stable(cluster).await;
        assert_eq!(get_descriptor(cluster).earlier_holders, []);

        let stopped_holders = [&holders[..4], &[successor]].concat();
        stopped_holders.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        cluster.get_node(former_holder).unwrap().set_leaving(false);
        cluster.get_network().remove_fault(handoff_fault);
        let has_other_slot = || cluster.list_holders(KEY.as_bytes())[..4].contains(&former_holder);
        wait_until(cluster, "the former holder enters another slot", has_other_slot).await;
        check_idle_traffic(cluster, 30 * FAILURE_TIMEOUT).await.unwrap();
        stopped_holders.into_iter().for_each(|peer| cluster.start_peer(peer));
    });
}

/// Changes the epoch until `full_peer` has no space to adopt the descriptor.
pub async fn postpone_adoption(cluster: &Cluster, full_peer: usize, restarting_holder: usize) {
    let node = cluster.get_node(full_peer).unwrap();
    let is_behind = || node.list_adopted_descriptors() != [get_descriptor(cluster)];
    for epoch_count in 0.. {
        assert!(epoch_count < 200, "expected the space for metadata to run out");
        // With its reserve file, the holder would have space for any number of epochs.
        cluster.inject_disk_fault(full_peer, |disk| {
            drop(dorado_storage::FileSystem::remove_file(disk, "store.reserve"))
        });
        fill_disk(cluster, full_peer);
        cluster.sleep(3 * FAILURE_TIMEOUT).await;
        change_epoch(cluster, restarting_holder).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        assert!(node.get_status().last_store_failure.is_none());
        if is_behind() {
            break;
        }
    }
}

#[test]
fn holder_without_space_for_a_descriptor_keeps_running_and_adopts_it_later() {
    run_on_range(14, async |cluster, holders, _| {
        let node = cluster.get_node(holders[13]).unwrap();
        let is_behind = || node.list_adopted_descriptors() != [get_descriptor(cluster)];
        postpone_adoption(cluster, holders[13], holders[0]).await;
        cluster.clear_disk_faults(holders[13]);
        wait_until(cluster, "the holder adopts the descriptor", || !is_behind()).await;
    });
}

#[test]
fn suspended_repair_resumes_when_a_later_version_replaces_the_missing_one() {
    run_on_range(14, async |cluster, holders, _| {
        let (writer, lagging) = (holders[0], holders[13]);
        block_requests(cluster, move |message, request| {
            message.target == lagging && matches!(request, RangeRequest::StoreFragments(_))
        });
        let first_version = put_value(cluster, writer, KEY).await;
        cluster.sleep(FAILURE_TIMEOUT / 8).await;
        let commit_fault = block_requests(cluster, move |message, request| {
            message.target == lagging
                && matches!(
                    request,
                    RangeRequest::CommitEntries(_) | RangeRequest::ReleaseVersions(_)
                )
        });
        put_value(cluster, writer, KEY).await;
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let read_row = || cluster.read_durable_row(lagging, KEY.as_bytes());
        assert_eq!((read_row().get_version(), read_row().fragments), (Some(first_version), vec![]));

        cluster.get_network().remove_fault(commit_fault);
        let has_fragment = || !read_row().fragments.is_empty();
        assert!(cluster.wait_until(30 * FAILURE_TIMEOUT, has_fragment).await, "timeout: repair");
    });
}

#[test]
fn new_holder_does_not_wait_for_a_slow_earlier_holder() {
    run_on_range(14, async |cluster, holders, _| {
        let slow_link = LinkOptions { uplink_bytes_per_second: 5000, ..LinkOptions::default() };
        let slow_peer = cluster.add_peer(slow_link);
        cluster.crash_peer(holders[13], CrashKind::Kill);
        wait_until_replaced(cluster, holders[13]).await;
        wait_until_stable(cluster).await;
        let keys = put_values(cluster, holders[0], 12, 500_000).await;
        let is_complete =
            |peer| keys.iter().all(|key| !cluster.read_durable_row(peer, key).fragments.is_empty());
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        assert!(is_complete(slow_peer));

        let new_holder = cluster.add_peer(LinkOptions::default());
        cluster.get_node(slow_peer).unwrap().set_leaving(true);
        wait_until_replaced(cluster, slow_peer).await;
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        assert!(is_complete(new_holder), "repair waits for a slow earlier holder");
    });
}

/// A pass that lacks the receiver's report deletes nothing. The surveys before and after it have that
/// report, so they show no change for which the handoff could wait.
#[test]
fn handoff_resumes_although_only_its_own_surveys_have_missed_the_receiver() {
    run_on_range_without_spares(15, async |cluster, holders, outsiders| {
        let (former, receiver) = (holders[5], outsiders[0]);
        put_value(cluster, receiver, KEY).await;
        block_placement(cluster, former);
        let isolation = isolate_peers(cluster, &[former]);
        wait_until_replaced(cluster, former).await;
        wait_until_stable(cluster).await;
        let epoch = get_descriptor(cluster).epoch;
        let mut survey_count = 0;
        cluster.get_network().add_filter(move |message| match message.decode_request() {
            Some(Request::Range(range, RangeRequest::Survey(_)))
                if (message.source, message.target, range.epoch) == (former, receiver, epoch) =>
            {
                survey_count += 1;
                if matches!(survey_count, 1 | 3) { Verdict::Reset } else { Verdict::Deliver }
            }
            _ => Verdict::Deliver,
        });
        cluster.get_network().remove_fault(isolation);
        let has_left = || cluster.read_durable_row(former, KEY.as_bytes()) == Default::default();
        assert!(cluster.wait_until(100 * FAILURE_TIMEOUT, has_left).await, "p{former} has its row");
    });
}
