//! The version of the tombstone that clears an unavailable key, and the record of its loss.

use RangeRequest::*;
use dorado_core::loss::ClosedLoss;
use dorado_storage::MemoryFileSystem;
use futures::future::{join, join_all, join3};

use crate::fixture::*;

const OTHER_KEY: &str = "other";

/// Empties the disks of 5 holders, which leaves every entry and only 9 fragments of each value.
async fn lose_fragments(cluster: &Cluster, holders: &[usize]) {
    cluster.sleep(FAILURE_TIMEOUT).await;
    holders[9..].iter().for_each(|&peer| cluster.replace_disk(peer, MemoryFileSystem::new()));
    holders[9..].iter().for_each(|&peer| cluster.start_peer(peer));
    wait_until_stable(cluster).await;
    let error = get_version(cluster, holders[0]).await.unwrap_err();
    assert!(error.to_string().contains("9 fragments"), "{error}");
}

/// Makes `KEY` unavailable, and deletes another key at a higher counter, which starts a purge.
/// Returns the version of `KEY` and that of the tombstone.
async fn start_purge(cluster: &Cluster, holders: &[usize]) -> (Version, Version) {
    let unavailable = put_value(cluster, holders[0], KEY).await;
    lose_fragments(cluster, holders).await;
    for _ in 0..3 {
        put_value(cluster, holders[0], OTHER_KEY).await;
    }
    (unavailable, delete_key(cluster, holders[0], OTHER_KEY).await)
}

#[test]
fn clear_succeeds_below_the_floor_of_a_purge_that_is_not_sealed() {
    run_on_range(14, async |cluster, holders, _| {
        block_requests(cluster, |_, request| {
            matches!(request, Accept(accept)
                if accept.proposal.decree.successors[0].counters.sealed > 0)
        });
        let (unavailable, floor) = start_purge(cluster, holders).await;
        let has_floor = || get_descriptor(cluster).counters.floor == floor.counter;
        wait_until(cluster, "the floor rises", has_floor).await;
        let receipt = cluster.clear_unavailable_key(holders[0], KEY.into()).await.unwrap();
        assert_eq!(get_descriptor(cluster).counters.sealed, 0);
        // A higher one would replace a write that chose its version before the floor rose.
        assert_eq!(receipt.version.counter, unavailable.counter);
        assert_eq!(get_version(cluster, holders[1]).await, Ok(None));
    });
}

#[test]
fn clear_after_a_purge_is_above_the_sealed_counter() {
    run_on_range(14, async |cluster, holders, _| {
        let (_, floor) = start_purge(cluster, holders).await;
        let is_purged = || get_descriptor(cluster).counters.purged == floor.counter;
        wait_until(cluster, "the purge ends", is_purged).await;
        let receipt = cluster.clear_unavailable_key(holders[0], KEY.into()).await.unwrap();
        assert_eq!(receipt.version.counter, floor.counter + 1);
        assert_eq!(get_version(cluster, holders[1]).await, Ok(None));
    });
}

/// Two puts choose the same counter. The lower becomes unavailable, and the higher is acknowledged
/// and read between the clear's last read and its tombstone.
#[test]
fn clear_keeps_a_concurrent_put_with_the_same_counter() {
    run_on_range_without_spares(17, async |cluster, holders, outsiders| {
        let (writers, operator) = ([outsiders[0], outsiders[1]], outsiders[2]);
        outsiders.iter().for_each(|&peer| _ = block_placement(cluster, peer));
        let chosen = record_requests(cluster, move |message, request| match request {
            Request::Range(_, CommitEntries(entries)) if writers.contains(&message.source) => {
                Some((entries.0.0[0].1.version, message.source))
            }
            _ => None,
        });
        let clear_stores = record_requests(cluster, move |message, request| {
            matches!(request, Request::Range(_, StoreFragments(_)) if message.source == operator)
                .then_some(())
        });
        let block_writes = |peer, blocks_stores: bool| {
            block_requests(cluster, move |message, request| {
                message.source == peer
                    && (matches!(request, CommitEntries(_))
                        || blocks_stores && matches!(request, StoreFragments(_)))
            })
        };
        let commit_faults = writers.map(|peer| (peer, block_writes(peer, false)));
        let put = |peer| cluster.write_with_timeout(peer, build_put(cluster, KEY), STEP_TIMEOUT);
        let race = async {
            cluster.sleep(FAILURE_TIMEOUT).await;
            let (higher, slow_writer) = *chosen.lock().iter().max().unwrap();
            let slow_writer_fault = block_writes(slow_writer, true);
            commit_faults.iter().for_each(|(_, fault)| cluster.get_network().remove_fault(*fault));
            let has_entry = || read_durable_version(cluster, holders[0]).is_some();
            wait_until(cluster, "the lower put is committed", has_entry).await;
            lose_fragments(cluster, holders).await;
            let operator_fault = block_writes(operator, true);
            let finish_put = async {
                wait_until(cluster, "the clear writes", || !clear_stores.lock().is_empty()).await;
                cluster.get_network().remove_fault(slow_writer_fault);
                cluster.sleep(FAILURE_TIMEOUT).await;
                assert_eq!(get_version(cluster, holders[0]).await, Ok(Some(higher)));
                cluster.get_network().remove_fault(operator_fault);
            };
            // The history would record the clear as a delete, which is not what it promises here.
            let clear = cluster.run_request(operator, "clear", async |node| {
                node.clear_unavailable_key(KEY.into(), STEP_TIMEOUT).await
            });
            join(clear, finish_put).await.0.unwrap();
            assert_eq!(get_version(cluster, holders[0]).await, Ok(Some(higher)));
        };
        let (first, second, ()) = join3(put(writers[0]), put(writers[1]), race).await;
        assert!(first.is_ok() && second.is_ok(), "{first:?}, {second:?}");
    });
}

/// The second record must be newer than the first, although that has a date in the future.
#[test]
fn clear_records_a_new_loss_of_only_its_key() {
    run_on_range(14, async |cluster, holders, _| {
        put_value(cluster, holders[0], KEY).await;
        let earlier = ClosedLoss { interval: KeyInterval::default(), unix_time_s: u32::MAX - 5 };
        cluster.close_loss(holders[0], earlier.clone(), 0).await.unwrap();
        lose_fragments(cluster, holders).await;
        cluster.clear_unavailable_key(holders[0], KEY.into()).await.unwrap();
        let request = cluster.build_scan_request(KeyInterval::default());
        let (_, summary) = cluster.scan(holders[1], request).await.unwrap();
        let interval = KeyInterval::from_key(&KEY.into());
        let recorded = ClosedLoss { interval, unix_time_s: earlier.unix_time_s + 1 };
        assert_eq!(summary.closed_losses, [earlier, recorded]);
    });
}

#[test]
fn concurrent_clears_share_their_epochs() {
    run_on_range(14, async |cluster, holders, _| {
        let mut keys = put_values(cluster, holders[0], 15, 100).await;
        put_value(cluster, holders[0], KEY).await;
        keys.push(KEY.into());
        lose_fragments(cluster, holders).await;
        let first_epoch = get_descriptor(cluster).epoch;
        let clears = keys.iter().map(|key| cluster.clear_unavailable_key(holders[0], key.clone()));
        assert!(join_all(clears).await.iter().all(Result::is_ok));
        let descriptor = get_descriptor(cluster);
        assert!(descriptor.epoch < first_epoch + 8, "{first_epoch}, {}", descriptor.epoch);
        let losses = &descriptor.closed_losses;
        assert!(keys.iter().all(|key| losses.iter().any(|loss| loss.interval.contains_key(key))));
    });
}
