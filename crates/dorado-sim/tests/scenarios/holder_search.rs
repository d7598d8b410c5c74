//! An operator's requests that choose 14 holders, while the routing table lacks peers that run.

use dorado_sim::get_host_address;

use crate::fixture::*;

fn count_known_peers(cluster: &Cluster, peer: usize) -> u64 {
    cluster.get_node(peer).unwrap().get_status().known_peer_count
}

/// Returns options under which the peers 13 to 15 join only through peer 13 once `is_split` is set.
fn build_split_options(is_split: Arc<Mutex<bool>>) -> ClusterOptions {
    ClusterOptions {
        configure_node: Arc::new(move |config| {
            if *is_split.lock()
                && (13..16).map(get_host_address).any(|a| a == config.contact.address)
            {
                config.join_addresses = vec![get_host_address(13)];
            }
        }),
        ..ClusterOptions::default()
    }
}

/// Restarts the peers 8 to 15 with empty disks and new ids, which leaves at most 8 holders.
async fn replace_peers(cluster: &Cluster) {
    cluster.start_network(16).await.unwrap();
    wait_until_stable(cluster).await;
    (8..16).for_each(|peer| cluster.replace_identity(peer));
}

async fn declare_loss(cluster: &Cluster) {
    let declaration = cluster.propose_loss_declaration(0, KEY.into(), 1).await.unwrap();
    cluster.install_descriptor(0, declaration.descriptor.to_vec()).await.unwrap();
    put_value(cluster, 0, KEY).await;
}

#[test]
fn declaration_finds_new_peers_that_joined_only_each_other() {
    let is_split = Arc::new(Mutex::new(false));
    let report = run_scenario(build_split_options(is_split.clone()), async |cluster| {
        replace_peers(cluster).await;
        *is_split.lock() = true;
        let partition = cluster.get_network().add_partition(&[13, 14, 15], &Vec::from_iter(0..13));
        (8..16).for_each(|peer| cluster.start_peer(peer));
        let has_two_rings =
            || count_known_peers(cluster, 0) == 13 && count_known_peers(cluster, 13) == 3;
        wait_until(cluster, "there are two rings", has_two_rings).await;
        cluster.get_network().remove_fault(partition);
        declare_loss(cluster).await;
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

#[test]
fn declaration_repeats_the_probes_that_a_broken_connection_fails() {
    let report = run_scenario(ClusterOptions::default(), async |cluster| {
        replace_peers(cluster).await;
        (8..16).for_each(|peer| cluster.start_peer(peer));
        cluster.sleep(5 * FAILURE_TIMEOUT).await;
        let mut unbroken_peers = vec![13, 14, 15];
        cluster.get_network().add_filter(move |message| {
            if let Some(Request::Peer(PeerRequest::Probe(probe))) = message.decode_request()
                && message.source == 0
                && probe.rectangle.is_none()
                && unbroken_peers.contains(&message.target)
            {
                unbroken_peers.retain(|peer| *peer != message.target);
                return Verdict::Reset;
            }
            Verdict::Deliver
        });
        declare_loss(cluster).await;
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

#[test]
fn initialization_finds_peers_whose_deaths_are_not_yet_refuted() {
    run_script(ClusterOptions::default(), async |cluster| {
        (0..14).for_each(|_| _ = cluster.add_peer(Default::default()));
        wait_until(cluster, "all peers join", || count_known_peers(cluster, 0) == 14).await;
        let partition = isolate_peers(cluster, &[11, 12, 13]);
        wait_until(cluster, "3 peers count as dead", || count_known_peers(cluster, 0) == 11).await;
        let timeout = cluster.get_options().request_timeout;
        let propose = async || {
            let request =
                async move |node: dorado_node::Node| node.propose_first_descriptor(timeout).await;
            cluster.run_request(0, "propose", request).await
        };
        let error = propose().await.unwrap_err().to_string();
        assert!(error.contains("knows 11 peers"), "{error}");

        cluster.get_network().remove_fault(partition);
        cluster.install_descriptor(0, propose().await.unwrap()).await.unwrap();
    });
}
