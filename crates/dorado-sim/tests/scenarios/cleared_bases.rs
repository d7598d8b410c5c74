//! The base of a key whose value is cleared during a purge.

use dorado_node::{Condition, WriteRequest};
use futures::future::join;

use crate::fixture::*;

/// The clear's tombstone has the counter of the put, which the floor and therefore the base cover.
/// The expected message is from the check of the history.
#[test]
#[should_panic(expected = "has the base")]
fn base_above_the_floor_ends_with_a_late_put_that_is_cleared() {
    run_on_range_without_spares(15, async |cluster, holders, outsiders| {
        let (writer, reader, unsynced_holder) = (outsiders[0], holders[0], holders[13]);
        block_placement(cluster, writer);
        let commits = record_requests(cluster, move |message, request| {
            let is_commit = matches!(request, Request::Range(_, RangeRequest::CommitEntries(_)));
            (is_commit && message.source == writer).then_some(())
        });
        let commit_fault = block_requests(cluster, move |message, request| {
            message.source == writer && matches!(request, RangeRequest::CommitEntries(_))
        });
        // The seal waits for the Sync of every holder.
        block_requests(cluster, move |message, request| {
            message.source == unsynced_holder
                && matches!(request, RangeRequest::ReadPage(read)
                    if read.minimum_role == dorado_core::region::Role::StandIn)
        });
        let read_base_after_floor = async {
            wait_until(cluster, "the put has its version", || !commits.lock().is_empty()).await;
            for _ in 0..3 {
                put_value(cluster, reader, "other").await;
            }
            let floor = delete_key(cluster, reader, "other").await.counter;
            let has_floor = || get_descriptor(cluster).counters.floor >= floor;
            wait_until(cluster, "the floor rises", has_floor).await;
            change_epoch(cluster, unsynced_holder).await;
            let base = cluster.read_base(reader, KEY.into()).await.unwrap();
            cluster.get_network().remove_fault(commit_fault);
            base
        };
        let put = cluster.write_with_timeout(writer, build_put(cluster, KEY), STEP_TIMEOUT);
        let (receipt, base) = join(put, read_base_after_floor).await;
        assert_eq!(get_version(cluster, reader).await, Ok(Some(receipt.unwrap().version)));

        holders[9..].iter().for_each(|&peer| empty_disks(cluster, peer..peer + 1));
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        cluster.clear_unavailable_key(reader, KEY.into()).await.unwrap();
        assert_eq!(get_descriptor(cluster).counters.sealed, 0);

        let request =
            WriteRequest { write: build_put(cluster, KEY), condition: Condition::HasBase(base) };
        let result = cluster.write(reader, request).await.map(drop);
        assert_eq!(result, Err(RequestError::ConditionFailed { current: None }.into()));
    });
}
