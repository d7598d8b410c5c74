//! Writes that must succeed although they take long, and writes that must end with their client.

use dorado_sim::LinkOptions;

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
