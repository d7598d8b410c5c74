//! What closing a loss deletes, and that its record outlives splits, merges and old disks.

use dorado_core::{Direction, loss::ClosedLoss};
use dorado_node::ScanRequest;
use dorado_sim::check_loss_recovery;

use crate::fixture::*;

async fn list_closed_losses(
    cluster: &Cluster,
    peer: usize,
    request: ScanRequest,
) -> Vec<ClosedLoss> {
    let (_, summary) = cluster.scan(peer, request).await.unwrap();
    assert_eq!(summary.missing, []);
    summary.closed_losses
}

#[test]
fn closing_deletes_only_the_unavailable_keys_of_its_interval_and_the_record_survives_merges() {
    run_script(build_options(20), async |cluster| {
        cluster.start_network(14).await.unwrap();
        let keys = put_values(cluster, 0, 60, 100).await;
        wait_until_stable(cluster).await;
        empty_disks(cluster, 9..14);
        cluster.sleep(5 * FAILURE_TIMEOUT).await;
        wait_until_stable(cluster).await;
        for key in keys[..25].iter().chain([&keys[40]]) {
            put_value(cluster, 0, &key.to_string()).await;
        }
        let interval = KeyInterval { start: keys[25].clone(), end: Some(keys[59].clone()) };
        let loss = ClosedLoss { interval, unix_time_s: 7 };
        let cleared = cluster.close_loss(0, loss.clone(), 0).await.unwrap();
        assert_eq!(cleared, [&keys[25..40], &keys[41..59]].concat());
        assert!(cluster.get(1, keys[59].clone()).await.is_err());
        put_value(cluster, 0, &keys[59].to_string()).await;
        assert_eq!(scan_all(cluster, 1).await.len(), 27);

        let everything = cluster.build_scan_request(KeyInterval::default());
        let expected = std::slice::from_ref(&loss);
        assert_eq!(list_closed_losses(cluster, 2, everything.clone()).await, expected);
        for (direction, limit, loss_count) in [
            (Direction::Forward, 25, 0),
            (Direction::Forward, 26, 1),
            (Direction::Reverse, 1, 0),
            (Direction::Reverse, 2, 1),
        ] {
            let request = ScanRequest { direction, limit: Some(limit), ..everything.clone() };
            assert_eq!(list_closed_losses(cluster, 2, request).await.len(), loss_count);
        }
        for key in &keys {
            delete_key(cluster, 0, &key.to_string()).await;
        }
        wait_until(cluster, "the ranges merge", || cluster.list_ranges().len() == 1).await;
        assert_eq!(list_closed_losses(cluster, 3, everything).await, expected);
    });
}

#[test]
fn closed_range_purges_and_merges_again() {
    run_script(build_options(20), async |cluster| {
        cluster.start_network(14).await.unwrap();
        put_values(cluster, 0, 10, 100).await;
        empty_disks(cluster, 8..14);
        check_loss_recovery(cluster, &[], STEP_TIMEOUT).await.unwrap();
        assert!(cluster.list_ranges().len() > 1);
        for key in cluster.list_written_keys() {
            delete_key(cluster, 0, &key.to_string()).await;
        }
        wait_until(cluster, "the ranges merge", || cluster.list_ranges().len() == 1).await;
        assert_eq!(get_descriptor(cluster).closed_losses.len(), 1);
    });
}

#[test]
fn neither_old_disks_nor_a_request_for_an_earlier_generation_change_whether_a_loss_is_closed() {
    run_script(build_options(1000), async |cluster| {
        cluster.start_network(14).await.unwrap();
        for generation in [1, 2] {
            empty_disks(cluster, 8..14);
            cluster.sleep(3 * FAILURE_TIMEOUT).await;
            let proposal =
                cluster.propose_loss_declaration(0, KEY.into(), generation).await.unwrap();
            cluster.install_descriptor(0, proposal.descriptor).await.unwrap();
            wait_until_stable(cluster).await;
        }
        let loss = ClosedLoss { interval: KeyInterval::default(), unix_time_s: 7 };
        let part = ClosedLoss { interval: KeyInterval::from_prefix(KEY), ..loss };
        for (loss, generation) in [(loss.clone(), 1), (part, 2)] {
            let result = cluster.close_loss(0, loss, generation).await;
            assert!(
                matches!(result, Err(ClientError::Request(RequestError::Rejected(_)))),
                "{result:?}"
            );
        }
        assert!(get_version(cluster, 0).await.is_err());

        let snapshots = [0, 1, 2].map(|peer| (peer, cluster.snapshot_disk(peer)));
        cluster.close_loss(0, loss.clone(), 2).await.unwrap();
        snapshots.into_iter().for_each(|(peer, snapshot)| cluster.replace_disk(peer, snapshot));
        restart_peers(cluster, &Vec::from_iter(0..14));
        cluster.sleep(3 * FAILURE_TIMEOUT).await;
        wait_until_stable(cluster).await;
        for peer in 0..14 {
            assert_eq!(get_version(cluster, peer).await, Ok(None));
            let request = cluster.build_scan_request(KeyInterval::from_prefix(KEY));
            assert_eq!(
                list_closed_losses(cluster, peer, request).await,
                std::slice::from_ref(&loss)
            );
        }
    });
}
