//! A write whose entry only an absent holder has, and whose fragments are lost meanwhile.

use crate::fixture::*;

/// The network has no spare peer, so the absent holder keeps its slot. Its slot is the last one, because
/// new peers take the lowest ones first.
#[test]
fn returning_holder_drops_a_write_that_repair_could_not_keep() {
    for is_restarted in [false, true] {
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

            if is_restarted {
                restart_peers(cluster, &[writer]);
            }
            cluster.get_network().remove_fault(partition);
            wait_until_stable(cluster).await;
            assert_eq!(get_version(cluster, writer).await.unwrap(), Some(version));
        });
    }
}
