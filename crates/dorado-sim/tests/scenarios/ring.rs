//! Gossip, lookups and placement in whole peers.

use dorado_sim::LinkOptions;

use crate::fixture::*;

fn count_known_peers(cluster: &Cluster, peer: usize) -> usize {
    cluster.get_node(peer).unwrap().get_status().known_peer_count as usize
}

/// The partition outlasts the seed, and so many other peers that each table forgets the other side.
fn check_healing(table_size: usize, short_lived_count: usize) {
    let seed_addresses = Arc::new(Mutex::new(Vec::new()));
    let addresses = seed_addresses.clone();
    let configure_node = Arc::new(move |config: &mut dorado_node::NodeConfig| {
        config.routing_table_size = table_size;
        config.join_addresses = addresses.lock().clone();
    });
    run_script(ClusterOptions { configure_node, ..ClusterOptions::default() }, async |cluster| {
        let add_peer_through = |seed: usize| {
            *seed_addresses.lock() = vec![cluster.get_contact(seed).address];
            cluster.add_peer(LinkOptions::default())
        };
        cluster.add_peer(LinkOptions::default());
        let peers: Vec<_> = (0..30).map(|_| add_peer_through(0)).collect();
        cluster.initialize_network().await.unwrap();
        cluster.crash_peer(0, CrashKind::Kill);
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        let minority: Vec<_> =
            peers.iter().copied().filter(|p| !holders.contains(p)).take(8).collect();
        let (first_new, seeds) = (cluster.get_peer_count(), [minority[0], holders[1]]);
        let future_peers = (first_new..first_new + 2 * short_lived_count).step_by(2);
        let side: Vec<_> = minority.iter().copied().chain(future_peers).collect();
        let other_side: Vec<_> =
            (0..first_new + 2 * short_lived_count).filter(|p| !side.contains(p)).collect();
        let partition = cluster.get_network().add_partition(&side, &other_side);
        let is_separate =
            || minority.iter().all(|peer| count_known_peers(cluster, *peer) <= minority.len());
        wait_until(cluster, "the minority has its own ring", is_separate).await;
        for _ in 0..short_lived_count {
            let short_lived = seeds.map(add_peer_through);
            cluster.sleep(FAILURE_TIMEOUT).await;
            short_lived.iter().for_each(|peer| cluster.crash_peer(*peer, CrashKind::Kill));
        }
        wait_until(cluster, "the minority has its own ring again", is_separate).await;
        let version = put_value(cluster, holders[1], KEY).await;
        cluster.get_network().remove_fault(partition);
        let expected_count = peers.len().min(table_size * 2 / 3);
        let is_healed =
            || peers.iter().all(|peer| count_known_peers(cluster, *peer) >= expected_count);
        wait_until(cluster, "the two rings are one", is_healed).await;
        for peer in minority {
            assert_eq!(get_version(cluster, peer).await.unwrap(), Some(version));
        }
    });
}

#[test]
fn complete_tables_heal_after_a_long_partition() {
    check_healing(48, 30);
}

#[test]
fn bounded_tables_heal_after_a_long_partition() {
    check_healing(20, 20);
}

#[test]
fn new_peer_with_a_small_table_finds_every_key_in_several_hops() {
    let configure_node = Arc::new(|config: &mut dorado_node::NodeConfig| {
        (config.routing_table_size, config.range_entry_limit) = (16, 8);
    });
    run_script(ClusterOptions { configure_node, ..build_options(8) }, async |cluster| {
        cluster.start_network(64).await.unwrap();
        let keys = put_values(cluster, 0, 160, 100).await;
        wait_until_stable(cluster).await;
        let mut multi_hop_count = 0;
        for keys in keys.chunks(40) {
            let peer = cluster.add_peer(LinkOptions::default());
            wait_until_ready(cluster, peer).await;
            for key in keys.iter().rev() {
                assert!(cluster.get(peer, key.clone()).await.unwrap().is_some(), "key {key}");
            }
            let hop_counts = cluster.get_node(peer).unwrap().get_status().lookup_hop_counts;
            multi_hop_count += hop_counts[1..].iter().sum::<u64>();
            assert!(count_known_peers(cluster, peer) <= 16);
        }
        assert!(multi_hop_count > 0, "every lookup took 1 hop");
    });
}

#[test]
fn peers_store_in_proportion_to_their_capacity() {
    let started_count = Mutex::new(0);
    let configure_node = Arc::new(move |config: &mut dorado_node::NodeConfig| {
        *started_count.lock() += 1;
        let gibibytes = if *started_count.lock() <= 10 { 2 } else { 1 };
        (config.range_entry_limit, config.store.storage_limit_bytes) = (8, Some(gibibytes << 30));
    });
    run_script(ClusterOptions { configure_node, ..build_options(8) }, async |cluster| {
        cluster.start_network(40).await.unwrap();
        cluster.sleep(3 * FAILURE_TIMEOUT).await;
        put_values(cluster, 0, 160, 100).await;
        wait_until_stable(cluster).await;
        let compute_mean = |peers: std::ops::Range<usize>| {
            let counts =
                peers.clone().map(|peer| cluster.get_node(peer).unwrap().get_status().range_count);
            counts.sum::<u64>() as f64 / peers.len() as f64
        };
        let ratio = compute_mean(0..10) / compute_mean(10..40);
        assert!(
            (1.4..2.6).contains(&ratio),
            "large peers hold {ratio} times the slots of small ones"
        );
    });
}

#[test]
fn first_descriptor_includes_a_peer_with_a_long_round_trip() {
    run_script(build_options(1000), async |cluster| {
        for _ in 0..13 {
            cluster.add_peer(LinkOptions::default());
        }
        // Its round trips take half of the failure timeout, and fit in the request's timeout.
        cluster.add_peer(LinkOptions { latency: FAILURE_TIMEOUT / 4, ..LinkOptions::default() });
        wait_until(cluster, "a peer knows all", || count_known_peers(cluster, 0) == 14).await;
        let timeout = cluster.get_options().request_timeout;
        let proposal = cluster.run_request(0, "propose", async move |node| {
            node.propose_first_descriptor(timeout).await
        });
        cluster.install_descriptor(0, proposal.await.unwrap()).await.unwrap();
    });
}
