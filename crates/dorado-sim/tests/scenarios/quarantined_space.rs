//! The repair of a holder whose quarantined files count toward its storage limit.

use crate::{fixture::*, repair_progress::build_store_options};

const KEY_COUNT: usize = 100;
const VALUE_BYTES: usize = 50_000;
/// The size of one holder's fragments.
const SLOT_BYTES: u64 = (KEY_COUNT * VALUE_BYTES / 10) as u64;

/// Makes the log files of one holder unreadable for good. The other 13 have every fragment, and no peer is free.
fn check_repair_after_read_errors(limit_bytes: u64) {
    let options = ClusterOptions {
        durability_check_share: 0.0,
        configure_node: Arc::new(move |config| config.store = build_store_options(limit_bytes)),
        ..ClusterOptions::default()
    };
    run_script(disable_spares(options), async |cluster| {
        cluster.start_network(14).await.unwrap();
        put_values(cluster, 0, KEY_COUNT, VALUE_BYTES).await;
        wait_until_stable(cluster).await;
        let peer = cluster.list_holders(KEY.as_bytes())[13];
        let get_status = || cluster.get_node(peer).unwrap().get_status();
        cluster.start_read_errors(peer, ".log");
        wait_until(cluster, "the holder notices", || get_status().missing_fragment_count > 0).await;
        cluster.sleep(2 * STEP_TIMEOUT).await;
        let missing_count = get_status().missing_fragment_count;
        assert!(missing_count == 0, "the holder has not repaired {missing_count} fragments");
        cluster.clear_disk_faults(peer);
    });
}

#[test]
fn store_with_space_beside_its_unreadable_files_repairs() {
    check_repair_after_read_errors(4 * SLOT_BYTES);
}

#[test]
#[should_panic(expected = "the holder has not repaired")]
fn store_of_mostly_unreadable_files_repairs() {
    check_repair_after_read_errors(SLOT_BYTES * 17 / 10);
}
