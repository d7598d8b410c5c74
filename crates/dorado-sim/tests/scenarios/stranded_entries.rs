//! Blocked ranges whose entries are on peers that a survey of their descriptor does not count.

use dorado_core::{gossip::RecordQuery, loss::ClosedLoss, packing};
use dorado_sim::LinkOptions;

use crate::fixture::*;

/// Checks that `declare-lost` would leave out every range, accepts every restore, and reads `keys`.
pub async fn assert_restorable(cluster: &Cluster, keys: Vec<Key>) {
    let page = cluster.propose_loss_declarations(0, Key::default(), 2).await.unwrap();
    assert_ne!(page.declarations.len(), 0);
    for listed in page.declarations {
        let key = listed.rectangle.interval.start.clone();
        let single = cluster.propose_loss_declaration(0, key, 2).await.unwrap();
        assert!(
            listed.is_restorable && single.is_restorable,
            "{:?} is discarded",
            listed.rectangle
        );
    }
    let proposal = crate::loss_evidence::propose_acceptances(cluster, 0, 2);
    for acceptance in proposal.await.unwrap().declarations {
        cluster.install_descriptor(0, acceptance.descriptor).await.unwrap();
    }
    wait_until_stable(cluster).await;
    for key in keys {
        assert!(cluster.get(0, key).await.unwrap().is_some());
    }
}

#[test]
fn backup_is_accepted_although_its_range_has_split_and_moved() {
    let report = run_scenario(build_options(16), async |cluster| {
        cluster.start_network(14).await.unwrap();
        let keys = put_values(cluster, 0, 12, 100).await;
        wait_until_stable(cluster).await;
        let backups: Vec<_> = (0..14).map(|peer| cluster.back_up_files(peer).unwrap()).collect();
        let later_keys =
            keys.iter().flat_map(|key| (0..5).map(move |index| format!("{key}/{index}")));
        let writes = later_keys.map(|key| build_put(cluster, &key)).collect();
        // The restore undoes these writes, so they stay out of the history.
        let timeout = cluster.get_options().request_timeout;
        let batch = cluster.run_request(0, "write_batch", async move |node| {
            Ok(node.write_batch(writes, timeout).await)
        });
        drop(batch.await.unwrap());
        wait_until_stable(cluster).await;
        (0..16).for_each(|_| _ = cluster.add_peer(LinkOptions::default()));
        for peer in 8..14 {
            cluster.crash_peer(peer, CrashKind::Kill);
            wait_until_stable(cluster).await;
        }
        let count_slots = |peer: &usize| cluster.get_node(*peer).unwrap().get_status().range_count;
        let newer = (14..30).filter(|peer| count_slots(peer) > 0).min_by_key(count_slots).unwrap();
        assert!(count_slots(&newer) < cluster.list_ranges().len() as u64);

        (0..30).for_each(|peer| cluster.crash_peer(peer, CrashKind::Kill));
        for (peer, backup) in backups.into_iter().enumerate() {
            assert!(cluster.restore_files(peer, backup));
        }
        (0..14).chain([newer]).for_each(|peer| cluster.start_peer(peer));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        assert_restorable(cluster, keys).await;
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

#[test]
fn remainder_of_a_partly_declared_range_is_accepted_with_its_keys() {
    let report = run_scenario(build_options(1000), async |cluster| {
        cluster.start_network(14).await?;
        let keys = put_values(cluster, 0, 12, 100).await;
        wait_until_stable(cluster).await;
        // An operator's peer that has missed a merge declares only one of its parents.
        let declared = KeyInterval { start: "z".into(), end: None }.into();
        let holders = get_descriptor(cluster).slots.map(|slot| (slot.contact, slot.incarnation));
        let declaration = packing::encode(&Descriptor::start_generation(declared, 1, holders));
        cluster.install_descriptor(0, declaration.into()).await.unwrap();
        assert!(cluster.get(0, keys[0].clone()).await.is_err());
        assert_restorable(cluster, keys).await;
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

#[test]
#[should_panic(expected = "the undeclared part of the range is blocked")]
fn remainder_of_a_partly_declared_range_recovers_by_itself() {
    let report = run_scenario(build_options(1000), async |cluster| {
        cluster.start_network(14).await?;
        let version = put_value(cluster, 0, KEY).await;
        wait_until_stable(cluster).await;
        let declared = KeyInterval { start: "z".into(), end: None }.into();
        let holders = get_descriptor(cluster).slots.map(|slot| (slot.contact, slot.incarnation));
        let declaration = packing::encode(&Descriptor::start_generation(declared, 1, holders));
        cluster.install_descriptor(0, declaration.into()).await.unwrap();
        cluster.sleep(STEP_TIMEOUT).await;
        let result = get_version(cluster, 0).await;
        assert_eq!(result.expect("the undeclared part of the range is blocked"), Some(version));
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

/// Restores all holders but one, which alone has a later tombstone, and stops that one before the
/// acceptance is installed. `script` gets the stopped holder and a running one.
fn run_with_stopped_survivor(script: impl AsyncFnOnce(&Cluster, usize, usize)) {
    run_on_range(14, async |cluster, holders, _| {
        let (restored, survivor) = (&holders[..13], holders[13]);
        put_value(cluster, survivor, KEY).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        let backups = restored.iter().map(|&peer| (peer, cluster.back_up_files(peer).unwrap()));
        let backups: Vec<_> = backups.collect();
        let purge_fault =
            block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        // The restore may undo this delete, so it stays out of the history.
        let delete = cluster.run_request(survivor, "write_batch", async |node| {
            Ok(node.write_batch(vec![Write { key: KEY.into(), value: None }], STEP_TIMEOUT).await)
        });
        drop(delete.await.unwrap());
        cluster.sleep(FAILURE_TIMEOUT).await;
        backups.into_iter().for_each(|(peer, files)| assert!(cluster.restore_files(peer, files)));
        restored.iter().for_each(|&peer| cluster.start_peer(peer));
        cluster.get_network().remove_fault(purge_fault);
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        let proposal = crate::loss_evidence::propose_acceptances(cluster, restored[0], 1);
        let acceptance = proposal.await.unwrap().declarations.remove(0);
        cluster.crash_peer(survivor, CrashKind::Kill);
        cluster.install_descriptor(restored[0], acceptance.descriptor).await.unwrap();
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        script(cluster, survivor, restored[0]).await;
        put_value(cluster, restored[0], KEY).await;
    });
}

/// Returns whether `KEY` has a value, outside the history.
async fn read_presence(cluster: &Cluster, peer: usize) -> Result<bool, ClientError> {
    let timeout = cluster.get_options().request_timeout;
    let get =
        cluster.run_request(peer, "get", async move |node| node.get(KEY.into(), timeout).await);
    Ok(get.await?.is_some())
}

#[test]
fn accepted_restore_serves_no_version_that_a_stopped_survivor_has_replaced() {
    run_with_stopped_survivor(async |cluster, survivor, peer| {
        assert_ne!(read_presence(cluster, peer).await, Ok(true), "the deleted value is served");
        cluster.start_peer(survivor);
        wait_until_stable(cluster).await;
        assert_eq!(read_presence(cluster, peer).await, Ok(false));
    });
}

#[test]
fn second_acceptance_ends_the_wait_for_a_stopped_survivor() {
    run_with_stopped_survivor(async |cluster, survivor, peer| {
        let proposal = crate::loss_evidence::propose_acceptances(cluster, peer, 2);
        let acceptance = proposal.await.unwrap().declarations.pop().expect("no range is found");
        cluster.install_descriptor(peer, acceptance.descriptor).await.unwrap();
        assert_eq!(read_presence(cluster, peer).await, Ok(true));
        cluster.start_peer(survivor);
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        assert_eq!(read_presence(cluster, survivor).await, Ok(true));
    });
}

#[test]
fn accepted_restore_does_not_change_when_a_replaced_survivor_returns() {
    run_with_stopped_survivor(async |cluster, survivor, peer| {
        cluster.add_peer(LinkOptions::default());
        wait_until_replaced(cluster, survivor).await;
        wait_until_stable(cluster).await;
        assert_eq!(read_presence(cluster, peer).await, Ok(true));
        cluster.start_peer(survivor);
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        assert_eq!(read_presence(cluster, survivor).await, Ok(true));
    });
}

fn run_with_merged_backups(
    options: ClusterOptions,
    is_kept: impl Fn(&[usize], usize) -> bool,
    script: impl AsyncFn(&Cluster, Vec<Key>, usize),
) {
    // The last case has live keys in other parts than the first.
    for (keeps_newer_disk, live_indexes) in [(false, &[0][..]), (true, &[0]), (true, &[21, 42])] {
        run_after_merge_and_restore(
            options.clone(),
            keeps_newer_disk,
            live_indexes,
            &is_kept,
            &script,
        );
    }
}

/// Merges the ranges of 64 keys by deleting all but those at `live_indexes`, and restores every peer but one. Only
/// the peers that `is_kept` selects keep their backups. `script` gets the keys that have 10
/// fragments in those, and the newer peer. With `keeps_newer_disk` the deletes must stay in effect.
/// Otherwise that peer loses its disk after it has shown the merged descriptor to the others.
fn run_after_merge_and_restore(
    options: ClusterOptions,
    keeps_newer_disk: bool,
    live_indexes: &[usize],
    is_kept: impl Fn(&[usize], usize) -> bool,
    script: impl AsyncFnOnce(&Cluster, Vec<Key>, usize),
) {
    let report = run_scenario(options, async |cluster| {
        cluster.start_network(28).await?;
        let keys = put_values(cluster, 0, 64, 1000).await;
        cluster.sleep(STEP_TIMEOUT / 2).await;
        wait_until_stable(cluster).await;
        let backups: Vec<_> = (0..28).map(|peer| cluster.back_up_files(peer).unwrap()).collect();
        let last_holders = cluster.list_holders(&keys[63]);
        let mut intact_keys = keys.clone();
        intact_keys.retain(|key| {
            let holders = cluster.list_holders(key).into_iter();
            // One of them may become the newer peer.
            holders.filter(|&peer| is_kept(&last_holders, peer)).count() > 10
        });
        let is_deleted = |key: &Key| live_indexes.iter().all(|&index| *key != keys[index]);
        let deletes = keys.iter().filter(|key| is_deleted(key));
        let deletes = deletes.map(|key| Write { key: key.clone(), value: None }).collect();
        // The restore may undo these deletes, so they stay out of the history.
        let batch = cluster.run_request(0, "write_batch", async move |node| {
            Ok(node.write_batch(deletes, STEP_TIMEOUT).await)
        });
        drop(batch.await.unwrap());
        wait_until(cluster, "the ranges merge", || cluster.list_ranges().len() == 1).await;
        wait_until_stable(cluster).await;
        let newer = cluster.list_holders(KEY.as_bytes())[0];
        for (peer, backup) in backups.into_iter().enumerate().filter(|(peer, _)| *peer != newer) {
            match is_kept(&last_holders, peer) {
                true => assert!(cluster.restore_files(peer, backup)),
                false => cluster.replace_disk(peer, Default::default()),
            }
        }
        (0..28).for_each(|peer| cluster.start_peer(peer));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        if !keeps_newer_disk {
            empty_disks(cluster, newer..newer + 1);
            cluster.sleep(20 * FAILURE_TIMEOUT).await;
        }
        let (deleted_keys, expected_keys): (Vec<_>, _) =
            intact_keys.into_iter().partition(|key| keeps_newer_disk && is_deleted(key));
        script(cluster, expected_keys, newer).await;
        for key in deleted_keys {
            let read =
                cluster.run_request(0, "get", async move |node| node.get(key, STEP_TIMEOUT).await);
            assert!(read.await.unwrap().is_none(), "the acceptance has undone a delete");
        }
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

#[test]
fn backup_is_accepted_although_its_ranges_have_merged() {
    run_with_merged_backups(
        build_options(16),
        |_, _| true,
        async |cluster, keys, newer| {
            let lost = cluster.propose_loss_declaration(newer, KEY.into(), 1).await.unwrap();
            assert!(lost.is_restorable, "the merged range is not restorable");
            // The marks of the parts survive a restart.
            restart_peers(cluster, &Vec::from_iter(0..28));
            cluster.sleep(20 * FAILURE_TIMEOUT).await;
            assert_restorable(cluster, keys).await;
        },
    );
}

#[test]
fn restarted_peer_finds_backups_on_peers_that_its_routing_table_lacks() {
    let script = async |cluster: &Cluster, keys: Vec<Key>, _| {
        let mut declaration_count = 0;
        for operator in 0..28 {
            // The table stays empty until the operator's request asks for complete ones.
            let fault =
                cluster.get_network().add_filter(move |message| match message.decode_request() {
                    Some(Request::Peer(PeerRequest::Gossip(gossip)))
                        if [message.source, message.target].contains(&operator)
                            && !matches!(gossip.table.query, RecordQuery::All(_)) =>
                    {
                        Verdict::Unsupported
                    }
                    _ => Verdict::Deliver,
                });
            restart_peers(cluster, &[operator]);
            cluster.sleep(FAILURE_TIMEOUT / 10).await;
            let key = keys[operator * 9 % 64].clone();
            // A peer without the descriptor may fail, which discards nothing.
            if let Ok(lost) = cluster.propose_loss_declaration(operator, key, 1).await {
                assert!(lost.is_restorable, "{:?} is discarded", lost.rectangle);
                declaration_count += 1;
            }
            cluster.get_network().remove_fault(fault);
            cluster.sleep(FAILURE_TIMEOUT).await;
        }
        assert_ne!(declaration_count, 0);
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        assert_restorable(cluster, keys).await;
    };
    run_after_merge_and_restore(
        disable_spares(build_options(16)),
        false,
        &[0],
        |_, _| true,
        script,
    );
}

#[test]
fn declaration_of_a_merged_range_discards_only_the_parts_without_backups() {
    run_with_merged_backups(
        // The backups of spares would complete the last part.
        disable_spares(build_options(16)),
        |last_holders, peer| !last_holders[..7].contains(&peer),
        async |cluster, keys, _| {
            let page = cluster.propose_loss_declarations(0, Key::default(), 1).await.unwrap();
            let (kept, discarded): (Vec<_>, Vec<_>) =
                page.declarations.into_iter().partition(|lost| lost.is_restorable);
            assert!(discarded.iter().any(|lost| lost.rectangle.contains_key(b"key/0063")));
            for lost in discarded {
                cluster.install_descriptor(0, lost.descriptor).await.unwrap();
            }
            if !kept.is_empty() {
                assert_restorable(cluster, keys).await;
            } else {
                assert_eq!(keys, []);
            }
        },
    );
}

/// Replaces 6 holders, empties the disks of their successors, and starts the 6 with their own disks.
/// `script` gets them and a remaining holder, and must not make the range unrestorable.
fn run_with_former_holders(script: impl AsyncFnOnce(&Cluster, &[usize], usize)) {
    run_on_range(14, async |cluster, holders, _| {
        let keys = put_values(cluster, holders[0], 12, 100).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        let former_holders: Vec<_> = holders.iter().copied().filter(|x| *x >= 8).collect();
        for &peer in &former_holders {
            cluster.add_peer(LinkOptions::default());
            cluster.crash_peer(peer, CrashKind::Kill);
            wait_until_replaced(cluster, peer).await;
            let is_delisted = || get_descriptor(cluster).earlier_holders.is_empty();
            wait_until(cluster, "the holder is delisted", is_delisted).await;
        }
        empty_disks(cluster, 14..20);
        former_holders.iter().for_each(|&peer| cluster.start_peer(peer));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        script(cluster, &former_holders, 0).await;
        cluster.get_network().remove_all_faults();
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        assert_restorable(cluster, keys).await;
    });
}

#[test]
fn former_holders_with_their_own_disks_make_a_range_restorable() {
    run_with_former_holders(async |_, _, _| {});
}

/// Declares and closes the loss of 10 holders. Then stops `lost_count` of their successors, and starts the
/// 10 with their disks. Peer 0 is a holder throughout.
fn run_after_second_loss(lost_count: usize, script: impl AsyncFnOnce(&Cluster)) {
    let report = run_scenario(disable_spares(build_options(1000)), async |cluster| {
        cluster.start_network(14).await?;
        // The declaration discards this write, so it stays out of the history.
        let writes = vec![build_put(cluster, KEY)];
        let batch = cluster.run_request(0, "write_batch", async move |node| {
            Ok(node.write_batch(writes, STEP_TIMEOUT).await)
        });
        drop(batch.await.unwrap());
        wait_until_stable(cluster).await;
        assert!(read_durable_version(cluster, 4).is_some());
        (4..14).for_each(|peer| cluster.crash_peer(peer, CrashKind::Kill));
        (4..14).for_each(|_| _ = cluster.add_peer(LinkOptions::default()));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let declaration = cluster.propose_loss_declaration(0, KEY.into(), 1).await.unwrap();
        cluster.install_descriptor(0, declaration.descriptor).await.unwrap();
        let loss = ClosedLoss { interval: KeyInterval::default(), unix_time_s: 1 };
        cluster.close_loss(0, loss, 1).await.unwrap();
        wait_until_stable(cluster).await;
        (14..14 + lost_count).for_each(|peer| cluster.crash_peer(peer, CrashKind::Kill));
        (4..14).for_each(|peer| cluster.start_peer(peer));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        script(cluster).await;
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

#[test]
fn acceptance_with_eight_intact_holders_brings_back_no_key_of_a_declared_loss() {
    run_after_second_loss(6, async |cluster| {
        assert_restorable(cluster, Vec::new()).await;
        assert_eq!(scan_all(cluster, 0).await, []);
    });
}

#[test]
fn former_holders_of_a_declared_range_restore_it_only_as_backups() {
    run_after_second_loss(10, async |cluster| {
        let lost = cluster.propose_loss_declaration(0, KEY.into(), 2).await.unwrap();
        assert!(!lost.is_restorable, "accept-restore brings back the discarded keys");
        for peer in 4..14 {
            assert!(cluster.restore_files(peer, cluster.back_up_files(peer).unwrap()));
            cluster.start_peer(peer);
        }
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        assert!(cluster.propose_loss_declaration(0, KEY.into(), 2).await.unwrap().is_restorable);
    });
}

#[test]
fn silent_former_holders_prevent_a_declaration() {
    run_with_former_holders(async |cluster, former_holders, operator| {
        isolate_peers(cluster, former_holders);
        for _ in 0..2 {
            cluster.sleep(20 * FAILURE_TIMEOUT).await;
            let result = cluster.propose_loss_declaration(operator, KEY.into(), 1).await;
            let error = result.map(drop).expect_err("the range is discarded").to_string();
            assert!(error.contains("--force"), "{error}");
            // A restart removes the dead records from the routing table.
            cluster.crash_peer(operator, CrashKind::Kill);
            cluster.start_peer(operator);
        }
    });
}

#[test]
fn peer_of_an_earlier_release_may_have_stranded_entries() {
    run_with_former_holders(async |cluster, former_holders, operator| {
        let former_holders = former_holders.to_vec();
        cluster.get_network().add_filter(move |message| match message.decode_request() {
            Some(Request::Peer(PeerRequest::FindUnlistedReplicas(_)))
                if former_holders.contains(&message.target) =>
            {
                Verdict::Unsupported
            }
            _ => Verdict::Deliver,
        });
        let result = cluster.propose_loss_declaration(operator, KEY.into(), 1).await;
        let error = result.map(drop).expect_err("the range is discarded").to_string();
        assert!(error.contains("earlier release"), "{error}");
    });
}
