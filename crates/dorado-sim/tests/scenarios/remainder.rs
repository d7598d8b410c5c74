//! A split of which the holders learn only one part.

use dorado_core::survey::get_leader_rank;

use crate::{
    fixture::*,
    witnesses::{kill_peers, start_from_snapshots, take_snapshots},
};

/// From its decision on, the proposer of a split only answers reads, which name the part of their key.
fn isolate_split_proposer(cluster: &Cluster) -> (Arc<Mutex<Option<usize>>>, FaultId) {
    let proposer = Arc::new(Mutex::new(None));
    let shared_proposer = proposer.clone();
    let fault = cluster.get_network().add_filter(move |message| {
        let Some(request) = message.decode_request() else { return Verdict::Deliver };
        let mut proposer = shared_proposer.lock();
        if matches!(&request, Request::Peer(PeerRequest::Publish(parts)) if parts.0.len() > 1) {
            proposer.get_or_insert(message.source);
        }
        let is_read = matches!(request, Request::Range(_, RangeRequest::ReadPage(_)));
        let is_blocked =
            *proposer == Some(message.source) || (*proposer == Some(message.target) && !is_read);
        if is_blocked { Verdict::Reset } else { Verdict::Deliver }
    });
    (proposer, fault)
}

#[test]
fn second_part_of_a_split_is_readable_after_the_loss_of_its_proposer() {
    run_script(build_options(32), async |cluster| {
        cluster.start_network(14).await.unwrap();
        wait_until_stable(cluster).await;
        let parent = get_descriptor(cluster);
        let (proposer, fault) = isolate_split_proposer(cluster);
        let keys = put_values(cluster, 0, 40, 100).await;
        wait_until(cluster, "the split is decided", || proposer.lock().is_some()).await;
        let proposer = proposer.lock().unwrap();
        let others: Vec<_> = (0..14).filter(|peer| *peer != proposer).collect();
        let reads = others.iter().map(|&peer| cluster.get(peer, keys[0].clone()));
        for record in futures::future::join_all(reads).await {
            assert!(record.unwrap().is_some());
        }
        let vote_reads = record_requests(cluster, |_, request| match request {
            Request::Peer(PeerRequest::ReadVote(read)) => Some(read.0),
            _ => None,
        });
        cluster.crash_peer(proposer, CrashKind::Kill);
        cluster.replace_identity(proposer);
        cluster.get_network().remove_fault(fault);
        cluster.sleep(10 * FAILURE_TIMEOUT).await;

        assert_eq!(scan_all(cluster, others[0]).await, keys);
        assert!(vote_reads.lock().contains(&parent.get_id()));
        cluster.start_peer(proposer);
    });
}

#[test]
fn second_part_of_a_split_is_found_with_two_joining_and_four_lost_holders() {
    run_script(build_options(32), async |cluster| {
        cluster.start_network(16).await.unwrap();
        let keys = put_values(cluster, 0, 30, 100).await;
        wait_until_stable(cluster).await;
        let mut holders = cluster.list_holders(KEY.as_bytes());
        let sync_fault = block_sync(cluster);
        let replaced = holders.split_off(12);
        replaced.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        let has_joining_slots = || count_joining_slots(&get_descriptor(cluster)) == 2;
        wait_until(cluster, "2 slots are joining", has_joining_slots).await;
        let (proposer, fault) = isolate_split_proposer(cluster);
        // Tombstones fill the range without values that have only 12 fragments.
        let deletes = (0..4).map(|index| Write { key: format!("z{index}").into(), value: None });
        cluster.write_batch(holders[1], deletes.collect()).await.unwrap();
        wait_until(cluster, "the split is decided", || proposer.lock().is_some()).await;
        let proposer = proposer.lock().unwrap();
        holders.retain(|&peer| peer != proposer);
        let reads = holders.iter().map(|&peer| cluster.get(peer, keys[0].clone()));
        for record in futures::future::join_all(reads).await {
            assert!(record.unwrap().is_some());
        }
        holders[8..].iter().chain([&proposer]).for_each(|&peer| cluster.replace_identity(peer));
        cluster.get_network().remove_fault(fault);
        cluster.sleep(FAILURE_TIMEOUT).await;
        cluster.get_network().remove_fault(sync_fault);
        (0..16).for_each(|peer| cluster.start_peer(peer));
    });
}

/// The snapshots have one vote for a split that was never decided, and none for the decided one.
#[test]
fn snapshots_that_lack_witnesses_learn_no_split_from_their_votes() {
    run_script(build_options(32), async |cluster| {
        cluster.start_network(14).await.unwrap();
        wait_until_stable(cluster).await;
        let (parent, peers) = (get_descriptor(cluster), Vec::from_iter(0..14));
        let voter_slot = (0..14).max_by_key(|&index| get_leader_rank(&parent, index)).unwrap();
        let voter = cluster.list_holders(KEY.as_bytes())[voter_slot];
        let first_proposal = Arc::new(Mutex::new(None));
        let shared_proposal = first_proposal.clone();
        let accept_fault = block_requests(cluster, move |message, request| {
            let RangeRequest::Accept(accept) = request else { return false };
            let parts = accept.proposal.decree.successors.clone();
            shared_proposal.lock().get_or_insert((message.source, parts));
            message.target != voter
        });
        let keys = put_values(cluster, 0, 40, 100).await;
        wait_until(cluster, "a split is proposed", || first_proposal.lock().is_some()).await;
        let (first_proposer, undecided_parts) = first_proposal.lock().clone().unwrap();
        block_requests(cluster, move |message, request| {
            matches!(request, RangeRequest::Prepare(_))
                && [message.source, message.target].contains(&voter)
        });
        cluster.sleep(FAILURE_TIMEOUT).await;
        cluster.replace_disk(first_proposer, Default::default());
        let vote_fault =
            block_requests(cluster, |_, request| matches!(request, RangeRequest::Accept(_)));
        let deletes = (0..12).map(|index| Write { key: format!("z{index}").into(), value: None });
        cluster.write_batch(voter, deletes.collect()).await.unwrap();
        let mut snapshots = take_snapshots(cluster, &peers);
        let (proposer, _) = isolate_split_proposer(cluster);
        [accept_fault, vote_fault]
            .into_iter()
            .for_each(|fault| cluster.get_network().remove_fault(fault));
        cluster.start_peer(first_proposer);
        wait_until(cluster, "the split is decided", || proposer.lock().is_some()).await;
        let proposer = proposer.lock().unwrap();
        let decided_parts = cluster.get_node(proposer).unwrap().list_adopted_descriptors();
        assert!(undecided_parts.iter().all(|part| !decided_parts.contains(part)));

        let others = Vec::from_iter(peers.iter().copied().filter(|&peer| peer != proposer));
        kill_peers(cluster, &others);
        let current = take_snapshots(cluster, &others);
        cluster.sleep(FAILURE_TIMEOUT).await;
        snapshots.retain(|(peer, _)| ![first_proposer, proposer].contains(peer));
        snapshots.sort_by_key(|(peer, _)| *peer != voter);
        snapshots.truncate(11);
        let vote_reads = record_requests(cluster, |_, request| match request {
            Request::Peer(PeerRequest::ReadVote(read)) => Some(read.0),
            _ => None,
        });
        start_from_snapshots(cluster, &snapshots);
        cluster.sleep(FAILURE_TIMEOUT).await;
        let reads = snapshots.iter().map(|(peer, _)| cluster.get(*peer, keys[0].clone()));
        futures::future::join_all(reads).await;
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        assert!(vote_reads.lock().contains(&parent.get_id()));
        let adopted = cluster.get_node(voter).unwrap().list_adopted_descriptors();
        let is_forked = undecided_parts.iter().any(|part| adopted.contains(part));
        assert!(!is_forked, "a split that was never decided is adopted");
        start_from_snapshots(cluster, &current);
    });
}
