//! Credentials at the holders, and the spread of revocations.

use dorado_core::{PeerId, packing};
use dorado_net::{Scope, Subject};
use dorado_sim::messages::AuthorityClaim;

use crate::fixture::*;

pub async fn revoke_subject(cluster: &Cluster, peer: usize, subject: Subject) {
    let revocation = packing::encode(&cluster.get_root_key().sign_revocation(subject));
    let request = cluster.run_request(peer, "revoke", async move |node| {
        node.install_revocation(&revocation, FAILURE_TIMEOUT).await
    });
    request.await.unwrap();
}

async fn revoke_unknown_peers(cluster: &Cluster, peer: usize, ids: std::ops::Range<u128>) {
    for id in ids {
        revoke_subject(cluster, peer, Subject::Peer(PeerId(id.to_be_bytes()))).await;
    }
}

fn get_revocation_count(cluster: &Cluster, peer: usize) -> u64 {
    cluster.get_node(peer).unwrap().get_status().revocation_count
}

async fn wait_for_revocations(cluster: &Cluster, peers: &[usize], expected_count: u64) {
    let is_known =
        || peers.iter().all(|&peer| get_revocation_count(cluster, peer) == expected_count);
    wait_until(cluster, "the revocations have spread", is_known).await;
}

fn is_exchange(request: &Request) -> bool {
    matches!(request, Request::Peer(PeerRequest::ExchangeRevocations(_)))
}

#[test]
fn revocations_of_both_sides_of_a_partition_merge_and_then_cost_no_message() {
    run_on_range(30, async |cluster, _, outsiders| {
        let (isolated, offline, erased) = (outsiders[0], outsiders[1], outsiders[2]);
        let all: Vec<_> = (0..30).collect();
        cluster.crash_peer(offline, CrashKind::PowerLoss);
        let partition = isolate_peers(cluster, &[isolated]);
        revoke_unknown_peers(cluster, isolated, 0..3).await;
        // More than one message holds.
        revoke_unknown_peers(cluster, outsiders[3], 3..300).await;
        // Only its own disk can tell it after this.
        restart_peers(cluster, &[isolated]);
        assert_eq!(get_revocation_count(cluster, isolated), 3);

        cluster.get_network().remove_fault(partition);
        cluster.start_peer(offline);
        cluster.crash_peer(erased, CrashKind::Kill);
        cluster.replace_disk(erased, Default::default());
        cluster.start_peer(erased);
        wait_for_revocations(cluster, &all, 300).await;

        cluster.sleep(FAILURE_TIMEOUT).await;
        let exchanges = record_requests(cluster, |_, request| is_exchange(&request).then_some(()));
        cluster.sleep(FAILURE_TIMEOUT * 20).await;
        assert_eq!(exchanges.lock().len(), 0);
        let _partition = isolate_peers(cluster, &[offline]);
        restart_peers(cluster, &[offline]);
        assert_eq!(get_revocation_count(cluster, offline), 300);
    });
}

#[test]
fn holders_refuse_a_credential_whose_revocation_the_coordinator_has_missed() {
    run_on_range(16, async |cluster, holders, outsiders| {
        let coordinator = outsiders[0];
        let scope = Scope::Station(KEY.into());
        let credential = cluster.get_root_key().issue_credential_from_seed(scope, [1; 32]);
        cluster.get_network().add_filter(move |message| {
            let is_blocked = [message.source, message.target].contains(&coordinator)
                && message.decode_request().is_some_and(|request| is_exchange(&request));
            if is_blocked { Verdict::Reset } else { Verdict::Deliver }
        });
        revoke_subject(cluster, holders[0], Subject::Credential(credential.get_id())).await;
        wait_for_revocations(cluster, holders, 1).await;

        let (token, write) = (credential.to_token(), build_put(cluster, "key/1"));
        let start = cluster.get_time();
        let request = cluster.run_request(coordinator, "write", async move |node| {
            node.authorize(&token).unwrap().write(write, STEP_TIMEOUT).await
        });
        let reason = format!("holders say that credential {} is revoked", credential.get_id());
        assert_eq!(request.await, Err(RequestError::Forbidden(reason).into()));
        assert!(cluster.get_time() < start + FAILURE_TIMEOUT);
        assert_eq!(scan_all(cluster, coordinator).await, [] as [Key; 0]);
    });
}

#[test]
fn write_carries_only_an_id_and_a_holder_that_missed_the_proof_asks_for_it() {
    run_on_range(16, async |cluster, holders, outsiders| {
        let (writer, late_holder) = (outsiders[0], holders[0]);
        let block_stores = |targets: Vec<usize>| {
            block_requests(cluster, move |message, request| {
                matches!(request, RangeRequest::StoreFragments(_))
                    && targets.contains(&message.target)
            })
        };
        let fault = block_stores(vec![late_holder]);
        put_value(cluster, writer, KEY).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        cluster.get_network().remove_fault(fault);

        let proof_targets = record_requests(cluster, |message, request| match request {
            Request::Range(_, RangeRequest::StoreFragments(store)) => {
                matches!(store.claim, AuthorityClaim::Proof(_)).then_some(message.target)
            }
            _ => None,
        });
        // The quorum needs the holder that lacks the proof.
        block_stores(holders[1..3].to_vec());
        for _ in 0..3 {
            put_value(cluster, writer, KEY).await;
        }
        assert_eq!(*proof_targets.lock(), [late_holder]);
    });
}

#[test]
#[ignore = "a measurement; see docs/results.md"]
fn measure_spread_among_1000_peers() {
    let options = ClusterOptions { step_limit: u64::MAX, ..build_options(1000) };
    let report = run_scenario(options, async |cluster| {
        cluster.start_network(1000).await?;
        cluster.sleep(FAILURE_TIMEOUT * 5).await;
        let all: Vec<_> = (0..1000).collect();
        for count in 1..=3 {
            let start = cluster.get_time();
            revoke_unknown_peers(cluster, cluster.choose_running_peer(), count - 1..count).await;
            wait_for_revocations(cluster, &all, count as u64).await;
            println!("revocation {count} reached every peer in {:.1?}", cluster.get_time() - start);
        }
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}
