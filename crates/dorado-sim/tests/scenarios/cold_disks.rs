//! Holders whose data is not in the page cache.

use dorado_storage::StoreOptions;
use futures::future::{join, join_all};

use crate::fixture::*;

const KEY_COUNT: usize = 300;

/// Runs `script` on one range whose values are in tables and in log files.
fn run_on_stored_range(script: impl AsyncFnOnce(&Cluster, Vec<Key>)) {
    let options = ClusterOptions {
        durability_check_share: 0.0,
        configure_node: Arc::new(|config| config.store = StoreOptions::for_simulation()),
        ..ClusterOptions::default()
    };
    run_script(options, async |cluster| {
        cluster.start_network(14).await.unwrap();
        let keys = put_values(cluster, 0, KEY_COUNT, 2000).await;
        wait_until_stable(cluster).await;
        script(cluster, keys).await;
    });
}

fn evict_page_caches(cluster: &Cluster) {
    (0..14).for_each(|peer| cluster.inspect_disk(peer, |disk| disk.evict_all_pages()));
}

#[test]
fn cold_reads_and_overwrites_never_block_a_holder() {
    run_on_stored_range(async |cluster, keys| {
        evict_page_caches(cluster);
        assert_eq!(scan_all(cluster, 0).await, keys);
        // A holder outside the quorum may still be loading, and waits if that is evicted again.
        wait_until_stable(cluster).await;
        evict_page_caches(cluster);
        assert!(cluster.get(1, keys[7].clone()).await.unwrap().is_some());
        wait_until_stable(cluster).await;
        evict_page_caches(cluster);
        put_value(cluster, 2, &keys[100].to_string()).await;
        for peer in 0..14 {
            assert_eq!(cluster.inspect_disk(peer, |disk| disk.get_blocked_read_count()), 0);
        }
    });
}

/// The history checker decides whether the answers are right.
#[test]
fn answers_stay_right_while_the_page_caches_keep_being_evicted() {
    run_on_stored_range(async |cluster, keys| {
        let run_client = async |peer: usize| {
            for round in 0..10 {
                let key = &keys[(peer + round) % 4 * KEY_COUNT / 4];
                match (peer + round) % 3 {
                    0 => _ = put_value(cluster, peer, &key.to_string()).await,
                    1 => assert!(cluster.get(peer, key.clone()).await.unwrap().is_some()),
                    _ => assert_eq!(scan_all(cluster, peer).await, keys),
                }
            }
        };
        let evict_repeatedly = async {
            for _ in 0..40 {
                evict_page_caches(cluster);
                cluster.sleep(FAILURE_TIMEOUT / 10).await;
            }
        };
        join(join_all((0..4).map(run_client)), evict_repeatedly).await;
    });
}
