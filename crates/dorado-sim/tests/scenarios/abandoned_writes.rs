//! A write whose entry only an absent holder has, and whose fragments are lost meanwhile.

use crate::fixture::*;

/// Calls `prepare_return` with the holders before the last of them, which has the entry, is reachable again.
///
/// The network has no spare peer, so the absent holder keeps its slot. Its slot is the last one, because
/// new peers take the lowest ones first.
fn run_with_abandoned_write(prepare_return: impl FnOnce(&Cluster, &[usize])) {
    run_on_range(14, async |cluster, holders, _| {
        let (reader, writer) = (holders[0], holders[13]);
        let version = put_value(cluster, reader, KEY).await;
        let has_value = |&peer: &usize| {
            let row = cluster.read_durable_row(peer, KEY.as_bytes());
            row.fragments.iter().any(|fragment| fragment.write_id == version.write_id)
        };
        let is_repaired = || holders.iter().all(has_value);
        wait_until(cluster, "the value has 14 fragments", is_repaired).await;

        let lagging = holders[1..3].to_vec();
        let fault = block_requests(cluster, move |message, request| match request {
            RangeRequest::StoreFragments(_) => lagging.contains(&message.target),
            RangeRequest::Survey(_) => false,
            _ => (message.source == writer) != (message.target == writer),
        });
        cluster.write(writer, build_put(cluster, KEY)).await.unwrap_err();
        assert!(read_durable_version(cluster, writer) > Some(version));
        let partition = isolate_peers(cluster, &[writer]);
        cluster.get_network().remove_fault(fault);
        for lost in [&holders[3..5], &holders[5..6]] {
            lost.iter().for_each(|&peer| cluster.replace_identity(peer));
            cluster.sleep(10 * FAILURE_TIMEOUT).await;
            for &peer in lost {
                cluster.start_peer(peer);
                wait_until(cluster, "the new peer has its fragment", || has_value(&peer)).await;
            }
        }
        assert!(cluster.list_holders(KEY.as_bytes()).contains(&writer));

        prepare_return(cluster, holders);
        cluster.get_network().remove_fault(partition);
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        holders.iter().for_each(|&peer| cluster.start_peer(peer));
        wait_until_stable(cluster).await;
        let result = get_version(cluster, writer).await;
        let is_unavailable =
            result.is_err() && cluster.is_key_unavailable(writer, &KEY.into()).await.unwrap();
        assert!(!is_unavailable, "the refused put hides the value");
        assert_eq!(result, Ok(Some(version)));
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

/// The 8 other sources are stand-ins, which cannot rule out that the write was acknowledged. So Sync waits.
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

/// With the empty one, 10 holders can serve reads, so Sync does not wait for a ninth other source.
#[test]
#[should_panic(expected = "the refused put hides the value")]
fn returning_holder_drops_that_write_with_eight_restarted_holders_and_an_empty_one() {
    run_with_abandoned_write(|cluster, holders| {
        holders.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        cluster.replace_disk(holders[4], Default::default());
        holders[4..].iter().for_each(|&peer| cluster.start_peer(peer));
    });
}
