//! The operator's commands in ranges whose spares have data that the holders lack.

use dorado_core::{Contact, archive::ArchiveStatus, retention::RetentionPolicy};
use dorado_net::Subject;
use dorado_sim::check_spares;

use crate::{fixture::*, loss_evidence::propose_acceptances};

const PEER_COUNT: usize = 32;

/// The peers of the only range, by slot.
struct Members {
    holders: Vec<usize>,
    spares: Vec<usize>,
    /// A peer that is neither, and runs the operator's requests.
    operator: usize,
}

fn find_peer(cluster: &Cluster, contact: Contact) -> usize {
    (0..cluster.get_peer_count()).find(|peer| cluster.get_contact(*peer) == contact).unwrap()
}

async fn wait_for_spares(cluster: &Cluster) {
    let has_spares = || (0..14).all(|index| get_descriptor(cluster).has_spare(index));
    wait_until(cluster, "every slot has a spare", has_spares).await;
    wait_until_stable(cluster).await;
    check_spares(cluster, STEP_TIMEOUT).await.unwrap();
}

/// Runs `script` on one range in which every slot has one complete spare. It receives the keys.
fn run_with_spares(script: impl AsyncFnOnce(&Cluster, Members, Vec<Key>)) {
    let options = ClusterOptions { durability_check_share: 0.0, ..build_options(1000) };
    let report = run_scenario(options, async |cluster| {
        cluster.start_network(PEER_COUNT).await?;
        let keys = put_values(cluster, 0, 12, 1000).await;
        wait_for_spares(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        let mut spares = get_descriptor(cluster).spares.clone();
        spares.sort_by_key(|spare| spare.slot_index);
        let spares: Vec<_> = spares.iter().map(|spare| find_peer(cluster, spare.contact)).collect();
        assert_eq!(spares.len(), 14);
        let is_outsider = |peer: &usize| !holders.contains(peer) && !spares.contains(peer);
        let operator = (0..PEER_COUNT).find(is_outsider).unwrap();
        script(cluster, Members { holders, spares, operator }, keys).await;
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

fn kill_peers(cluster: &Cluster, peers: &[usize]) {
    peers.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
}

async fn is_restorable(cluster: &Cluster, peer: usize, minimum_generation: u32) -> bool {
    let single = cluster.propose_loss_declaration(peer, KEY.into(), minimum_generation).await;
    let page = cluster.propose_loss_declarations(peer, Key::default(), minimum_generation).await;
    let listed: Vec<_> = page.unwrap().declarations.iter().map(|d| d.is_restorable).collect();
    assert_eq!(listed, [single.unwrap().is_restorable]);
    listed[0]
}

async fn propose_acceptance(cluster: &Cluster, peer: usize) -> Vec<u8> {
    assert!(is_restorable(cluster, peer, 1).await, "declare-lost discards the data of the spares");
    let proposal = crate::loss_evidence::propose_acceptances(cluster, peer, 1);
    proposal.await.unwrap().declarations.remove(0).descriptor
}

/// Checks that `declare-lost` leaves the range out, and that `accept-restore` recovers `keys`.
async fn assert_recovered(cluster: &Cluster, peer: usize, keys: &[Key]) {
    // Restarted peers wait this long for their stopped witnesses.
    cluster.sleep(12 * FAILURE_TIMEOUT).await;
    let acceptance = propose_acceptance(cluster, peer).await;
    cluster.install_descriptor(peer, acceptance).await.unwrap();
    wait_until_settled(cluster).await;
    assert_eq!(scan_all(cluster, peer).await, keys);
}

/// Waits until the range has settled, and every copy equals its slot or has been deleted.
async fn wait_until_settled(cluster: &Cluster) {
    wait_until_stable(cluster).await;
    check_spares(cluster, STEP_TIMEOUT).await.unwrap();
}

async fn declare_loss(cluster: &Cluster, peer: usize) {
    let declaration = cluster.propose_loss_declaration(peer, KEY.into(), 1).await.unwrap();
    assert!(!declaration.is_restorable);
    cluster.install_descriptor(peer, declaration.descriptor).await.unwrap();
}

#[test]
fn range_continues_from_its_spares_after_all_holders_lose_their_disks() {
    run_with_spares(async |cluster, Members { holders, operator, .. }, keys| {
        holders.iter().for_each(|&peer| cluster.replace_disk(peer, Default::default()));
        holders.iter().for_each(|&peer| cluster.start_peer(peer));
        assert_recovered(cluster, operator, &keys).await;
    });
}

#[test]
fn range_continues_from_eight_holders_and_the_restarted_spares_of_two_more() {
    run_with_spares(async |cluster, Members { holders, spares, operator }, keys| {
        kill_peers(cluster, &[&holders[..6], &spares[..4]].concat());
        restart_peers(cluster, &spares[4..]);
        assert_recovered(cluster, operator, &keys).await;
    });
}

/// Every slot has a complete spare, but a spare has no vote.
#[test]
#[should_panic(expected = "the range waits for an operator")]
fn range_with_spares_recovers_by_itself_from_the_loss_of_six_holders() {
    run_with_spares(async |cluster, Members { holders, operator, .. }, keys| {
        kill_peers(cluster, &holders[..6]);
        cluster.sleep(STEP_TIMEOUT).await;
        cluster.get(operator, keys[0].clone()).await.expect("the range waits for an operator");
    });
}

#[test]
fn spares_that_restart_before_the_acceptance_arrives_still_restore_the_range() {
    run_with_spares(async |cluster, Members { holders, spares, operator }, keys| {
        kill_peers(cluster, &holders);
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        let acceptance = propose_acceptance(cluster, operator).await;
        restart_peers(cluster, &spares);
        cluster.install_descriptor(operator, acceptance).await.unwrap();
        wait_until_settled(cluster).await;
        assert_eq!(scan_all(cluster, operator).await, keys);
    });
}

#[test]
fn range_is_declared_lost_if_its_holders_and_spares_have_only_nine_slots() {
    run_with_spares(async |cluster, Members { holders, spares, operator }, _| {
        kill_peers(cluster, &[&holders[..6], &spares[..5]].concat());
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        assert!(!is_restorable(cluster, operator, 1).await);
    });
}

#[test]
fn range_with_too_few_surviving_spares_is_declared_lost_under_a_policy() {
    run_with_spares(async |cluster, Members { holders, spares, operator }, _| {
        let policy = RetentionPolicy { serial: 1, ..Default::default() };
        cluster.install_policy(operator, policy).await.unwrap();
        kill_peers(cluster, &[&holders[..6], &spares[..5]].concat());
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        assert!(!is_restorable(cluster, operator, 1).await);
    });
}

#[test]
fn overwrite_that_returns_after_an_acceptance_is_late() {
    run_with_spares(async |cluster, Members { holders, spares, operator }, keys| {
        let others = Vec::from_iter((0..PEER_COUNT).filter(|peer| !holders.contains(peer)));
        let partition = cluster.get_network().add_partition(&holders, &others);
        let key = keys[0].to_string();
        let version = put_value(cluster, holders[0], &key).await;
        kill_peers(cluster, &holders);
        cluster.get_network().remove_fault(partition);
        cluster.sleep(12 * FAILURE_TIMEOUT).await;
        let acceptance = propose_acceptance(cluster, spares[0]).await;
        cluster.install_descriptor(spares[0], acceptance).await.unwrap();
        wait_until_stable(cluster).await;
        holders.iter().for_each(|&peer| cluster.start_peer(peer));
        cluster.sleep(STEP_TIMEOUT / 2).await;
        let writes = cluster.list_archived_writes(operator).await.unwrap();
        let overwrite = writes.iter().find(|write| write.entry.version == version).unwrap();
        assert_eq!(overwrite.status, ArchiveStatus::Late);
    });
}

#[test]
fn range_is_not_declared_lost_while_its_spares_are_silent() {
    run_with_spares(async |cluster, Members { holders, spares, operator }, keys| {
        let partition = isolate_peers(cluster, &spares[..2]);
        kill_peers(cluster, &[&holders[..6], &spares[2..6]].concat());
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let timeout = cluster.get_options().request_timeout;
        let proposal = cluster.run_request(operator, "propose_loss", async move |node| {
            node.propose_loss_declaration(KEY.into(), 1, timeout).await
        });
        let error = format!("{:?}", proposal.await.map(drop).unwrap_err());
        assert!(error.contains(&cluster.get_contact(spares[0]).id.to_string()), "{error}");
        cluster.get_network().remove_fault(partition);
        assert_recovered(cluster, operator, &keys).await;
    });
}

#[test]
fn acceptance_of_old_backups_keeps_the_later_writes_that_spares_have() {
    run_with_spares(async |cluster, Members { holders, operator, .. }, mut keys| {
        let backups: Vec<_> = holders.iter().map(|&peer| cluster.back_up_files(peer)).collect();
        put_value(cluster, operator, "later").await;
        keys.push("later".into());
        wait_for_spares(cluster).await;
        for (&peer, backup) in holders.iter().zip(backups) {
            assert!(cluster.restore_files(peer, backup.unwrap()));
        }
        holders.iter().for_each(|&peer| cluster.start_peer(peer));
        assert_recovered(cluster, operator, &keys).await;
    });
}

/// Restores `restored_count` holders from backups that lack the key `later`. With `has_former_holder`,
/// one more returns with its own disk from before that write. All other slots lose holder and spares.
fn assert_later_write_is_kept(restored_count: usize, has_former_holder: bool) {
    run_with_spares(async |cluster, Members { holders, operator, .. }, mut keys| {
        let restored = &holders[..restored_count];
        let backups: Vec<_> = restored.iter().map(|&peer| cluster.back_up_files(peer)).collect();
        kill_peers(cluster, &holders[13..]);
        wait_until_replaced(cluster, holders[13]).await;
        wait_for_spares(cluster).await;
        put_value(cluster, operator, "later").await;
        keys.push("later".into());
        wait_for_spares(cluster).await;
        let descriptor = get_descriptor(cluster);
        let lost_spares = (restored_count..14).flat_map(|index| descriptor.list_spares(index));
        let mut lost: Vec<_> = lost_spares.map(|spare| find_peer(cluster, spare.contact)).collect();
        lost.extend(&cluster.list_holders(KEY.as_bytes())[restored_count..]);
        // Only the slots of the restored holders keep the later fragments.
        for &peer in &lost {
            cluster.replace_disk(peer, Default::default());
        }
        for (&peer, backup) in restored.iter().zip(backups) {
            assert!(cluster.restore_files(peer, backup.unwrap()));
        }
        lost.iter().chain(restored).for_each(|&peer| cluster.start_peer(peer));
        if has_former_holder {
            cluster.start_peer(holders[13]);
        }
        assert_recovered(cluster, operator, &keys).await;
    });
}

#[test]
fn former_holder_with_its_own_disk_does_not_exclude_the_later_writes_of_spares() {
    assert_later_write_is_kept(13, true);
}

#[test]
fn spares_take_the_free_slots_beside_ten_backups_and_keep_their_later_writes() {
    assert_later_write_is_kept(10, false);
}

/// Stops `stale_peers`, deletes the first 6 of `keys`, and waits until a tombstone is purged.
async fn purge_first_keys(cluster: &Cluster, stale_peers: &[usize], peer: usize, keys: &[Key]) {
    kill_peers(cluster, stale_peers);
    cluster.sleep(30 * FAILURE_TIMEOUT).await;
    for key in &keys[..6] {
        delete_key(cluster, peer, &key.to_string()).await;
    }
    let has_row = |peer: &usize| cluster.read_durable_row(*peer, &keys[0]) != Default::default();
    let is_purged = || !cluster.list_running_peers().iter().any(has_row);
    wait_until(cluster, "the tombstone is purged", is_purged).await;
    wait_until_stable(cluster).await;
}

#[test]
fn acceptance_of_holders_without_witnesses_undoes_no_delete() {
    for returning_count in [14, 12, 8] {
        run_with_spares(async |cluster, Members { holders, spares, operator }, keys| {
            let stale_peers = [spares[0], holders[13]];
            purge_first_keys(cluster, &stale_peers, operator, &keys).await;
            let mut returning = cluster.list_holders(KEY.as_bytes())[..returning_count].to_vec();
            let descriptor = get_descriptor(cluster);
            let needed_spares = (returning_count..10).flat_map(|slot| descriptor.list_spares(slot));
            returning.extend(needed_spares.map(|spare| find_peer(cluster, spare.contact)));
            returning.extend(stale_peers);
            kill_peers(cluster, &cluster.list_running_peers());
            returning.iter().for_each(|&peer| cluster.start_peer(peer));
            (returning.len()..14).for_each(|_| _ = cluster.add_peer(Default::default()));
            cluster.sleep(10 * FAILURE_TIMEOUT).await;
            // The range recovers by itself if 6 holders reach all but 5 of their witnesses.
            if cluster.get(returning[0], keys[0].clone()).await.is_err() {
                assert_recovered(cluster, returning[0], &keys[6..]).await;
            }
        });
    }
}

#[test]
fn former_holder_undoes_no_delete_if_two_intact_holders_and_current_spares_suffice() {
    run_with_spares(async |cluster, Members { holders, operator, .. }, keys| {
        let former_holder = holders[1];
        purge_first_keys(cluster, &[former_holder], operator, &keys).await;
        wait_for_spares(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        kill_peers(cluster, &holders[..12]);
        cluster.start_peer(former_holder);
        assert_recovered(cluster, holders[13], &keys[6..]).await;
    });
}

#[test]
fn stale_spare_and_former_holder_undo_no_delete_of_six_intact_holders() {
    run_with_spares(async |cluster, Members { holders, spares, operator }, keys| {
        let stale_peers = [spares[0], holders[1]];
        purge_first_keys(cluster, &stale_peers, operator, &keys).await;
        let (descriptor, holders) = (get_descriptor(cluster), cluster.list_holders(KEY.as_bytes()));
        let lost_spares = descriptor.list_spares(0).map(|spare| find_peer(cluster, spare.contact));
        kill_peers(cluster, &Vec::from_iter(lost_spares));
        kill_peers(cluster, &holders[..8]);
        stale_peers.iter().for_each(|&peer| cluster.start_peer(peer));
        assert_recovered(cluster, holders[13], &keys[6..]).await;
    });
}

/// Accepts the restore, and checks that exactly `expected_keys` exist.
async fn assert_no_delete_is_undone(cluster: &Cluster, peer: usize, expected_keys: &[Key]) {
    cluster.sleep(12 * FAILURE_TIMEOUT).await;
    let acceptance = propose_acceptance(cluster, peer).await;
    cluster.install_descriptor(peer, acceptance).await.unwrap();
    wait_until_settled(cluster).await;
    assert_eq!(scan_all(cluster, peer).await, expected_keys, "the acceptance has changed the keys");
}

/// Returns the listed spares of `slot_indexes`.
fn list_spare_peers(cluster: &Cluster, slot_indexes: std::ops::Range<usize>) -> Vec<usize> {
    let descriptor = get_descriptor(cluster);
    let spares = slot_indexes.flat_map(|index| descriptor.list_spares(index));
    spares.map(|spare| find_peer(cluster, spare.contact)).collect()
}

/// Lets the spare or the holder of slot 0 miss a purge, and return as the only survivor of that slot. The
/// last `intact_count` holders and the spares of `spare_slots` survive too.
fn assert_stale_survivor_undoes_no_delete(
    is_spare: bool,
    intact_count: usize,
    spare_slots: std::ops::Range<usize>,
) {
    run_with_spares(async |cluster, Members { holders, spares, operator }, mut keys| {
        let stale_peer = if is_spare { spares[0] } else { holders[0] };
        purge_first_keys(cluster, &[stale_peer], operator, &keys).await;
        // A value that `stale_peer` lacks needs 10 other slots.
        if spare_slots.len() >= 10 {
            put_value(cluster, operator, "later").await;
            keys.push("later".into());
        }
        wait_for_spares(cluster).await;
        let peer = list_spare_peers(cluster, spare_slots.clone())[0];
        kill_peers(cluster, &list_spare_peers(cluster, 0..spare_slots.start));
        kill_peers(cluster, &list_spare_peers(cluster, spare_slots.end..14));
        kill_peers(cluster, &cluster.list_holders(KEY.as_bytes())[..14 - intact_count]);
        cluster.start_peer(stale_peer);
        (cluster.list_running_peers().len()..14)
            .for_each(|_| _ = cluster.add_peer(Default::default()));
        assert_no_delete_is_undone(cluster, peer, &keys[6..]).await;
    });
}

#[test]
fn stale_spare_undoes_no_delete_of_three_intact_holders() {
    assert_stale_survivor_undoes_no_delete(true, 3, 1..14);
}

#[test]
fn stale_spare_undoes_no_delete_of_current_spares() {
    assert_stale_survivor_undoes_no_delete(true, 0, 1..14);
}

#[test]
fn former_holder_that_completes_the_ten_slots_undoes_no_delete() {
    assert_stale_survivor_undoes_no_delete(false, 2, 1..8);
}

#[test]
fn former_holder_from_before_a_cancellation_undoes_no_delete() {
    run_with_spares(async |cluster, Members { holders, operator, .. }, keys| {
        kill_peers(cluster, &holders[..1]);
        wait_until_replaced(cluster, holders[0]).await;
        wait_until_stable(cluster).await;
        let slots = get_descriptor(cluster).slots.map(|slot| (slot.contact, slot.incarnation));
        let pending = Descriptor::start_generation(Default::default(), 1, slots);
        let proposal = cluster.run_request(operator, "propose_cancellations", async move |node| {
            node.propose_cancellations(&pending, Key::default(), 1, STEP_TIMEOUT).await
        });
        let cancellation = proposal.await.unwrap().declarations.remove(0);
        cluster.install_descriptor(operator, cancellation.descriptor).await.unwrap();
        purge_first_keys(cluster, &[], operator, &keys).await;
        wait_for_spares(cluster).await;
        let present_holders = cluster.list_holders(KEY.as_bytes());
        kill_peers(cluster, &list_spare_peers(cluster, 0..1));
        kill_peers(cluster, &list_spare_peers(cluster, 8..14));
        kill_peers(cluster, &present_holders[..12]);
        cluster.start_peer(holders[0]);
        (cluster.list_running_peers().len()..14)
            .for_each(|_| _ = cluster.add_peer(Default::default()));
        assert_no_delete_is_undone(cluster, present_holders[13], &keys[6..]).await;
    });
}

#[test]
fn fourteen_backups_undo_no_delete_of_three_current_spares() {
    run_with_spares(async |cluster, Members { holders, operator, .. }, keys| {
        let backups: Vec<_> = holders.iter().map(|&peer| cluster.back_up_files(peer)).collect();
        purge_first_keys(cluster, &[], operator, &keys).await;
        wait_for_spares(cluster).await;
        kill_peers(cluster, &list_spare_peers(cluster, 3..14));
        for (&peer, backup) in holders.iter().zip(backups) {
            assert!(cluster.restore_files(peer, backup.unwrap()));
        }
        holders.iter().for_each(|&peer| cluster.start_peer(peer));
        assert_no_delete_is_undone(cluster, operator, &keys[6..]).await;
    });
}

#[test]
fn acceptance_reports_a_range_whose_spares_are_silent() {
    run_with_spares(async |cluster, Members { holders, spares, operator }, keys| {
        let partition = isolate_peers(cluster, &spares[..2]);
        kill_peers(cluster, &[&holders[..6], &spares[2..6]].concat());
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let page = propose_acceptances(cluster, operator, 1).await.unwrap();
        assert_eq!((page.declarations.len(), page.unknown.len()), (0, 1));
        let reason = format!("{:?}", page.unknown[0]);
        assert!(reason.contains(&cluster.get_contact(spares[0]).id.to_string()), "{reason}");
        cluster.get_network().remove_fault(partition);
        assert_recovered(cluster, operator, &keys).await;
    });
}

#[test]
fn spares_of_a_declared_range_delete_their_copies_when_they_return() {
    run_with_spares(async |cluster, Members { holders, spares, operator }, keys| {
        (0..14).for_each(|_| _ = cluster.add_peer(Default::default()));
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        kill_peers(cluster, &[&holders[..], &spares].concat());
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        declare_loss(cluster, operator).await;
        spares.iter().for_each(|&peer| cluster.start_peer(peer));
        let has_row =
            |peer: &usize| cluster.read_durable_row(*peer, &keys[0]) != Default::default();
        wait_until(cluster, "the old rows are deleted", || !spares.iter().any(has_row)).await;
        wait_until_settled(cluster).await;
        assert!(cluster.get(operator, keys[0].clone()).await.is_err());
    });
}

#[test]
fn spares_of_a_declared_range_do_not_restore_it_after_a_second_loss() {
    run_with_spares(async |cluster, Members { holders, spares, operator }, _| {
        (0..14).for_each(|_| _ = cluster.add_peer(Default::default()));
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        kill_peers(cluster, &[&holders[..], &spares].concat());
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        declare_loss(cluster, operator).await;
        let mut new_holders = cluster.list_holders(KEY.as_bytes());
        new_holders.retain(|peer| *peer != operator);
        kill_peers(cluster, &new_holders);
        spares.iter().for_each(|&peer| cluster.start_peer(peer));
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        assert!(!is_restorable(cluster, operator, 2).await);
    });
}

#[test]
fn key_is_not_cleared_while_a_delisted_spare_with_its_fragment_is_silent() {
    run_with_spares(async |cluster, Members { holders, spares, operator }, keys| {
        let partition = isolate_peers(cluster, &spares[..1]);
        let contact = cluster.get_contact(spares[0]);
        let is_delisted = || get_descriptor(cluster).find_spare(contact.id).is_none();
        wait_until(cluster, "the spare is delisted", is_delisted).await;
        wait_until_stable(cluster).await;
        let descriptor = get_descriptor(cluster);
        let lost = descriptor.spares.iter().filter(|spare| spare.slot_index < 5);
        let lost = lost.map(|spare| find_peer(cluster, spare.contact));
        let lost: Vec<_> = lost.chain(holders[..5].iter().copied()).collect();
        kill_peers(cluster, &lost);
        let operator = if lost.contains(&operator) { holders[13] } else { operator };
        wait_until_replaced(cluster, holders[4]).await;
        wait_until_stable(cluster).await;
        // No routing table has the silent peer after this.
        let mut reachable = cluster.list_running_peers();
        reachable.retain(|peer| *peer != spares[0]);
        restart_peers(cluster, &reachable);
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let error = cluster.clear_unavailable_key(operator, keys[0].clone()).await.unwrap_err();
        assert!(format!("{error:?}").contains(&contact.id.to_string()), "{error:?}");
        cluster.get_network().remove_fault(partition);
        dorado_sim::check_recovery(cluster, STEP_TIMEOUT).await.unwrap();
    });
}

#[test]
fn restored_spare_catches_up_and_loses_its_flag() {
    run_with_spares(async |cluster, Members { holders, spares, operator }, keys| {
        let backup = cluster.back_up_files(spares[3]).unwrap();
        delete_key(cluster, operator, &keys[0].to_string()).await;
        wait_for_spares(cluster).await;
        assert!(cluster.restore_files(spares[3], backup));
        cluster.start_peer(spares[3]);
        put_value(cluster, operator, "later").await;
        wait_for_spares(cluster).await;
        // The holder sends its totals after the rows.
        cluster.sleep(6 * FAILURE_TIMEOUT).await;
        // A flagged spare would now be a restored holder.
        block_sync(cluster);
        kill_peers(cluster, &holders[3..4]);
        let get_status = || cluster.get_node(spares[3]).unwrap().get_status();
        wait_until(cluster, "the spare is promoted", || get_status().range_count == 1).await;
        assert_eq!(get_status().rollback, None);
    });
}

#[test]
fn spare_is_not_revoked_while_its_range_may_need_its_fragments() {
    run_with_spares(async |cluster, Members { holders, spares, operator }, _| {
        block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        kill_peers(cluster, &holders[..3]);
        let subject = Subject::Peer(cluster.get_contact(spares[0]).id);
        let timeout = cluster.get_options().request_timeout;
        let check = cluster.run_request(operator, "check_revocation", async move |node| {
            node.check_revocation(subject, Key::default(), timeout).await
        });
        let error = format!("{:?}", check.await.unwrap_err());
        assert!(error.contains("would keep 11 holders"), "{error}");
    });
}
