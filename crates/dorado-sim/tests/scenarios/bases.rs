//! The base of a key without a value, while the tombstones of its range are purged.

use dorado_node::{Condition, WriteRequest};
use futures::future::join;

use crate::fixture::*;

async fn put_at_base(
    cluster: &Cluster,
    peer: usize,
    key: &str,
    base: Version,
) -> Result<(), ClientError> {
    let request =
        WriteRequest { write: build_put(cluster, key), condition: Condition::HasBase(base) };
    cluster.write_with_timeout(peer, request, STEP_TIMEOUT).await.map(drop)
}

async fn wait_until_purged(cluster: &Cluster) {
    wait_until(cluster, "the purge ends", || get_descriptor(cluster).counters.purged > 0).await;
}

#[test]
fn purge_of_earlier_deletes_changes_no_base() {
    run_on_range(14, async |cluster, _, _| {
        let first_base = cluster.read_base(0, KEY.into()).await.unwrap();
        put_value(cluster, 0, KEY).await;
        delete_key(cluster, 0, KEY).await;
        let deleted_base = cluster.read_base(0, KEY.into()).await.unwrap();
        wait_until(cluster, "the purge starts", || get_descriptor(cluster).counters.floor > 0)
            .await;
        let unwritten_base = cluster.read_base(0, "unwritten".into()).await.unwrap();
        wait_until_purged(cluster).await;

        let conflict = RequestError::ConditionFailed { current: None };
        assert_eq!(put_at_base(cluster, 0, KEY, first_base).await, Err(conflict.into()));
        assert_eq!(put_at_base(cluster, 0, KEY, deleted_base).await, Ok(()));
        assert_eq!(put_at_base(cluster, 0, "unwritten", unwritten_base).await, Ok(()));
    });
}

#[test]
fn put_whose_accept_the_last_step_of_a_purge_refuses_is_acknowledged() {
    run_on_range(15, async |cluster, _, outsiders| {
        let writer = outsiders[0];
        let base = cluster.read_base(writer, KEY.into()).await.unwrap();
        let is_sealed = || get_descriptor(cluster).counters.sealed > 0;
        delete_key(cluster, 1, "another key").await;
        wait_until(cluster, "the purge is sealed", is_sealed).await;
        let fault = block_requests(cluster, move |message, request| {
            message.source == writer && matches!(request, RangeRequest::CommitEntries(_))
        });
        let end_purge = async {
            wait_until_purged(cluster).await;
            cluster.get_network().remove_fault(fault);
        };
        assert_eq!(join(put_at_base(cluster, writer, KEY, base), end_purge).await.0, Ok(()));
    });
}
