//! The checks of the peers that could still recover lost data. They must not block an operator.

use std::pin::pin;

use futures::future::select;

use crate::{
    fixture::*,
    loss_evidence::{keep_ten_fragments, propose_acceptances, restore_peers},
};

#[test]
fn ranges_with_different_silent_holders_share_their_checks() {
    let options = ClusterOptions { request_timeout: 3 * FAILURE_TIMEOUT, ..build_options(8) };
    let report = run_scenario(disable_spares(options), async |cluster| {
        cluster.start_network(36).await?;
        put_values(cluster, 0, 160, 20).await;
        wait_until_stable(cluster).await;
        (14..36).for_each(|peer| cluster.crash_peer(peer, CrashKind::PowerLoss));
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        let checks = record_requests(cluster, |message, request| {
            let is_check = matches!(request, Request::Peer(PeerRequest::CheckPeers(_)));
            (is_check && message.target == 1).then_some(())
        });
        let page = cluster.propose_loss_declarations(0, Key::default(), 1).await.unwrap();
        assert!(page.declarations.len() >= 8, "{} declarations", page.declarations.len());
        let check_count = checks.lock().len();
        assert!((1..=4).contains(&check_count), "p1 received {check_count} checks");
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

#[test]
fn restored_predecessor_does_not_block_the_acceptance_of_a_restore() {
    let report = run_scenario(disable_spares(build_options(1000)), async |cluster| {
        cluster.start_network(15).await?;
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        put_value(cluster, holders[0], KEY).await;
        let fault =
            block_requests(cluster, |_, request| matches!(request, RangeRequest::ReadPage(_)));
        cluster.get_node(holders[8]).unwrap().set_leaving(true);
        wait_until_replaced(cluster, holders[8]).await;
        block_placement(cluster, holders[8]);
        holders[9..].iter().for_each(|&peer| empty_disks(cluster, peer..peer + 1));
        restore_peers(cluster, &holders[8..9]);
        cluster.get_network().remove_fault(fault);
        cluster.sleep(30 * FAILURE_TIMEOUT).await;
        assert_eq!(count_joining_slots(&get_descriptor(cluster)), 1);
        let page = propose_acceptances(cluster, holders[0], 1).await.unwrap();
        assert_eq!(page.declarations.len(), 1);
        assert_eq!(page.declarations[0].voter_count, 8);
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

#[test]
fn key_is_cleared_although_an_epoch_ends_during_each_check_of_a_silent_peer() {
    run_on_range_without_spares(15, async |cluster, holders, outsiders| {
        block_placement(cluster, outsiders[0]);
        keep_ten_fragments(cluster, holders).await;
        cluster.crash_peer(outsiders[0], CrashKind::PowerLoss);
        empty_disks(cluster, holders[9]..holders[9] + 1);
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        wait_until_stable(cluster).await;
        let checks = record_requests(cluster, |_, request| {
            matches!(request, Request::Peer(PeerRequest::CheckPeers(_))).then_some(())
        });
        let mut change_count = 0;
        let change_epochs = async {
            loop {
                let has_check = || !std::mem::take(&mut *checks.lock()).is_empty();
                wait_until(cluster, "a check of the silent peer starts", has_check).await;
                change_epoch(cluster, holders[13]).await;
                change_count += 1;
            }
        };
        let clearing = cluster.clear_unavailable_key(holders[0], KEY.into());
        select(pin!(clearing), pin!(change_epochs)).await.factor_first().0.unwrap();
        assert!(change_count >= 2, "only {change_count} epochs ended during the checks");
    });
}
