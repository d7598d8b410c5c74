//! Rows with many pending fragments: their collection, repair and handoff.

use std::cell::Cell;

use dorado_core::{FragmentInfo, WriteId, packing::MAX_ROW_COUNT};
use dorado_storage::{Fragment, MemoryFileSystem, Row, Store, StoreOptions, WriteBatch};
use futures::future::{join, join_all};

use crate::fixture::*;

/// More fragments than one message has rows.
const LARGE_FRAGMENT_COUNT: u64 = MAX_ROW_COUNT as u64 + 1;

fn list_write_ids(cluster: &Cluster, peer: usize) -> Vec<WriteId> {
    let row = cluster.read_durable_row(peer, KEY.as_bytes());
    row.fragments.iter().map(|info| info.write_id).collect()
}

/// Stores 10 puts of `KEY` on every holder, and crashes `writer` before it commits any.
async fn abandon_puts(cluster: &Cluster, writer: usize) {
    block_requests(cluster, move |message, request| {
        message.source == writer && matches!(request, RangeRequest::CommitEntries(_))
    });
    let puts = join_all((0..10).map(|_| cluster.write(writer, build_put(cluster, KEY))));
    let crash = async {
        cluster.sleep(FAILURE_TIMEOUT / 3).await;
        cluster.crash_peer(writer, CrashKind::Kill);
    };
    assert!(join(puts, crash).await.0.iter().all(Result::is_err));
}

#[test]
fn abandoned_fragments_are_removed_from_a_row_that_is_written_constantly() {
    run_on_range(16, async |cluster, holders, outsiders| {
        abandon_puts(cluster, outsiders[0]).await;
        let abandoned = list_write_ids(cluster, holders[0]);
        assert_eq!(abandoned.len(), 10);
        // One holder always lags by several versions, so the 14 never agree.
        let lagging_holder = holders[13];
        cluster.get_network().add_filter(move |message| match message.decode_range_request() {
            Some(RangeRequest::CommitEntries(_) | RangeRequest::ReleaseVersions(_))
                if message.target == lagging_holder =>
            {
                Verdict::Delay(FAILURE_TIMEOUT / 3)
            }
            _ => Verdict::Deliver,
        });
        let is_collected = Cell::new(false);
        let write_constantly = async {
            while !is_collected.get() {
                put_value(cluster, outsiders[1], KEY).await;
            }
        };
        let wait_for_collection = async {
            let has_abandoned = |&peer: &usize| {
                list_write_ids(cluster, peer).iter().any(|id| abandoned.contains(id))
            };
            let deadline = cluster.get_time() + 20 * FAILURE_TIMEOUT;
            while holders.iter().any(has_abandoned) {
                assert!(cluster.get_time() < deadline, "timeout: the fragments are removed");
                cluster.sleep(FAILURE_TIMEOUT).await;
            }
            is_collected.set(true);
        };
        join(write_constantly, wait_for_collection).await;
    });
}

#[test]
fn abandoned_fragments_are_removed_while_epochs_are_shorter_than_a_garbage_pass() {
    run_on_range(15, async |cluster, holders, outsiders| {
        abandon_puts(cluster, outsiders[0]).await;
        assert!(holders.iter().all(|&peer| list_write_ids(cluster, peer).len() == 10));
        for _ in 0..10 {
            let start_time = cluster.get_time();
            change_epoch(cluster, holders[13]).await;
            let is_synced = || get_descriptor(cluster).is_recorded_synced();
            wait_until(cluster, "the holder is recorded as synced", is_synced).await;
            cluster.sleep(FAILURE_TIMEOUT / 3).await;
            // Passes are 2 failure timeouts apart.
            let duration = cluster.get_time() - start_time;
            assert!(duration < 2 * FAILURE_TIMEOUT, "the epochs of one restart took {duration:?}");
        }
        for (index, &holder) in holders.iter().enumerate() {
            assert_eq!(list_write_ids(cluster, holder), [], "slot {index}");
        }
    });
}

/// Restarts the holder of slot 13 with the pending fragments of writes 1 to `LARGE_FRAGMENT_COUNT`
/// in the row of `KEY`. Storing them by puts would take quadratic time.
async fn restart_with_large_row(cluster: &Cluster, holders: &[usize]) {
    let create_fragment = |id| Fragment {
        info: FragmentInfo {
            write_id: WriteId(id),
            index: 13,
            counter: 0,
            stored_epoch: 0,
            length: 1,
        },
        data: Some(vec![0].into()),
    };
    let fragments = (1..=LARGE_FRAGMENT_COUNT).map(create_fragment).collect();
    let mut batch = WriteBatch::default();
    batch.put_row(KEY.into(), Row { entry: None, fragments });
    let (disk, process) = (cluster.snapshot_disk(holders[13]), cluster.create_process());
    let (file_system, runtime) = (Arc::new(disk.clone()), Arc::new(process.clone()));
    let store = Store::open(file_system, runtime, StoreOptions::default()).unwrap();
    store.wait_until_durable(store.write_batch(batch).unwrap()).await.unwrap();
    store.close().await;
    process.kill();
    cluster.replace_disk(holders[13], disk.snapshot());
    cluster.start_peer(holders[13]);
}

#[test]
fn repair_learns_the_newest_pending_fragments_of_a_large_row() {
    run_on_range(14, async |cluster, holders, _| {
        let fetched_ids = record_requests(cluster, |_, request| match request {
            Request::Peer(PeerRequest::FetchFragments(fetch)) => Some(fetch.0.0[0].1),
            _ => None,
        });
        // The source's own repair would read the large row once for each fragment, which is slow.
        let (source, has_synced) = (holders[13], Arc::new(Mutex::new(false)));
        let writer = has_synced.clone();
        cluster.get_network().add_filter(move |message| match message.decode_range_request() {
            Some(RangeRequest::ListUnreferencedFragments(_)) if message.source == source => {
                *writer.lock() = true;
                Verdict::Drop
            }
            _ => Verdict::Deliver,
        });
        // One holder does not answer inspections, so the writes do not count as abandoned.
        let uninspected = holders[0];
        block_requests(cluster, move |message, request| {
            message.target == uninspected && matches!(request, RangeRequest::InspectEntries(_))
        });
        restart_with_large_row(cluster, holders).await;
        wait_until(cluster, "the source is synced", || *has_synced.lock()).await;
        cluster.crash_peer(holders[12], CrashKind::Kill);
        cluster.start_peer(holders[12]);
        let is_fetched = || !fetched_ids.lock().is_empty();
        let timeout = 3 * FAILURE_TIMEOUT;
        assert!(cluster.wait_until(timeout, is_fetched).await, "no holder received the listing");
        assert!(fetched_ids.lock()[0].0 > LARGE_FRAGMENT_COUNT / 2, "expected the newest writes");
        // No other holder has these writes, so the search for them would take long.
        cluster.replace_disk(holders[13], MemoryFileSystem::new());
        restart_peers(cluster, holders);
    });
}

#[test]
fn large_row_is_handed_off() {
    run_on_range_without_spares(15, async |cluster, holders, outsiders| {
        let (source, receiver) = (holders[13], outsiders[0]);
        block_placement(cluster, source);
        // Garbage collection would remove the fragments, and repair would search for them.
        cluster.get_network().add_filter(|message| match message.decode_range_request() {
            Some(RangeRequest::InspectEntries(_) | RangeRequest::ListUnreferencedFragments(_)) => {
                Verdict::Drop
            }
            _ => Verdict::Deliver,
        });
        let partition = isolate_peers(cluster, &[source]);
        restart_with_large_row(cluster, holders).await;
        wait_until_replaced(cluster, source).await;
        cluster.get_network().remove_fault(partition);
        let source_node = cluster.get_node(source).unwrap();
        let has_left = || source_node.list_adopted_descriptors().is_empty();
        assert!(cluster.wait_until(20 * FAILURE_TIMEOUT, has_left).await, "timeout: the handoff");
        assert_eq!(list_write_ids(cluster, receiver).len() as u64, LARGE_FRAGMENT_COUNT);
    });
}
