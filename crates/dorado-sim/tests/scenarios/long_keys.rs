//! Placement where keys take most of the disk space.

use std::net::IpAddr;

use dorado_sim::LinkOptions;

use crate::{fixture::*, repair_progress::build_store_options};

const KEY_BYTES: usize = 1000;
const BATCH_SIZE: usize = 10;
const BATCH_COUNT: usize = 24;
const LIMIT_BYTES: u64 = 1_000_000;
/// This holder and the next two peers have `LIMIT_BYTES`. The others have no limit.
const FULL_HOLDER: usize = 13;

/// Fills one holder with a slot of long keys, and adds two peers that the slot would fill too.
/// Checks that neither gets it, because a full peer would have to pass it on.
fn check_placement(keeps_spares: bool) {
    let options = ClusterOptions {
        durability_check_share: 0.0,
        configure_node: Arc::new(move |config| {
            let IpAddr::V4(address) = config.contact.address.ip() else { unreachable!() };
            config.keeps_spares = keeps_spares;
            config.range_entry_limit = 10_000;
            config.store = match usize::from(address.octets()[3]) {
                FULL_HOLDER..=15 => build_store_options(LIMIT_BYTES),
                _ => Default::default(),
            };
        }),
        ..ClusterOptions::default()
    };
    let report = run_scenario(options, async |cluster| {
        cluster.start_network(14).await?;
        let mut random = cluster.fork_random();
        let mut generate_put = || {
            let key: String = (0..KEY_BYTES).map(|_| random.choose_item(&['a', 'b'])).collect();
            build_put(cluster, &key)
        };
        for _ in 0..BATCH_COUNT {
            let writes = (0..BATCH_SIZE).map(|_| generate_put()).collect();
            for result in cluster.write_batch(0, writes).await.unwrap() {
                result.unwrap();
            }
            cluster.sleep(FAILURE_TIMEOUT).await;
        }
        // Clients may fill 70% of the limit.
        let disk_bytes = cluster.get_node(FULL_HOLDER).unwrap().get_status().disk_bytes;
        assert!(disk_bytes > LIMIT_BYTES * 7 / 10, "the holder is not full at {disk_bytes} bytes");

        let limited_peers = [(); 2].map(|()| cluster.add_peer(LinkOptions::default()));
        let has_region = |peer| cluster.get_node(peer).unwrap().get_status().region_count > 0;
        let is_placed = || limited_peers.into_iter().any(has_region);
        assert!(
            !cluster.wait_until(50 * FAILURE_TIMEOUT, is_placed).await,
            "a peer got a slot or a spare that makes it full"
        );

        // A peer with enough space still relieves the holder.
        let unlimited_peer = cluster.add_peer(LinkOptions::default());
        let has_slot = || cluster.list_holders(KEY.as_bytes()).contains(&unlimited_peer);
        wait_until(cluster, "the peer without a limit has the slot", has_slot).await;
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

#[test]
fn slot_of_long_keys_moves_only_to_a_peer_with_enough_space() {
    check_placement(false);
}

#[test]
fn spare_of_long_keys_needs_a_peer_with_enough_space() {
    check_placement(true);
}
