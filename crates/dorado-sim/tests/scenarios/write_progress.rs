//! Writes that must succeed although they take long, and writes that must end with their client.

use dorado_sim::{LinkOptions, messages::StoredFragment};
use futures::future::{join, join_all};

use crate::fixture::*;

/// Adds a peer without a slot, whose uplink carries `uplink_bytes_per_second`.
async fn add_slow_writer(cluster: &Cluster, uplink_bytes_per_second: u64) -> usize {
    let writer = cluster.add_peer(LinkOptions { uplink_bytes_per_second, ..Default::default() });
    block_placement(cluster, writer);
    wait_until_ready(cluster, writer).await;
    put_value(cluster, writer, KEY).await;
    writer
}

#[test]
fn batch_writes_to_healthy_ranges_while_others_refuse() {
    for blocked_count in [1, 200] {
        run_script(build_options(8), async |cluster| {
            cluster.start_network(14).await.unwrap();
            let keys = put_values(cluster, 0, blocked_count + 15, 10).await;
            wait_until_stable(cluster).await;
            scan_all(cluster, 0).await;
            let end = keys[blocked_count].clone();
            block_requests(
                cluster,
                move |_, request| matches!(request, RangeRequest::StoreFragments(store) if store.rows.0[0].0 < end),
            );
            let create_put = |key: &Key| build_put(cluster, &key.to_string());
            let healthy_key = keys.last().unwrap();
            let mut writes: Vec<_> = keys[..blocked_count].iter().map(create_put).collect();
            writes
                .extend([Write { key: healthy_key.clone(), value: None }, create_put(healthy_key)]);
            let results = cluster.write_batch(0, writes).await.unwrap();
            let (blocked, healthy) = results.split_at(blocked_count);
            assert!(healthy.iter().all(Result::is_ok), "{healthy:?}");
            for result in blocked {
                let error = result.clone().unwrap_err().to_string();
                assert!(error.contains("1 of 14 holders stored a fragment"), "{error}");
            }
        });
    }
}

#[test]
fn large_put_outlasts_its_timeout_after_a_connection_reset() {
    run_on_range(14, async |cluster, holders, _| {
        let writer = add_slow_writer(cluster, 100_000).await;
        let mut reset_holders = std::collections::BTreeSet::new();
        block_requests(cluster, move |message, request| {
            matches!(request, RangeRequest::StoreFragments(_))
                && reset_holders.insert(message.target)
        });
        let write = Write { key: KEY.into(), value: Some(cluster.generate_value(2_000_000)) };
        let version = cluster.write(writer, write).await.unwrap().version;
        assert_eq!(get_version(cluster, holders[0]).await, Ok(Some(version)));
        cluster.shut_down_peer(writer).await;
    });
}

#[test]
fn deletes_on_a_slow_uplink_outlast_the_purge_that_they_start() {
    run_script(
        ClusterOptions { durability_check_share: 0.0, ..Default::default() },
        async |cluster| {
            cluster.start_network(14).await.unwrap();
            let keys = put_values(cluster, 0, 3000, 10).await;
            let writer = add_slow_writer(cluster, 10_000).await;
            let batches = keys.chunks(250).map(|keys| {
                let deletes = keys.iter().map(|key| Write { key: key.clone(), value: None });
                join_all(
                    deletes.map(|write| cluster.write_with_timeout(writer, write, STEP_TIMEOUT)),
                )
            });
            let batches = (0..).zip(batches).map(async |(index, batch)| {
                cluster.sleep(Duration::from_millis(50) * index).await;
                batch.await
            });
            let results = join_all(batches).await.concat();
            assert!(get_descriptor(cluster).counters.floor > 0, "no purge has started");
            assert_eq!(results.iter().find(|result| result.is_err()), None);
            wait_until(cluster, "the purge ends", || get_descriptor(cluster).counters.purged > 0)
                .await;
            cluster.shut_down_peer(writer).await;
        },
    );
}

#[test]
fn slow_batch_sends_its_fragments_once() {
    for (rate, value_count, value_bytes, epoch_count) in [
        (10_000, 95, 5_000, 0),
        (10_000, 95, 5_000, 3),
        (5_000, 95, 1_000, 0),
        (50_000, 3000, 500, 3),
    ] {
        run_script(
            ClusterOptions { durability_check_share: 0.0, ..Default::default() },
            async |cluster| {
                cluster.start_network(14).await.unwrap();
                wait_until_stable(cluster).await;
                let writer = add_slow_writer(cluster, rate).await;
                let fragment_counts = record_requests(cluster, |_, request| match request {
                    Request::Range(_, RangeRequest::StoreFragments(store)) => {
                        let rows = store.rows.0.iter();
                        Some(
                            rows.filter(|(_, row)| matches!(row, StoredFragment::Data(..))).count(),
                        )
                    }
                    _ => None,
                });
                let create_put = |index| Write {
                    key: format!("{KEY}/{index}").into(),
                    value: Some(cluster.generate_value(value_bytes)),
                };
                let batch = cluster.write_batch_with_timeout(
                    writer,
                    (0..value_count).map(create_put).collect(),
                    STEP_TIMEOUT / 10,
                );
                let change_epochs = async {
                    for _ in 0..epoch_count {
                        cluster.sleep(FAILURE_TIMEOUT).await;
                        change_epoch(cluster, 13).await;
                    }
                };
                let (results, ()) = join(batch, change_epochs).await;
                let fragment_count: usize = fragment_counts.lock().iter().sum();
                assert_eq!(results.unwrap().iter().find(|result| result.is_err()), None);
                // The round does not wait for the 2 slowest holders, which may be sent theirs twice.
                assert!(
                    fragment_count <= 16 * value_count,
                    "{fragment_count} fragments for {value_count} values"
                );
                cluster.shut_down_peer(writer).await;
            },
        );
    }
}

#[test]
fn deletes_succeed_while_holders_refuse_concurrent_puts() {
    run_on_range(15, async |cluster, _, outsiders| {
        let writer = outsiders[0];
        put_value(cluster, writer, KEY).await;
        block_requests(cluster, |_, request| {
            matches!(request, RangeRequest::StoreFragments(store)
                if store.rows.0.iter().any(|(_, row)| matches!(row, StoredFragment::Data(..))))
        });
        let create_writes = || [build_put(cluster, "a"), Write { key: KEY.into(), value: None }];
        let results = join_all(create_writes().map(|write| cluster.write(writer, write))).await;
        assert!(results[0].is_err() && results[1].is_ok(), "single writes: {results:?}");
        let results = cluster.write_batch(writer, create_writes().into()).await.unwrap();
        assert!(results[0].is_err() && results[1].is_ok(), "batch: {results:?}");
    });
}

#[test]
fn refused_puts_of_one_key_do_not_accumulate_in_its_row() {
    run_on_range(14, async |cluster, holders, _| {
        holders[11..].iter().for_each(|holder| cluster.crash_peer(*holder, CrashKind::Kill));
        for _ in 0..50 {
            let put =
                cluster.write_with_timeout(holders[0], build_put(cluster, KEY), FAILURE_TIMEOUT);
            put.await.unwrap_err();
        }
        let fragment_count = cluster.read_durable_row(holders[1], KEY.as_bytes()).fragments.len();
        assert!(fragment_count <= 10, "the row has {fragment_count} fragments");
        holders[11..].iter().for_each(|holder| cluster.start_peer(*holder));
    });
}

#[test]
fn queued_put_releases_its_value_when_its_client_leaves() {
    run_on_range(15, async |cluster, _, outsiders| {
        let writer = outsiders[0];
        put_value(cluster, writer, KEY).await;
        block_requests(cluster, |_, request| matches!(request, RangeRequest::StoreFragments(_)));
        let (value, process) = (cluster.generate_value(1000), cluster.get_process(writer).unwrap());
        let write = Write { key: "abandoned".into(), value: Some(value.clone()) };
        let is_released = cluster.run_request(writer, "write", async move |node| {
            let runtime = process.as_runtime();
            runtime.run_with_timeout(FAILURE_TIMEOUT, node.write(write, STEP_TIMEOUT)).await;
            runtime.sleep(FAILURE_TIMEOUT).await;
            Ok(value.is_unique())
        });
        assert_eq!(is_released.await, Ok(true));
    });
}

#[test]
fn put_succeeds_although_a_purge_seals_its_version() {
    assert_put_outlasts_a_purge(false);
}

/// The put may have been chosen, deleted and purged.
#[test]
#[should_panic(expected = "a purge has refused a put before its timeout")]
fn put_succeeds_although_it_reaches_no_holder_during_a_whole_purge() {
    assert_put_outlasts_a_purge(true);
}

/// Blocks the accepts of a put until a purge has ended, and with `blocks_retries` its further store rounds too.
fn assert_put_outlasts_a_purge(blocks_retries: bool) {
    run_on_range(15, async |cluster, holders, outsiders| {
        let writer = outsiders[0];
        block_placement(cluster, writer);
        let commits = record_requests(cluster, |_, request| {
            matches!(request, Request::Range(_, RangeRequest::CommitEntries(_))).then_some(())
        });
        let mut has_proposed = false;
        let fault = block_requests(cluster, move |message, request| {
            let is_accept = matches!(request, RangeRequest::CommitEntries(_));
            has_proposed |= message.source == writer && is_accept;
            message.source == writer && (is_accept || has_proposed && blocks_retries)
        });
        let run_purge = async {
            wait_until(cluster, "the commit is sent", || !commits.lock().is_empty()).await;
            delete_key(cluster, holders[0], "deleted").await;
            wait_until(cluster, "the purge ends", || get_descriptor(cluster).counters.purged > 0)
                .await;
            cluster.get_network().remove_fault(fault);
        };
        let put = cluster.write_with_timeout(writer, build_put(cluster, KEY), STEP_TIMEOUT);
        let (result, ()) = join(put, run_purge).await;
        let is_sealed = result.as_ref().is_err_and(|error| error.to_string().contains("purge"));
        assert!(!is_sealed, "a purge has refused a put before its timeout: {result:?}");
        result.unwrap();
    });
}

/// Each new holder is sent its fragments, so a batch takes longer the more slots move meanwhile.
#[test]
#[should_panic(expected = "the batch has sent its fragments again")]
fn slow_batch_sends_its_fragments_once_although_its_range_spreads() {
    const VALUE_COUNT: usize = 96;
    const VALUE_BYTES: usize = 2_000;
    run_script(disable_spares(build_options(48)), async |cluster| {
        cluster.start_network(31).await.unwrap();
        let writer = add_slow_writer(cluster, 50_000).await;
        let fragment_counts = record_requests(cluster, move |message, request| match request {
            Request::Range(_, RangeRequest::StoreFragments(store)) if message.source == writer => {
                let rows = store.rows.0.iter();
                Some(rows.filter(|(_, row)| matches!(row, StoredFragment::Data(..))).count())
            }
            _ => None,
        });
        let create_put = |index| Write {
            key: format!("{KEY}/{index:04}/slow").into(),
            value: Some(cluster.generate_value(VALUE_BYTES)),
        };
        let writes = (0..VALUE_COUNT).map(create_put).collect();
        let batch = cluster.write_batch_with_timeout(writer, writes, STEP_TIMEOUT / 10);
        let (results, _) = join(batch, put_values(cluster, 0, VALUE_COUNT, VALUE_BYTES)).await;
        assert_eq!(results.unwrap().iter().find(|result| result.is_err()), None);
        let fragment_count: usize = fragment_counts.lock().iter().sum();
        assert!(
            fragment_count <= 16 * VALUE_COUNT,
            "the batch has sent its fragments again: {fragment_count} for {VALUE_COUNT} values"
        );
    });
}
