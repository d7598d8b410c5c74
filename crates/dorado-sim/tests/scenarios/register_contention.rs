//! The progress and the cost of writers of one key.

use std::pin::pin;

use dorado_core::register::MAX_PROMISE_COUNT;
use dorado_node::{Condition, RequestError, WriteRequest};
use futures::{
    FutureExt,
    future::{Either, join, join_all, select},
};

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

/// Runs an insert of `KEY` whose approval reads the key, as that of an upload does.
async fn insert_after_read(cluster: &Cluster, peer: usize, is_approved: bool) -> Option<bool> {
    let insert = cluster.run_request(peer, "upload", async move |node| {
        let read = async { node.read_bases(&[KEY.into()], STEP_TIMEOUT).await.is_ok() }.shared();
        let approve = async |_| read.clone().await && is_approved;
        let write = Write { key: KEY.into(), value: Some("reading".into()) };
        let request = WriteRequest { write, condition: Condition::IsAbsentOrEqual };
        let write = node.write_upload(request, approve, STEP_TIMEOUT);
        match join(read.clone(), write).await {
            (true, Err(RequestError::ConditionFailed { current: None })) => Ok(None),
            (_, result) => result.map(|_| Some(true)),
        }
    });
    insert.await.unwrap()
}

#[test]
fn insert_with_a_concurrent_read_takes_two_round_trips() {
    run_on_range(15, async |cluster, _, outsiders| {
        let writer = outsiders[0];
        block_placement(cluster, writer);
        let round_trip_time = FAILURE_TIMEOUT / 8;
        cluster.get_network().add_filter(move |message| match message.decode_range_request() {
            Some(_) if message.source == writer => Verdict::Delay(round_trip_time),
            _ => Verdict::Deliver,
        });
        put_values(cluster, writer, 4, 100).await;
        let start_time = cluster.get_time();
        assert_eq!(insert_after_read(cluster, writer, true).await, Some(true));
        let round_trip_count = (cluster.get_time() - start_time).div_duration_f64(round_trip_time);
        assert_eq!(round_trip_count as u32, 2, "{round_trip_count}");
        // The upload is not in the history, so no read may return it.
        delete_key(cluster, writer, KEY).await;
    });
}

#[test]
fn insert_without_an_approval_leaves_no_entry_and_no_fragment() {
    run_on_range(14, async |cluster, holders, _| {
        // Garbage collection would need a new epoch.
        block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        assert_eq!(insert_after_read(cluster, holders[0], false).await, None);
        cluster.sleep(FAILURE_TIMEOUT).await;
        for &holder in holders {
            assert_eq!(cluster.read_durable_row(holder, KEY.as_bytes()), Default::default());
        }
    });
}

#[test]
fn put_takes_one_prepare_after_holders_have_evicted_unequal_promises() {
    run_on_range(15, async |cluster, holders, outsiders| {
        let (writer, holder, unreached) = (outsiders[0], holders[0], holders[7..].to_vec());
        block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        let fault = block_requests(cluster, move |message, request| {
            matches!(request, RangeRequest::StoreFragments(_))
                && unreached.contains(&message.target)
        });
        for _ in 0..3 {
            cluster.write(writer, Write { key: KEY.into(), value: None }).await.unwrap_err();
        }
        cluster.get_network().remove_fault(fault);
        // A write with a false condition leaves its promise.
        let create_delete = |index| WriteRequest {
            write: Write { key: format!("absent/{index}").as_str().into(), value: None },
            condition: Condition::IsPresent,
        };
        let deletes = Vec::from_iter((0..MAX_PROMISE_COUNT).map(create_delete));
        let batch =
            async |node: dorado_node::Node| Ok(node.write_batch(deletes, STEP_TIMEOUT).await);
        cluster.run_request(writer, "batch", batch).await.unwrap();
        cluster.sleep(FAILURE_TIMEOUT).await;
        let stores = record_requests(cluster, move |message, request| match request {
            Request::Range(_, RangeRequest::StoreFragments(store)) if message.target == holder => {
                store.rows.0.first().map(|_| ())
            }
            Request::Range(_, RangeRequest::PrepareKeys(_)) if message.target == holder => Some(()),
            _ => None,
        });
        for (key, expected_count) in [("first", 2), ("second", 1), ("third", 1)] {
            put_value(cluster, writer, key).await;
            assert_eq!(std::mem::take(&mut *stores.lock()).len(), expected_count, "{key}");
        }
    });
}

/// The late put has the counter of its competitor, which is the base of the key's entry.
#[test]
fn put_is_the_successor_of_its_base_only() {
    run_on_range(15, async |cluster, holders, outsiders| {
        let (late_writer, writer) = (outsiders[0], holders[0]);
        let base = put_value(cluster, writer, KEY).await;
        let commits = record_requests(cluster, move |message, request| {
            let is_commit = matches!(request, Request::Range(_, RangeRequest::CommitEntries(_)));
            (is_commit && message.source == late_writer).then_some(())
        });
        let fault = block_requests(cluster, move |message, request| {
            message.source == late_writer && matches!(request, RangeRequest::CommitEntries(_))
        });
        let put_if = async |peer, version| {
            let condition = Condition::HasVersion(version);
            let request = WriteRequest { write: build_put(cluster, KEY), condition };
            cluster.write_with_timeout(peer, request, STEP_TIMEOUT).await
        };
        let replace_base = async {
            wait_until(cluster, "the commit is sent", || !commits.lock().is_empty()).await;
            let competitor = put_if(writer, base).await.unwrap().version;
            let successor = put_if(writer, competitor).await.unwrap().version;
            cluster.get_network().remove_fault(fault);
            successor
        };
        let (result, successor) = join(put_if(late_writer, base), replace_base).await;
        assert!(result.is_err(), "a put is taken for the base of its competitor's successor");
        assert_eq!(get_version(cluster, writer).await, Ok(Some(successor)));
    });
}

/// The answers of the fast holders expire in each attempt, which once counted as progress every time.
#[test]
fn preempted_delete_with_three_slow_holders_ends_at_its_timeout() {
    run_on_range(16, async |cluster, holders, others| {
        put_values(cluster, 0, 4, 100).await;
        put_value(cluster, 0, KEY).await;
        let (writer, slow_holders) = (others[0], holders[..3].to_vec());
        cluster.get_network().add_filter(move |message| {
            match message.source == writer && slow_holders.contains(&message.target) {
                true => Verdict::Delay(FAILURE_TIMEOUT / 3),
                false => Verdict::Deliver,
            }
        });
        let preempt_writer = async {
            loop {
                let write = build_put(cluster, KEY);
                let request = WriteRequest { write, condition: Condition::IsAbsent };
                drop(cluster.write(others[1], request).await);
            }
        };
        let (start_time, timeout) = (cluster.get_time(), cluster.get_options().request_timeout);
        let delete = cluster.write(writer, Write { key: KEY.into(), value: None });
        let Either::Left((result, _)) = select(pin!(delete), pin!(preempt_writer)).await;
        assert!(result.is_err(), "the delete was not preempted: {result:?}");
        let duration = cluster.get_time() - start_time;
        assert!(duration < 2 * timeout, "the delete took {duration:?}");
    });
}

/// A new get arrives in each tenth of a round trip, and the holders refuse to accept the key's entry again.
#[test]
fn continuous_readers_decide_an_entry_that_a_later_promise_has_preempted() {
    run_on_range(16, async |cluster, holders, outsiders| {
        // The leader would decide the key in a new epoch.
        block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        put_value(cluster, holders[0], KEY).await;
        let (first_writer, reached) = (outsiders[0], holders[..7].to_vec());
        let fault = block_requests(cluster, move |message, request| {
            matches!(request, RangeRequest::CommitEntries(_))
                && !(message.source == first_writer && reached.contains(&message.target))
        });
        for &writer in outsiders {
            let put =
                cluster.write_with_timeout(writer, build_put(cluster, KEY), FAILURE_TIMEOUT / 4);
            put.await.unwrap_err();
        }
        cluster.get_network().remove_fault(fault);
        let prepares = record_requests(cluster, |_, request| {
            matches!(request, Request::Range(_, RangeRequest::PrepareKeys(_))).then_some(())
        });
        let round_trip_time = FAILURE_TIMEOUT / 16;
        cluster.get_network().add_filter(move |message| match message.decode_range_request() {
            Some(_) => Verdict::Delay(round_trip_time),
            None => Verdict::Deliver,
        });
        let gets = (0..800).map(async |index| {
            cluster.sleep(round_trip_time * index / 10).await;
            get_version(cluster, holders[index as usize % holders.len()]).await
        });
        let failure_count = join_all(gets).await.iter().filter(|result| result.is_err()).count();
        assert!(!prepares.lock().is_empty(), "no reader has needed a ballot");
        assert_eq!(failure_count, 0);
    });
}
