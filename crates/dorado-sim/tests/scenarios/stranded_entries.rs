//! Blocked ranges whose entries are on peers that a survey of their descriptor does not count.

use dorado_core::packing;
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
    let timeout = cluster.get_options().request_timeout;
    let proposal = cluster.run_request(0, "propose_acceptances", async move |node| {
        node.propose_restore_acceptances(Key::default(), 2, timeout).await
    });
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
