//! A split of which the holders learn only one part.

use crate::fixture::*;

#[test]
fn second_part_of_a_split_is_readable_after_the_loss_of_its_proposer() {
    run_script(build_options(32), async |cluster| {
        cluster.start_network(14).await.unwrap();
        wait_until_stable(cluster).await;
        let parent = get_descriptor(cluster);
        // From its decision on, the proposer only answers reads, which name the part of their key.
        let proposer = Arc::new(Mutex::new(None));
        let shared_proposer = proposer.clone();
        let fault = cluster.get_network().add_filter(move |message| {
            let Some(request) = message.decode_request() else { return Verdict::Deliver };
            let mut proposer = shared_proposer.lock();
            if matches!(&request, Request::Peer(PeerRequest::Publish(parts)) if parts.0.len() > 1) {
                proposer.get_or_insert(message.source);
            }
            let is_read = matches!(request, Request::Range(_, RangeRequest::ReadPage(_)));
            let is_blocked = *proposer == Some(message.source)
                || (*proposer == Some(message.target) && !is_read);
            if is_blocked { Verdict::Reset } else { Verdict::Deliver }
        });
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
