//! What spares save, and that nothing depends on them.

use dorado_net::TrafficClass;
use dorado_node::NodeStatus;
use dorado_sim::{Fill, check_recovery, check_spares};

use crate::{fixture::*, repair_progress::postpone_adoption};

/// Enough for a spare of every slot, and for new ones after 5 departures.
const PEER_COUNT: usize = 34;
const KEY_COUNT: usize = 100;
const VALUE_BYTES: usize = 10_000;
const FRAGMENT_BYTES: u64 = VALUE_BYTES as u64 / 10;

fn sum_statuses(cluster: &Cluster, select: impl Fn(NodeStatus) -> u64) -> u64 {
    let nodes = cluster.list_running_peers().into_iter().filter_map(|peer| cluster.get_node(peer));
    nodes.map(|node| select(node.get_status())).sum()
}

/// Returns the bytes that `peers` have sent, except for control messages.
fn count_data_bytes(cluster: &Cluster, peers: impl Iterator<Item = usize>) -> u64 {
    let count_bytes = |peer| {
        let sent_bytes = cluster.get_node(peer).unwrap().get_status().traffic.sent_bytes;
        sent_bytes.iter().sum::<u64>() - sent_bytes[TrafficClass::Control.get_counter_index()]
    };
    peers.map(count_bytes).sum()
}

fn find_peer(cluster: &Cluster, contact: dorado_core::Contact) -> usize {
    (0..cluster.get_peer_count()).find(|peer| cluster.get_contact(*peer) == contact).unwrap()
}

fn list_spares(cluster: &Cluster, slot_index: usize) -> Vec<usize> {
    let descriptor = get_descriptor(cluster);
    descriptor.list_spares(slot_index).map(|spare| find_peer(cluster, spare.contact)).collect()
}

async fn wait_for_spares(cluster: &Cluster) {
    let has_live_spare = |index| list_spares(cluster, index).iter().any(|p| cluster.is_running(*p));
    wait_until(cluster, "every slot has a spare", || (0..14).all(has_live_spare)).await;
    wait_until_stable(cluster).await;
    check_spares(cluster, STEP_TIMEOUT).await.unwrap();
}

/// Runs `script` on one range in which every slot has a complete spare. It receives the keys.
fn run_with_spares(
    key_count: usize,
    value_bytes: usize,
    script: impl AsyncFnOnce(&Cluster, &[Key]),
) {
    let options = ClusterOptions { durability_check_share: 0.0, ..ClusterOptions::default() };
    run_script(options, async |cluster| {
        cluster.start_network(PEER_COUNT).await.unwrap();
        wait_until_stable(cluster).await;
        let keys = put_values(cluster, 0, key_count, value_bytes).await;
        wait_for_spares(cluster).await;
        assert_eq!(cluster.list_ranges().len(), 1);
        script(cluster, &keys).await;
    });
}

#[test]
fn departure_costs_one_copy_and_a_rebuild_of_only_the_newest_write() {
    run_with_spares(KEY_COUNT, VALUE_BYTES, async |cluster, _| {
        let holder = cluster.list_holders(KEY.as_bytes())[3];
        let spare = list_spares(cluster, 3)[0];
        cluster.crash_peer(holder, CrashKind::PowerLoss);
        let copied_bytes = sum_statuses(cluster, |status| status.spare_copy_bytes);
        let repaired_count = sum_statuses(cluster, |status| status.fragments_repaired);
        let write = Write { key: KEY.into(), value: Some(cluster.generate_value(VALUE_BYTES)) };
        cluster.write(spare, write).await.unwrap();

        wait_until_replaced(cluster, holder).await;
        wait_for_spares(cluster).await;
        assert_eq!(cluster.list_holders(KEY.as_bytes())[3], spare);
        assert_eq!(sum_statuses(cluster, |status| status.fragments_repaired), repaired_count + 1);
        let copied_bytes = sum_statuses(cluster, |status| status.spare_copy_bytes) - copied_bytes;
        let copied_count = copied_bytes / FRAGMENT_BYTES;
        assert!((100..150).contains(&copied_count), "{copied_count} fragments were copied");
    });
}

#[test]
fn values_survive_the_simultaneous_loss_of_five_holders() {
    run_with_spares(KEY_COUNT, VALUE_BYTES, async |cluster, keys| {
        let holders = cluster.list_holders(KEY.as_bytes());
        holders[..5].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::PowerLoss));
        check_recovery(cluster, STEP_TIMEOUT).await.unwrap();
        assert!(scan_all(cluster, holders[5]).await.ends_with(keys));
    });
}

#[test]
fn absence_of_twenty_seconds_costs_a_twentieth_of_the_slot() {
    const READING_COUNT: usize = 8000;
    run_with_spares(READING_COUNT, 250, async |cluster, _| {
        let holder = cluster.list_holders(KEY.as_bytes())[3];
        let others = || (0..PEER_COUNT).filter(|peer| *peer != holder);
        let status = cluster.get_node(holder).unwrap().get_status();
        let sent_bytes = count_data_bytes(cluster, others());
        cluster.crash_peer(holder, CrashKind::PowerLoss);
        put_value(cluster, others().next().unwrap(), "key/5000a").await;
        cluster.sleep(Duration::from_secs(20)).await;
        cluster.start_peer(holder);

        wait_for_spares(cluster).await;
        assert_eq!(list_spares(cluster, 3), [holder]);
        let sent_bytes = count_data_bytes(cluster, 0..PEER_COUNT) - sent_bytes;
        println!("{sent_bytes} bytes for {} on disk", status.disk_bytes);
        assert!(sent_bytes < status.disk_bytes / 20, "{sent_bytes} bytes for {status:?}");
    });
}

#[test]
fn copy_of_a_peer_that_returns_late_counts_again() {
    run_with_spares(KEY_COUNT, VALUE_BYTES, async |cluster, keys| {
        let holder = cluster.list_holders(KEY.as_bytes())[3];
        cluster.crash_peer(holder, CrashKind::PowerLoss);
        wait_until_replaced(cluster, holder).await;
        wait_for_spares(cluster).await;
        assert!(!list_spares(cluster, 3).contains(&holder));
        delete_key(cluster, cluster.choose_running_peer(), &keys[0].to_string()).await;
        let copied_bytes = sum_statuses(cluster, |status| status.spare_copy_bytes);

        cluster.start_peer(holder);
        wait_until(cluster, "it is a spare", || list_spares(cluster, 3).contains(&holder)).await;
        wait_for_spares(cluster).await;
        let copied_bytes = sum_statuses(cluster, |status| status.spare_copy_bytes) - copied_bytes;
        assert!(copied_bytes < KEY_COUNT as u64 * FRAGMENT_BYTES / 2, "{copied_bytes} bytes");
    });
}

#[test]
fn restarted_spare_stops_returning_overwritten_fragments() {
    run_with_spares(4, VALUE_BYTES, async |cluster, keys| {
        let (spare, writer) = (list_spares(cluster, 3)[0], cluster.list_holders(KEY.as_bytes())[0]);
        let overwrite_key = async |count| {
            for _ in 0..count {
                let value = Some(cluster.generate_value(VALUE_BYTES));
                cluster.write(writer, Write { key: keys[0].clone(), value }).await.unwrap();
                cluster.sleep(FAILURE_TIMEOUT / 4).await;
            }
            sum_statuses(cluster, |status| status.fragments_repaired)
        };
        overwrite_key(8).await;
        cluster.crash_peer(spare, CrashKind::Kill);
        cluster.start_peer(spare);
        let repaired_count = overwrite_key(240).await;
        assert_eq!(overwrite_key(80).await, repaired_count, "fragments are still returned");
    });
}

#[test]
fn deleted_values_leave_the_spares() {
    run_with_spares(KEY_COUNT, VALUE_BYTES, async |cluster, keys| {
        let count_spare_bytes = || sum_statuses(cluster, |status| status.spare_bytes);
        assert!(count_spare_bytes() >= 14 * KEY_COUNT as u64 * FRAGMENT_BYTES);
        let absent_spare = list_spares(cluster, 3)[0];
        cluster.crash_peer(absent_spare, CrashKind::Kill);
        let deletes = keys.iter().map(|key| Write { key: key.clone(), value: None }).collect();
        let results = cluster.write_batch(cluster.choose_running_peer(), deletes).await.unwrap();
        assert!(results.iter().all(Result::is_ok));
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        cluster.start_peer(absent_spare);
        wait_for_spares(cluster).await;
        assert_eq!(count_spare_bytes(), 0);
    });
}

#[test]
fn spare_that_missed_a_purge_restores_no_value_when_it_is_promoted() {
    run_with_spares(1, VALUE_BYTES, async |cluster, keys| {
        let holder = cluster.list_holders(KEY.as_bytes())[3];
        let spare = list_spares(cluster, 3)[0];
        cluster.get_network().add_filter(|message| match message.decode_range_request() {
            Some(RangeRequest::UpdateSpare(update))
                if update.interval.is_some() || !update.rows.0.is_empty() =>
            {
                Verdict::Drop
            }
            _ => Verdict::Deliver,
        });
        let version = delete_key(cluster, spare, &keys[0].to_string()).await;
        let is_purged = || get_descriptor(cluster).counters.purged >= version.counter;
        wait_until(cluster, "the tombstone is purged", is_purged).await;
        assert!(cluster.read_durable_row(spare, &keys[0]).entry.is_some_and(|e| !e.is_tombstone));

        cluster.crash_peer(holder, CrashKind::Kill);
        wait_until_replaced(cluster, holder).await;
        wait_until_stable(cluster).await;
        assert_eq!(cluster.list_holders(KEY.as_bytes())[3], spare);
        assert_eq!(cluster.read_durable_row(spare, &keys[0]).entry, None);
        assert_eq!(scan_all(cluster, spare).await, []);
    });
}

#[test]
fn range_recovers_although_ten_of_its_former_holders_are_never_online_together() {
    run_with_spares(KEY_COUNT, VALUE_BYTES, async |cluster, keys| {
        let holders = cluster.list_holders(KEY.as_bytes());
        let lost_spares = (0..5).flat_map(|index| list_spares(cluster, index));
        for peer in lost_spares.chain(holders[..5].iter().copied()).collect::<Vec<_>>() {
            cluster.crash_peer(peer, CrashKind::PowerLoss);
        }
        wait_until_replaced(cluster, holders[4]).await;
        wait_until_stable(cluster).await;
        assert!(cluster.get(holders[13], keys[0].clone()).await.is_err());
        // The 9 survivors leave too, so only copies of their fragments remain.
        for &peer in &holders[5..] {
            cluster.crash_peer(peer, CrashKind::PowerLoss);
            cluster.add_peer(Default::default());
            wait_until_replaced(cluster, peer).await;
            wait_until_stable(cluster).await;
        }
        cluster.start_peer(holders[0]);
        check_recovery(cluster, STEP_TIMEOUT).await.unwrap();
        assert!(scan_all(cluster, holders[0]).await.ends_with(keys));
    });
}

/// Returns the values that a network accepts, and the bytes that its spares have then.
fn fill_network(keeps_spares: bool) -> (usize, u64) {
    let options = ClusterOptions {
        durability_check_share: 0.0,
        configure_node: Arc::new(move |config| {
            config.keeps_spares = keeps_spares;
            config.store.storage_limit_bytes = Some(1_000_000);
            config.range_size_bytes = 250_000;
        }),
        ..ClusterOptions::default()
    };
    let mut result = (0, 0);
    run_script(options, async |cluster| {
        cluster.start_network(20).await.unwrap();
        let early_keys = put_values(cluster, 0, 40, 40_000).await;
        wait_until_stable(cluster).await;
        let keys =
            Fill { value_bytes: 40_000, batch_size: 4 }.write_until_refused(cluster).await.unwrap();
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        result =
            (early_keys.len() + keys.len(), sum_statuses(cluster, |status| status.spare_bytes));
        // The check of the recovery needs space for its writes.
        let deletes = keys.into_iter().map(|key| Write { key, value: None }).collect();
        cluster.write_batch(0, deletes).await.unwrap();
    });
    result
}

#[test]
fn small_network_reserves_space_only_for_its_possible_spares() {
    let (expected_count, disabled_bytes) = fill_network(false);
    let (accepted_count, spare_bytes) = fill_network(true);
    println!("{accepted_count} values with spares, {expected_count} without");
    assert!(disabled_bytes == 0 && spare_bytes > 0, "{disabled_bytes} and {spare_bytes} bytes");
    // 6 of the 14 slots can have a spare, and a fragment has 4,000 bytes.
    assert!(accepted_count * 100 >= expected_count * 95 * 14 / 20);
    assert!(spare_bytes * 100 >= accepted_count as u64 * 6 * 4000 * 95, "{spare_bytes} bytes");
}

#[test]
fn former_holder_hands_off_a_fragment_for_which_its_successor_has_no_entry() {
    run_with_spares(1, VALUE_BYTES, async |cluster, _| {
        let holder = cluster.list_holders(KEY.as_bytes())[3];
        let spare = list_spares(cluster, 3)[0];
        // The write stays pending, and is neither collected nor rebuilt.
        let pending_key = Key::from(KEY);
        block_requests(cluster, move |_, request| match request {
            RangeRequest::CommitEntries(entries) => entries.0.0[0].0 == pending_key,
            RangeRequest::InspectEntries(_) | RangeRequest::ListUnreferencedFragments(_) => true,
            _ => false,
        });
        assert!(cluster.write(spare, build_put(cluster, KEY)).await.is_err());
        let count_fragments = |peer| cluster.read_durable_row(peer, KEY.as_bytes()).fragments.len();
        cluster.crash_peer(holder, CrashKind::Kill);
        wait_until_replaced(cluster, holder).await;
        wait_until_stable(cluster).await;
        // The update with this write is dropped, so the new holder sends the whole interval, in which
        // the pending fragment has no entry.
        put_value(cluster, spare, "missed").await;
        cluster.sleep(3 * FAILURE_TIMEOUT).await;
        let offer_fault = block_requests(cluster, |_, request| match request {
            RangeRequest::UpdateSpare(update) => {
                update.interval.is_none() && !update.rows.0.is_empty()
            }
            _ => matches!(request, RangeRequest::OfferFragments(_)),
        });
        cluster.start_peer(holder);
        let is_updated = || cluster.read_durable_row(holder, b"missed").entry.is_some();
        wait_until(cluster, "the former holder is updated", is_updated).await;
        assert_eq!([holder, spare].map(count_fragments), [1, 0]);

        cluster.get_network().remove_fault(offer_fault);
        let is_handed_off = || [holder, spare].map(count_fragments) == [0, 1];
        wait_until(cluster, "the fragment is handed off", is_handed_off).await;
    });
}

#[test]
fn spare_that_is_delisted_while_its_disk_is_full_drops_its_copy_afterwards() {
    run_with_spares(KEY_COUNT, VALUE_BYTES, async |cluster, _| {
        let spare = list_spares(cluster, 3)[0];
        let delisting_fault = block_requests(cluster, |_, request| {
            matches!(request, RangeRequest::RequestSpareChange(_))
        });
        postpone_adoption(cluster, spare, cluster.list_holders(KEY.as_bytes())[0]).await;
        cluster.get_network().remove_fault(delisting_fault);
        wait_until(cluster, "it is delisted", || !list_spares(cluster, 3).contains(&spare)).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        assert_eq!(cluster.get_node(spare).unwrap().get_status().spare_count, 1);
        cluster.clear_disk_faults(spare);
        wait_for_spares(cluster).await;
    });
}

#[test]
fn new_holder_does_not_send_its_spare_the_rows_that_it_has_copied() {
    run_with_spares(KEY_COUNT, VALUE_BYTES, async |cluster, _| {
        let holder = cluster.list_holders(KEY.as_bytes())[3];
        let spare = list_spares(cluster, 3)[0];
        block_placement(cluster, spare);
        cluster.crash_peer(holder, CrashKind::PowerLoss);
        let count_sent_bytes =
            || sum_statuses(cluster, |status| status.spare_update_bytes + status.spare_copy_bytes);
        let sent_bytes = count_sent_bytes();

        wait_until_replaced(cluster, holder).await;
        wait_for_spares(cluster).await;
        assert_eq!(list_spares(cluster, 3), [spare]);
        assert_eq!(count_sent_bytes() - sent_bytes, 0);
    });
}

#[test]
fn spare_keeps_the_new_rows_of_an_update_that_an_epoch_has_overtaken() {
    run_with_spares(4, VALUE_BYTES, async |cluster, _| {
        let (holders, spare) = (cluster.list_holders(KEY.as_bytes()), list_spares(cluster, 3)[0]);
        let is_update_sent = Arc::new(Mutex::new(false));
        let sent_flag = is_update_sent.clone();
        // Only the first update with the row arrives.
        cluster.get_network().add_filter(move |message| match message.decode_range_request() {
            Some(RangeRequest::UpdateSpare(update))
                if message.target == spare && !update.rows.0.is_empty() =>
            {
                match std::mem::replace(&mut *sent_flag.lock(), true) {
                    false => Verdict::Delay(10 * FAILURE_TIMEOUT),
                    true => Verdict::Reset,
                }
            }
            _ => Verdict::Deliver,
        });
        let version = put_value(cluster, holders[0], KEY).await;
        wait_until(cluster, "the update is sent", || *is_update_sent.lock()).await;
        change_epoch(cluster, holders[5]).await;
        assert_eq!(read_durable_version(cluster, spare), None);

        let has_row = || read_durable_version(cluster, spare) == Some(version);
        assert!(cluster.wait_until(12 * FAILURE_TIMEOUT, has_row).await, "the row was dropped");
    });
}

/// A caller whose routing table lacks the spare has only the address in the descriptor.
#[test]
#[should_panic(expected = "the descriptor has the earlier address of a spare")]
fn descriptor_gets_the_new_address_of_a_spare() {
    run_with_spares(KEY_COUNT, VALUE_BYTES, async |cluster, _| {
        let spares: Vec<_> = (0..4).map(|index| list_spares(cluster, index)[0]).collect();
        spares.iter().for_each(|&spare| cluster.crash_peer(spare, CrashKind::Kill));
        let spares: Vec<_> = spares.into_iter().map(|spare| cluster.move_peer(spare)).collect();
        cluster.sleep(150 * FAILURE_TIMEOUT).await;
        for expected in spares.iter().map(|&spare| cluster.get_contact(spare)) {
            let descriptor = get_descriptor(cluster);
            let listed = descriptor.list_members().find(|member| member.id == expected.id);
            assert!(
                listed.is_none_or(|listed| listed == expected),
                "the descriptor has the earlier address of a spare"
            );
        }
    });
}
