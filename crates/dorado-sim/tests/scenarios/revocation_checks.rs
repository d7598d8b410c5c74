//! The ranges that the check before a revocation surveys.

use std::collections::BTreeSet;

use dorado_net::Subject;

use crate::fixture::*;

const PEER_COUNT: usize = 80;

async fn check_revocation(
    cluster: &Cluster,
    operator: usize,
    peer: usize,
) -> Result<(), ClientError> {
    let subject = Subject::Peer(cluster.get_contact(peer).id);
    let check = async move |node: dorado_node::Node| {
        let mut next_key = Some(Key::default());
        while let Some(start) = next_key {
            next_key = node.check_revocation(subject, start, 20 * FAILURE_TIMEOUT).await?;
        }
        Ok(())
    };
    cluster.run_request(operator, "check_revocation", check).await
}

#[test]
fn only_the_ranges_of_a_running_peer_can_prevent_its_revocation() {
    let mut options = build_options(8);
    let configure_node = options.configure_node.clone();
    options.configure_node = std::sync::Arc::new(move |config| {
        configure_node(config);
        config.routing_table_size = 32;
    });
    run_script(disable_spares(options), async |cluster| {
        cluster.start_network(PEER_COUNT).await.unwrap();
        put_value(cluster, 0, KEY).await;
        wait_until_stable(cluster).await;
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        wait_until_stable(cluster).await;
        block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        let holders = cluster.list_holders(KEY.as_bytes());
        let has_no_region =
            |&peer: &usize| cluster.get_node(peer).unwrap().get_status().region_count == 0;
        let others: Vec<_> = (0..PEER_COUNT).filter(has_no_region).collect();
        assert!(others.len() > PEER_COUNT / 2);
        holders[..5].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        let operator = others[0];
        let surveys = record_requests(cluster, move |message, request| {
            let is_survey = matches!(request, Request::Range(_, RangeRequest::Survey(_)));
            (is_survey && message.source == operator).then_some(message.target)
        });
        // Most of these are beyond the routing table of `operator`.
        for &peer in &others {
            check_revocation(cluster, operator, peer).await.unwrap();
        }
        assert_eq!(BTreeSet::from_iter(surveys.lock().clone()), BTreeSet::new());
        // The first does not answer.
        for peer in [holders[0], holders[5]] {
            let error = check_revocation(cluster, operator, peer).await.unwrap_err();
            assert!(error.to_string().contains("would keep"), "{error}");
        }
        holders[..5].iter().for_each(|&peer| cluster.start_peer(peer));
    });
}

#[test]
fn range_that_changes_during_a_revocation_check_is_surveyed_again() {
    run_on_range_without_spares(16, async |cluster, holders, others| {
        put_value(cluster, holders[0], KEY).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        let (operator, slow_holder, mut survey_count) = (others[0], holders[2], 0);
        block_placement(cluster, operator);
        get_version(cluster, operator).await.unwrap();
        let epoch = get_descriptor(cluster).epoch;
        cluster.get_network().add_filter(move |message| match message.decode_request() {
            Some(Request::Range(_, RangeRequest::Survey(_)))
                if (message.source, message.target) == (operator, slow_holder) =>
            {
                survey_count += 1;
                if survey_count == 2 {
                    Verdict::Delay(2 * FAILURE_TIMEOUT)
                } else {
                    Verdict::Deliver
                }
            }
            _ => Verdict::Deliver,
        });
        let restart_holder = async {
            cluster.sleep(FAILURE_TIMEOUT / 6).await;
            change_epoch(cluster, holders[7]).await;
            // This shows the new descriptor to `operator` while its survey is outstanding.
            get_version(cluster, operator).await.unwrap();
        };
        let check = async {
            check_revocation(cluster, operator, holders[1]).await.unwrap();
            assert!(get_descriptor(cluster).epoch > epoch);
        };
        futures::future::join(check, restart_holder).await;
    });
}

/// Commands on copies of a network directory share no lock, so both check before either revokes.
#[test]
#[should_panic(expected = "the revocations would leave 11 holders")]
fn concurrent_revocation_checks_keep_twelve_holders() {
    run_on_range(14, async |cluster, holders, _| {
        put_value(cluster, holders[0], KEY).await;
        cluster.crash_peer(holders[13], CrashKind::Kill);
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        let checks =
            [0, 1].map(|index| check_revocation(cluster, holders[index], holders[index + 2]));
        let results = futures::future::join_all(checks).await;
        assert!(results.iter().any(Result::is_err), "the revocations would leave 11 holders");
        cluster.start_peer(holders[13]);
    });
}

/// No message tells the holders of the revocation, so they see only a partition.
#[test]
#[should_panic(expected = "a revoked peer serves")]
fn revoked_peer_serves_nothing_before_its_first_refused_call() {
    run_on_range(15, async |cluster, holders, outsiders| {
        put_value(cluster, holders[0], KEY).await;
        isolate_peers(cluster, outsiders);
        let subject = Subject::Peer(cluster.get_contact(holders[0]).id);
        crate::access::revoke_subject(cluster, outsiders[0], subject).await;
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        assert!(get_version(cluster, holders[0]).await.is_err(), "a revoked peer serves");
    });
}
