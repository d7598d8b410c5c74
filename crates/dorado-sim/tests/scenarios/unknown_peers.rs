//! Peers that start from disks which predate some of the network's members.

use dorado_storage::{Store, StoreOptions, WriteBatch};

use crate::fixture::*;

fn add_peers(cluster: &Cluster, peer_count: usize) -> Vec<usize> {
    (0..peer_count).map(|_| cluster.add_peer(Default::default())).collect()
}

fn kill_peers(cluster: &Cluster, peers: &[usize]) {
    peers.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
}

/// The restarted peers have the same disks and get the same answers as if the first holders had been destroyed.
#[test]
#[should_panic(expected = "the range of the silent holders is declared lost")]
fn restarted_peers_declare_no_loss_while_holders_that_joined_later_are_silent() {
    run_on_range_without_spares(28, async |cluster, founders, outsiders| {
        put_value(cluster, founders[0], KEY).await;
        kill_peers(cluster, outsiders);
        let successors = add_peers(cluster, 14);
        founders.iter().for_each(|&peer| cluster.get_node(peer).unwrap().set_leaving(true));
        let has_left =
            |peer: &usize| cluster.get_node(*peer).unwrap().get_status().region_count == 0;
        wait_until(cluster, "the first holders have left", || founders.iter().all(has_left)).await;
        kill_peers(cluster, founders);
        cluster.get_network().add_partition(&successors, outsiders);
        outsiders.iter().for_each(|&peer| cluster.start_peer(peer));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let proposal = cluster.run_request(outsiders[0], "propose", async |node| {
            node.propose_loss_declarations(Key::default(), 1, STEP_TIMEOUT / 10).await
        });
        let declaration_count = proposal.await.map_or(0, |page| page.declarations.len());
        assert_eq!(declaration_count, 0, "the range of the silent holders is declared lost");
    });
}

/// A release without witnesses has saved no record of them.
#[test]
#[should_panic(expected = "the old disks have decided an epoch")]
fn snapshots_without_saved_witnesses_count_no_peer_that_joined_later() {
    run_on_range(18, async |cluster, holders, outsiders| {
        (18..22)
            .chain(outsiders.iter().copied())
            .for_each(|peer| _ = block_placement(cluster, peer));
        put_value(cluster, holders[0], KEY).await;
        let snapshots =
            Vec::from_iter(holders[..10].iter().map(|&peer| cluster.snapshot_disk(peer)));
        put_value(cluster, holders[0], KEY).await;
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        kill_peers(cluster, holders);
        let current_disks = Vec::from_iter(holders.iter().map(|&peer| cluster.snapshot_disk(peer)));
        let epoch = get_descriptor(cluster).epoch;
        // Messages that are still in flight would reveal the snapshots.
        cluster.sleep(FAILURE_TIMEOUT).await;
        add_peers(cluster, 4);
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        let partition = isolate_peers(cluster, outsiders);
        for (&peer, disk) in holders.iter().zip(snapshots) {
            let runtime = Arc::new(cluster.create_process());
            let store =
                Store::open(Arc::new(disk.clone()), runtime, StoreOptions::default()).unwrap();
            let mut batch = WriteBatch::default();
            batch.put_metadata(b"witnesses".to_vec(), None);
            store.wait_until_durable(store.write_batch(batch).unwrap()).await.unwrap();
            store.close().await;
            cluster.replace_disk(peer, disk);
        }
        holders[..10].iter().for_each(|&peer| cluster.start_peer(peer));
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        assert_eq!(get_descriptor(cluster).epoch, epoch, "the old disks have decided an epoch");
        cluster.get_network().remove_fault(partition);
        cluster.sleep(15 * FAILURE_TIMEOUT).await;
        holders
            .iter()
            .zip(current_disks)
            .for_each(|(&peer, disk)| cluster.replace_disk(peer, disk));
        holders.iter().for_each(|&peer| cluster.start_peer(peer));
    });
}
