//! A range counts as repaired only while every holder has every acknowledged write.

use futures::future::{join, join_all};

use crate::fixture::*;

fn block_writes(cluster: &Cluster, holder: usize) -> FaultId {
    block_requests(cluster, move |message, request| {
        message.target == holder
            && matches!(request, RangeRequest::StoreFragments(_) | RangeRequest::CommitEntries(_))
    })
}

async fn count_complete_holders(cluster: &Cluster, peer: usize) -> usize {
    let list_ranges = |node: dorado_node::Node| async move {
        node.list_ranges(KeyInterval::default(), STEP_TIMEOUT).await
    };
    cluster.run_request(peer, "list_ranges", list_ranges).await.unwrap().ranges[0].complete_count
}

fn count_degraded_reports(cluster: &Cluster) -> usize {
    let is_degraded =
        |peer: &usize| cluster.get_node(*peer).unwrap().get_status().degraded_range_count > 0;
    cluster.list_running_peers().into_iter().filter(is_degraded).count()
}

/// Puts 60 new keys through each of `peers`, so that some commit is always in flight.
async fn write_concurrently(cluster: &Cluster, peers: &[usize], prefix: &str) {
    let write_keys = async |peer: &usize| {
        for index in 0..60 {
            put_value(cluster, *peer, &format!("{prefix}/{index}/{peer}")).await;
        }
    };
    join_all(peers.iter().map(write_keys)).await;
}

#[test]
fn range_is_degraded_while_a_holder_lacks_whole_writes() {
    run_on_range(14, async |cluster, holders, _| {
        let fault = block_writes(cluster, holders[7]);
        put_values(cluster, holders[0], 20, 100).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        assert_eq!(count_complete_holders(cluster, holders[7]).await, 13);
        wait_until(cluster, "every holder reports it", || count_degraded_reports(cluster) == 14)
            .await;

        cluster.get_network().remove_fault(fault);
        wait_until(cluster, "a holder reports a repair", || count_degraded_reports(cluster) < 14)
            .await;
        assert_eq!(cluster.get_node(holders[7]).unwrap().get_status().stored_bytes, 200);
    });
}

#[test]
fn survey_tells_a_missed_write_from_writes_in_flight() {
    let options = ClusterOptions { durability_check_share: 0.0, ..ClusterOptions::default() };
    run_script(options, async |cluster| {
        cluster.start_network(14).await.unwrap();
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        let survey_during_writes = async |prefix| {
            let survey = async {
                cluster.sleep(Duration::from_millis(300)).await;
                count_complete_holders(cluster, holders[9]).await
            };
            join(write_concurrently(cluster, &holders[..6], prefix), survey).await.1
        };
        assert_eq!(survey_during_writes("a").await, 14);

        let lagging = holders[7];
        block_requests(cluster, move |message, request| {
            let RangeRequest::CommitEntries(commit) = request else { return false };
            message.target == lagging && commit.0.0.iter().any(|(key, _)| *key == KEY.into())
        });
        put_value(cluster, holders[0], KEY).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        assert_eq!(survey_during_writes("b").await, 13);
    });
}

#[test]
fn refused_puts_do_not_keep_the_value_of_their_key_from_being_repaired() {
    run_on_range(14, async |cluster, holders, _| {
        let (writer, lagging) = (holders[0], holders[7]);
        let fault = block_requests(cluster, move |message, request| {
            message.target == lagging && matches!(request, RangeRequest::StoreFragments(_))
        });
        let version = put_value(cluster, writer, KEY).await;
        cluster.get_network().remove_fault(fault);
        holders[11..].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        for _ in 0..60 {
            let write = build_put(cluster, KEY);
            assert!(cluster.write_with_timeout(writer, write, FAILURE_TIMEOUT / 6).await.is_err());
        }
        let fragments = cluster.read_durable_row(lagging, KEY.as_bytes()).fragments;
        assert!(fragments.iter().any(|fragment| fragment.write_id == version.write_id));
        holders[11..].iter().for_each(|&peer| cluster.start_peer(peer));
    });
}
