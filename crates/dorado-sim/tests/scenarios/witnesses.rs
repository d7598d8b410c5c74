//! Old disks that only other peers can reveal: snapshots of devices, and directories left by a move.

use dorado_storage::{MachineIdentity, MemoryFileSystem, Store, StoreOptions, WriteBatch};

use crate::fixture::*;

pub fn take_snapshots(cluster: &Cluster, peers: &[usize]) -> Vec<(usize, MemoryFileSystem)> {
    peers.iter().map(|&peer| (peer, cluster.snapshot_disk(peer))).collect()
}

pub fn start_from_snapshots(cluster: &Cluster, snapshots: &[(usize, MemoryFileSystem)]) {
    snapshots.iter().for_each(|(peer, disk)| cluster.replace_disk(*peer, disk.snapshot()));
    snapshots.iter().for_each(|(peer, _)| cluster.start_peer(*peer));
}

pub fn kill_peers(cluster: &Cluster, peers: &[usize]) {
    peers.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
}

/// Lets those of `peers` that are stopped answer as witnesses, but not as holders, and stops them again.
/// Restarted holders then count as in a large network, where the absent holders are not their witnesses.
pub async fn answer_only_as_witnesses(cluster: &Cluster, peers: &[usize]) {
    let stopped = Vec::from_iter(peers.iter().copied().filter(|&peer| !cluster.is_running(peer)));
    if stopped.is_empty() {
        return;
    }
    let blocked = stopped.clone();
    let fault = block_requests(cluster, move |message, _| {
        blocked.contains(&message.source) || blocked.contains(&message.target)
    });
    stopped.iter().for_each(|&peer| cluster.start_peer(peer));
    cluster.sleep(3 * FAILURE_TIMEOUT).await;
    kill_peers(cluster, &stopped);
    cluster.get_network().remove_fault(fault);
}

/// Deletes the witness records from `snapshots`, which release 3119c58 does not write.
pub async fn remove_witness_records(cluster: &Cluster, snapshots: &[(usize, MemoryFileSystem)]) {
    for (_, disk) in snapshots {
        let (disk, runtime) = (Arc::new(disk.clone()), Arc::new(cluster.create_process()));
        let store = Store::open(disk, runtime, StoreOptions::default()).unwrap();
        let mut batch = WriteBatch::default();
        batch.put_metadata(b"witnesses".to_vec(), None);
        batch.put_metadata(b"former-witnesses".to_vec(), None);
        store.wait_until_durable(store.write_batch(batch).unwrap()).await.unwrap();
        store.close().await;
    }
}

/// Overwrites `KEY`, and waits for the time within which witnesses have stored the positions.
async fn overwrite_value(cluster: &Cluster, peer: usize) -> Version {
    let version = put_value(cluster, peer, KEY).await;
    cluster.sleep(4 * FAILURE_TIMEOUT).await;
    version
}

fn count_flagged_peers(cluster: &Cluster, peers: &[usize]) -> usize {
    let is_flagged =
        |peer: &&usize| cluster.get_node(**peer).unwrap().get_status().rollback.is_some();
    peers.iter().filter(is_flagged).count()
}

async fn assert_all_flagged(cluster: &Cluster, peers: &[usize]) {
    cluster.sleep(15 * FAILURE_TIMEOUT).await;
    assert_eq!(count_flagged_peers(cluster, peers), peers.len(), "an old disk is trusted");
    assert!(get_version(cluster, peers[0]).await.is_err());
}

/// Starts the holders from their `current` disks, none of which may be taken for an old one.
async fn assert_recovery(
    cluster: &Cluster,
    current: &[(usize, MemoryFileSystem)],
    version: Version,
) {
    let epoch = get_descriptor(cluster).epoch;
    start_from_snapshots(cluster, current);
    wait_until(cluster, "an epoch begins", || get_descriptor(cluster).epoch > epoch).await;
    wait_until_stable(cluster).await;
    assert_eq!(get_version(cluster, current[0].0).await.unwrap(), Some(version));
}

/// Runs `confirm-move` on a copy of the files of each of `disks`.
async fn confirm_moves(
    cluster: &Cluster,
    disks: &[(usize, MemoryFileSystem)],
) -> Vec<(usize, MemoryFileSystem)> {
    let copies = Vec::from_iter(disks.iter().map(|(peer, disk)| (*peer, disk.copy_files(1 << 40))));
    confirm_directories(cluster, &copies).await;
    copies
}

/// Runs `confirm-move` on each of `disks`.
pub async fn confirm_directories(cluster: &Cluster, disks: &[(usize, MemoryFileSystem)]) {
    for (peer, disk) in disks {
        let (peer_id, runtime) =
            (cluster.get_contact(*peer).id, Arc::new(cluster.create_process()));
        dorado_node::confirm_move(peer_id, Arc::new(disk.clone()), runtime).await.unwrap();
    }
}

/// Takes snapshots of `old_count` holders, overwrites `KEY` and kills every holder. `script` gets the
/// snapshots and the other peers, and must leave each of those holders flagged.
fn run_with_snapshots(
    peer_count: usize,
    old_count: usize,
    script: impl AsyncFnOnce(&Cluster, &[(usize, MemoryFileSystem)], &[usize]),
) {
    run_on_range(peer_count, async |cluster, holders, outsiders| {
        assert_snapshots_flagged(cluster, (holders, outsiders), old_count, script).await
    });
}

/// The body of [`run_with_snapshots`].
async fn assert_snapshots_flagged(
    cluster: &Cluster,
    (holders, outsiders): (&[usize], &[usize]),
    old_count: usize,
    script: impl AsyncFnOnce(&Cluster, &[(usize, MemoryFileSystem)], &[usize]),
) {
    outsiders.iter().for_each(|&peer| _ = block_placement(cluster, peer));
    put_value(cluster, holders[0], KEY).await;
    let snapshots = take_snapshots(cluster, &holders[..old_count]);
    let version = overwrite_value(cluster, holders[0]).await;
    kill_peers(cluster, holders);
    let current = take_snapshots(cluster, holders);
    // Messages that are still in flight would reveal the snapshots.
    cluster.sleep(FAILURE_TIMEOUT).await;
    script(cluster, &snapshots, outsiders).await;
    assert_all_flagged(cluster, &holders[..old_count]).await;
    assert_recovery(cluster, &current, version).await;
}

#[test]
fn snapshots_wait_for_witnesses_that_are_unreachable_at_the_start() {
    for (peer_count, old_count, outage_timeout_count) in [(18, 10, 7), (15, 14, 1)] {
        run_with_snapshots(peer_count, old_count, async |cluster, snapshots, outsiders| {
            let partition = isolate_peers(cluster, outsiders);
            start_from_snapshots(cluster, snapshots);
            cluster.sleep(outage_timeout_count * FAILURE_TIMEOUT).await;
            cluster.get_network().remove_fault(partition);
        });
    }
}

#[test]
fn witnesses_reveal_snapshots_after_their_own_power_loss() {
    run_with_snapshots(18, 10, async |cluster, snapshots, outsiders| {
        restart_peers(cluster, outsiders);
        start_from_snapshots(cluster, snapshots);
    });
}

#[test]
fn one_witness_reveals_repeated_rollbacks_to_one_snapshot() {
    run_with_snapshots(15, 14, async |cluster, snapshots, _| {
        for _ in 0..5 {
            start_from_snapshots(cluster, snapshots);
            cluster.sleep(3 * FAILURE_TIMEOUT).await;
        }
    });
}

#[test]
fn snapshot_is_revealed_after_restarts_have_moved_its_log_past_the_lost_position() {
    run_with_snapshots(18, 10, async |cluster, snapshots, outsiders| {
        let partition = isolate_peers(cluster, outsiders);
        start_from_snapshots(cluster, snapshots);
        let peers: Vec<_> = snapshots.iter().map(|(peer, _)| *peer).collect();
        for _ in 0..12 {
            cluster.sleep(FAILURE_TIMEOUT).await;
            restart_peers(cluster, &peers);
        }
        cluster.get_network().remove_fault(partition);
    });
}

#[test]
fn witnesses_reveal_backups_that_were_confirmed_as_moves() {
    run_with_snapshots(18, 10, async |cluster, snapshots, _| {
        start_from_snapshots(cluster, &confirm_moves(cluster, snapshots).await);
    });
}

#[test]
fn witnesses_reveal_the_directories_that_a_move_left_behind() {
    run_on_range(18, async |cluster, holders, outsiders| {
        outsiders.iter().for_each(|&peer| _ = block_placement(cluster, peer));
        let version = put_value(cluster, holders[0], KEY).await;
        kill_peers(cluster, holders);
        let originals = take_snapshots(cluster, holders);
        assert_recovery(cluster, &confirm_moves(cluster, &originals).await, version).await;
        let version = overwrite_value(cluster, holders[0]).await;
        kill_peers(cluster, holders);
        let current = take_snapshots(cluster, holders);
        start_from_snapshots(cluster, &originals[..10]);
        assert_all_flagged(cluster, &holders[..10]).await;
        assert_recovery(cluster, &current, version).await;
    });
}

/// Restarts `peers`, and waits until their range has a stable later epoch.
async fn restart_and_stabilize(cluster: &Cluster, peers: &[usize]) {
    let epoch = get_descriptor(cluster).epoch;
    restart_peers(cluster, peers);
    wait_until(cluster, "an epoch begins", || get_descriptor(cluster).epoch > epoch).await;
    wait_until_stable(cluster).await;
}

/// Runs `script` on 14 holders whose machines have a second device.
fn run_with_position_records(script: impl AsyncFnOnce(&Cluster, &[usize])) {
    run_on_range(14, async |cluster, holders, _| {
        holders.iter().for_each(|&peer| cluster.add_system_disk(peer));
        restart_and_stabilize(cluster, holders).await;
        script(cluster, holders).await;
    });
}

/// The second rollback meets the records that the flagged processes have left.
#[test]
fn rollback_of_every_data_device_is_recognized() {
    run_with_position_records(async |cluster, holders| {
        assert_snapshots_flagged(cluster, (holders, &[]), 14, async |cluster, snapshots, _| {
            start_from_snapshots(cluster, snapshots);
            assert_all_flagged(cluster, holders).await;
            start_from_snapshots(cluster, snapshots);
        })
        .await;
    });
}

#[test]
fn position_records_flag_no_peer_after_power_losses_or_an_erased_directory() {
    run_with_position_records(async |cluster, holders| {
        for round in 0..4 {
            let version = put_value(cluster, holders[0], KEY).await;
            cluster.sleep(FAILURE_TIMEOUT * round / 4).await;
            match round {
                1 => cluster.replace_disk(holders[13], MemoryFileSystem::new()),
                2 => cluster.replace_identity(holders[13]),
                _ => {}
            }
            let epoch = get_descriptor(cluster).epoch;
            restart_peers(cluster, holders);
            assert_eq!(count_flagged_peers(cluster, holders), 0);
            wait_until(cluster, "an epoch begins", || get_descriptor(cluster).epoch > epoch).await;
            wait_until_stable(cluster).await;
            assert_eq!(get_version(cluster, holders[0]).await.unwrap(), Some(version));
        }
    });
}

/// The sides of the partition run one after the other, as no message passes between them.
#[test]
fn device_clones_on_other_machines_do_not_fork_a_range() {
    let set_machine = |disks: &[(usize, MemoryFileSystem)], number| {
        let identity = MachineIdentity { hardware: Some(number), ..Default::default() };
        disks.iter().for_each(|(_, disk)| disk.set_machine_identity(identity));
    };
    run_on_range(14, async |cluster, holders, _| {
        let (sides, cloned) = ([&holders[..5], &holders[5..10]], &holders[10..]);
        kill_peers(cluster, cloned);
        let originals = take_snapshots(cluster, cloned);
        set_machine(&originals, 1);
        start_from_snapshots(cluster, &originals);
        restart_and_stabilize(cluster, cloned).await;
        kill_peers(cluster, holders);
        let clones = take_snapshots(cluster, cloned);
        set_machine(&clones, 2);
        let epoch = get_descriptor(cluster).epoch;
        let get_adopted_epoch =
            |side: &[usize]| cluster.get_node(side[0]).unwrap().list_adopted_descriptors()[0].epoch;

        cluster.sleep(2 * FAILURE_TIMEOUT).await;
        let other_side = take_snapshots(cluster, sides[1]);
        restart_peers(cluster, &[sides[0], cloned].concat());
        answer_only_as_witnesses(cluster, sides[1]).await;
        wait_until(cluster, "an epoch begins", || get_adopted_epoch(sides[0]) > epoch).await;
        kill_peers(cluster, holders);
        let originals = take_snapshots(cluster, cloned);

        cluster.sleep(2 * FAILURE_TIMEOUT).await;
        start_from_snapshots(cluster, &other_side);
        start_from_snapshots(cluster, &clones);
        assert_eq!(count_flagged_peers(cluster, cloned), cloned.len(), "flagged without a witness");
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        assert!(get_adopted_epoch(sides[1]) <= epoch, "the clones have decided an epoch");
        assert_eq!(count_flagged_peers(cluster, cloned), cloned.len());

        start_from_snapshots(cluster, &originals);
        restart_and_stabilize(cluster, holders).await;
    });
}

/// No machine has any state from after the snapshots, so this equals a power loss at their time.
#[test]
#[should_panic(expected = "an old disk is trusted")]
fn rollback_of_every_peer_is_recognized() {
    run_with_snapshots(14, 14, async |cluster, snapshots, _| {
        start_from_snapshots(cluster, snapshots);
    });
}

/// The clones have the machine identities of their originals, so each side of the partition sees only a
/// restart. No message passes between the sides, so they run one after the other.
fn assert_clones_do_not_fork(clone_count: usize) {
    run_on_range(14, async |cluster, holders, _| {
        let (cloned, others) = holders.split_at(clone_count);
        let sides = others.chunks(others.len() / 2);
        let epoch = get_descriptor(cluster).epoch;
        kill_peers(cluster, holders);
        let clones = take_snapshots(cluster, cloned);
        let mut descriptors = Vec::new();
        for side in sides {
            // Messages that are still in flight would reach this side.
            cluster.sleep(2 * FAILURE_TIMEOUT).await;
            restart_peers(cluster, side);
            start_from_snapshots(cluster, &clones);
            descriptors.extend(wait_for_successor(cluster, side[0], epoch).await);
            kill_peers(cluster, holders);
        }
        assert!(descriptors.len() < 2, "two were decided for one epoch");
        holders.iter().for_each(|&peer| cluster.start_peer(peer));
    });
}

/// Returns the first descriptor after `epoch` that `peer` adopts within the time of a step.
async fn wait_for_successor(cluster: &Cluster, peer: usize, epoch: u64) -> Option<Arc<Descriptor>> {
    let find_successor = || {
        let adopted = cluster.get_node(peer).unwrap().list_adopted_descriptors();
        adopted.into_iter().find(|descriptor| descriptor.epoch > epoch)
    };
    cluster.wait_until(STEP_TIMEOUT, || find_successor().is_some()).await.then(find_successor)?
}

#[test]
fn device_clones_on_both_sides_of_a_partition_do_not_fork_a_range() {
    [4, 8].into_iter().for_each(assert_clones_do_not_fork);
}

/// Each side has 12 holders, which must serve.
#[test]
#[should_panic(expected = "two were decided")]
fn ten_device_clones_do_not_fork_a_range() {
    assert_clones_do_not_fork(10);
}

/// Partitions 9 running holders from the other 5, which `clone_count` clones of the 9 then join.
fn assert_clones_of_running_holders_do_not_fork(clone_count: usize) {
    run_on_range(14, async |cluster, holders, _| {
        let (majority, minority) = holders.split_at(9);
        let epoch = get_descriptor(cluster).epoch;
        let clones = take_snapshots(cluster, &majority[..clone_count]);
        let partition = cluster.get_network().add_partition(majority, minority);
        restart_peers(cluster, &majority[8..]);
        assert!(wait_for_successor(cluster, majority[0], epoch).await.is_some());
        kill_peers(cluster, majority);
        cluster.sleep(2 * FAILURE_TIMEOUT).await;
        cluster.get_network().remove_fault(partition);
        let originals = take_snapshots(cluster, majority);
        start_from_snapshots(cluster, &clones);
        let successor = wait_for_successor(cluster, minority[0], epoch).await;
        assert!(successor.is_none(), "two were decided for one epoch");
        start_from_snapshots(cluster, &originals);
    });
}

#[test]
fn six_clones_of_running_holders_do_not_fork_a_range() {
    assert_clones_of_running_holders_do_not_fork(6);
}

#[test]
#[should_panic(expected = "two were decided")]
fn seven_clones_of_running_holders_do_not_fork_a_range() {
    assert_clones_of_running_holders_do_not_fork(7);
}

/// Each side of the partition has 7 running holders, and flagged copies of 2 from the other side.
#[test]
#[should_panic(expected = "two were decided")]
fn four_copied_directories_on_both_sides_of_a_partition_do_not_fork_a_range() {
    run_on_range(14, async |cluster, holders, _| {
        let epoch = get_descriptor(cluster).epoch;
        let mut sides = [holders[..7].to_vec(), holders[7..].to_vec()];
        for (side_index, originals) in [&holders[7..9], &holders[..2]].into_iter().enumerate() {
            for &peer in originals {
                let copy = cluster.snapshot_disk(peer).copy_files(1 << 40);
                sides[side_index].push(cluster.add_duplicate(peer, copy));
            }
        }
        cluster.get_network().add_partition(&sides[0], &sides[1]);
        let first = wait_for_successor(cluster, sides[0][0], epoch).await;
        let second = wait_for_successor(cluster, sides[1][0], epoch).await;
        assert!(first.is_none() || second.is_none(), "two were decided for one epoch");
        kill_peers(cluster, &[&sides[0][7..], &sides[1][7..]].concat());
    });
}

/// Starts `old_count` snapshots among `peer_count` peers, while the peers without a slot are unreachable.
fn assert_snapshots_wait(peer_count: usize, old_count: usize) {
    run_with_snapshots(peer_count, old_count, async |cluster, snapshots, outsiders| {
        let epoch = get_descriptor(cluster).epoch;
        let partition = isolate_peers(cluster, outsiders);
        start_from_snapshots(cluster, snapshots);
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        assert_eq!(get_descriptor(cluster).epoch, epoch, "the old disks have decided an epoch");
        cluster.get_network().remove_fault(partition);
    });
}

#[test]
fn snapshots_wait_for_witnesses_that_stay_unreachable() {
    assert_snapshots_wait(18, 10);
}

#[test]
fn snapshots_wait_for_three_to_five_silent_holders() {
    for old_count in 9..=11 {
        run_with_snapshots(14, old_count, async |cluster, snapshots, _| {
            let epoch = get_descriptor(cluster).epoch;
            // The second process must await the same witnesses.
            start_from_snapshots(cluster, snapshots);
            cluster.sleep(30 * FAILURE_TIMEOUT).await;
            restart_peers(cluster, &cluster.list_running_peers());
            cluster.sleep(30 * FAILURE_TIMEOUT).await;
            assert_eq!(get_descriptor(cluster).epoch, epoch, "the old disks have decided an epoch");
            (0..14).for_each(|peer| cluster.start_peer(peer));
        });
    }
}

/// The absent holders have the write, and no witness has a position from after it.
#[test]
#[should_panic(expected = "the old disks have decided an epoch")]
fn snapshots_wait_for_three_silent_holders_although_their_witnesses_answer() {
    run_on_range(14, async |cluster, holders, _| {
        let fault = cluster.get_network().add_filter(|message| match message.decode_request() {
            Some(Request::Peer(PeerRequest::RecallPosition(_))) => Verdict::Reset,
            _ => Verdict::Deliver,
        });
        cluster.sleep(FAILURE_TIMEOUT).await;
        let (epoch, snapshots) = (get_descriptor(cluster).epoch, take_snapshots(cluster, holders));
        put_value(cluster, holders[0], KEY).await;
        kill_peers(cluster, holders);
        cluster.sleep(FAILURE_TIMEOUT).await;
        cluster.get_network().remove_fault(fault);
        start_from_snapshots(cluster, &snapshots[..11]);
        answer_only_as_witnesses(cluster, &holders[11..]).await;
        let successor = wait_for_successor(cluster, holders[0], epoch).await;
        assert!(successor.is_none(), "the old disks have decided an epoch");
    });
}

/// A release without witnesses has saved no record of them.
#[test]
fn snapshots_without_saved_witnesses_are_flagged_without_any_answer() {
    run_with_snapshots(18, 10, async |cluster, snapshots, outsiders| {
        remove_witness_records(cluster, snapshots).await;
        let epoch = get_descriptor(cluster).epoch;
        let partition = isolate_peers(cluster, outsiders);
        start_from_snapshots(cluster, snapshots);
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        assert_eq!(count_flagged_peers(cluster, &[snapshots[0].0]), 1);
        assert_eq!(get_descriptor(cluster).epoch, epoch, "the old disks have decided an epoch");
        cluster.get_network().remove_fault(partition);
    });
}

/// Starts 11 snapshots without witness records while the 6 other peers have closed ports, and calls
/// `restart_peer` for each of the 11. No peer had departed at the time of the snapshots.
fn assert_snapshots_stay_untrusted(restart_peer: impl AsyncFn(&Cluster, usize)) {
    run_on_range_without_spares(17, async |cluster, holders, outsiders| {
        outsiders.iter().for_each(|&peer| _ = block_placement(cluster, peer));
        overwrite_value(cluster, holders[0]).await;
        let snapshots = take_snapshots(cluster, &holders[..11]);
        remove_witness_records(cluster, &snapshots).await;
        let version = overwrite_value(cluster, holders[0]).await;
        kill_peers(cluster, &[holders, outsiders].concat());
        let current = take_snapshots(cluster, holders);
        cluster.sleep(FAILURE_TIMEOUT).await;
        start_from_snapshots(cluster, &snapshots);
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        assert!(get_version(cluster, holders[0]).await.is_err(), "the snapshots are trusted");
        for &peer in &holders[..11] {
            restart_peer(cluster, peer).await;
        }
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        assert!(get_version(cluster, holders[0]).await.is_err(), "a restart has ended the wait");
        kill_peers(cluster, holders);
        cluster.sleep(FAILURE_TIMEOUT).await;
        outsiders.iter().for_each(|&peer| cluster.start_peer(peer));
        assert_recovery(cluster, &current, version).await;
    });
}

#[test]
fn snapshots_without_saved_witnesses_wait_for_peers_that_stopped_later() {
    assert_snapshots_stay_untrusted(async |cluster, peer| restart_peers(cluster, &[peer]));
}

#[test]
fn snapshots_without_saved_witnesses_still_wait_after_a_clean_restart() {
    assert_snapshots_stay_untrusted(async |cluster, peer| {
        cluster.shut_down_peer(peer).await;
        cluster.start_peer(peer);
    });
}

/// The snapshots list the addresses of 3 witnesses last, as they would after their departure.
/// At the rollback, those are silent, or have closed ports if `are_ports_closed` is true.
fn assert_formerly_partitioned_witnesses_are_awaited(are_ports_closed: bool) {
    run_on_range_without_spares(17, async |cluster, holders, outsiders| {
        outsiders.iter().for_each(|&peer| _ = block_placement(cluster, peer));
        overwrite_value(cluster, holders[0]).await;
        let partition = cluster.get_network().add_partition(holders, outsiders);
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        let snapshots = take_snapshots(cluster, &holders[..11]);
        remove_witness_records(cluster, &snapshots).await;
        cluster.get_network().remove_fault(partition);
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let version = overwrite_value(cluster, holders[0]).await;
        kill_peers(cluster, holders);
        let current = take_snapshots(cluster, holders);
        let partition = cluster.get_network().add_partition(holders, outsiders);
        if are_ports_closed {
            kill_peers(cluster, outsiders);
            cluster.get_network().remove_fault(partition);
        }
        cluster.sleep(FAILURE_TIMEOUT).await;
        start_from_snapshots(cluster, &snapshots);
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        assert!(get_version(cluster, holders[0]).await.is_err(), "the snapshots are trusted");
        kill_peers(cluster, holders);
        cluster.sleep(FAILURE_TIMEOUT).await;
        cluster.get_network().remove_fault(partition);
        assert_recovery(cluster, &current, version).await;
    });
}

#[test]
fn snapshots_without_saved_witnesses_wait_for_silent_peers_that_were_partitioned_before() {
    assert_formerly_partitioned_witnesses_are_awaited(false);
}

/// The disks and the ports equal those after a departure of the 3 witnesses.
#[test]
fn snapshots_without_saved_witnesses_wait_for_stopped_peers_that_were_partitioned_before() {
    assert_formerly_partitioned_witnesses_are_awaited(true);
}

/// Lets 3 of 17 peers depart, with hosts as after `crash_kind`, and starts 11 of the others without witness records.
fn assert_upgrade_ignores_departed_peers(crash_kind: CrashKind) {
    run_on_range_without_spares(17, async |cluster, holders, outsiders| {
        outsiders.iter().for_each(|&peer| _ = block_placement(cluster, peer));
        overwrite_value(cluster, holders[0]).await;
        for &peer in outsiders {
            cluster.shut_down_peer(peer).await;
            cluster.crash_peer(peer, crash_kind);
        }
        let version = overwrite_value(cluster, holders[0]).await;
        kill_peers(cluster, holders);
        let disks = take_snapshots(cluster, &holders[..11]);
        remove_witness_records(cluster, &disks).await;
        confirm_directories(cluster, &disks).await;
        start_from_snapshots(cluster, &disks);
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        let result = get_version(cluster, holders[0]).await;
        assert_eq!(result, Ok(Some(version)), "departed peers block the range");
        holders[11..].iter().chain(outsiders).for_each(|&peer| cluster.start_peer(peer));
    });
}

#[test]
fn peers_that_departed_before_an_upgrade_are_no_missing_witnesses() {
    assert_upgrade_ignores_departed_peers(CrashKind::Kill);
}

/// The directories do not distinguish a departure from the start of a partition.
#[test]
fn silent_hosts_of_peers_that_departed_before_an_upgrade_block_no_range() {
    assert_upgrade_ignores_departed_peers(CrashKind::PowerLoss);
}

/// Stops 20 peers, and starts 11 holders, and the 6 peers without slots at new addresses.
fn assert_moved_witnesses_count(has_witness_records: bool) {
    run_on_range_without_spares(20, async |cluster, holders, outsiders| {
        outsiders.iter().for_each(|&peer| _ = block_placement(cluster, peer));
        let version = overwrite_value(cluster, holders[0]).await;
        kill_peers(cluster, &[holders, outsiders].concat());
        let disks = take_snapshots(cluster, &holders[..11]);
        if !has_witness_records {
            remove_witness_records(cluster, &disks).await;
            confirm_directories(cluster, &disks).await;
        }
        start_from_snapshots(cluster, &disks);
        outsiders.iter().for_each(|&peer| _ = cluster.move_peer(peer));
        if has_witness_records {
            answer_only_as_witnesses(cluster, &holders[13..]).await;
        }
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        let result = get_version(cluster, holders[0]).await;
        assert_eq!(result, Ok(Some(version)), "witnesses at new addresses do not count");
        holders[11..].iter().for_each(|&peer| cluster.start_peer(peer));
    });
}

#[test]
fn witnesses_at_new_addresses_count_after_a_restart() {
    assert_moved_witnesses_count(true);
}

/// The directories do not distinguish those peers from new ones.
#[test]
fn witnesses_at_new_addresses_count_after_an_upgrade() {
    assert_moved_witnesses_count(false);
}

/// The holders cannot tell this from a power loss that has destroyed two machines.
#[test]
#[should_panic(expected = "the old disks have decided an epoch")]
fn snapshots_wait_for_two_witnesses_that_stay_unreachable() {
    assert_snapshots_wait(16, 14);
}

/// Cuts the power of 18 peers, and starts `returning_count` holders. `script` gets those and the others.
fn run_after_power_cut(
    returning_count: usize,
    script: impl AsyncFnOnce(&Cluster, &[usize], &[usize]),
) {
    run_on_range(18, async |cluster, holders, outsiders| {
        outsiders.iter().for_each(|&peer| _ = block_placement(cluster, peer));
        let version = overwrite_value(cluster, holders[0]).await;
        let peers = [holders, outsiders].concat();
        peers.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::PowerLoss));
        let (returning, others) = peers.split_at(returning_count);
        returning.iter().for_each(|&peer| cluster.start_peer(peer));
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        script(cluster, returning, others).await;
        assert_eq!(get_version(cluster, holders[0]).await, Ok(Some(version)));
        others.iter().for_each(|&peer| cluster.start_peer(peer));
    });
}

#[test]
fn power_cut_that_destroys_five_peers_needs_no_operator() {
    run_after_power_cut(13, async |_, _, _| {});
}

/// Cuts the power of 14 peers, and starts 11. `recover` gets the holders, and must end their wait.
fn run_without_three_holders(recover: impl AsyncFnOnce(&Cluster, &[usize])) {
    run_on_range(14, async |cluster, holders, _| {
        let version = overwrite_value(cluster, holders[0]).await;
        holders.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::PowerLoss));
        holders[..11].iter().for_each(|&peer| cluster.start_peer(peer));
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        recover(cluster, holders).await;
        cluster.sleep(15 * FAILURE_TIMEOUT).await;
        let result = get_version(cluster, holders[0]).await;
        assert_eq!(result, Ok(Some(version)), "the intact range is blocked");
        holders.iter().for_each(|&peer| cluster.start_peer(peer));
    });
}

#[test]
fn twelfth_holder_ends_the_wait_after_a_power_cut() {
    run_without_three_holders(async |cluster, holders| cluster.start_peer(holders[11]));
}

#[test]
fn acceptance_ends_the_wait_for_three_holders_that_are_gone() {
    run_without_three_holders(async |cluster, holders| {
        let propose = async move |node: dorado_node::Node| {
            let node = node.with_force(true);
            node.propose_restore_acceptances(KeyInterval::default(), 1, STEP_TIMEOUT).await
        };
        let mut page = cluster.run_request(holders[0], "propose", propose).await.unwrap();
        let acceptance = page.declarations.remove(0);
        cluster.install_descriptor(holders[0], acceptance.descriptor).await.unwrap();
    });
}

#[test]
fn intact_range_recovers_from_a_power_cut_that_erases_peers() {
    // Old ids, new ids, and peers that stay off.
    for counts in [[3, 0, 0], [0, 3, 0], [0, 4, 0], [0, 1, 2], [0, 2, 2], [1, 1, 2]] {
        run_on_range(14, async |cluster, holders, _| {
            let [old_id_count, new_id_count, stopped_count] = counts;
            let version = overwrite_value(cluster, holders[0]).await;
            holders.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::PowerLoss));
            let returning = &holders[stopped_count..];
            for &peer in &returning[..old_id_count] {
                cluster.replace_disk(peer, MemoryFileSystem::new());
            }
            for &peer in &returning[old_id_count..][..new_id_count] {
                cluster.replace_identity(peer);
            }
            returning.iter().for_each(|&peer| cluster.start_peer(peer));
            cluster.sleep(30 * FAILURE_TIMEOUT).await;
            assert_eq!(get_version(cluster, holders[13]).await, Ok(Some(version)), "{counts:?}");
            holders.iter().for_each(|&peer| cluster.start_peer(peer));
        });
    }
}

#[test]
fn new_peer_at_the_address_of_a_holder_ends_the_wait_after_a_power_cut() {
    run_without_three_holders(async |cluster, holders| {
        cluster.replace_identity(holders[11]);
        cluster.start_peer(holders[11]);
    });
}

/// After its restart a peer is no substitute, so the holders must have saved it as their witness.
#[test]
fn substitutes_count_after_a_second_power_cut() {
    run_on_range(14, async |cluster, holders, _| {
        let version = overwrite_value(cluster, holders[0]).await;
        let paxos_fault =
            block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        holders[11..].iter().for_each(|&peer| cluster.replace_identity(peer));
        restart_peers(cluster, holders);
        cluster.sleep(5 * FAILURE_TIMEOUT).await;
        restart_peers(cluster, holders);
        cluster.get_network().remove_fault(paxos_fault);
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        assert_eq!(get_version(cluster, holders[0]).await, Ok(Some(version)));
    });
}

/// Peers that were in the network before their start may be relays, or have swapped addresses.
#[test]
fn earlier_peers_at_the_addresses_of_silent_holders_are_no_substitutes() {
    run_on_range(14, async |cluster, holders, _| {
        let (epoch, others) = (get_descriptor(cluster).epoch, &holders[11..]);
        let fault = cluster.get_network().add_filter(|message| match message.decode_request() {
            Some(Request::Peer(PeerRequest::CheckSubstitute(_))) => Verdict::Reset,
            _ => Verdict::Deliver,
        });
        others.iter().for_each(|&peer| cluster.replace_identity(peer));
        restart_peers(cluster, holders);
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        restart_peers(cluster, others);
        cluster.get_network().remove_fault(fault);
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        assert_eq!(get_descriptor(cluster).epoch, epoch, "the holders have decided an epoch");
        others.iter().for_each(|&peer| cluster.replace_identity(peer));
        restart_peers(cluster, others);
    });
}

/// The holders cannot tell this from `snapshots_wait_for_three_to_five_silent_holders`.
#[test]
#[should_panic(expected = "the intact range is blocked")]
fn intact_range_recovers_from_a_power_cut_that_destroys_three_of_fourteen_peers() {
    run_without_three_holders(async |_, _| {});
}

#[test]
fn power_cut_needs_no_operator_although_many_peers_return_late() {
    run_after_power_cut(10, async |cluster, returning, others| {
        assert!(get_version(cluster, returning[0]).await.is_err());
        others[..3].iter().for_each(|&peer| cluster.start_peer(peer));
        cluster.sleep(15 * FAILURE_TIMEOUT).await;
        assert_eq!(get_descriptor(cluster).get_generation(), 0);
    });
}

#[test]
fn peers_that_have_left_are_no_missing_witnesses_after_a_power_cut() {
    run_on_range(17, async |cluster, holders, outsiders| {
        outsiders.iter().for_each(|&peer| _ = block_placement(cluster, peer));
        for &peer in outsiders {
            cluster.shut_down_peer(peer).await;
        }
        let version = overwrite_value(cluster, holders[0]).await;
        holders.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::PowerLoss));
        holders[..11].iter().for_each(|&peer| cluster.start_peer(peer));
        answer_only_as_witnesses(cluster, &holders[13..]).await;
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        assert_eq!(get_version(cluster, holders[0]).await, Ok(Some(version)));
        holders.iter().chain(outsiders).for_each(|&peer| cluster.start_peer(peer));
    });
}

/// Lets `separate_peers` separate 10 holders from the 18 other peers, and then kills those holders. The
/// others may continue the range, so the holders must serve nothing when they restart beyond a partition.
fn assert_separated_holders_wait(separate_peers: impl AsyncFnOnce(&Cluster, &[usize], &[usize])) {
    run_on_range(28, async |cluster, holders, outsiders| {
        let (isolated, others) = (&holders[..10], [&holders[10..], outsiders].concat());
        overwrite_value(cluster, holders[0]).await;
        let paxos_fault =
            block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        separate_peers(cluster, isolated, &others).await;
        kill_peers(cluster, isolated);
        cluster.get_network().remove_fault(paxos_fault);
        cluster.get_network().add_partition(isolated, &others);
        (0..28).for_each(|peer| cluster.start_peer(peer));
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        assert!(get_version(cluster, isolated[0]).await.is_err(), "10 of 28 peers serve the range");
    });
}

#[test]
fn holders_that_were_cut_off_before_they_stopped_wait_for_their_witnesses() {
    for timeout_count in [2, 3, 4, 7, 110] {
        assert_separated_holders_wait(async |cluster, isolated, others| {
            cluster.get_network().add_partition(isolated, others);
            cluster.sleep(timeout_count * FAILURE_TIMEOUT).await;
        });
    }
}

#[test]
fn holders_that_stopped_last_in_a_shutdown_wait_for_their_witnesses() {
    assert_separated_holders_wait(async |cluster, _, others| {
        for &peer in others {
            cluster.shut_down_peer(peer).await;
            cluster.sleep(FAILURE_TIMEOUT).await;
        }
    });
}

/// The holders cannot tell this from a declaration of their loss beyond a partition.
#[test]
#[should_panic(expected = "the intact range is blocked")]
fn intact_range_recovers_from_a_power_cut_that_destroys_its_witnesses() {
    run_after_power_cut(10, async |cluster, returning, _| {
        assert!(get_version(cluster, returning[0]).await.is_ok(), "the intact range is blocked");
    });
}

/// The holders that have waited must catch up, although they do not lead and their survey finds a quorum.
#[test]
fn holders_that_have_waited_resume_beside_peers_that_never_did() {
    run_on_range(14, async |cluster, holders, _| {
        let version = overwrite_value(cluster, holders[0]).await;
        holders.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::PowerLoss));
        for group in [&holders[6..], &holders[..6]] {
            group.iter().for_each(|&peer| cluster.start_peer(peer));
            cluster.sleep(30 * FAILURE_TIMEOUT).await;
        }
        assert_eq!(get_version(cluster, holders[0]).await, Ok(Some(version)));
    });
}

#[test]
fn acceptance_ends_the_wait_for_witnesses_that_are_gone() {
    run_after_power_cut(10, async |cluster, returning, others| {
        let propose = |is_forced| {
            cluster.run_request(returning[0], "propose_acceptances", async move |node| {
                let node = node.with_force(is_forced);
                node.propose_restore_acceptances(KeyInterval::default(), 1, STEP_TIMEOUT).await
            })
        };
        // Only the silent witnesses prevent the acceptance, because these holders count as stopped.
        others[..4].iter().for_each(|&peer| cluster.start_peer(peer));
        kill_peers(cluster, &others[..4]);
        let error = propose(false).await.map(drop).unwrap_err().to_string();
        crate::loss_evidence::assert_silence_requires_force(&error);
        let acceptance = propose(true).await.unwrap().declarations.remove(0);
        cluster.install_descriptor(returning[0], acceptance.descriptor).await.unwrap();
    });
}

#[test]
fn witness_that_returns_late_stops_the_snapshots_from_answering() {
    let report = run_scenario(build_options(1000), async |cluster| {
        cluster.start_network(15).await?;
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        let witness = (0..15).find(|peer| !holders.contains(peer)).unwrap();
        block_placement(cluster, witness);
        let snapshots = take_snapshots(cluster, &holders);
        overwrite_value(cluster, holders[0]).await;
        cluster.crash_peer(witness, CrashKind::PowerLoss);
        let epoch = get_descriptor(cluster).epoch;
        start_from_snapshots(cluster, &snapshots);
        wait_until(cluster, "an epoch begins", || get_descriptor(cluster).epoch > epoch).await;
        wait_until_stable(cluster).await;
        cluster.start_peer(witness);
        cluster.sleep(15 * FAILURE_TIMEOUT).await;
        assert!(get_version(cluster, witness).await.is_err());
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

#[test]
fn idle_peers_stop_sending_positions_even_if_storing_them_causes_flushes() {
    let configure_node = |config: &mut dorado_node::NodeConfig| {
        config.store = dorado_storage::StoreOptions::for_simulation();
    };
    let options =
        ClusterOptions { configure_node: Arc::new(configure_node), ..build_options(1000) };
    run_script(options, async |cluster| {
        cluster.start_network(14).await.unwrap();
        for _ in 0..20 {
            overwrite_value(cluster, 0).await;
        }
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let calls = record_requests(cluster, |_, request| {
            matches!(request, Request::Peer(PeerRequest::RecallPosition(_))).then_some(())
        });
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        assert_eq!(calls.lock().len(), 0);
    });
}
