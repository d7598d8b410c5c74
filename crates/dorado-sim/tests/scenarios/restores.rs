//! Holders that return with earlier states of their disks.

use crate::fixture::*;

/// Overwrites `KEY` through `writer` so that the holders in `lagging` never get the entry.
async fn overwrite_without(
    cluster: &Cluster,
    writer: usize,
    lagging: &[usize],
) -> (Version, FaultId) {
    let lagging = lagging.to_vec();
    let filter = block_requests(cluster, move |message, request| {
        matches!(request, RangeRequest::CommitEntries(_) | RangeRequest::ReleaseVersions(_))
            && lagging.contains(&message.target)
    });
    (put_value(cluster, writer, KEY).await, filter)
}

/// Lists `KEY` through `peer`. Returns `None` for an incomplete scan.
async fn list_version(cluster: &Cluster, peer: usize) -> Option<Version> {
    let (records, summary) = cluster.scan_keys(peer, KeyInterval::default()).await.unwrap();
    summary.missing.is_empty().then(|| records[0].version)
}

async fn assert_refused_for_a_while(cluster: &Cluster, peer: usize) {
    for _ in 0..5 {
        assert_eq!(list_version(cluster, peer).await, None);
    }
}

#[test]
fn four_restored_holders_wait_for_a_sixth_that_is_not() {
    for is_truncated in [false, true] {
        run_on_range(19, async |cluster, holders, outsiders| {
            let (restored, lagging, absent) = (&holders[..4], &holders[4..9], &holders[9..]);
            put_value(cluster, outsiders[0], KEY).await;
            let backups: Vec<_> =
                restored.iter().map(|&peer| cluster.back_up_files(peer).unwrap()).collect();
            let (version, filter) = overwrite_without(cluster, outsiders[0], lagging).await;
            (0..19).for_each(|peer| cluster.crash_peer(peer, CrashKind::Kill));
            cluster.get_network().remove_fault(filter);
            for (&peer, backup) in restored.iter().zip(backups) {
                match is_truncated {
                    true => assert!(cluster.truncate_log(peer, &backup)),
                    false => assert!(cluster.restore_files(peer, backup)),
                }
            }
            [restored, lagging, outsiders]
                .concat()
                .iter()
                .for_each(|&peer| cluster.start_peer(peer));
            crate::witnesses::answer_only_as_witnesses(cluster, absent).await;
            assert_refused_for_a_while(cluster, outsiders[0]).await;

            cluster.start_peer(absent[0]);
            crate::witnesses::answer_only_as_witnesses(cluster, absent).await;
            wait_until_replaced(cluster, absent[1]).await;
            absent.iter().for_each(|&peer| cluster.start_peer(peer));
            wait_until_stable(cluster).await;
            assert_eq!(list_version(cluster, outsiders[0]).await, Some(version));
        });
    }
}

#[test]
fn eight_restored_holders_catch_up_from_the_other_six() {
    run_on_range(14, async |cluster, holders, _| {
        let keys = put_values(cluster, 0, 10, 100).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        let backups: Vec<_> =
            holders[..8].iter().map(|&peer| cluster.back_up_files(peer).unwrap()).collect();
        let deletion = Write { key: keys[0].clone(), value: None };
        cluster.write(0, deletion).await.unwrap();
        (0..14).for_each(|peer| cluster.crash_peer(peer, CrashKind::PowerLoss));
        for (&peer, backup) in holders.iter().zip(backups) {
            assert!(cluster.restore_files(peer, backup));
        }
        let epoch = get_descriptor(cluster).epoch;
        (0..14).for_each(|peer| cluster.start_peer(peer));
        wait_until(cluster, "an epoch begins", || get_descriptor(cluster).epoch > epoch).await;
        wait_until_stable(cluster).await;
        // Only the fragments on the restored disks make these values readable.
        assert_eq!(scan_all(cluster, 0).await, keys[1..]);
    });
}

#[test]
fn snapshots_are_recognized_by_the_peers_that_saw_later_positions() {
    run_on_range(19, async |cluster, holders, outsiders| {
        let (restored, lagging, absent) = (&holders[..4], &holders[4..9], &holders[9..]);
        put_value(cluster, outsiders[0], KEY).await;
        let snapshots: Vec<_> = restored.iter().map(|&peer| cluster.snapshot_disk(peer)).collect();
        let (version, filter) = overwrite_without(cluster, outsiders[0], lagging).await;
        // Gossip shows the positions to the ring neighbours.
        cluster.sleep(3 * FAILURE_TIMEOUT).await;
        let partition = isolate_peers(cluster, absent);
        for (&peer, snapshot) in restored.iter().zip(snapshots) {
            cluster.replace_disk(peer, snapshot);
        }
        cluster.get_network().remove_fault(filter);
        restored.iter().for_each(|&peer| cluster.start_peer(peer));
        assert_refused_for_a_while(cluster, outsiders[0]).await;

        cluster.get_network().remove_fault(partition);
        wait_until_stable(cluster).await;
        assert_eq!(list_version(cluster, outsiders[0]).await, Some(version));
    });
}

#[test]
fn power_loss_on_every_peer_with_two_lost_disks_flags_no_peer() {
    run_on_range(16, async |cluster, holders, _| {
        for round in 0..3 {
            let keys = put_values(cluster, holders[2], 5, 100).await;
            cluster.sleep(FAILURE_TIMEOUT * round).await;
            (0..16).for_each(|peer| cluster.crash_peer(peer, CrashKind::PowerLoss));
            if round == 2 {
                holders[..2].iter().for_each(|&peer| cluster.replace_identity(peer));
            }
            let epoch = get_descriptor(cluster).epoch;
            (0..16).for_each(|peer| cluster.start_peer(peer));
            let has_new_epoch = || {
                let is_flagged =
                    |peer| cluster.get_node(peer).unwrap().get_status().rollback.is_some();
                assert!(!(0..16).any(is_flagged));
                get_descriptor(cluster).epoch > epoch
            };
            wait_until(cluster, "an epoch begins", has_new_epoch).await;
            wait_until_stable(cluster).await;
            assert_eq!(scan_all(cluster, holders[2]).await, keys);
        }
    });
}

#[test]
fn delete_that_reaches_eleven_disks_is_refused() {
    run_on_range(15, async |cluster, holders, outsiders| {
        block_placement(cluster, outsiders[0]);
        // A lone tombstone would start a purge, which refuses the delete for another reason.
        put_values(cluster, outsiders[0], 8, 100).await;
        put_value(cluster, outsiders[0], KEY).await;
        let (_, filter) = overwrite_without(cluster, outsiders[0], &holders[..3]).await;
        let deletion = Write { key: KEY.into(), value: None };
        let error = cluster.write(outsiders[0], deletion).await.unwrap_err().to_string();
        assert!(error.contains("11 of 14 holders committed the entry, 12 required"), "{error}");

        cluster.get_network().remove_fault(filter);
        overwrite_without(cluster, outsiders[0], &holders[..2]).await;
        let version = Some(delete_key(cluster, outsiders[0], KEY).await);
        assert!(holders[2..].iter().all(|&peer| read_durable_version(cluster, peer) == version));
    });
}

#[test]
fn garbage_collection_is_idle_while_a_range_waits_for_restored_holders() {
    let report = run_scenario(build_options(1000), async |cluster| {
        cluster.start_network(14).await?;
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        let (restored, others) = holders.split_at(9);
        put_value(cluster, others[0], KEY).await;
        let backups: Vec<_> =
            restored.iter().map(|&peer| cluster.back_up_files(peer).unwrap()).collect();
        block_requests(cluster, |_, request| matches!(request, RangeRequest::ReleaseVersions(_)));
        put_value(cluster, others[0], KEY).await;
        for (&peer, backup) in restored.iter().zip(backups) {
            assert!(cluster.restore_files(peer, backup));
            cluster.start_peer(peer);
        }
        dorado_sim::check_idle_traffic(cluster, 20 * FAILURE_TIMEOUT).await?;
        let row = cluster.read_durable_row(others[1], KEY.as_bytes());
        assert_eq!(row.fragments.len(), 2, "expected a superseded fragment to remain");
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}
