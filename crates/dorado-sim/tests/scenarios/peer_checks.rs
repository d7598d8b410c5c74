//! The checks of silent peers that the lost ranges of one proposal share.

use crate::fixture::*;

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
