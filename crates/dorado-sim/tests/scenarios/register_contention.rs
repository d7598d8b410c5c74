//! The progress and the cost of writers of one key.

use dorado_node::{Condition, WriteRequest};
use futures::future::join_all;

use crate::fixture::*;

const WRITER_COUNT: usize = 8;

#[test]
fn unconditional_writers_of_one_key_are_never_refused() {
    run_on_range(16, async |cluster, _, _| {
        // With these entries, one tombstone starts no purge.
        put_values(cluster, 0, 4, 100).await;
        let writers = (0..WRITER_COUNT).map(async |peer| {
            for index in 0..50 {
                match (peer + index) % 5 {
                    0 => delete_key(cluster, peer, KEY).await,
                    _ => put_value(cluster, peer, KEY).await,
                };
                if peer % 4 == 0 {
                    get_version(cluster, peer).await.unwrap();
                }
            }
        });
        join_all(writers).await;
    });
}

#[test]
fn each_version_is_replaced_by_one_conditional_writer_and_each_writer_makes_progress() {
    run_on_range(16, async |cluster, _, _| {
        put_value(cluster, 0, KEY).await;
        let deadline = cluster.get_time() + Duration::from_secs(120);
        let writers = (0..WRITER_COUNT).map(async |peer| {
            let (mut replaced_versions, mut refusal_count) = (Vec::new(), 0);
            while cluster.get_time() < deadline {
                let version = get_version(cluster, peer).await.unwrap().unwrap();
                let condition = Condition::HasVersion(version);
                let request = WriteRequest { write: build_put(cluster, KEY), condition };
                match cluster.write_with_timeout(peer, request, 3 * FAILURE_TIMEOUT).await {
                    Ok(_) => replaced_versions.push(version),
                    Err(ClientError::Request(RequestError::ConditionFailed { .. })) => {}
                    Err(_) => refusal_count += 1,
                }
            }
            println!("p{peer}: {} acknowledged, {refusal_count} refused", replaced_versions.len());
            assert!(!replaced_versions.is_empty(), "no write through p{peer} is acknowledged");
            replaced_versions
        });
        let mut versions = join_all(writers).await.concat();
        versions.sort();
        assert!(
            versions.is_sorted_by(|first, second| first < second),
            "a version is replaced twice"
        );
    });
}

#[test]
fn insert_takes_two_rounds_and_its_repetition_commits_nothing() {
    run_on_range(15, async |cluster, holders, outsiders| {
        let (writer, holder) = (outsiders[0], holders[0]);
        put_value(cluster, writer, "another key").await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        let requests = record_requests(cluster, move |message, request| match request {
            _ if (message.source, message.target) != (writer, holder) => None,
            Request::Range(_, RangeRequest::StoreFragments(store)) => {
                (!store.rows.0.is_empty()).then_some("store")
            }
            Request::Range(_, RangeRequest::CommitEntries(_)) => Some("commit"),
            Request::Range(_, RangeRequest::InspectEntries(_) | RangeRequest::PrepareKeys(_)) => {
                Some("read")
            }
            _ => None,
        });
        for expected_requests in [["store", "commit"], ["store", "store"]] {
            let upload = cluster.run_request(writer, "upload", async |node| {
                node.write_unless_occupied(KEY.into(), &"reading".into(), STEP_TIMEOUT).await
            });
            assert_eq!(upload.await, Ok(true));
            cluster.sleep(FAILURE_TIMEOUT).await;
            assert_eq!(std::mem::take(&mut *requests.lock()), expected_requests);
        }
        // The uploads are not in the history, so no read may return them.
        delete_key(cluster, writer, KEY).await;
    });
}

#[test]
fn replayed_insert_does_not_restore_a_deleted_value() {
    run_on_range(14, async |cluster, _, _| {
        put_values(cluster, 0, 4, 100).await;
        for _ in 0..2 {
            let upload = cluster.run_request(0, "upload", async |node| {
                node.rewrite_unless_occupied(KEY.into(), &"reading".into(), STEP_TIMEOUT).await
            });
            let tombstone = read_durable_version(cluster, 0);
            assert_eq!(upload.await, Ok(true));
            cluster.sleep(FAILURE_TIMEOUT).await;
            assert_eq!(read_durable_version(cluster, 0) == tombstone, tombstone.is_some());
            delete_key(cluster, 0, KEY).await;
            cluster.sleep(FAILURE_TIMEOUT).await;
        }
    });
}
