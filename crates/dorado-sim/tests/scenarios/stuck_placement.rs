//! Slots that must leave a failed or full holder, and relocations that must end.

use std::net::IpAddr;

use dorado_sim::{LinkOptions, Slowness};
use futures::future::join_all;

use crate::{
    fixture::*,
    repair_progress::{LARGE_FILL, build_limited_options, build_store_options, fill_disk},
};

/// The failed peers answer probes with free space, so only the slot's history speaks against them.
#[test]
fn slot_leaves_two_peers_that_fail_in_turn() {
    run_on_range(15, async |cluster, holders, outsiders| {
        let failed = [holders[8], outsiders[0]];
        put_value(cluster, holders[0], KEY).await;
        block_requests(cluster, move |message, _| {
            failed.contains(&message.target) || failed.contains(&message.source)
        });
        wait_until_replaced(cluster, failed[0]).await;
        let healthy = cluster.add_peer(LinkOptions::default());
        let has_slot = || cluster.list_holders(KEY.as_bytes())[8] == healthy;
        wait_until(cluster, "the healthy peer has the slot", has_slot).await;
    });
}

#[test]
fn full_holder_moves_although_a_purge_waits_for_it() {
    run_on_range(14, async |cluster, holders, _| {
        fill_disk(cluster, holders[13]);
        put_value(cluster, holders[0], KEY).await;
        delete_key(cluster, holders[0], "deleted").await;
        let is_sealed = || get_descriptor(cluster).counters.sealed > 0;
        wait_until(cluster, "the purge has one step left", is_sealed).await;
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        assert_eq!(get_descriptor(cluster).counters.purged, 0);

        cluster.add_peer(LinkOptions::default());
        wait_until_replaced(cluster, holders[13]).await;
        wait_until(cluster, "the purge ends", || get_descriptor(cluster).counters.is_idle()).await;
    });
}

#[test]
fn holders_without_space_for_one_fragment_lose_their_slots() {
    const LIMITED_PEERS: [usize; 3] = [11, 12, 13];
    let options = ClusterOptions {
        configure_node: Arc::new(|config| {
            let IpAddr::V4(address) = config.contact.address.ip() else { unreachable!() };
            // Clients may fill 84 KB of the limit, and a fragment has 100 KB.
            let is_limited = LIMITED_PEERS.contains(&address.octets()[3].into());
            if is_limited {
                config.store = build_store_options(120_000);
            }
        }),
        ..ClusterOptions::default()
    };
    run_script(options, async |cluster| {
        cluster.start_network(14).await.unwrap();
        wait_until_stable(cluster).await;
        let build_write =
            || Write { key: KEY.into(), value: Some(cluster.generate_value(1_000_000)) };
        let error = cluster.write(0, build_write()).await.unwrap_err().to_string();
        assert!(error.contains("3 full"), "{error}");
        LIMITED_PEERS.iter().for_each(|_| _ = cluster.add_peer(LinkOptions::default()));
        for peer in LIMITED_PEERS {
            wait_until_replaced(cluster, peer).await;
        }
        cluster.write(0, build_write()).await.unwrap();
    });
}

#[test]
fn relocations_end_in_a_network_that_exceeds_the_routing_table() {
    const PEER_COUNT: usize = 40;
    // Writes count as recent for 15 minutes, which a long timeout makes cheap to simulate.
    let failure_timeout = Duration::from_secs(30);
    let options = ClusterOptions {
        failure_timeout,
        durability_check_share: 0.0,
        configure_node: Arc::new(|config| {
            config.range_entry_limit = 8;
            config.routing_table_size = 16;
            config.zone = format!("zone{}", config.contact.id.0[0] % 7);
        }),
        ..ClusterOptions::default()
    };
    run_script(options, async |cluster| {
        cluster.start_network(PEER_COUNT).await.unwrap();
        put_values(cluster, 0, 100, 100).await;
        cluster.sleep(400 * failure_timeout).await;
        let get_position = |peer| cluster.get_node(peer).unwrap().get_status().position;
        let positions: Vec<_> = (0..PEER_COUNT).map(get_position).collect();
        cluster.sleep(200 * failure_timeout).await;
        let relocated = (0..PEER_COUNT).filter(|&peer| get_position(peer) != positions[peer]);
        assert_eq!(relocated.count(), 0, "peers relocate in an idle network");
    });
}

/// The remaining 14 peers need the space of all their spares for the slots.
#[test]
fn full_network_keeps_its_values_while_its_peers_depart_one_by_one() {
    run_script(build_limited_options(500_000), async |cluster| {
        cluster.start_network(32).await.unwrap();
        let keys = LARGE_FILL.write_until_refused(cluster).await.unwrap();
        for peer in 14..32 {
            cluster.crash_peer(peer, CrashKind::Kill);
            cluster.sleep(4 * FAILURE_TIMEOUT).await;
        }
        for key in &keys {
            let is_readable = cluster.get(0, key.clone()).await.is_ok();
            assert!(is_readable, "values are lost after departures from a full network");
        }
        // The check of the recovery needs space for its writes.
        let deletes = keys.into_iter().map(|key| Write { key, value: None }).collect();
        cluster.write_batch(0, deletes).await.unwrap();
    });
}

/// Counts the slots that have passed from one peer to another, in all epochs so far.
pub fn count_moves(cluster: &Cluster) -> usize {
    let count_entries = |range: &Arc<Descriptor>| {
        range.slots.iter().filter(|slot| slot.entry_epoch == range.epoch).count()
    };
    cluster.list_descriptors().iter().map(count_entries).sum()
}

/// Each peer has dozens of slots, whose leaders all see it full or empty at the same time. And on a slow disk,
/// the fragments of a slot that has left take space for long.
#[test]
fn bulk_load_on_slow_disks_fills_small_peers_and_its_moves_end() {
    const PEER_COUNT: usize = 30;
    const LIMIT_BYTES: usize = 2_000_000;
    const VALUE_BYTES: usize = 20_000;
    let options = ClusterOptions {
        durability_check_share: 0.0,
        configure_node: Arc::new(|config| {
            config.range_size_bytes = LIMIT_BYTES as u64 / 6;
            config.store = build_store_options(LIMIT_BYTES as u64);
        }),
        ..ClusterOptions::default()
    };
    run_script(options, async |cluster| {
        cluster.start_network(PEER_COUNT).await.unwrap();
        let peers = Vec::from_iter(0..PEER_COUNT);
        let commit_latency = Duration::from_millis(700);
        cluster.set_slowness(&peers, Slowness { commit_latency, ..Slowness::default() });
        let (keys, deadline) = (Mutex::new(Vec::new()), cluster.get_time() + STEP_TIMEOUT);
        let load_station = async |peer: usize| {
            for index in 0.. {
                let key = Key::from(format!("{peer:02}/{index:04}"));
                let put =
                    Write { key: key.clone(), value: Some(cluster.generate_value(VALUE_BYTES)) };
                match cluster.write(peer, put).await {
                    Ok(_) => keys.lock().push(key),
                    Err(error) if error.to_string().contains("is full") => return,
                    Err(_) => {}
                }
                assert!(cluster.get_time() < deadline, "the load stalls at {}", keys.lock().len());
            }
        };
        join_all(peers.iter().copied().map(load_station)).await;
        let value_percent = 100 * keys.lock().len() * VALUE_BYTES / PEER_COUNT / LIMIT_BYTES;
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        let move_count = count_moves(cluster);
        cluster.sleep(60 * FAILURE_TIMEOUT).await;
        // Holders answer that they are full from 85% of the slot limit, which is 21% in values.
        assert!(value_percent >= 20, "refused at {value_percent}% of the storage limits");
        // A search probes random peers, so a range can find its last move minutes later.
        let late_count = count_moves(cluster) - move_count;
        assert!(late_count <= 4, "{late_count} slots have moved long after the load");
        cluster.set_slowness(&peers, Slowness::default());
        // The check of the recovery needs space for its writes.
        let deletes = keys.into_inner().into_iter().map(|key| Write { key, value: None });
        cluster.write_batch(0, deletes.collect()).await.unwrap();
    });
}
