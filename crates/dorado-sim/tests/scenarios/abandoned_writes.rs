//! A write whose entry only an absent holder has, and whose fragments are lost meanwhile.

use crate::{fixture::*, witnesses::answer_only_as_witnesses};

/// The slots that miss the fragments of the write, and those whose peers are replaced afterwards.
#[derive(Clone, Copy)]
struct FaultySlots {
    lagging: [usize; 2],
    replaced: [usize; 3],
}

/// The tests stop these replaced slots anyway, so an absent holder misses at most 5 witnesses, and stands in.
const FIRST_SLOTS_REPLACED: FaultySlots = FaultySlots { lagging: [3, 4], replaced: [0, 1, 2] };
/// An absent holder can miss a sixth witness, and then counts as restored.
const LATER_SLOTS_REPLACED: FaultySlots = FaultySlots { lagging: [1, 2], replaced: [3, 4, 5] };

/// A key without an entry, which repair cannot accept again to preempt the abandoned write.
const UNWRITTEN_KEY: &str = "unwritten";

/// Returns the acknowledged version of `KEY`, and the partition of the last `absent_count` holders, which
/// have the entry of a later write of `key`.
async fn abandon_write(
    cluster: &Cluster,
    holders: &[usize],
    key: &str,
    absent_count: usize,
    slots: FaultySlots,
) -> (Version, FaultId) {
    let (reader, writer) = (holders[0], holders[13]);
    let absent = &holders[14 - absent_count..];
    let version = put_value(cluster, reader, KEY).await;
    let has_value = |&peer: &usize| {
        let row = cluster.read_durable_row(peer, KEY.as_bytes());
        row.fragments.iter().any(|fragment| fragment.write_id == version.write_id)
    };
    let is_repaired = || holders.iter().all(has_value);
    wait_until(cluster, "the value has 14 fragments", is_repaired).await;

    let (lagging, minority) = (slots.lagging.map(|index| holders[index]), absent.to_vec());
    let fault = block_requests(cluster, move |message, request| match request {
        RangeRequest::StoreFragments(_) => lagging.contains(&message.target),
        RangeRequest::Survey(_) => false,
        _ => minority.contains(&message.source) != minority.contains(&message.target),
    });
    cluster.write(writer, build_put(cluster, key)).await.unwrap_err();
    let entry = cluster.read_durable_row(writer, key.as_bytes()).entry;
    assert!(entry.is_some_and(|entry| key != KEY || entry.version > version));
    let partition = isolate_peers(cluster, absent);
    cluster.get_network().remove_fault(fault);
    for lost in slots.replaced.map(|index| holders[index]).chunks(2) {
        lost.iter().for_each(|&peer| cluster.replace_identity(peer));
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        for &peer in lost {
            cluster.start_peer(peer);
            wait_until(cluster, "the new peer has its fragment", || has_value(&peer)).await;
        }
    }
    assert!(cluster.list_holders(KEY.as_bytes()).contains(&writer));
    (version, partition)
}

/// Calls `prepare_return` with the holders before the last of them, which has the entry, is reachable again.
///
/// The network has no spare peer, so the absent holder keeps its slot. Its slot is the last one, because
/// new peers take the lowest ones first.
fn run_with_abandoned_write(prepare_return: impl Fn(&Cluster, &[usize])) {
    run_with_absent_holders(KEY, 1, FIRST_SLOTS_REPLACED, &prepare_return);
    run_with_absent_holders(KEY, 1, LATER_SLOTS_REPLACED, &prepare_return);
    run_with_absent_holders(UNWRITTEN_KEY, 1, FIRST_SLOTS_REPLACED, &prepare_return);
}

/// Interrupts the `partition` of `absent` only for the ring, so that those peers await no replaced witness
/// after a restart. Returns the new partition.
async fn renew_witnesses(cluster: &Cluster, absent: &[usize], partition: FaultId) -> FaultId {
    let blocked = absent.to_vec();
    let fault = block_requests(cluster, move |message, _| {
        blocked.contains(&message.source) || blocked.contains(&message.target)
    });
    cluster.get_network().remove_fault(partition);
    cluster.sleep(10 * FAILURE_TIMEOUT).await;
    cluster.get_network().remove_fault(fault);
    isolate_peers(cluster, absent)
}

/// Like [`run_with_abandoned_write`], with the entry on the last `absent_count` holders.
fn run_with_absent_holders(
    key: &str,
    absent_count: usize,
    slots: FaultySlots,
    prepare_return: impl FnOnce(&Cluster, &[usize]),
) {
    run_on_range(14, async |cluster, holders, _| {
        let (version, partition) = abandon_write(cluster, holders, key, absent_count, slots).await;
        let writer = holders[13];
        let partition = match absent_count {
            1 => partition,
            _ => renew_witnesses(cluster, &holders[14 - absent_count..], partition).await,
        };
        prepare_return(cluster, holders);
        cluster.get_network().remove_fault(partition);
        answer_only_as_witnesses(cluster, holders).await;
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        holders.iter().for_each(|&peer| cluster.start_peer(peer));
        wait_until_stable(cluster).await;
        let result = get_version(cluster, writer).await;
        let is_unavailable =
            result.is_err() && cluster.is_key_unavailable(writer, &KEY.into()).await.unwrap();
        assert!(!is_unavailable, "the refused put hides the value");
        assert_eq!(result, Ok(Some(version)));
        let result = cluster.get(writer, UNWRITTEN_KEY.into()).await;
        assert!(matches!(result, Ok(None)), "the refused put makes an absent key unavailable");
    });
}

#[test]
fn returning_holder_drops_a_write_that_repair_could_not_keep() {
    run_with_abandoned_write(|_, _| {});
    run_with_abandoned_write(|cluster, holders| restart_peers(cluster, &holders[13..]));
    run_with_abandoned_write(restart_peers);
}

#[test]
fn demoted_holders_count_among_the_six_that_restored_holders_need() {
    run_on_range(14, async |cluster, holders, _| {
        put_value(cluster, holders[0], KEY).await;
        holders[11..].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        cluster.write(holders[0], build_put(cluster, KEY)).await.unwrap_err();
        let are_demoted = || (11..14).all(|index| get_descriptor(cluster).is_demoted(index));
        wait_until(cluster, "3 holders are demoted", are_demoted).await;
        for &peer in &holders[..6] {
            assert!(cluster.restore_files(peer, cluster.back_up_files(peer).unwrap()));
        }
        holders.iter().for_each(|&peer| cluster.start_peer(peer));
    });
}

/// The 8 other sources are stand-ins, whose complete epochs rule out that the write was acknowledged.
#[test]
fn returning_holder_drops_that_write_as_one_of_nine_restarted_holders() {
    run_with_abandoned_write(|cluster, holders| {
        holders.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        holders[5..].iter().for_each(|&peer| cluster.start_peer(peer));
    });
}

#[test]
fn returning_holder_drops_that_write_while_only_eight_others_are_running() {
    run_with_abandoned_write(|cluster, holders| {
        holders[..5].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
    });
    run_with_abandoned_write(|cluster, holders| {
        holders[..4].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        cluster.replace_disk(holders[4], Default::default());
        cluster.start_peer(holders[4]);
    });
}

/// 10 holders run, but their 9 disks cannot decode any value.
#[test]
fn returning_holder_drops_that_write_with_eight_restarted_holders_and_an_empty_one() {
    run_with_abandoned_write(|cluster, holders| {
        holders.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        cluster.replace_disk(holders[4], Default::default());
        holders[4..].iter().for_each(|&peer| cluster.start_peer(peer));
    });
}

/// A restored holder is the ninth source.
#[test]
fn returning_holder_drops_that_write_with_eight_restarted_holders_and_a_restored_one() {
    run_with_abandoned_write(|cluster, holders| {
        holders.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        assert!(cluster.restore_files(holders[4], cluster.back_up_files(holders[4]).unwrap()));
        holders[4..].iter().for_each(|&peer| cluster.start_peer(peer));
    });
}

/// Spare peers take the slots of 3 absent holders.
#[test]
fn returning_holder_drops_that_write_although_absent_holders_are_replaced() {
    run_with_abandoned_write(|cluster, holders| {
        holders.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        holders[3..5].iter().for_each(|&peer| cluster.replace_disk(peer, Default::default()));
        holders[3..].iter().for_each(|&peer| cluster.start_peer(peer));
        (0..3).for_each(|_| _ = cluster.add_peer(Default::default()));
    });
}

/// Leaves 9 running holders, of which only a demoted one has an entry, and adds 6 peers.
async fn block_sync_by_a_demoted_holder(cluster: &Cluster, holders: &[usize]) {
    let (_, partition) =
        abandon_write(cluster, holders, UNWRITTEN_KEY, 1, FIRST_SLOTS_REPLACED).await;
    holders.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
    cluster.get_network().remove_fault(partition);
    // The 5 other stand-ins cannot rule out that the write was acknowledged.
    for &peer in &holders[5..8] {
        assert!(cluster.restore_files(peer, cluster.back_up_files(peer).unwrap()));
    }
    holders[5..].iter().for_each(|&peer| cluster.start_peer(peer));
    answer_only_as_witnesses(cluster, holders).await;
    (0..6).for_each(|_| _ = cluster.add_peer(Default::default()));
    cluster.sleep(40 * FAILURE_TIMEOUT).await;
}

#[test]
#[should_panic(expected = "the range still waits for its absent holders")]
fn range_with_a_demoted_holder_takes_writes_although_five_holders_never_return() {
    run_on_range(14, async |cluster, holders, _| {
        block_sync_by_a_demoted_holder(cluster, holders).await;
        let result = cluster.write(holders[6], build_put(cluster, KEY)).await;
        assert!(result.is_ok(), "the range still waits for its absent holders");
    });
}

#[test]
fn range_that_waits_for_absent_holders_can_be_declared_lost_without_the_returning_one() {
    run_on_range(14, async |cluster, holders, _| {
        block_sync_by_a_demoted_holder(cluster, holders).await;
        cluster.crash_peer(holders[13], CrashKind::Kill);
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        let declaration = cluster.propose_loss_declaration(holders[6], KEY.into(), 1).await;
        assert_eq!(declaration.unwrap().voter_count, 8);
        holders.iter().for_each(|&peer| cluster.start_peer(peer));
    });
}

/// These 10 disks can decode every other value, so Sync does not wait for holders that may never return.
fn restart_ten_holders(cluster: &Cluster, holders: &[usize]) {
    holders.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
    holders[4..].iter().for_each(|&peer| cluster.start_peer(peer));
}

#[test]
fn two_returning_holders_drop_that_write_with_eight_restarted_holders() {
    run_with_absent_holders(KEY, 2, FIRST_SLOTS_REPLACED, restart_ten_holders);
}

#[test]
fn two_returning_holders_drop_the_first_write_of_a_key_with_eight_restarted_holders() {
    run_with_absent_holders(UNWRITTEN_KEY, 2, FIRST_SLOTS_REPLACED, restart_ten_holders);
}

/// Only 5 of the other disks can show that they never accepted the write.
fn restart_ten_holders_with_three_restored(cluster: &Cluster, holders: &[usize]) {
    holders.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
    for &peer in &holders[4..7] {
        assert!(cluster.restore_files(peer, cluster.back_up_files(peer).unwrap()));
    }
    holders[4..].iter().for_each(|&peer| cluster.start_peer(peer));
}

#[test]
fn preempted_write_stays_dropped_with_four_absent_and_three_restored_holders() {
    run_with_absent_holders(KEY, 2, FIRST_SLOTS_REPLACED, restart_ten_holders_with_three_restored);
}

/// These 7 holders exceed the loss budget, and could have acknowledged the write with the 2 that return.
#[test]
#[should_panic(expected = "the refused put makes an absent key unavailable")]
fn first_write_stays_dropped_with_four_absent_and_three_restored_holders() {
    run_with_absent_holders(
        UNWRITTEN_KEY,
        2,
        FIRST_SLOTS_REPLACED,
        restart_ten_holders_with_three_restored,
    );
}
