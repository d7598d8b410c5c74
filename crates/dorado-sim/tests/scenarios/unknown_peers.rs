//! Peers that start from disks which predate some of the network's members.

use dorado_core::recovery::Force;
use dorado_storage::{Store, StoreOptions, WriteBatch};

use crate::fixture::*;

fn add_peers(cluster: &Cluster, peer_count: usize) -> Vec<usize> {
    (0..peer_count).map(|_| cluster.add_peer(Default::default())).collect()
}

fn kill_peers(cluster: &Cluster, peers: &[usize]) {
    peers.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
}

/// Moves the range to new peers while the outsiders are partitioned. Those then have the same state, and get
/// the same answers, as if the first holders had been destroyed.
#[test]
fn partitioned_peers_declare_no_loss_while_holders_that_joined_later_are_silent() {
    run_on_range_without_spares(28, async |cluster, founders, outsiders| {
        put_value(cluster, founders[0], KEY).await;
        let partition = isolate_peers(cluster, outsiders);
        let successors = add_peers(cluster, 14);
        for &peer in &successors {
            // Each start draws other join addresses, which may all be beyond the partition.
            let is_ready = || cluster.get_node(peer).unwrap().get_status().is_ready;
            while !cluster.wait_until(4 * FAILURE_TIMEOUT, is_ready).await {
                restart_peers(cluster, &[peer]);
            }
        }
        founders.iter().for_each(|&peer| cluster.get_node(peer).unwrap().set_leaving(true));
        let has_left =
            |peer: &usize| cluster.get_node(*peer).unwrap().get_status().region_count == 0;
        wait_until(cluster, "the first holders have left", || founders.iter().all(has_left)).await;
        kill_peers(cluster, founders);
        cluster.get_network().add_partition(&successors, outsiders);
        // Messages that are still in flight would name the successors.
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        cluster.get_network().remove_fault(partition);
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let proposal = cluster.run_request(outsiders[0], "propose", async |node| {
            node.propose_loss_declarations(KeyInterval::default(), 1, STEP_TIMEOUT / 10).await
        });
        let declaration_count = proposal.await.map_or(0, |page| page.declarations.len());
        assert_eq!(declaration_count, 0, "the range of the silent holders is declared lost");
    });
}

/// Other scenarios force a request that names unknown peers, so they would pass if every request did.
#[test]
fn declaration_needs_force_only_if_fewer_than_six_holders_answer() {
    for running_count in [6, 5] {
        run_on_range_without_spares(28, async |cluster, holders, outsiders| {
            put_value(cluster, holders[0], KEY).await;
            kill_peers(cluster, &holders[running_count..]);
            cluster.sleep(4 * FAILURE_TIMEOUT).await;
            let proposal = cluster.run_request(outsiders[0], "propose", async |node| {
                node.propose_loss_declarations(KeyInterval::default(), 1, STEP_TIMEOUT / 10).await
            });
            match proposal.await {
                Ok(page) => assert_eq!((running_count, page.declarations.len()), (6, 1)),
                Err(error) => assert!(
                    running_count == 5 && error.to_string().contains("unknown peers"),
                    "{running_count} holders: {error}"
                ),
            }
            holders[running_count..].iter().for_each(|&peer| cluster.start_peer(peer));
        });
    }
}

#[test]
fn force_for_unknown_peers_counts_no_silent_holder_as_lost() {
    for is_partitioned in [false, true] {
        run_on_range_without_spares(28, async |cluster, holders, outsiders| {
            put_value(cluster, holders[0], KEY).await;
            match is_partitioned {
                true => _ = cluster.get_network().add_partition(holders, outsiders),
                false => kill_peers(cluster, holders),
            }
            cluster.sleep(4 * FAILURE_TIMEOUT).await;
            let proposal = cluster.run_request(outsiders[0], "propose", async |node| {
                let node = node.with_force(Force::UnknownPeers);
                node.propose_loss_declarations(KeyInterval::default(), 1, STEP_TIMEOUT / 10).await
            });
            match proposal.await {
                Ok(page) => assert_eq!((is_partitioned, page.declarations.len()), (false, 1)),
                Err(error) => {
                    assert!(is_partitioned && error.to_string().contains("is silent"), "{error}")
                }
            }
            cluster.get_network().remove_all_faults();
            holders.iter().for_each(|&peer| cluster.start_peer(peer));
        });
    }
}

/// Starts 10 holders from snapshots without a record of witnesses. They reach only `new_count` peers that joined
/// after the last write, and `stopped_count` that were stopped during it.
async fn assert_snapshots_stay_untrusted(
    cluster: &Cluster,
    holders: &[usize],
    outsiders: &[usize],
    new_count: usize,
    stopped_count: usize,
) {
    let peer_count = cluster.get_peer_count();
    (peer_count..peer_count + new_count)
        .chain(outsiders.iter().copied())
        .for_each(|peer| _ = block_placement(cluster, peer));
    put_value(cluster, holders[0], KEY).await;
    let snapshots = Vec::from_iter(holders[..10].iter().map(|&peer| cluster.snapshot_disk(peer)));
    let (stopped_peers, silent_peers) = outsiders.split_at(stopped_count);
    kill_peers(cluster, stopped_peers);
    put_value(cluster, holders[0], KEY).await;
    cluster.sleep(4 * FAILURE_TIMEOUT).await;
    kill_peers(cluster, holders);
    let current_disks = Vec::from_iter(holders.iter().map(|&peer| cluster.snapshot_disk(peer)));
    let epoch = get_descriptor(cluster).epoch;
    // Messages that are still in flight would reveal the snapshots.
    cluster.sleep(FAILURE_TIMEOUT).await;
    add_peers(cluster, new_count);
    cluster.sleep(10 * FAILURE_TIMEOUT).await;
    let partition = isolate_peers(cluster, silent_peers);
    stopped_peers.iter().for_each(|&peer| cluster.start_peer(peer));
    for (&peer, disk) in holders.iter().zip(snapshots) {
        let runtime = Arc::new(cluster.create_process());
        let store = Store::open(Arc::new(disk.clone()), runtime, StoreOptions::default()).unwrap();
        let mut batch = WriteBatch::default();
        batch.put_metadata(b"witnesses".to_vec(), None);
        store.wait_until_durable(store.write_batch(batch).unwrap()).await.unwrap();
        store.close().await;
        cluster.replace_disk(peer, disk);
    }
    // The first process must not save the new peers as ones that the second may count.
    for _ in 0..2 {
        restart_peers(cluster, &holders[..10]);
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        assert_eq!(get_descriptor(cluster).epoch, epoch, "the old disks have decided an epoch");
    }
    cluster.get_network().remove_fault(partition);
    cluster.sleep(15 * FAILURE_TIMEOUT).await;
    holders.iter().zip(current_disks).for_each(|(&peer, disk)| cluster.replace_disk(peer, disk));
    holders.iter().for_each(|&peer| cluster.start_peer(peer));
}

#[test]
fn snapshots_without_saved_witnesses_count_no_peer_that_joined_later() {
    let script = async |cluster: &Cluster, holders: &[usize], outsiders: &[usize]| {
        assert_snapshots_stay_untrusted(cluster, holders, outsiders, 4, 0).await;
    };
    run_on_range_without_spares(18, script);
    run_on_range(18, script);
}

/// The disks do not say which of the 35 remembered peers were the 16 neighbours.
#[test]
fn snapshots_without_saved_witnesses_count_no_distant_peer() {
    run_on_range_without_spares(36, async |cluster, holders, outsiders| {
        assert_snapshots_stay_untrusted(cluster, holders, outsiders, 0, 2).await;
    });
}
