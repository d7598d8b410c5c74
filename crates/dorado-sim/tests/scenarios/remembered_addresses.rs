//! Loss evidence from directories of a release without witnesses, which have only the addresses of other peers.

use dorado_node::Node;

use crate::{
    fixture::*,
    witnesses::{kill_peers, remove_witness_records, start_from_snapshots, take_snapshots},
};

#[derive(Clone, Copy, PartialEq)]
enum Command {
    DeclareLost,
    AcceptRestore,
}

/// Returns the number of generations that `peer` proposes for `command`.
async fn count_proposals(
    cluster: &Cluster,
    peer: usize,
    command: Command,
    is_forced: bool,
) -> Result<usize, ClientError> {
    let propose_generations = async move |node: Node| {
        let (node, start, timeout) =
            (node.with_force(is_forced), KeyInterval::default(), STEP_TIMEOUT / 10);
        match command {
            Command::DeclareLost => node.propose_loss_declarations(start, 1, timeout).await,
            Command::AcceptRestore => node.propose_restore_acceptances(start, 1, timeout).await,
        }
    };
    Ok(cluster.run_request(peer, "propose", propose_generations).await?.declarations.len())
}

/// Asserts that `command` fails on `peer` with the addresses of `silent_peers`, unless it is forced.
async fn assert_force_is_required(
    cluster: &Cluster,
    peer: usize,
    command: Command,
    silent_peers: &[usize],
) {
    let result = count_proposals(cluster, peer, command, false).await;
    let error = result.expect_err("the data of silent peers is discarded").to_string();
    assert!(error.contains("--force"), "{error}");
    for &silent_peer in silent_peers {
        assert!(error.contains(&cluster.get_contact(silent_peer).address.to_string()), "{error}");
    }
    assert_eq!(count_proposals(cluster, peer, command, true).await, Ok(1));
}

pub async fn hand_off_range(cluster: &Cluster, holders: &[usize]) {
    holders.iter().for_each(|&peer| cluster.get_node(peer).unwrap().set_leaving(true));
    let has_left = |peer: &usize| cluster.get_node(*peer).unwrap().get_status().region_count == 0;
    wait_until(cluster, "the holders have left", || holders.iter().all(has_left)).await;
}

/// Moves the range to other peers, and starts its first holders without witness records beyond a partition.
/// For an acceptance, they start from backups. `script` gets both groups and the partition.
fn run_with_silent_successors(
    command: Command,
    script: impl AsyncFnOnce(&Cluster, &[usize], &[usize], FaultId),
) {
    run_on_range_without_spares(28, async |cluster, founders, successors| {
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        let mut disks = take_snapshots(cluster, founders);
        hand_off_range(cluster, founders).await;
        put_value(cluster, successors[0], KEY).await;
        kill_peers(cluster, founders);
        let others: Vec<_> = (0..29).filter(|peer| !successors.contains(peer)).collect();
        let partition = cluster.get_network().add_partition(successors, &others);
        cluster.sleep(FAILURE_TIMEOUT).await;
        if command == Command::DeclareLost {
            disks = take_snapshots(cluster, founders);
        }
        remove_witness_records(cluster, &disks).await;
        if command == Command::AcceptRestore {
            disks.iter_mut().for_each(|(_, disk)| *disk = disk.copy_files(1 << 40));
        }
        start_from_snapshots(cluster, &disks);
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        script(cluster, founders, successors, partition).await;
    });
}

fn assert_silent_successors_are_counted(command: Command) {
    run_with_silent_successors(command, async |cluster, founders, successors, _| {
        assert_force_is_required(cluster, founders[0], command, successors).await;
        // The founders now have witness records without the successors, and the new peer has no address of those.
        restart_peers(cluster, founders);
        let new_peer = cluster.add_peer(Default::default());
        let join_address = cluster.get_contact(founders[0]).address;
        cluster.get_node(new_peer).unwrap().add_join_addresses([join_address].into_iter());
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        assert_force_is_required(cluster, new_peer, command, successors).await;
    });
}

#[test]
fn upgraded_peers_declare_no_loss_while_the_holders_are_silent() {
    assert_silent_successors_are_counted(Command::DeclareLost);
}

#[test]
fn backups_without_witnesses_are_not_accepted_while_later_holders_are_silent() {
    assert_silent_successors_are_counted(Command::AcceptRestore);
}

#[test]
fn remembered_addresses_with_closed_ports_count_as_stopped() {
    for command in [Command::DeclareLost, Command::AcceptRestore] {
        run_with_silent_successors(command, async |cluster, founders, successors, partition| {
            kill_peers(cluster, successors);
            cluster.sleep(FAILURE_TIMEOUT).await;
            cluster.get_network().remove_fault(partition);
            // This is the last check, so no peer counts as silent.
            let error = count_proposals(cluster, founders[0], command, false).await.unwrap_err();
            assert!(error.to_string().contains("may have moved to unknown peers"), "{error}");
            assert_eq!(count_proposals(cluster, founders[0], command, true).await, Ok(1));
            successors.iter().for_each(|&peer| cluster.start_peer(peer));
        });
    }
}

/// The partition has ended, but gossip has not merged the two routing tables yet.
#[test]
fn holders_that_answer_at_remembered_addresses_are_asked_for_their_descriptor() {
    let command = Command::AcceptRestore;
    run_with_silent_successors(command, async |cluster, founders, successors, partition| {
        let successors = successors.to_vec();
        cluster.get_network().add_filter(move |message| match message.decode_request() {
            Some(Request::Peer(PeerRequest::Gossip(_)))
                if successors.contains(&message.source) != successors.contains(&message.target) =>
            {
                Verdict::Reset
            }
            _ => Verdict::Deliver,
        });
        cluster.get_network().remove_fault(partition);
        let result = count_proposals(cluster, founders[0], command, false).await;
        // This error would only mean that the command has not found the running holders.
        assert!(!format!("{result:?}").contains("unknown peers"), "{result:?}");
        assert_eq!(result.unwrap_or(0), 0, "the data of running peers is discarded");
    });
}

/// 3 silent peers cannot hide a descriptor, but each may be a witness that would reveal a snapshot.
#[test]
fn wait_for_unnamed_witnesses_is_not_ended_while_they_are_silent() {
    run_on_range_without_spares(17, async |cluster, holders, outsiders| {
        outsiders.iter().for_each(|&peer| _ = block_placement(cluster, peer));
        put_value(cluster, holders[0], KEY).await;
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        kill_peers(cluster, holders);
        isolate_peers(cluster, outsiders);
        cluster.sleep(FAILURE_TIMEOUT).await;
        let disks = take_snapshots(cluster, &holders[..10]);
        remove_witness_records(cluster, &disks).await;
        start_from_snapshots(cluster, &disks);
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        assert_force_is_required(cluster, holders[0], Command::AcceptRestore, outsiders).await;
        restart_peers(cluster, &holders[..10]);
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        assert_force_is_required(cluster, holders[0], Command::AcceptRestore, outsiders).await;
        let error = format!("{:?}", get_version(cluster, holders[0]).await.unwrap_err());
        assert!(error.contains("confirm-move"), "{error}");
        kill_peers(cluster, holders);
        let disks = take_snapshots(cluster, &holders[..10]);
        crate::witnesses::confirm_directories(cluster, &disks).await;
        start_from_snapshots(cluster, &disks);
        holders[10..].iter().for_each(|&peer| cluster.start_peer(peer));
    });
}

/// No reachable directory has an id or an address of the holders, as if they had never joined.
#[test]
fn peers_that_never_knew_the_silent_holders_declare_no_loss() {
    run_on_range_without_spares(28, async |cluster, founders, outsiders| {
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        kill_peers(cluster, outsiders);
        let successors: Vec<_> = (0..14).map(|_| cluster.add_peer(Default::default())).collect();
        hand_off_range(cluster, founders).await;
        put_value(cluster, successors[0], KEY).await;
        kill_peers(cluster, founders);
        cluster.get_network().add_partition(&successors, outsiders);
        cluster.sleep(FAILURE_TIMEOUT).await;
        outsiders.iter().for_each(|&peer| cluster.start_peer(peer));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let result = count_proposals(cluster, outsiders[0], Command::DeclareLost, false).await;
        assert_eq!(result.unwrap_or(0), 0, "the data of unknown peers is discarded");
    });
}
