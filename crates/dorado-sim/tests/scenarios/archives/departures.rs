//! Archives outlast the peers that have created them.

use super::*;

/// Returns the only peers with archives, and the holders of the open loss.
async fn archive_range(cluster: &Cluster) -> (Vec<usize>, Vec<usize>) {
    let (holders, others) = start_range(cluster, 28).await;
    for index in 0..20 {
        write_value(
            cluster,
            holders[0],
            &format!("large/{index}"),
            Some(&create_large_value(index)),
        )
        .await;
    }
    cluster.sleep(4 * FAILURE_TIMEOUT).await;
    kill_peers(cluster, &holders);
    cluster.sleep(20 * FAILURE_TIMEOUT).await;
    declare_loss(cluster, others[0], 1, true).await;
    (holders, others)
}

async fn assert_archives_are_merged(cluster: &Cluster, peer: usize) {
    merge_and_close(cluster, peer, 1).await;
    assert_values(cluster, peer, &[("before", Some("before"))]).await;
    for index in 0..20 {
        let value = read_value(cluster, peer, &format!("large/{index}")).await;
        assert!(value == Ok(Some(create_large_value(index))), "large/{index}");
    }
}

/// Neither group has enough fragments for a repair.
#[test]
fn peers_that_leave_hand_off_their_archives() {
    run_outside_history(disable_spares(build_options(1000)), async |cluster| {
        let (holders, others) = archive_range(cluster).await;
        for group in holders[..10].chunks(5) {
            start_peers(cluster, group);
            cluster.sleep(STEP_TIMEOUT / 2).await;
            let nodes = Vec::from_iter(group.iter().map(|&peer| cluster.get_node(peer).unwrap()));
            nodes.iter().for_each(|node| node.set_leaving(true));
            let have_left = || nodes.iter().all(|node| node.get_status().region_count == 0);
            wait_until(cluster, "the peers leave", have_left).await;
            kill_peers(cluster, group);
        }
        assert_archives_are_merged(cluster, others[0]).await;
    });
}

#[test]
fn archives_are_repaired_while_all_of_their_peers_fail_one_by_one() {
    run_outside_history(disable_spares(build_options(1000)), async |cluster| {
        let (holders, others) = archive_range(cluster).await;
        start_peers(cluster, &holders);
        cluster.sleep(STEP_TIMEOUT / 2).await;
        for &peer in &holders {
            kill_peers(cluster, &[peer]);
            cluster.sleep(STEP_TIMEOUT).await;
        }
        assert_archives_are_merged(cluster, others[0]).await;
    });
}

/// After the merge only records without rows show that the spares are outdated.
#[test]
fn accepted_spares_revive_no_key_after_their_merged_holders_have_failed() {
    run_outside_history(build_options(1000), async |cluster| {
        let [spares, holders, added] = declare_loss_with_outdated_spares(cluster).await;
        holders.iter().for_each(|&peer| _ = block_placement(cluster, peer));
        start_peers(cluster, &holders);
        cluster.sleep(STEP_TIMEOUT / 2).await;
        merge_and_close(cluster, added[0], 1).await;
        cluster.sleep(STEP_TIMEOUT / 2).await;
        kill_peers(cluster, &holders);
        start_peers(cluster, &spares);
        cluster.sleep(STEP_TIMEOUT / 2).await;
        accept_archives(cluster, added[0]).await;
        assert_values(cluster, added[0], &late_returns::LAST_VALUES).await;
    });
}

/// Closes the loss, and purges the tombstones of `before` and of `other_count` keys that follow it.
async fn purge_after_closure(cluster: &Cluster, peer: usize, other_count: usize) {
    merge_and_close(cluster, peer, 1).await;
    let keys = (0..other_count).map(|index| format!("before/{index}")).chain(["before".into()]);
    let deletes = Vec::from_iter(keys.map(|key| Write { key: key.into(), value: None }));
    let delete = async move |node: Node| {
        let results = node.write_batch(deletes, STEP_TIMEOUT).await;
        results.into_iter().try_fold(0, |highest, x| x.map(|x| x.version.counter.max(highest)))
    };
    let counter = cluster.run_request(peer, "delete", delete).await.unwrap();
    wait_until(cluster, "a purge", || get_descriptor(cluster).counters.purged >= counter).await;
}

/// The holders archive only the span of so many tombstones. They then fail in pairs, each `delay` after the last
/// one is replaced.
fn assert_purged_span_outlasts_its_holders(delay: Duration) {
    run_outside_history(disable_spares(build_options(100_000)), async |cluster| {
        let (holders, others) = archive_range(cluster).await;
        purge_after_closure(cluster, others[0], 8200).await;
        let added = Vec::from_iter((0..14).map(|_| cluster.add_peer(Default::default())));
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        for pair in others.chunks(2) {
            wait_until_stable(cluster).await;
            cluster.sleep(delay).await;
            kill_peers(cluster, pair);
        }
        late_returns::return_and_merge(cluster, &holders, added[0]).await;
        assert_values(cluster, added[0], &[("before", None), ("deleted/old", Some("before"))])
            .await;
    });
}

#[test]
fn span_of_purged_tombstones_outlasts_its_holders() {
    assert_purged_span_outlasts_its_holders(STEP_TIMEOUT / 2);
}

#[test]
fn span_of_purged_tombstones_outlasts_holders_that_fail_as_fast_as_they_are_replaced() {
    assert_purged_span_outlasts_its_holders(Duration::ZERO);
}

/// The holders lose their disks in groups, each as soon as the last one is synced. No peer is suspected meanwhile.
fn assert_purge_outlasts_emptied_holders(other_count: usize) {
    run_outside_history(disable_spares(build_options(100_000)), async |cluster| {
        let (holders, others) = archive_range(cluster).await;
        purge_after_closure(cluster, others[0], other_count).await;
        for group in others.chunks(4) {
            let epoch = get_descriptor(cluster).epoch;
            group.iter().for_each(|&peer| empty_disks(cluster, peer..peer + 1));
            wait_until(cluster, "the emptied holders are synced", || {
                let descriptor = get_descriptor(cluster);
                let entered = descriptor.slots.iter().filter(|slot| slot.entry_epoch > epoch);
                entered.count() >= group.len() && descriptor.is_recorded_synced()
            })
            .await;
        }
        late_returns::return_and_merge(cluster, &holders, others[0]).await;
        assert_values(cluster, others[0], &[("before", None), ("deleted/old", Some("before"))])
            .await;
    });
}

#[test]
fn purged_tombstones_outlast_holders_that_are_emptied_as_fast_as_they_sync() {
    assert_purge_outlasts_emptied_holders(10);
}

#[test]
fn span_of_purged_tombstones_outlasts_holders_that_are_emptied_as_fast_as_they_sync() {
    assert_purge_outlasts_emptied_holders(8200);
}
