//! What a network reports while a slot moves, and when its moves end.

use dorado_sim::{LinkOptions, Slowness};

use crate::{fixture::*, stuck_placement::count_moves};

/// The outgoing holder keeps each fragment until the new one has it, so no value ever lacks one.
#[test]
#[should_panic(expected = "fragments count as missing")]
fn slow_move_causes_no_repair_backlog() {
    run_on_range_without_spares(14, async |cluster, holders, _| {
        put_values(cluster, holders[0], 50, 50_000).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        let link = LinkOptions { downlink_bytes_per_second: 20_000, ..LinkOptions::default() };
        let receiver = cluster.add_peer(link);
        wait_until_ready(cluster, receiver).await;
        let get_status = |peer| cluster.get_node(peer).unwrap().get_status();
        cluster.get_node(holders[13]).unwrap().set_leaving(true);
        let mut missing_count = 0;
        let has_left = || {
            missing_count = get_status(receiver).missing_fragment_count.max(missing_count);
            get_status(holders[13]).region_count == 0
        };
        wait_until(cluster, "the move ends", has_left).await;
        assert!(missing_count == 0, "{missing_count} fragments count as missing without a failure");
    });
}

fn check_moves_after_bulk_load(peer_count: usize) {
    let options = ClusterOptions { durability_check_share: 0.0, ..build_options(10) };
    run_script(disable_spares(options), async |cluster| {
        cluster.start_network(peer_count).await.unwrap();
        let slowness =
            Slowness { commit_latency: Duration::from_millis(700), ..Slowness::default() };
        cluster.set_slowness(&cluster.list_running_peers(), slowness);
        put_values(cluster, 0, 160, 1000).await;
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        let move_count = count_moves(cluster);
        cluster.sleep(60 * FAILURE_TIMEOUT).await;
        let late_count = count_moves(cluster) - move_count;
        assert!(late_count == 0, "{late_count} slots have moved long after the load");
    });
}

/// An idle range searches rarely, and each search probes a few random peers. With three networks, no lucky
/// draws hide that.
#[test]
#[should_panic(expected = "slots have moved long after the load")]
fn no_slot_moves_two_minutes_after_a_bulk_load_on_slow_disks() {
    for peer_count in [80, 90, 100] {
        check_moves_after_bulk_load(peer_count);
    }
}
