//! Ranges whose descriptor no peer knows any more.

use dorado_sim::check_loss_recovery;

use crate::fixture::*;

const PEER_COUNT: usize = 30;

/// Runs `script` after a restart of every peer, at which the holders of one of several ranges have
/// lost their disks. No spare knows the descriptor. It receives that range, and a key of it.
fn run_after_total_loss(script: impl AsyncFnOnce(&Cluster, &Descriptor, Key)) {
    let report = run_scenario(disable_spares(build_options(16)), async |cluster| {
        cluster.start_network(PEER_COUNT).await?;
        let keys = put_values(cluster, 0, 40, 100).await;
        wait_until_stable(cluster).await;
        // A former holder remembers a descriptor until it has handed off its fragments.
        cluster.sleep(5 * FAILURE_TIMEOUT).await;
        let key = keys[20].clone();
        let range = cluster.find_descriptor(&key).unwrap();
        assert!(!range.interval.start.is_empty() && range.interval.end.is_some());
        (0..PEER_COUNT).for_each(|peer| cluster.crash_peer(peer, CrashKind::Kill));
        for peer in cluster.list_holders(&key) {
            cluster.replace_disk(peer, Default::default());
        }
        (0..PEER_COUNT).for_each(|peer| cluster.start_peer(peer));
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        let error = cluster.get(0, key.clone()).await.unwrap_err().to_string();
        assert!(error.contains("no peer returned the descriptor"), "{error}");
        script(cluster, &range, key).await;
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

#[test]
fn declaration_for_a_key_without_a_descriptor_covers_no_other_range() {
    run_after_total_loss(async |cluster, range, key| {
        // A new peer has looked up none of the neighbours.
        let peer = cluster.add_peer(Default::default());
        wait_until_ready(cluster, peer).await;
        let proposal = cluster.propose_loss_declaration(peer, key.clone(), 1).await.unwrap();
        assert_eq!(proposal.rectangle, range.get_rectangle());
        cluster.install_descriptor(peer, proposal.descriptor).await.unwrap();
        put_value(cluster, 0, &key.to_string()).await;
    });
}

#[test]
fn declaration_of_all_lost_ranges_includes_those_without_a_descriptor() {
    run_after_total_loss(async |cluster, range, _| {
        // The first request may end with the discovery of the range that follows the gap.
        cluster.propose_loss_declarations(0, Key::default(), 1).await.unwrap();
        let page = cluster.propose_loss_declarations(0, Key::default(), 1).await.unwrap();
        assert_eq!(page.unknown, []);
        assert!(page.declarations.iter().any(|lost| lost.rectangle == range.get_rectangle()));
        check_loss_recovery(cluster, &[], STEP_TIMEOUT).await.unwrap();
    });
}

#[test]
fn batch_writes_to_ranges_after_one_without_a_descriptor() {
    run_after_total_loss(async |cluster, _, key| {
        // The last range may have lost holders too.
        if cluster.write(0, build_put(cluster, "z")).await.is_err() {
            let proposal = cluster.propose_loss_declaration(0, "z".into(), 1).await.unwrap();
            cluster.install_descriptor(0, proposal.descriptor).await.unwrap();
        }
        let writes = vec![build_put(cluster, &key.to_string()), build_put(cluster, "z")];
        let results = cluster.write_batch(1, writes).await.unwrap();
        assert!(results[0].is_err() && results[1].is_ok(), "{results:?}");
    });
}
