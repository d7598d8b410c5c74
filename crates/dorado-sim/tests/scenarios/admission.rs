//! Clients are delayed or refused before their writes endanger the acknowledged values.

use std::pin::pin;

use dorado_core::{quorum::SLOT_COUNT, retention::RetentionPolicy};
use dorado_node::{NodeStatus, RequestError};
use dorado_sim::{FaultId, Fill, LinkOptions};
use futures::future::{join_all, select};

use crate::{fixture::*, repair_progress::build_limited_options};

fn list_statuses(cluster: &Cluster) -> Vec<NodeStatus> {
    let nodes = cluster.list_running_peers().into_iter().filter_map(|peer| cluster.get_node(peer));
    nodes.map(|node| node.get_status()).collect()
}

/// Deletes `keys`, because the check of the recovery needs space for its writes.
async fn delete_keys(cluster: &Cluster, keys: Vec<Key>) {
    let deletes = keys.into_iter().map(|key| Write { key, value: None }).collect();
    cluster.write_batch(0, deletes).await.unwrap();
}

/// The load starts on 14 peers, which are full long before the network is.
#[test]
fn load_is_refused_only_when_the_network_is_full_and_then_has_its_spares() {
    const PEER_COUNT: usize = 32;
    const LIMIT_BYTES: usize = 2_000_000;
    const VALUE_BYTES: usize = 50_000;
    run_script(build_limited_options(LIMIT_BYTES as u64), async |cluster| {
        cluster.start_network(PEER_COUNT).await.unwrap();
        let mut keys = Vec::new();
        let error = loop {
            let key = Key::from(format!("{}/{:04}", keys.len() % 8, keys.len()));
            let write =
                Write { key: key.clone(), value: Some(cluster.generate_value(VALUE_BYTES)) };
            match cluster.write(0, write).await {
                Ok(_) => keys.push(key),
                Err(error) if error == RequestError::Backlogged.into() => {}
                Err(error) => break error.to_string(),
            }
            assert!(cluster.get_time() < STEP_TIMEOUT, "the load stalls at {} keys", keys.len());
        };
        assert!(error.contains("is full") && error.contains("spares and repair"), "{error}");
        let value_percent = 100 * keys.len() * VALUE_BYTES / PEER_COUNT / LIMIT_BYTES;
        println!("{value_percent}% of the storage limits at {:?}", cluster.get_time());
        assert!(value_percent >= 22, "refused at {value_percent}% of the storage limits");

        let stores = record_requests(cluster, |_, request| {
            matches!(request, Request::Range(_, RangeRequest::StoreFragments(_))).then_some(())
        });
        let write = Write { key: keys[0].clone(), value: Some(cluster.generate_value(4_000_000)) };
        assert!(cluster.write(1, write).await.unwrap_err().to_string().contains("is full"));
        assert_eq!(stores.lock().len(), 0, "fragments of a refused put were sent");

        let is_spared = || {
            let statuses = list_statuses(cluster);
            let stored_bytes: u64 = statuses.iter().map(|status| status.stored_bytes).sum();
            let spared_bytes: u64 = statuses.iter().map(|status| status.spared_bytes).sum();
            let spare_bytes: u64 = statuses.iter().map(|status| status.spare_bytes).sum();
            100 * spared_bytes.min(spare_bytes) >= 99 * stored_bytes
        };
        let has_spares = cluster.wait_until(20 * FAILURE_TIMEOUT, is_spared).await;
        let get_space = |status: &NodeStatus| {
            [status.stored_bytes, status.spared_bytes, status.spare_bytes, status.disk_bytes]
        };
        assert!(has_spares, "{:?}", Vec::from_iter(list_statuses(cluster).iter().map(get_space)));
        delete_keys(cluster, keys).await;
    });
}

#[test]
fn large_batch_for_an_unavailable_range_takes_one_timeout() {
    run_on_range(28, async |cluster, holders, others| {
        let blocked_holders = holders[11..].to_vec();
        block_requests(cluster, move |message, request| {
            matches!(request, RangeRequest::StoreFragments(_))
                && blocked_holders.contains(&message.target)
        });
        let build_write = |index| Write {
            key: format!("{KEY}/{index:03}").into(),
            value: Some(cluster.generate_value(100_000)),
        };
        let (writes, start_time) = ((0..150).map(build_write).collect(), cluster.get_time());
        let request = cluster.run_request(others[0], "write_batch", async |node| {
            Ok(node.write_batch(writes, 4 * FAILURE_TIMEOUT).await)
        });
        let is_unavailable = |result| matches!(result, Err(RequestError::Unavailable(_)));
        assert!(request.await.unwrap().into_iter().all(is_unavailable));
        let duration = cluster.get_time() - start_time;
        assert!(duration < 8 * FAILURE_TIMEOUT, "the batch took {duration:?}");
    });
}

fn block_spare_updates(cluster: &Cluster) -> FaultId {
    block_requests(
        cluster,
        |_, request| matches!(request, RangeRequest::UpdateSpare(update) if !update.rows.0.is_empty()),
    )
}

fn build_large_write(cluster: &Cluster, name: &str, index: usize) -> Write {
    let key = format!("{KEY}/{name}/{index:03}").into();
    Write { key, value: Some(cluster.generate_value(100_000)) }
}

/// Sends a batch of `value_count` values through `peer`, and counts those that were not backlogged.
async fn count_admitted_values(cluster: &Cluster, peer: usize, value_count: usize) -> usize {
    let writes = Vec::from_iter((0..value_count).map(|i| build_large_write(cluster, "load", i)));
    let request = cluster.write_batch_with_timeout(peer, writes, 2 * FAILURE_TIMEOUT);
    let mut results = request.await.unwrap();
    results.retain(|result| *result != Err(RequestError::Backlogged));
    assert!(results.iter().all(Result::is_ok), "{results:?}");
    results.len()
}

#[test]
fn holder_without_a_history_admits_what_its_uplink_copies_in_a_second() {
    let configure_node = build_options(1000).configure_node;
    let options = ClusterOptions {
        configure_node: Arc::new(move |config| {
            configure_node(config);
            config.upload_bytes_per_second = Some(600_000);
        }),
        ..ClusterOptions::default()
    };
    run_script(options, async |cluster| {
        cluster.start_network(28).await.unwrap();
        wait_for_spare_count(cluster, SLOT_COUNT).await;
        wait_until_stable(cluster).await;
        let fault = block_spare_updates(cluster);
        let value_count = count_admitted_values(cluster, 0, 90).await;
        assert!((55..=70).contains(&value_count), "{value_count} values of 10 KB for each slot");
        cluster.get_network().remove_fault(fault);
    });
}

/// A refusal once made every put of its peer ask for a grant, and each further refusal renewed that.
#[test]
fn station_keeps_writing_through_a_peer_whose_bulk_load_is_backlogged() {
    run_on_range(28, async |cluster, _, others| {
        let fault = block_spare_updates(cluster);
        assert!(count_admitted_values(cluster, others[0], 60).await < 60);
        // These exceed the burst, so the last ones wait for the rate.
        for index in 0..16 {
            cluster.write(others[0], build_large_write(cluster, "live", index)).await.unwrap();
        }
        cluster.get_network().remove_fault(fault);
    });
}

const UPLINK_BYTES_PER_SECOND: u64 = 100_000;

/// Together the writers use 40% of a holder's uplink, and none exceeds the allowance of its peer.
#[test]
fn backlog_stays_bounded_while_writers_stay_within_their_allowances() {
    let configure_node = build_options(1000).configure_node;
    let options = ClusterOptions {
        durability_check_share: 0.0,
        configure_node: Arc::new(move |config| {
            configure_node(config);
            config.upload_bytes_per_second = Some(UPLINK_BYTES_PER_SECOND);
        }),
        ..ClusterOptions::default()
    };
    run_script(options, async |cluster| {
        cluster.start_network(28).await.unwrap();
        wait_for_spare_count(cluster, SLOT_COUNT).await;
        wait_until_stable(cluster).await;
        let fault = block_spare_updates(cluster);
        let end_time = cluster.get_time() + 20 * FAILURE_TIMEOUT;
        let count_stored_values = async |writer: usize| {
            let mut value_count = 0;
            while cluster.get_time() < end_time {
                let write = build_large_write(cluster, &writer.to_string(), value_count);
                let interval = cluster.sleep(Duration::from_secs(1));
                match futures::join!(cluster.write(writer, write), interval).0 {
                    Ok(_) => value_count += 1,
                    Err(error) => assert_eq!(error, RequestError::Backlogged.into()),
                }
            }
            value_count as u64
        };
        let value_count: u64 = join_all((0..4).map(count_stored_values)).await.iter().sum();
        let backlog_seconds = value_count * 10_000 / UPLINK_BYTES_PER_SECOND;
        assert!(backlog_seconds < 15, "a holder needs {backlog_seconds} s to update its spare");
        cluster.get_network().remove_fault(fault);
    });
}

/// Writes `value_count` values of 100 KB through each of `writer_count` peers with fast links. Returns
/// the longest time that 14 holders would have needed to update their spares.
fn measure_backlog_seconds(
    writer_count: usize,
    value_count: usize,
    upload_limit: Option<u64>,
) -> u64 {
    let configure_node = build_options(40).configure_node;
    let options = ClusterOptions {
        durability_check_share: 0.0,
        configure_node: Arc::new(move |config| {
            configure_node(config);
            config.upload_bytes_per_second = upload_limit;
        }),
        ..ClusterOptions::default()
    };
    // Counted from the stores, so that an error in the holders' own accounting shows too.
    let mut max_unspared_bytes = 0;
    run_script(options, async |cluster| {
        let create_link =
            |uplink_bytes_per_second| LinkOptions { uplink_bytes_per_second, ..Default::default() };
        (0..32).for_each(|_| _ = cluster.add_peer(create_link(UPLINK_BYTES_PER_SECOND)));
        cluster.initialize_network().await.unwrap();
        let writers =
            Vec::from_iter((0..writer_count).map(|_| cluster.add_peer(create_link(100_000_000))));
        writers.iter().for_each(|writer| _ = block_placement(cluster, *writer));
        for writer in &writers {
            wait_until_ready(cluster, *writer).await;
        }
        let load_values = async |writer: usize| {
            for index in 0..value_count {
                let key = format!("{writer}/{index:04}").into();
                let write = Write { key, value: Some(cluster.generate_value(100_000)) };
                while let Err(error) = cluster.write(writer, write.clone()).await {
                    assert_eq!(error, RequestError::Backlogged.into());
                    assert!(cluster.get_time() < STEP_TIMEOUT, "the load stalls");
                }
            }
        };
        let sample_backlog = async {
            loop {
                let statuses = list_statuses(cluster);
                let stored_bytes: u64 = statuses.iter().map(|status| status.stored_bytes).sum();
                let spare_bytes = statuses.iter().map(|status| status.spare_bytes).sum();
                max_unspared_bytes =
                    max_unspared_bytes.max(stored_bytes.saturating_sub(spare_bytes));
                cluster.sleep(FAILURE_TIMEOUT / 8).await;
            }
        };
        select(join_all(writers.into_iter().map(load_values)), pin!(sample_backlog)).await;
        println!("{max_unspared_bytes} B without a spare, loaded at {:?}", cluster.get_time());
    });
    max_unspared_bytes / SLOT_COUNT as u64 / UPLINK_BYTES_PER_SECOND
}

#[test]
fn backlog_stays_bounded_while_several_peers_load_in_bulk() {
    let backlog_seconds = measure_backlog_seconds(4, 100, None);
    assert!(backlog_seconds < 10, "14 holders need {backlog_seconds} s to update their spares");
}

/// No writer exceeds its burst by itself.
#[test]
fn backlog_stays_bounded_while_many_peers_write_a_burst() {
    let backlog_seconds = measure_backlog_seconds(16, 12, Some(UPLINK_BYTES_PER_SECOND));
    assert!(backlog_seconds < 10, "14 holders need {backlog_seconds} s to update their spares");
}

#[test]
fn network_without_spares_stores_more_values() {
    const FILL: Fill = Fill { value_bytes: 40_000, batch_size: 8 };
    run_script(build_limited_options(500_000), async |cluster| {
        cluster.start_network(28).await.unwrap();
        let spared_count = FILL.write_until_refused(cluster).await.unwrap().len();
        let count_spares =
            || list_statuses(cluster).iter().map(|status| status.spare_count).sum::<u64>();
        assert_ne!(count_spares(), 0);
        let policy = RetentionPolicy { serial: 1, disables_spares: true, ..Default::default() };
        cluster.install_policy(0, policy).await.unwrap();
        wait_until(cluster, "the spares are delisted", || count_spares() == 0).await;
        wait_until_stable(cluster).await;
        // This fill has the same keys.
        let keys = FILL.write_until_refused(cluster).await.unwrap();
        assert!(keys.len() >= spared_count * 3 / 2, "{} instead of {spared_count}", keys.len());
        delete_keys(cluster, keys).await;
    });
}

/// The mean load is half of the limit, which once made the holders answer for ever that slots are moving.
#[test]
fn range_whose_slots_cannot_move_reports_that_it_is_full() {
    run_script(build_limited_options(500_000), async |cluster| {
        cluster.start_network(SLOT_COUNT).await.unwrap();
        for _ in 0..SLOT_COUNT {
            let peer = cluster.add_peer(LinkOptions::default());
            block_placement(cluster, peer);
            wait_until_ready(cluster, peer).await;
        }
        let mut keys = Vec::new();
        let mut first_delay_time = None;
        let error = loop {
            let write = build_large_write(cluster, "load", keys.len());
            match cluster.write(0, write.clone()).await {
                Ok(_) => keys.push(write.key),
                Err(error) if error == RequestError::Backlogged.into() => {
                    let start_time = *first_delay_time.get_or_insert(cluster.get_time());
                    let duration = cluster.get_time() - start_time;
                    assert!(duration < 100 * FAILURE_TIMEOUT, "backlogged for {duration:?}");
                }
                // Fragments that were sent without a grant are refused by the holders themselves.
                Err(_) if first_delay_time.is_none() => {}
                Err(error) => break error.to_string(),
            }
            assert!(cluster.get_time() < STEP_TIMEOUT, "no put was backlogged");
        };
        assert!(error.contains("is full"), "{error}");
        delete_keys(cluster, keys).await;
    });
}
