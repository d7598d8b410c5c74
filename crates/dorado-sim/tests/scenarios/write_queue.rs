//! Concurrent single writes through one peer.

use futures::future::{join, join_all};

use crate::fixture::*;

#[test]
fn concurrent_puts_share_their_rounds_and_keep_their_own_versions() {
    run_on_range(15, async |cluster, holders, outsiders| {
        let (writer, holder) = (outsiders[0], holders[0]);
        put_value(cluster, writer, KEY).await;
        let row_counts = record_requests(cluster, move |message, request| match request {
            Request::Range(_, RangeRequest::StoreFragments(store)) if message.target == holder => {
                Some(store.rows.0.len())
            }
            _ => None,
        });
        let keys: Vec<_> = (0..50).map(|index| format!("{KEY}/{index}")).collect();
        let versions = join_all(keys.iter().map(|key| put_value(cluster, writer, key))).await;
        let request_count = row_counts.lock().len();
        assert!((1..=5).contains(&request_count), "row counts: {:?}", row_counts.lock());
        for (key, version) in keys.into_iter().zip(versions) {
            assert_eq!(cluster.get(holder, key.into()).await.unwrap().unwrap().version, version);
        }
    });
}

#[test]
fn put_to_an_unavailable_range_does_not_delay_another_range() {
    run_script(build_options(8), async |cluster| {
        cluster.start_network(14).await.unwrap();
        let keys = put_values(cluster, 0, 16, 100).await;
        wait_until_stable(cluster).await;
        scan_all(cluster, 0).await;
        let blocked_key = keys[0].clone();
        block_requests(
            cluster,
            move |_, request| matches!(request, RangeRequest::StoreFragments(store) if store.rows.0[0].0 == blocked_key),
        );
        let start = cluster.get_time();
        let other_put = async {
            put_value(cluster, 0, &keys[15].to_string()).await;
            put_value(cluster, 0, &keys[14].to_string()).await;
            cluster.get_time() - start
        };
        let blocked_put = cluster.write(0, build_put(cluster, &keys[0].to_string()));
        let (blocked_result, other_duration) = join(blocked_put, other_put).await;
        assert!(blocked_result.is_err());
        assert!(other_duration < (cluster.get_time() - start) / 4, "{other_duration:?}");
    });
}

#[test]
fn large_puts_wait_for_the_window_but_not_for_stalled_ones() {
    run_on_range(15, async |cluster, holders, outsiders| {
        let (writer, holder) = (outsiders[0], holders[0]);
        put_value(cluster, writer, KEY).await;
        let start = cluster.get_time();
        let start_times = record_requests(cluster, move |message, request| match request {
            Request::Range(_, RangeRequest::StoreFragments(_)) if message.target == holder => {
                Some(message.time - start)
            }
            _ => None,
        });
        let commit_block =
            block_requests(cluster, |_, request| matches!(request, RangeRequest::CommitEntries(_)));
        // The window has room for four of these.
        let large_puts = join_all((0..5).map(|index| {
            let value = Some(cluster.generate_value(600_000));
            cluster.write(writer, Write { key: format!("{KEY}/{index}").into(), value })
        }));
        let unblock_commits = async {
            wait_until(cluster, "all puts have started", || start_times.lock().len() == 5).await;
            cluster.get_network().remove_fault(commit_block);
        };
        let (results, ()) = join(large_puts, unblock_commits).await;
        assert!(results.iter().all(Result::is_ok), "{results:?}");
        let start_times = start_times.lock();
        let early_count = start_times.iter().filter(|time| **time < FAILURE_TIMEOUT / 4).count();
        assert_eq!(early_count, 4, "{start_times:?}");
    });
}
