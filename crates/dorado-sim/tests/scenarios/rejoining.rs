//! Separate rings become one again, after restarts and changes of the join address.

use dorado_sim::LinkOptions;

use crate::fixture::*;

async fn wait_for_ring(cluster: &Cluster, peers: &[usize]) {
    let has_ring = |peer: &usize| {
        cluster.get_node(*peer).unwrap().get_status().known_peer_count == peers.len() as u64
    };
    let description = format!("{} peers form one ring", peers.len());
    wait_until(cluster, &description, || peers.iter().all(has_ring)).await;
}

/// Returns options under which a peer joins through the addresses in the returned list.
fn build_join_options() -> (ClusterOptions, Arc<Mutex<Vec<std::net::SocketAddr>>>) {
    let join_addresses = Arc::new(Mutex::new(Vec::new()));
    let addresses = join_addresses.clone();
    let configure_node = Arc::new(move |config: &mut dorado_node::NodeConfig| {
        (config.routing_table_size, config.join_addresses) = (1024, addresses.lock().clone());
    });
    (ClusterOptions { configure_node, ..ClusterOptions::default() }, join_addresses)
}

/// Each side has more peers than the live ones whose addresses a peer saves.
#[test]
fn rings_rejoin_after_restarts_during_a_partition() {
    let (options, join_addresses) = build_join_options();
    run_script(options, async |cluster| {
        cluster.add_peer(LinkOptions::default());
        join_addresses.lock().push(cluster.get_contact(0).address);
        let peers: Vec<_> = (0..100).map(|_| cluster.add_peer(LinkOptions::default())).collect();
        cluster.initialize_network().await.unwrap();
        cluster.crash_peer(0, CrashKind::Kill);
        wait_until_stable(cluster).await;
        let (side, other_side) = peers.split_at(50);
        let partition = cluster.get_network().add_partition(side, other_side);
        for _ in 0..2 {
            wait_for_ring(cluster, side).await;
            wait_for_ring(cluster, other_side).await;
            cluster.sleep(4 * FAILURE_TIMEOUT).await;
            restart_peers(cluster, &peers);
        }
        wait_for_ring(cluster, side).await;
        wait_for_ring(cluster, other_side).await;
        cluster.get_network().remove_fault(partition);
        wait_for_ring(cluster, &peers).await;
    });
}

#[test]
fn peer_that_knows_others_contacts_a_new_join_address_at_once() {
    let (options, join_addresses) = build_join_options();
    run_script(options, async |cluster| {
        cluster.add_peer(LinkOptions::default());
        join_addresses.lock().push(cluster.get_contact(0).address);
        cluster.start_network(14).await.unwrap();
        join_addresses.lock().clear();
        let moved_peer = cluster.add_peer(LinkOptions::default());
        let address = cluster.get_contact(moved_peer).address;
        cluster.get_node(1).unwrap().add_join_addresses([address].into_iter());
        let has_joined = || cluster.get_node(moved_peer).unwrap().get_status().known_peer_count > 1;
        assert!(cluster.wait_until(FAILURE_TIMEOUT, has_joined).await, "{address} was not called");
    });
}
