//! Whenever peers return, a merge gives each key its last acknowledged write, or no value.

use dorado_core::{Descriptor, HashInterval, Rectangle, WriteId, packing};

use super::*;

/// What the holders of [`declare_loss_with_outdated_spares`] have.
pub const LAST_VALUES: [(&str, Option<&str>); 4] = [
    ("before", Some("before")),
    ("overwritten", Some("after")),
    ("purged", None),
    ("deleted", None),
];

pub async fn return_and_merge(cluster: &Cluster, peers: &[usize], peer: usize) {
    start_peers(cluster, peers);
    cluster.sleep(STEP_TIMEOUT / 2).await;
    cluster.merge_archives(peer, KeyInterval::default()).await.unwrap();
}

async fn accept_restore(cluster: &Cluster, peer: usize, generation: u32) {
    let propose = async move |node: Node| {
        node.with_force(true)
            .propose_restore_acceptances(KeyInterval::default(), generation, STEP_TIMEOUT / 10)
            .await
    };
    let mut page = cluster.run_request(peer, "propose_acceptances", propose).await.unwrap();
    cluster.install_descriptor(peer, page.declarations.remove(0).descriptor).await.unwrap();
    cluster.sleep(STEP_TIMEOUT / 2).await;
}

async fn restore_export(cluster: &Cluster, peer: usize, writes: &[ArchivedWrite]) -> usize {
    let writes = Vec::from_iter(
        writes.iter().filter(|x| x.entry.is_tombstone || x.value.is_some()).cloned(),
    );
    let restore = async move |node: Node| node.restore_archived_writes(writes, STEP_TIMEOUT).await;
    cluster.run_request(peer, "restore", restore).await.unwrap().restored_count
}

async fn import_backup(cluster: &Cluster, peer: usize, key: &str, value: &'static str) {
    let key = Key::from(key);
    let import = async move |node: Node| {
        let base = node.read_bases(std::slice::from_ref(&key), STEP_TIMEOUT).await?[0].version;
        let write = Write { key, value: Some(value.into()) };
        let request = WriteRequest { write, condition: Condition::HasBase(base) };
        node.with_backup_origin().write(request, STEP_TIMEOUT).await
    };
    cluster.run_request(peer, "import", import).await.unwrap();
}

async fn delete_and_purge(cluster: &Cluster, peer: usize, keys: &[&str]) {
    let mut counter = 0;
    for key in keys {
        counter = counter.max(write_value(cluster, peer, key, None).await.counter);
    }
    wait_until(cluster, "a purge", || get_descriptor(cluster).counters.purged >= counter).await;
}

#[test]
fn outdated_spares_are_not_merged_and_their_holders_are_after_the_closure() {
    run_outside_history(build_options(1000), async |cluster| {
        let [spares, holders, added] = declare_loss_with_outdated_spares(cluster).await;
        return_and_merge(cluster, &spares, added[0]).await;
        merge_and_close(cluster, added[0], 1).await;
        let writes = cluster.list_archived_writes(added[0]).await.unwrap();
        assert!(writes.iter().any(|write| write.status == ArchiveStatus::Unconfirmed));
        assert_eq!(restore_export(cluster, added[0], &writes).await, 0);
        assert_values(cluster, added[0], &LAST_VALUES.map(|(key, _)| (key, None))).await;

        return_and_merge(cluster, &holders, added[0]).await;
        assert_values(cluster, added[0], &LAST_VALUES).await;
    });
}

#[test]
fn accepted_archives_yield_to_each_group_of_holders_that_returns() {
    for is_closed_first in [false, true] {
        run_outside_history(build_options(1000), async |cluster| {
            let [spares, holders, added] = declare_loss_with_outdated_spares(cluster).await;
            if is_closed_first {
                merge_and_close(cluster, added[0], 1).await;
            }
            return_and_merge(cluster, &spares, added[0]).await;
            accept_archives(cluster, added[0]).await;
            merge_and_close(cluster, added[0], 1).await;
            assert_values(cluster, added[0], &LAST_VALUES.map(|(key, _)| (key, Some("before"))))
                .await;

            return_and_merge(cluster, &holders[..2], added[0]).await;
            let expected = LAST_VALUES.map(|(key, value)| (key, value.filter(|x| *x == "before")));
            assert_values(cluster, added[0], &expected).await;
            return_and_merge(cluster, &holders[2..], added[0]).await;
            assert_values(cluster, added[0], &LAST_VALUES).await;
        });
    }
}

#[test]
fn accepted_spares_revive_no_key_after_their_holders_have_been_merged() {
    run_outside_history(build_options(1000), async |cluster| {
        let [spares, holders, added] = declare_loss_with_outdated_spares(cluster).await;
        return_and_merge(cluster, &holders, added[0]).await;
        merge_and_close(cluster, added[0], 1).await;
        return_and_merge(cluster, &spares, added[0]).await;
        accept_archives(cluster, added[0]).await;
        assert_values(cluster, added[0], &LAST_VALUES).await;
    });
}

/// The operator's peer may not know the peers with backups, as after a start with a new disk.
#[test]
fn backups_that_a_declaration_has_missed_are_accepted_afterwards() {
    run_outside_history(disable_spares(build_options(1000)), async |cluster| {
        let (holders, others) = start_range(cluster, 28).await;
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        let backups =
            Vec::from_iter(holders.iter().map(|&x| (x, cluster.back_up_files(x).unwrap())));
        backups.into_iter().for_each(|(peer, files)| assert!(cluster.restore_files(peer, files)));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        declare_loss(cluster, others[0], 1, true).await;
        return_and_merge(cluster, &holders, others[0]).await;
        assert!(read_value(cluster, others[0], "before").await.is_err());
        accept_archives(cluster, others[0]).await;
        merge_and_close(cluster, others[0], 1).await;
        assert_values(cluster, others[0], &[("before", Some("before"))]).await;
    });
}

/// The spares learn of both declarations before they delete their rows.
#[test]
fn rows_of_outdated_spares_count_as_no_writes_of_the_next_generation() {
    run_outside_history(build_options(1000), async |cluster| {
        let [spares, _, added] = declare_loss_with_outdated_spares(cluster).await;
        let peer = cluster.add_peer(Default::default());
        let fault = block_placement(cluster, peer);
        wait_until_ready(cluster, peer).await;
        assert!(read_value(cluster, peer, "before").await.is_err());
        kill_peers(cluster, &added);
        cluster.get_network().remove_fault(fault);
        start_peers(cluster, &spares);
        cluster.sleep(STEP_TIMEOUT / 2).await;
        declare_loss(cluster, peer, 2, true).await;
        return_and_merge(cluster, &added, peer).await;
        merge_and_close(cluster, peer, 2).await;
        assert_values(cluster, peer, &LAST_VALUES.map(|(key, _)| (key, None))).await;
    });
}

/// The first merge has released the deletes, and no running peer knows that.
#[test]
fn accepted_spares_revive_no_key_that_an_absent_generation_has_merged() {
    run_outside_history(build_options(1000), async |cluster| {
        let [spares, holders, added] = declare_loss_with_outdated_spares(cluster).await;
        return_and_merge(cluster, &holders, added[0]).await;
        merge_and_close(cluster, added[0], 1).await;
        let peer = cluster.add_peer(Default::default());
        let fault = block_placement(cluster, peer);
        wait_until_ready(cluster, peer).await;
        assert_values(cluster, peer, &LAST_VALUES).await;
        let absent = [holders, added].concat();
        kill_peers(cluster, &absent);
        cluster.get_network().remove_fault(fault);
        start_peers(cluster, &spares);
        cluster.sleep(STEP_TIMEOUT / 2).await;
        declare_loss(cluster, peer, 2, true).await;
        cluster.sleep(STEP_TIMEOUT / 2).await;
        accept_archives(cluster, peer).await;
        merge_and_close(cluster, peer, 2).await;
        return_and_merge(cluster, &absent, peer).await;
        assert_values(cluster, peer, &LAST_VALUES).await;
        assert_values(cluster, peer, &[("deleted/old", None)]).await;
    });
}

#[test]
fn holders_that_return_after_an_accepted_restore_are_merged() {
    run_outside_history(build_options(1000), async |cluster| {
        let (holders, peer) = accept_outdated_spares(cluster).await;
        assert_values(cluster, peer, &[("overwritten", Some("before"))]).await;
        return_and_merge(cluster, &holders, peer).await;
        assert_values(cluster, peer, &LAST_VALUES).await;
    });
}

/// Accepts the outdated spares of a range. Returns its stopped holders, and a running peer.
async fn accept_outdated_spares(cluster: &Cluster) -> (Vec<usize>, usize) {
    let [spares, holders, added] = stop_range_with_outdated_spares(cluster).await;
    start_peers(cluster, &spares);
    cluster.sleep(20 * FAILURE_TIMEOUT).await;
    accept_restore(cluster, spares[0], 1).await;
    (holders, added[0])
}

fn assert_retraction_is_a_closed_loss(key: &str) {
    run_outside_history(build_options(1000), async |cluster| {
        let (holders, peer) = accept_outdated_spares(cluster).await;
        let known_losses = get_descriptor(cluster).closed_losses.clone();
        return_and_merge(cluster, &holders[..5], peer).await;
        assert_values(cluster, peer, &[(key, None)]).await;
        let is_new = |loss: &ClosedLoss| {
            loss.interval.contains_key(key.as_bytes())
                && known_losses.iter().all(|known| known.unix_time_s < loss.unix_time_s)
        };
        assert!(get_descriptor(cluster).closed_losses.iter().any(is_new));
    });
}

/// A mirror keeps a row only if a scan names a loss that it has not seen before.
#[test]
fn late_retraction_of_an_accepted_value_is_a_new_closed_loss() {
    assert_retraction_is_a_closed_loss("overwritten");
}

#[test]
fn unconfirmed_delete_of_an_accepted_value_is_a_new_closed_loss() {
    assert_retraction_is_a_closed_loss("deleted");
}

#[test]
fn unconfirmed_purged_delete_is_a_new_closed_loss() {
    assert_retraction_is_a_closed_loss("purged");
}

#[test]
fn second_acceptance_revives_no_key_whose_purged_delete_five_holders_have_shown() {
    run_outside_history(build_options(1000), async |cluster| {
        let (holders, spares) = start_range(cluster, 28).await;
        // The span of the released rows, from `before` to this key, contains the deleted keys.
        write_value(cluster, holders[0], "unchanged", Some("before")).await;
        wait_for_spare_count(cluster, 14).await;
        dorado_sim::check_spares(cluster, STEP_TIMEOUT).await.unwrap();
        kill_peers(cluster, &spares);
        let keys = ["deleted/new", "deleted/old"];
        delete_and_purge(cluster, holders[0], &keys).await;
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        kill_peers(cluster, &holders);
        start_peers(cluster, &spares);
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        accept_restore(cluster, spares[0], 1).await;
        assert_values(cluster, spares[0], &keys.map(|key| (key, Some("before")))).await;

        return_and_merge(cluster, &holders[..5], spares[0]).await;
        assert_values(cluster, spares[0], &keys.map(|key| (key, None))).await;
        accept_archives(cluster, spares[0]).await;
        assert_values(cluster, spares[0], &keys.map(|key| (key, None))).await;
    });
}

#[test]
fn backup_that_is_imported_after_a_late_retraction_yields_to_the_other_holders() {
    run_outside_history(build_options(1000), async |cluster| {
        let (holders, peer) = accept_outdated_spares(cluster).await;
        // A purge would hide the base of the tombstones.
        for index in 0..20 {
            write_value(cluster, peer, &format!("other/{index}"), Some("other")).await;
        }
        return_and_merge(cluster, &holders[..5], peer).await;
        for key in ["overwritten", "deleted"] {
            assert_values(cluster, peer, &[(key, None)]).await;
            import_backup(cluster, peer, key, "before").await;
        }
        return_and_merge(cluster, &holders[5..], peer).await;
        assert_values(cluster, peer, &LAST_VALUES).await;
    });
}

/// The retractions exceed the tombstones that a range archives.
#[test]
fn values_return_although_their_many_retractions_are_purged() {
    let options = ClusterOptions { durability_check_share: 0.0, ..ClusterOptions::default() };
    run_outside_history(options, async |cluster| {
        let (holders, spares) = start_range(cluster, 28).await;
        let keys = Vec::from_iter((0..8200).map(|index| format!("key/{index:04}")));
        let write_keys = async |value: &'static str| {
            let create_put =
                |key: &String| Write { key: key.as_str().into(), value: Some(value.into()) };
            let puts = Vec::from_iter(keys.iter().map(create_put));
            let write = async move |node: Node| {
                node.write_batch(puts, STEP_TIMEOUT).await.into_iter().try_for_each(|x| x.map(drop))
            };
            cluster.run_request(holders[0], "write", write).await.unwrap();
        };
        write_keys("before").await;
        wait_for_spare_count(cluster, 14).await;
        dorado_sim::check_spares(cluster, STEP_TIMEOUT).await.unwrap();
        kill_peers(cluster, &spares);
        write_keys("after").await;
        kill_peers(cluster, &holders);
        start_peers(cluster, &spares);
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        accept_restore(cluster, spares[0], 1).await;
        return_and_merge(cluster, &holders[..2], spares[0]).await;
        cluster.sleep(STEP_TIMEOUT / 2).await;
        let counter = get_descriptor(cluster).counters.purged;
        assert!(!get_descriptor(cluster).is_inherited(Version { counter, write_id: WriteId(0) }));
        assert_values(cluster, spares[0], &[(&keys[0], None)]).await;
        return_and_merge(cluster, &holders[2..], spares[0]).await;
        let expected = [&keys[0], &keys[8199]].map(|key| (key.as_str(), Some("after")));
        assert_values(cluster, spares[0], &expected).await;
    });
}

/// Only the `survivor_count` holders of an accepted restore have fragments of a value. The others return after the
/// closure, and after `script`, which gets a running peer.
fn assert_closed_value_returns(survivor_count: usize, script: impl AsyncFnOnce(&Cluster, usize)) {
    run_outside_history(build_options(1000), async |cluster| {
        let (holders, spares) = start_range(cluster, 28).await;
        wait_for_spare_count(cluster, 14).await;
        dorado_sim::check_spares(cluster, STEP_TIMEOUT).await.unwrap();
        kill_peers(cluster, &spares);
        write_value(cluster, holders[0], "before", Some("after")).await;
        cluster.sleep(FAILURE_TIMEOUT / 2).await;
        kill_peers(cluster, &holders[survivor_count..]);
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        start_peers(cluster, &spares);
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        accept_restore(cluster, holders[0], 1).await;
        assert!(read_value(cluster, holders[0], "before").await.is_err());
        merge_and_close(cluster, holders[0], 1).await;
        assert_values(cluster, holders[0], &[("before", None)]).await;
        script(cluster, holders[0]).await;

        return_and_merge(cluster, &holders[survivor_count..], holders[0]).await;
        assert_values(cluster, holders[0], &[("before", Some("after"))]).await;
    });
}

#[test]
fn value_that_a_closure_has_given_up_returns_with_its_tenth_fragment() {
    assert_closed_value_returns(5, async |_, _| {});
}

#[test]
fn value_that_a_closure_has_given_up_replaces_an_imported_backup() {
    assert_closed_value_returns(8, async |cluster, peer| {
        import_backup(cluster, peer, "before", "before").await;
    });
}

#[test]
fn value_that_a_closure_has_given_up_returns_after_a_purge_and_a_second_acceptance() {
    assert_closed_value_returns(8, async |cluster, peer| {
        delete_and_purge(cluster, peer, &["deleted/old", "deleted/new"]).await;
        wait_for_spare_count(cluster, 8).await;
        dorado_sim::check_spares(cluster, STEP_TIMEOUT).await.unwrap();
        let mut stopped = sort_holders_by_spare_count(cluster);
        stopped.retain(|holder| *holder != peer);
        let stopped = &stopped[stopped.len() - 6..];
        kill_peers(cluster, stopped);
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        accept_restore(cluster, peer, 2).await;
        merge_and_close(cluster, peer, 2).await;
        start_peers(cluster, stopped);
    });
}

/// The range keeps its quorum, so no generation starts, and the holders that return archive nothing.
#[test]
#[should_panic(expected = "the closed value stays deleted")]
fn value_that_a_closure_has_given_up_without_a_new_generation_returns_with_its_holders() {
    run_outside_history(disable_spares(build_options(1000)), async |cluster| {
        let (holders, others) = start_range(cluster, 28).await;
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        kill_peers(cluster, &holders[..5]);
        cluster.sleep(STEP_TIMEOUT / 2).await;
        close_loss(cluster, others[0], 0).await;
        return_and_merge(cluster, &holders[..5], others[0]).await;
        let value = read_value(cluster, others[0], "before").await.unwrap();
        assert!(value.is_some(), "the closed value stays deleted");
    });
}

#[test]
fn imported_backup_yields_to_archived_writes_but_a_put_does_not() {
    for is_closed_first in [false, true] {
        run_outside_history(build_options(1000), async |cluster| {
            let [_, holders, added] = declare_loss_with_outdated_spares(cluster).await;
            if is_closed_first {
                merge_and_close(cluster, added[0], 1).await;
            }
            for key in ["overwritten", "unknown"] {
                import_backup(cluster, added[0], key, "before").await;
            }
            write_value(cluster, added[0], "before", Some("put")).await;
            write_value(cluster, added[0], "deleted/new", None).await;
            import_backup(cluster, added[0], "deleted/new", "imported").await;
            return_and_merge(cluster, &holders, added[0]).await;
            merge_and_close(cluster, added[0], 1).await;
            let expected = [
                ("overwritten", Some("after")),
                ("unknown", Some("before")),
                ("before", Some("put")),
            ];
            assert_values(cluster, added[0], &expected).await;
            assert_values(cluster, added[0], &[("deleted/new", Some("imported"))]).await;
        });
    }
}

#[test]
fn delete_that_is_purged_before_the_holders_return_stays_in_effect() {
    run_outside_history(build_options(1000), async |cluster| {
        let [_, holders, added] = declare_loss_with_outdated_spares(cluster).await;
        merge_and_close(cluster, added[0], 1).await;
        delete_and_purge(cluster, added[0], &["before"]).await;
        return_and_merge(cluster, &holders, added[0]).await;
        let writes = cluster.list_archived_writes(added[0]).await.unwrap();
        assert_eq!(restore_export(cluster, added[0], &writes).await, 0);
        assert_values(cluster, added[0], &[("before", None), ("overwritten", Some("after"))]).await;
    });
}

#[test]
fn import_that_undoes_a_delete_during_its_purge_stays_in_effect() {
    run_outside_history(build_options(1000), async |cluster| {
        let [_, holders, added] = declare_loss_with_outdated_spares(cluster).await;
        merge_and_close(cluster, added[0], 1).await;
        let fault =
            block_requests(cluster, |_, request| matches!(request, RangeRequest::MarkSettled(_)));
        let counter = write_value(cluster, added[0], "before", None).await.counter;
        wait_until(cluster, "a purge starts", || get_descriptor(cluster).counters.floor >= counter)
            .await;
        import_backup(cluster, added[0], "before", "corrected").await;
        cluster.get_network().remove_fault(fault);
        return_and_merge(cluster, &holders, added[0]).await;
        assert_values(cluster, added[0], &[("before", Some("corrected"))]).await;
    });
}

/// `network init --force` starts a later generation that records no loss.
#[test]
fn delete_that_is_purged_after_a_forced_initialization_stays_in_effect() {
    run_outside_history(build_options(1000), async |cluster| {
        let (holders, _) = start_range(cluster, 14).await;
        kill_peers(cluster, &holders);
        let added = Vec::from_iter((0..14).map(|_| cluster.add_peer(Default::default())));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let propose = async move |node: Node| node.propose_first_descriptor(STEP_TIMEOUT).await;
        let proposal = cluster.run_request(added[0], "propose", propose).await.unwrap();
        let slots = packing::decode::<Descriptor>(&proposal).unwrap().slots;
        let new_holders = slots.map(|slot| (slot.contact, slot.incarnation));
        let first = Descriptor::start_generation(Rectangle::default(), 1, new_holders);
        let first = packing::encode(&Descriptor { has_open_loss: false, ..first });
        cluster.install_descriptor(added[0], first.into()).await.unwrap();
        wait_until_ready(cluster, added[0]).await;

        write_value(cluster, added[0], "before", Some("after")).await;
        delete_and_purge(cluster, added[0], &["before"]).await;
        return_and_merge(cluster, &holders, added[0]).await;
        assert_values(cluster, added[0], &[("before", None), ("deleted/old", Some("before"))])
            .await;
    });
}

#[test]
fn export_from_an_open_loss_is_restored_after_its_discard_and_undoes_no_delete() {
    run_outside_history(build_options(1000), async |cluster| {
        let [_, holders, added] = declare_loss_with_outdated_spares(cluster).await;
        start_peers(cluster, &holders);
        cluster.sleep(STEP_TIMEOUT / 2).await;
        let writes = cluster.list_archived_writes(added[0]).await.unwrap();
        close_loss(cluster, added[0], 1).await;
        let names =
            BTreeMap::from_iter(writes.iter().map(|x| (x.key.clone(), vec![x.entry.version])));
        let discard =
            async move |node: Node| node.discard_archived_writes(&names, STEP_TIMEOUT).await;
        cluster.run_request(added[0], "discard", discard).await.unwrap();
        assert_eq!(restore_export(cluster, added[0], &writes).await, 3);
        assert_values(cluster, added[0], &LAST_VALUES).await;

        delete_and_purge(cluster, added[0], &["before", "overwritten"]).await;
        assert_eq!(restore_export(cluster, added[0], &writes).await, 0);
        assert_values(cluster, added[0], &[("before", None), ("overwritten", None)]).await;
    });
}

#[test]
fn writes_are_not_merged_while_the_holders_of_a_later_generation_are_absent() {
    run_outside_history(disable_spares(build_options(1000)), async |cluster| {
        let (first, _) = start_range(cluster, 28).await;
        (0..14).for_each(|_| _ = cluster.add_peer(Default::default()));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let mut groups = vec![first];
        for generation in [1, 2] {
            kill_peers(cluster, groups.last().unwrap());
            cluster.sleep(20 * FAILURE_TIMEOUT).await;
            let peer = cluster.list_running_peers()[0];
            declare_loss(cluster, peer, generation, true).await;
            if generation == 1 {
                write_value(cluster, peer, "before", Some("after")).await;
                // Every peer learns the descriptor.
                for peer in cluster.list_running_peers() {
                    assert_values(cluster, peer, &[("before", Some("after"))]).await;
                }
                groups.push(cluster.list_holders(KEY.as_bytes()));
            }
        }
        let peer = cluster.list_running_peers()[0];
        return_and_merge(cluster, &groups[0], peer).await;
        merge_and_close(cluster, peer, 2).await;
        assert_values(cluster, peer, &[("before", None)]).await;
        return_and_merge(cluster, &groups[1], peer).await;
        assert_values(cluster, peer, &[("before", Some("after")), ("deleted/old", Some("before"))])
            .await;
    });
}

#[test]
fn partitions_that_have_split_at_different_keys_are_closed_one_by_one() {
    run_outside_history(build_options(1000), async |cluster| {
        start_range(cluster, 14).await;
        let holders = get_descriptor(cluster).slots.map(|slot| (slot.contact, slot.incarnation));
        let mut intervals = Vec::new();
        for (hashes, key) in HashInterval::ALL.list_parts(1).zip(["c", "m"]) {
            let lower = KeyInterval { start: Key::default(), end: Some(key.into()) };
            for interval in [lower, KeyInterval { start: key.into(), end: None }] {
                let rectangle = dorado_core::Rectangle { interval: interval.clone(), hashes };
                let declared = Descriptor::start_generation(rectangle, 1, holders);
                cluster
                    .install_descriptor(0, dorado_core::packing::encode(&declared).into())
                    .await
                    .unwrap();
                intervals.push(interval);
            }
        }
        for interval in intervals {
            cluster.close_loss(0, ClosedLoss { interval, unix_time_s: 1 }, 1).await.unwrap();
        }
        assert!(cluster.list_ranges().iter().all(|range| !range.has_open_loss));
    });
}
