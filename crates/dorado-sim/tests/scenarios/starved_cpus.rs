//! Peers whose tasks wait for the CPU.

use dorado_sim::Slowness;
use futures::future::join_all;

use crate::fixture::*;

fn set_poll_duration(cluster: &Cluster, poll_duration: Duration) {
    let slowness = Slowness { poll_duration, ..Slowness::default() };
    cluster.set_slowness(&cluster.list_running_peers(), slowness);
}

/// Kills 10 holders of a range, one every 4 s, and then reads its values on fast CPUs.
fn check_storm(poll_duration: Duration) {
    let options = ClusterOptions { durability_check_share: 0.0, ..build_options(1000) };
    run_script(options, async |cluster| {
        cluster.start_network(40).await.unwrap();
        let keys = put_values(cluster, 0, 20, 1000).await;
        wait_for_spare_count(cluster, 14).await;
        wait_until_stable(cluster).await;
        set_poll_duration(cluster, poll_duration);
        for &peer in &cluster.list_holders(KEY.as_bytes())[..10] {
            cluster.crash_peer(peer, CrashKind::Kill);
            cluster.sleep(Duration::from_secs(4)).await;
        }
        set_poll_duration(cluster, Duration::ZERO);
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        for key in keys {
            let result = cluster.get(cluster.choose_running_peer(), key).await.map(drop);
            assert!(result.is_ok(), "a value is unreadable after a storm: {result:?}");
        }
    });
}

#[test]
fn storm_on_fast_cpus_leaves_the_range_readable() {
    check_storm(Duration::ZERO);
}

/// Replacements take longer than the time between two departures, so the range loses its quorum.
#[test]
#[should_panic(expected = "a value is unreadable after a storm")]
fn storm_on_starved_cpus_leaves_the_range_readable() {
    check_storm(Duration::from_millis(100));
}

/// Starts `puts_per_second` through all peers for 20 s. Returns the acknowledged ones of the last 10 s.
async fn count_acknowledged_puts(cluster: &Cluster, puts_per_second: u32) -> usize {
    let put_later = async |index: u32| {
        cluster.sleep(Duration::from_secs(1) * index / puts_per_second).await;
        let put = build_put(cluster, &format!("{:03}/{puts_per_second}/{index}", index % 997));
        let peer = index as usize % cluster.get_peer_count();
        cluster.write_with_timeout(peer, put, Duration::from_secs(4)).await.is_ok()
    };
    let results = join_all((0..20 * puts_per_second).map(put_later)).await;
    results[results.len() / 2..].iter().filter(|is_acknowledged| **is_acknowledged).count()
}

/// The CPUs suffice for about 15 puts a second. The simulator reports no contention for them, as with
/// few processes for each core, so only the work queues and the holders refuse requests.
#[test]
#[should_panic(expected = "the goodput has fallen")]
fn saturated_cpus_keep_half_of_their_peak_goodput() {
    let options = ClusterOptions { durability_check_share: 0.0, ..build_options(100_000) };
    run_script(options, async |cluster| {
        cluster.start_network(28).await.unwrap();
        wait_until_stable(cluster).await;
        set_poll_duration(cluster, Duration::from_millis(10));
        let half_load_count = count_acknowledged_puts(cluster, 8).await;
        let overload_count = count_acknowledged_puts(cluster, 128).await;
        assert!(
            overload_count >= half_load_count,
            "the goodput has fallen from {half_load_count} to {overload_count} puts in 10 s"
        );
        set_poll_duration(cluster, Duration::ZERO);
    });
}
