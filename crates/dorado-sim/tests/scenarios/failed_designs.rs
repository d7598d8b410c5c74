//! The situations in which simpler designs of the range protocol lose data or freeze a range.

use RangeRequest::*;
use futures::future::join;

use crate::fixture::*;

#[test]
fn write_abandoned_on_nine_holders_does_not_hide_the_acknowledged_value() {
    run_on_range(17, async |cluster, holders, outsiders| {
        let acknowledged = put_value(cluster, outsiders[0], KEY).await;
        let unreached = holders[9..].to_vec();
        block_requests(cluster, move |message, request| {
            matches!(request, StoreFragments(_)) && unreached.contains(&message.target)
        });
        let write =
            cluster.write_with_timeout(outsiders[0], build_put(cluster, KEY), FAILURE_TIMEOUT);
        assert!(write.await.is_err());
        cluster.crash_peer(outsiders[0], CrashKind::PowerLoss);
        let has_pending = |&peer: &usize| {
            cluster.read_durable_row(peer, KEY.as_bytes()).fragments.iter().any(|f| f.counter == 0)
        };
        assert_eq!(holders.iter().copied().filter(has_pending).count(), 9);

        cluster.crash_peer(holders[0], CrashKind::PowerLoss);
        restart_peers(cluster, &holders[1..3]);
        wait_until_replaced(cluster, holders[0]).await;
        assert_eq!(get_version(cluster, holders[3]).await, Ok(Some(acknowledged)));
        wait_until(cluster, "no fragment is pending", || !holders[1..].iter().any(has_pending))
            .await;
    });
}

#[test]
fn retried_write_keeps_its_version() {
    run_on_range(16, async |cluster, holders, outsiders| {
        let writer = outsiders[0];
        let commit_epochs = record_requests(cluster, move |message, request| match request {
            Request::Range(range, CommitEntries(_)) if message.source == writer => {
                Some(range.epoch)
            }
            _ => None,
        });
        let store_epochs = record_requests(cluster, move |message, request| match request {
            Request::Range(range, StoreFragments(_)) if message.source == writer => {
                Some(range.epoch)
            }
            _ => None,
        });
        let sent_commits = commit_epochs.clone();
        let lost_replies = cluster.get_network().add_filter(move |message| {
            let is_lost = message.target == writer && !sent_commits.lock().is_empty();
            if is_lost { Verdict::Drop } else { Verdict::Deliver }
        });
        let overwrite = async {
            let is_committed = || read_durable_version(cluster, holders[0]).is_some();
            wait_until(cluster, "the first value is committed", is_committed).await;
            let first = get_version(cluster, outsiders[1]).await.unwrap().unwrap();
            let second = put_value(cluster, outsiders[1], KEY).await;
            restart_peers(cluster, &holders[13..]);
            wait_until_stable(cluster).await;
            cluster.get_network().remove_fault(lost_replies);
            (first, second)
        };
        let write = cluster.write_with_timeout(writer, build_put(cluster, KEY), STEP_TIMEOUT);
        let (receipt, (first, second)) = join(write, overwrite).await;
        let commit_epoch = commit_epochs.lock()[0];
        assert!(
            store_epochs.lock().last() > Some(&commit_epoch),
            "expected a retry at a later epoch"
        );
        assert_eq!(receipt.unwrap().version, first);
        assert_eq!(get_version(cluster, writer).await, Ok(Some(second)));
    });
}

#[test]
fn range_recovers_when_six_holders_restart_again_before_sync() {
    run_on_range(14, async |cluster, holders, _| {
        put_value(cluster, holders[0], KEY).await;
        block_sync(cluster);
        restart_peers(cluster, holders);
        let is_reentered = || get_descriptor(cluster).slots.iter().all(|s| !s.is_recorded_synced());
        wait_until(cluster, "all 14 new incarnations are named", is_reentered).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        assert!(is_reentered());
        restart_peers(cluster, &holders[..6]);
    });
}

#[test]
fn at_most_three_of_five_unreachable_holders_are_replaced_before_sync() {
    run_on_range(22, async |cluster, holders, _| {
        put_value(cluster, holders[0], KEY).await;
        block_sync(cluster);
        isolate_peers(cluster, &holders[9..]);
        let count_joining = || count_joining_slots(&get_descriptor(cluster));
        wait_until(cluster, "3 holders are replaced", || count_joining() == 3).await;
        let epoch = get_descriptor(cluster).epoch;
        restart_peers(cluster, &holders[8..9]);
        let has_new_epoch = || get_descriptor(cluster).slots[8].entry_epoch > epoch;
        wait_until(cluster, "the 9 decide another epoch", has_new_epoch).await;
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        assert_eq!(count_joining(), 3);
        cluster.crash_peer(holders[7], CrashKind::PowerLoss);
    });
}

#[test]
fn live_holders_move_one_at_a_time() {
    run_script(build_options(12), async |cluster| {
        cluster.start_network(14).await.unwrap();
        put_values(cluster, 0, 40, 100).await;
        wait_until_stable(cluster).await;
        block_sync(cluster);
        for _ in 0..10 {
            cluster.add_peer(Default::default());
        }
        let find_moving = || cluster.list_ranges().into_iter().find(|d| count_joining_slots(d) > 0);
        wait_until(cluster, "a live holder is moved", || find_moving().is_some()).await;
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        assert!(cluster.list_descriptors().iter().all(|d| count_joining_slots(d) <= 1));
        let holders = cluster.list_holders(&find_moving().unwrap().interval.start);
        for peer in holders.into_iter().filter(|&peer| peer < 14).take(3) {
            cluster.crash_peer(peer, CrashKind::PowerLoss);
        }
    });
}

/// Has `holders[0]` replaced by `spare`, overwrites `KEY`, and lets the former holder return to its
/// slot as the same process. Returns the new version, and the fault that keeps it from Sync.
async fn return_former_holder(
    cluster: &Cluster,
    holders: &[usize],
    spare: usize,
) -> (Version, FaultId) {
    let old_version = put_value(cluster, holders[0], KEY).await;
    let old_slot = get_descriptor(cluster).slots[0];
    // Without a handoff the former holder keeps its entries and its synced mark.
    block_requests(cluster, |_, request| matches!(request, OfferFragments(_)));
    let partition = isolate_peers(cluster, &holders[..1]);
    wait_until_replaced(cluster, holders[0]).await;
    wait_until_stable(cluster).await;
    let new_version = put_value(cluster, spare, KEY).await;
    let (sync_fault, placement_fault) = (block_sync(cluster), block_placement(cluster, holders[0]));
    cluster.get_network().remove_fault(partition);
    cluster.sleep(4 * FAILURE_TIMEOUT).await;
    assert_eq!(read_durable_version(cluster, holders[0]), Some(old_version));
    cluster.crash_peer(spare, CrashKind::PowerLoss);
    cluster.sleep(2 * FAILURE_TIMEOUT).await;
    cluster.get_network().remove_fault(placement_fault);
    wait_until_replaced(cluster, spare).await;
    let slot = get_descriptor(cluster).slots[0];
    assert_eq!((slot.contact, slot.incarnation), (old_slot.contact, old_slot.incarnation));
    (new_version, sync_fault)
}

#[test]
fn former_holder_returns_without_its_synced_epoch() {
    run_on_range_without_spares(15, async |cluster, holders, outsiders| {
        return_former_holder(cluster, holders, outsiders[0]).await;
        assert_eq!(get_descriptor(cluster).slots[0].synced_epoch, None);
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        assert_eq!(get_descriptor(cluster).slots[0].synced_epoch, None);
    });
}

#[test]
fn former_holder_answers_no_read_before_sync() {
    run_on_range_without_spares(15, async |cluster, holders, outsiders| {
        let (version, sync_fault) = return_former_holder(cluster, holders, outsiders[0]).await;
        let hidden = holders[10..].to_vec();
        block_requests(cluster, move |message, request| {
            matches!(request, ReadPage(_)) && hidden.contains(&message.target)
        });
        let error = get_version(cluster, holders[1]).await.unwrap_err();
        assert!(error.to_string().contains("not synced"), "{error}");
        cluster.get_network().remove_fault(sync_fault);
        wait_until_stable(cluster).await;
        assert_eq!(get_version(cluster, holders[1]).await, Ok(Some(version)));
    });
}

#[test]
fn holder_that_drops_a_version_has_the_later_entry() {
    run_on_range(15, async |cluster, holders, outsiders| {
        let old_version = put_value(cluster, outsiders[0], KEY).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        let uncommitted = holders[9..].to_vec();
        block_requests(cluster, move |message, request| match request {
            CommitEntries(_) => uncommitted.contains(&message.target),
            _ => matches!(request, InspectEntries(_)),
        });
        let version = put_value(cluster, outsiders[0], KEY).await;
        for &peer in &holders[9..] {
            let has_dropped = || {
                let fragments = cluster.read_durable_row(peer, KEY.as_bytes()).fragments;
                fragments.iter().all(|fragment| fragment.write_id != old_version.write_id)
            };
            wait_until(cluster, "the old version is dropped", has_dropped).await;
            assert_eq!(read_durable_version(cluster, peer), Some(version));
        }
        isolate_peers(cluster, &holders[..4]);
        assert_eq!(get_version(cluster, outsiders[0]).await, Ok(Some(version)));
    });
}

#[test]
fn pending_fragment_that_was_stored_again_survives_its_removal() {
    /// Longer than the writer's retry delay, and shorter than the silence timeout.
    const ANSWER_DELAY: Duration = FAILURE_TIMEOUT;
    run_on_range(15, async |cluster, holders, outsiders| {
        let (writer, remover, epoch) = (outsiders[0], holders[13], get_descriptor(cluster).epoch);
        let inspections = record_requests(cluster, move |message, request| match request {
            Request::Range(range, InspectEntries(_)) if message.source == remover => {
                (range.epoch > epoch).then_some(message.time)
            }
            _ => None,
        });
        let inspection_times = inspections.clone();
        // The writer goes on only once all 14 have answered "no entry" at a later epoch.
        cluster.get_network().add_filter(move |message| {
            let age = inspection_times.lock().first().map(|time| message.time - *time);
            let is_answered = age.is_some_and(|age| age > Duration::from_millis(100));
            match message.decode_request() {
                None if message.target == remover && age.is_some() && !is_answered => {
                    Verdict::Delay(ANSWER_DELAY)
                }
                Some(Request::Range(_, CommitEntries(_))) if message.target == remover => {
                    Verdict::Reset
                }
                Some(Request::Range(range, request))
                    if message.source == writer && !is_answered =>
                {
                    let is_first_store =
                        range.epoch == epoch && matches!(request, StoreFragments(_));
                    if is_first_store { Verdict::Deliver } else { Verdict::Reset }
                }
                _ => Verdict::Deliver,
            }
        });
        let write = cluster.write_with_timeout(writer, build_put(cluster, KEY), STEP_TIMEOUT);
        let version = write.await.unwrap().version;
        let removal_time = inspections.lock()[0] + ANSWER_DELAY;
        assert!(cluster.get_time() < removal_time, "expected the acknowledgement first");
        cluster.sleep(removal_time - cluster.get_time() + FAILURE_TIMEOUT / 3).await;
        let row = cluster.read_durable_row(remover, KEY.as_bytes());
        assert_eq!(row.entry, None);
        assert_eq!(Vec::from_iter(row.fragments.iter().map(|f| f.write_id)), [version.write_id]);
    });
}

#[test]
fn proposer_with_an_old_disk_does_not_reuse_a_ballot() {
    run_on_range(14, async |cluster, holders, _| {
        put_value(cluster, holders[0], KEY).await;
        let (proposer, acceptors) = (holders[0], holders[1..5].to_vec());
        let ballots = record_requests(cluster, move |message, request| match request {
            Request::Range(range, Prepare(prepare)) if message.source == proposer => {
                Some((range, prepare.ballot))
            }
            _ => None,
        });
        let accepts = record_requests(cluster, |_, request| {
            matches!(request, Request::Range(_, Accept(_))).then_some(())
        });
        block_requests(cluster, move |message, request| match request {
            Survey(_) | Prepare(_) => message.source != proposer,
            Accept(_) => !acceptors.contains(&message.target),
            _ => false,
        });
        let snapshot = cluster.snapshot_disk(proposer);
        restart_peers(cluster, &holders[13..]);
        wait_until(cluster, "a minority accepts a proposal", || !accepts.lock().is_empty()).await;
        cluster.sleep(FAILURE_TIMEOUT / 10).await;
        cluster.replace_disk(proposer, snapshot);
        let earlier_ballots = std::mem::take(&mut *ballots.lock());
        cluster.start_peer(proposer);
        wait_until(cluster, "the old disk proposes", || !ballots.lock().is_empty()).await;
        let ((earlier_range, earlier), (range, ballot)) = (&earlier_ballots[0], &ballots.lock()[0]);
        assert_eq!((range, ballot.counter), (earlier_range, earlier.counter));
        assert_ne!(ballot, earlier);
    });
}
