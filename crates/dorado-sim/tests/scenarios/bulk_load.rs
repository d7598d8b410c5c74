//! A storm after a bulk load, which lands on the holders of the first range.

use dorado_sim::LinkOptions;

use crate::fixture::*;

const PEER_COUNT: usize = 40;
/// 15% of the peers.
const DEPARTURE_COUNT: usize = 6;
const DEPARTURE_INTERVAL: Duration = Duration::from_secs(9);

/// Loads 30 MB, waits for `storm_delay`, kills holders of the first range, and reads every value.
fn run_storm_after_load(storm_delay: Duration) {
    let options = ClusterOptions { durability_check_share: 0.0, ..build_options(20) };
    run_script(options, async |cluster| {
        for _ in 0..PEER_COUNT {
            cluster
                .add_peer(LinkOptions { uplink_bytes_per_second: 100_000, ..Default::default() });
        }
        cluster.initialize_network().await.unwrap();
        let first_holders = cluster.list_holders(KEY.as_bytes());
        let link = LinkOptions { uplink_bytes_per_second: 100_000_000, ..Default::default() };
        let client = cluster.add_peer(link);
        block_placement(cluster, client);
        wait_until_ready(cluster, client).await;
        let keys = put_values(cluster, client, 300, 100_000).await;
        cluster.sleep(storm_delay).await;
        for &peer in &first_holders[..DEPARTURE_COUNT] {
            cluster.crash_peer(peer, CrashKind::Kill);
            cluster.sleep(DEPARTURE_INTERVAL).await;
        }
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        for key in keys {
            let result = cluster.get(client, key).await.map(drop);
            assert!(result.is_ok(), "a value is lost in a storm after a bulk load: {result:?}");
        }
    });
}

#[test]
fn storm_loses_no_value_once_a_bulk_load_has_spread() {
    run_storm_after_load(100 * FAILURE_TIMEOUT);
}

#[test]
fn storm_loses_no_value_immediately_after_a_bulk_load() {
    run_storm_after_load(Duration::ZERO);
}
