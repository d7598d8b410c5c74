//! Holders that fail while others run Sync. Every value within its loss budget becomes readable again.

use dorado_core::{quorum::MAX_JOINING_SLOTS, region::Role};
use dorado_sim::{LinkOptions, check_idle_traffic};

use crate::{
    fixture::*,
    repair_progress::{SMALL_FILL, build_limited_options},
    stranded_entries::assert_restorable,
};

const PEER_COUNT: usize = 21;

/// Puts values, deletes one, and waits until every holder has the last entry and its fragment.
async fn fill_range(cluster: &Cluster, holders: &[usize]) -> Vec<Key> {
    let mut keys = put_values(cluster, holders[0], 20, 100).await;
    cluster.write(holders[0], Write { key: keys.remove(0), value: None }).await.unwrap();
    let has_last_value = |&peer: &usize| {
        let row = cluster.read_durable_row(peer, keys.last().unwrap());
        row.entry.is_some() && !row.fragments.is_empty()
    };
    wait_until(cluster, "14 holders have the values", || holders.iter().all(has_last_value)).await;
    keys
}

/// Kills `peers`, and waits until their slots have other holders.
async fn replace_holders(cluster: &Cluster, peers: &[usize]) {
    peers.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
    for &peer in peers {
        wait_until_replaced(cluster, peer).await;
    }
}

/// Starts every peer that is down, and waits for a complete scan with `expected_keys`.
async fn assert_recovers(cluster: &Cluster, expected_keys: &[Key]) {
    cluster.get_network().remove_all_faults();
    (0..cluster.get_peer_count()).for_each(|peer| cluster.start_peer(peer));
    dorado_sim::check_recovery(cluster, STEP_TIMEOUT).await.unwrap();
    let mut keys = scan_all(cluster, 0).await;
    keys.retain(|key| key.starts_with(KEY.as_bytes()));
    assert_eq!(keys, expected_keys);
}

fn cut_power(cluster: &Cluster) {
    (0..cluster.get_peer_count()).for_each(|peer| cluster.crash_peer(peer, CrashKind::PowerLoss));
}

fn lose_holders_during_sync(has_power_loss: bool) {
    for (replaced_count, lost_count) in [(3, 3), (3, 4), (2, 4)] {
        run_on_range(PEER_COUNT, async |cluster, holders, _| {
            let keys = fill_range(cluster, holders).await;
            let holders = cluster.create_process().as_runtime().sample_items(holders.to_vec(), 14);
            block_sync(cluster);
            replace_holders(cluster, &holders[..replaced_count]).await;
            let lost = &holders[14 - lost_count..];
            if has_power_loss {
                cut_power(cluster);
                let peers = (0..PEER_COUNT).filter(|peer| !lost.contains(peer));
                peers.for_each(|peer| cluster.start_peer(peer));
                crate::witnesses::answer_only_as_witnesses(cluster, lost).await;
            }
            lost.iter().for_each(|&peer| cluster.replace_identity(peer));
            assert_recovers(cluster, &keys).await;
        });
    }
}

#[test]
fn new_holders_sync_from_their_predecessors() {
    lose_holders_during_sync(false);
}

#[test]
fn new_holders_that_restart_before_their_sync_enter_again() {
    lose_holders_during_sync(true);
}

#[test]
fn sync_skips_predecessors_that_never_synced() {
    run_on_range(PEER_COUNT, async |cluster, holders, _| {
        let keys = fill_range(cluster, holders).await;
        block_sync(cluster);
        for _ in 0..2 {
            replace_holders(cluster, &cluster.list_holders(KEY.as_bytes())[1..=MAX_JOINING_SLOTS])
                .await;
        }
        holders[10..].iter().for_each(|&peer| cluster.replace_identity(peer));
        assert_recovers(cluster, &keys).await;
    });
}

#[test]
fn predecessor_that_joins_another_slot_is_still_a_source() {
    run_on_range(15, async |cluster, holders, _| {
        let keys = fill_range(cluster, holders).await;
        block_sync(cluster);
        let holders = cluster.list_holders(KEY.as_bytes());
        for &peer in &holders[1..=MAX_JOINING_SLOTS] {
            replace_holders(cluster, &[peer]).await;
            cluster.start_peer(peer);
        }
        holders[10..].iter().for_each(|&peer| cluster.replace_identity(peer));
        assert_recovers(cluster, &keys).await;
    });
}

/// A predecessor without fragments has no handoff to wait for.
#[test]
fn predecessor_keeps_an_empty_range_until_its_successor_is_synced() {
    run_on_range(PEER_COUNT, async |cluster, holders, _| {
        block_sync(cluster);
        cluster.get_node(holders[1]).unwrap().set_leaving(true);
        wait_until_replaced(cluster, holders[1]).await;
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        holders[9..].iter().for_each(|&peer| cluster.replace_identity(peer));
        cluster.get_node(holders[1]).unwrap().set_leaving(false);
        assert_recovers(cluster, &[]).await;
    });
}

#[test]
fn moved_holders_keep_their_entries_if_sync_loses_its_sources() {
    run_on_range(14, async |cluster, holders, _| {
        let keys = fill_range(cluster, holders).await;
        let (moved, lost, operator) = (&holders[..8], holders[12], holders[13]);
        let interrupted = Arc::new(Mutex::new(Vec::new()));
        let shared_interrupted = interrupted.clone();
        block_requests(cluster, move |message, request| {
            let is_later_page = matches!(request, RangeRequest::ReadPage(read)
                if read.minimum_role == Role::StandIn && !read.query.interval.start.is_empty());
            shared_interrupted.lock().extend(is_later_page.then_some(message.source));
            is_later_page
        });
        for &peer in moved {
            assert!(cluster.restore_files(peer, cluster.back_up_files(peer).unwrap()));
            cluster.start_peer(peer);
        }
        let is_interrupted = || moved.iter().all(|peer| interrupted.lock().contains(peer));
        wait_until(cluster, "each moved holder has copied one page", is_interrupted).await;
        cluster.replace_identity(lost);
        cluster.sleep(FAILURE_TIMEOUT).await;
        cluster.get_network().remove_all_faults();
        cluster.sleep(4 * FAILURE_TIMEOUT).await;

        let proposal = crate::loss_evidence::propose_acceptances(cluster, operator, 1);
        let acceptance = proposal.await.unwrap().declarations.pop();
        let acceptance = acceptance.expect("the range is restorable");
        cluster.install_descriptor(operator, acceptance.descriptor).await.unwrap();
        assert_recovers(cluster, &keys).await;
    });
}

#[test]
fn holders_whose_backups_predate_their_slots_catch_up() {
    run_on_range(20, async |cluster, holders, outsiders| {
        let backups: Vec<_> =
            outsiders.iter().map(|&peer| cluster.back_up_files(peer).unwrap()).collect();
        for peers in holders[8..].chunks(MAX_JOINING_SLOTS) {
            replace_holders(cluster, peers).await;
            wait_until_stable(cluster).await;
        }
        for (&peer, backup) in outsiders.iter().zip(backups) {
            assert!(cluster.restore_files(peer, backup));
        }
        assert_recovers(cluster, &[]).await;
    });
}

#[test]
fn moved_holders_catch_up_on_full_stores() {
    run_script(build_limited_options(200_000), async |cluster| {
        cluster.start_network(14).await.unwrap();
        SMALL_FILL.write_until_refused(cluster).await.unwrap();
        wait_until_stable(cluster).await;
        for peer in 9..14 {
            assert!(cluster.restore_files(peer, cluster.back_up_files(peer).unwrap()));
            cluster.start_peer(peer);
        }
        let is_flagged = |peer| cluster.get_node(peer).unwrap().get_status().rollback.is_some();
        assert!((9..14).all(is_flagged));
        wait_until(cluster, "the moved holders catch up", || !(9..14).any(is_flagged)).await;
        // The first 14 new peers add only the space for spares.
        (0..28).for_each(|_| _ = cluster.add_peer(LinkOptions::default()));
    });
}

/// Loses 3 holders, and 3 new ones before their Sync. The predecessors return, so 11 disks have the
/// returned keys. Peer 0 is one of the others.
async fn lose_new_holders(cluster: &Cluster, holders: &[usize]) -> Vec<Key> {
    let keys = fill_range(cluster, holders).await;
    block_sync(cluster);
    block_placement(cluster, 0);
    let others: Vec<_> = holders.iter().copied().filter(|&peer| peer != 0).collect();
    replace_holders(cluster, &others[..3]).await;
    let mut lost = cluster.list_holders(KEY.as_bytes());
    lost.retain(|peer| !holders.contains(peer));
    lost.iter().chain(&others[3..6]).for_each(|&peer| cluster.replace_identity(peer));
    cluster.get_network().remove_all_faults();
    others[..3].iter().for_each(|&peer| cluster.start_peer(peer));
    cluster.sleep(20 * FAILURE_TIMEOUT).await;
    keys
}

#[test]
fn predecessors_of_lost_new_holders_are_accepted_as_survivors() {
    run_on_range(PEER_COUNT, async |cluster, holders, _| {
        assert_restorable(cluster, lose_new_holders(cluster, holders).await).await;
    });
}

/// Only 8 slots can vote, because a predecessor has no vote.
#[test]
#[should_panic(expected = "the range waits for an operator")]
fn range_recovers_by_itself_after_the_loss_of_its_new_holders() {
    run_on_range(PEER_COUNT, async |cluster, holders, _| {
        let key = lose_new_holders(cluster, holders).await.remove(0);
        cluster.get(0, key).await.expect("the range waits for an operator");
    });
}

/// The leader has a quorum, and sees different entries, but no pass of anti-entropy can succeed.
#[test]
fn anti_entropy_falls_idle_while_eight_holders_are_synced() {
    run_on_range(14, async |cluster, holders, _| {
        let lagging_holder = holders[13];
        block_requests(cluster, move |message, request| {
            message.target == lagging_holder
                && matches!(
                    request,
                    RangeRequest::StoreFragments(_) | RangeRequest::CommitEntries(_)
                )
        });
        put_value(cluster, holders[0], KEY).await;
        block_sync(cluster);
        for &peer in &holders[1..=6] {
            cluster.crash_peer(peer, CrashKind::Kill);
            cluster.start_peer(peer);
        }
        assert_eq!(check_idle_traffic(cluster, 60 * FAILURE_TIMEOUT).await, Ok(()));
    });
}
