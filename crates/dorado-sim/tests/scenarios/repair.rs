//! Faults of handoff and repair that comparable systems have shipped.

use dorado_net::TrafficClass;
use dorado_sim::LinkOptions;
use dorado_storage::{FileSystem, MemoryFileSystem};
use futures::future::join;

use crate::fixture::*;

/// Cuts the power of a handoff's receiver after `operation_count` disk operations. With
/// `is_pushed` the receiver cannot fetch, so the source sends. Returns true if the handoff ended.
fn interrupt_handoff(operation_count: u64, is_pushed: bool) -> bool {
    let mut has_source_left = false;
    run_on_range_without_spares(15, async |cluster, holders, outsiders| {
        let (source, receiver) = (holders[13], outsiders[0]);
        let keys = put_values(cluster, source, 3, 20_000).await;
        let sync_fault = block_sync(cluster);
        block_placement(cluster, source);
        let partition = isolate_peers(cluster, &[source]);
        wait_until_replaced(cluster, source).await;
        cluster.get_network().remove_fault(partition);
        cluster.sleep(FAILURE_TIMEOUT).await;
        cluster.get_network().add_filter(move |message| match message.decode_request() {
            Some(Request::Peer(PeerRequest::FetchFragments(_))) if is_pushed => Verdict::Reset,
            _ => Verdict::Deliver,
        });
        let count_fragments = |peer, key| cluster.read_durable_row(peer, key).fragments.len();
        assert_eq!([source, receiver].map(|peer| count_fragments(peer, &keys[0])), [1, 0]);

        cluster.inject_disk_fault(receiver, |disk| disk.halt_after(operation_count));
        cluster.get_network().remove_fault(sync_fault);
        let [source_node, receiver_node] = [source, receiver].map(|p| cluster.get_node(p).unwrap());
        let has_ended = || {
            has_source_left = source_node.list_adopted_descriptors().is_empty();
            has_source_left || receiver_node.get_status().last_store_failure.is_some()
        };
        wait_until(cluster, "the handoff ends or the disk halts", has_ended).await;
        // A source that deleted too early would do so now.
        cluster.sleep(FAILURE_TIMEOUT / 2).await;
        cluster.crash_peer(receiver, CrashKind::PowerLoss);
        for key in &keys {
            let copy_count = count_fragments(source, key) + count_fragments(receiver, key);
            assert!(copy_count > 0, "{key} is lost after {operation_count} operations");
        }
        cluster.start_peer(receiver);
    });
    has_source_left
}

fn interrupt_handoff_at_each_step(is_pushed: bool) {
    let step_count = (0..100).find(|&count| interrupt_handoff(count, is_pushed)).unwrap();
    assert!(step_count >= 4, "expected a write and a sync of entries and of fragments");
}

#[test]
fn receiver_that_fetches_may_lose_power_at_each_step_of_a_handoff() {
    interrupt_handoff_at_each_step(false);
}

#[test]
fn receiver_that_is_sent_fragments_may_lose_power_at_each_step_of_a_handoff() {
    interrupt_handoff_at_each_step(true);
}

/// Inverts the first byte of `pattern` on `disk`.
fn corrupt_pattern(disk: &MemoryFileSystem, pattern: &[u8]) -> Option<(String, u64)> {
    disk.list_files().unwrap().into_iter().find_map(|(name, _)| {
        let contents = disk.read_file(&name).unwrap();
        let offset = contents.windows(pattern.len()).position(|window| window == pattern)? as u64;
        disk.flip_byte(&name, offset).then_some((name, offset))
    })
}

#[test]
fn rebuild_succeeds_despite_a_corrupt_source() {
    run_on_range(15, async |cluster, holders, outsiders| {
        let (reader, value) = (outsiders[0], cluster.generate_value(100_000));
        cluster.write(reader, Write { key: KEY.into(), value: Some(value.clone()) }).await.unwrap();
        cluster.sleep(FAILURE_TIMEOUT).await;
        // The code is systematic, so fragment 0 is the start of the value.
        cluster.corrupt_disk(holders[0], |disk| corrupt_pattern(disk, &value[100..132]));
        let locate_fragments =
            async || cluster.locate(reader, KEY.into()).await.unwrap().has_fragment;
        assert_eq!(locate_fragments().await[..2], [Some(false), Some(true)]);
        cluster.replace_disk(holders[1], MemoryFileSystem::new());
        cluster.start_peer(holders[1]);
        dorado_sim::check_recovery(cluster, STEP_TIMEOUT).await.unwrap();
        assert_eq!(locate_fragments().await, [Some(true); 14]);
        // The value's hash verifies both fragments, because no other 10 are reachable.
        cluster.get_network().add_partition(&[reader], &cluster.list_holders(KEY.as_bytes())[10..]);
        assert_eq!(cluster.get(reader, KEY.into()).await.unwrap().unwrap().value, value);
    });
}

/// Replaces 4 of 14 peers in quick succession, and scans meanwhile. The first replacement has a slow
/// link and gets a slot in every range. Returns the most repair calls, and the most bytes in them,
/// that any peer had in flight.
fn measure_storm(key_count: usize) -> (usize, usize) {
    let slow_link = LinkOptions { downlink_bytes_per_second: 100_000, ..LinkOptions::default() };
    let mut peak = (0, 0);
    run_script(build_options(12), async |cluster| {
        cluster.start_network(14).await.unwrap();
        let keys = put_values(cluster, 0, key_count, 10_000).await;
        wait_until_stable(cluster).await;
        let storm = async {
            for failed_peer in 1..=4 {
                cluster.crash_peer(failed_peer, CrashKind::PowerLoss);
                cluster.add_peer(if failed_peer == 1 { slow_link } else { LinkOptions::default() });
                for _ in 0..200 {
                    cluster.sleep(FAILURE_TIMEOUT / 60).await;
                    for peer in cluster.list_running_peers() {
                        let (count, bytes) =
                            cluster.get_network().measure_pending_calls(peer, |class| {
                                !matches!(class, TrafficClass::Control | TrafficClass::Foreground)
                            });
                        peak = (peak.0.max(count), peak.1.max(bytes));
                    }
                }
            }
        };
        let scans = async {
            for _ in 0..10 {
                cluster.sleep(FAILURE_TIMEOUT).await;
                assert_eq!(scan_all(cluster, 0).await, keys);
            }
        };
        join(storm, scans).await;
        assert!(keys.iter().all(|key| cluster.list_holders(key).contains(&14)));
        let nodes = cluster.list_running_peers().into_iter().filter_map(|p| cluster.get_node(p));
        let repaired_count: u64 = nodes.map(|node| node.get_status().fragments_repaired).sum();
        assert!(repaired_count >= 2 * key_count as u64, "only {repaired_count} were repaired");
    });
    peak
}

#[test]
fn repair_in_flight_is_bounded_in_a_storm_with_a_slow_peer() {
    // 5 queues repair 2 ranges each from 13 sources. A range has up to 12 fragments of 1,000 bytes,
    // which are one batch. The listings of unreferenced writes, which have their own queue, must
    // fit within this bound too.
    const MAX_CALL_COUNT: usize = 5 * 2 * 13;
    const MAX_BYTES: usize = MAX_CALL_COUNT * 12 * 1_000;
    let [_, small, large] = [100, 400, 1600].map(|key_count| {
        let (call_count, bytes) = measure_storm(key_count);
        assert!(
            (1..=MAX_CALL_COUNT).contains(&call_count) && (1..=MAX_BYTES).contains(&bytes),
            "{key_count} keys: {call_count} calls with {bytes} bytes in flight, \
             expected 1 to {MAX_CALL_COUNT} calls with 1 to {MAX_BYTES} bytes"
        );
        (call_count, bytes)
    });
    // From 400 keys on, the backlog saturates the queues. Unbounded queues would grow with it, and
    // it is 4 times as large with 1,600 keys.
    assert!(large.0 <= 3 * small.0 && large.1 <= 3 * small.1, "{small:?} grew to {large:?}");
}

#[test]
fn former_holder_keeps_its_fragment_while_the_receiver_has_the_only_copy_of_another() {
    run_on_range(15, async |cluster, holders, outsiders| {
        let (moving, departing, newcomer) = (holders[12], holders[13], outsiders[0]);
        // As a spare it would have a fragment already.
        block_requests(cluster, move |message, request| {
            matches!(request, RangeRequest::UpdateSpare(_)) && message.target == newcomer
        });
        put_value(cluster, newcomer, KEY).await;
        let count_fragments = |peer| cluster.read_durable_row(peer, KEY.as_bytes()).fragments.len();
        let repair_fault =
            cluster.get_network().add_filter(move |message| match message.decode_request() {
                Some(Request::Peer(PeerRequest::FetchFragments(_)))
                    if message.source == newcomer =>
                {
                    Verdict::Reset
                }
                Some(Request::Range(_, RangeRequest::PutFragments(_)))
                    if message.target == newcomer =>
                {
                    Verdict::Reset
                }
                _ => Verdict::Deliver,
            });
        for peer in [moving, departing] {
            let node = cluster.get_node(peer).unwrap();
            node.set_leaving(true);
            wait_until_replaced(cluster, peer).await;
            node.set_leaving(peer == departing);
        }
        wait_until(cluster, "one peer has two fragments", || count_fragments(moving) == 2).await;
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        assert_eq!([newcomer, departing].map(count_fragments), [0, 1]);

        // The same holds once it has been a spare, and knows that its fragment is a copy.
        let find_spare_index =
            || get_descriptor(cluster).find_spare(cluster.get_contact(departing).id);
        block_placement(cluster, departing);
        // A probe that is still in flight could make it the spare of another slot.
        cluster.sleep(FAILURE_TIMEOUT).await;
        cluster.get_node(departing).unwrap().set_leaving(false);
        cluster.sleep(FAILURE_TIMEOUT).await;
        restart_peers(cluster, &[departing]);
        wait_until(cluster, "it is a spare", || find_spare_index() == Some(13)).await;
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        cluster.get_node(departing).unwrap().set_leaving(true);
        wait_until(cluster, "it is delisted", || find_spare_index().is_none()).await;
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        assert_eq!([newcomer, departing].map(count_fragments), [0, 1], "after its time as a spare");

        cluster.get_network().remove_fault(repair_fault);
        let is_handed_off = || [newcomer, moving, departing].map(count_fragments) == [1, 1, 0];
        wait_until(cluster, "the handoffs end", is_handed_off).await;
    });
}
