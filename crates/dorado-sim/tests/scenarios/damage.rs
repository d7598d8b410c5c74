//! Corruption of a part of a holder's store.

use std::ops::Range;

use dorado_node::NodeConfig;
use dorado_storage::{FileSystem, MemoryFileSystem, Store, StoreOptions};

use crate::{fixture::*, witnesses::answer_only_as_witnesses};

/// The interval that the simulator gives every peer.
const SCRUB_INTERVAL: Duration = Duration::from_secs(60);
const KEY_COUNT: usize = 150;
const VALUE_BYTES: usize = 200;

/// Selects a byte of a disk.
type FindByte = fn(&MemoryFileSystem) -> (String, u64);

fn list_files(disk: &MemoryFileSystem, suffix: &str) -> Vec<(String, u64)> {
    let files = disk.list_files().unwrap().into_iter();
    files.filter(|(name, _)| name.ends_with(suffix)).collect()
}

fn find_manifest_byte(_: &MemoryFileSystem) -> (String, u64) {
    ("store.manifest".into(), 20)
}

/// Returns a byte of the first header in the last segment.
fn find_log_byte(disk: &MemoryFileSystem) -> (String, u64) {
    (list_files(disk, ".log").pop().unwrap().0, 10)
}

/// Returns a byte whose corruption loses batches. Just after a flush, the log has no frame to lose.
fn find_batch_byte(disk: &MemoryFileSystem) -> (String, u64) {
    let contents = disk.read_file(&find_log_byte(disk).0).unwrap();
    let has_frame = contents.get(12..16).is_some_and(|record_length| record_length != [0; 4]);
    if has_frame { find_log_byte(disk) } else { find_manifest_byte(disk) }
}

fn find_index_byte(disk: &MemoryFileSystem) -> (String, u64) {
    let (name, length) = list_files(disk, ".table").swap_remove(0);
    (name, length - 1)
}

/// Returns a byte of the newest block whose first key is `get_key(0)`.
fn find_block_byte(disk: &MemoryFileSystem) -> (String, u64) {
    let key = get_key(0);
    let find_key = |(name, _): (String, u64)| {
        let contents = disk.read_file(&name).unwrap();
        let offset = contents.windows(key.len()).position(|window| *window == *key)?;
        Some((name, offset as u64))
    };
    list_files(disk, ".table").into_iter().rev().find_map(find_key).unwrap()
}

fn corrupt_byte(cluster: &Cluster, peer: usize, find_byte: FindByte) {
    cluster.corrupt_disk(peer, |disk| {
        let (name, offset) = find_byte(disk);
        assert!(disk.flip_byte(&name, offset));
        Some((name, offset))
    });
}

fn get_key(index: usize) -> Key {
    format!("{KEY}/{index:04}").into()
}

fn build_small_store_options(entry_limit: u64) -> ClusterOptions {
    let configure_node = move |config: &mut NodeConfig| {
        config.range_entry_limit = entry_limit;
        config.store = StoreOptions { memtable_bytes: 16_384, ..StoreOptions::for_simulation() };
    };
    ClusterOptions { configure_node: Arc::new(configure_node), ..build_options(entry_limit) }
}

/// Starts a network, and writes keys that reach tables and then the key `last`. Returns all of them.
async fn start_with_tables(cluster: &Cluster, peer_count: usize) -> Vec<Key> {
    cluster.start_network(peer_count).await.unwrap();
    wait_until_stable(cluster).await;
    let mut keys = put_values(cluster, 0, KEY_COUNT, VALUE_BYTES).await;
    wait_until_stable(cluster).await;
    put_value(cluster, 0, "last").await;
    keys.push("last".into());
    cluster.sleep(FAILURE_TIMEOUT).await;
    keys
}

fn run_with_tables(peer_count: usize, script: impl AsyncFnOnce(&Cluster, &[Key])) {
    run_script(build_small_store_options(1000), async |cluster| {
        script(cluster, &start_with_tables(cluster, peer_count).await).await;
    });
}

fn count_repaired_fragments(cluster: &Cluster, peer: usize) -> u64 {
    cluster.get_node(peer).unwrap().get_status().fragments_repaired
}

/// Waits until every range has its restarted holders recorded as synced, with all fragments.
async fn wait_until_recovered(cluster: &Cluster) {
    cluster.sleep(2 * FAILURE_TIMEOUT).await;
    wait_until_stable(cluster).await;
    let is_complete = |peer| {
        let status = cluster.get_node(peer).unwrap().get_status();
        status.missing_fragment_count + status.degraded_range_count == 0
    };
    wait_until(cluster, "repair ends", || {
        cluster.list_running_peers().into_iter().all(is_complete)
    })
    .await;
}

#[test]
fn scrub_heals_every_holder_before_a_restart_of_all() {
    for find_byte in [find_manifest_byte, find_log_byte, find_index_byte] {
        run_with_tables(14, async |cluster, keys| {
            let peers = Vec::from_iter(0..14);
            peers.iter().for_each(|&peer| corrupt_byte(cluster, peer, find_byte));
            cluster.sleep(2 * SCRUB_INTERVAL).await;
            for &peer in &peers {
                assert!(cluster.get_node(peer).unwrap().get_status().last_store_failure.is_none());
                assert!(cluster.read_durable_row(peer, b"last").entry.is_some());
            }
            restart_peers(cluster, &peers);
            wait_until_recovered(cluster).await;
            assert_eq!(scan_all(cluster, 0).await, keys);
        });
    }
}

#[test]
fn damaged_indexes_of_all_stopped_holders_cost_nothing() {
    run_with_tables(14, async |cluster, keys| {
        for peer in 0..14 {
            cluster.crash_peer(peer, CrashKind::Kill);
            corrupt_byte(cluster, peer, find_index_byte);
        }
        (0..14).for_each(|peer| cluster.start_peer(peer));
        wait_until_recovered(cluster).await;
        assert_eq!(scan_all(cluster, 0).await, keys);
    });
}

#[test]
fn holder_with_a_damaged_file_keeps_its_other_fragments() {
    // A block has up to 7 rows. The damaged frame is the oldest in the log, of unknown size.
    let cases: [(FindByte, u64); 3] =
        [(find_block_byte, 7), (find_manifest_byte, 0), (find_log_byte, KEY_COUNT as u64 / 2)];
    for (find_byte, max_repaired_count) in cases {
        run_with_tables(14, async |cluster, keys| {
            cluster.crash_peer(1, CrashKind::Kill);
            corrupt_byte(cluster, 1, find_byte);
            cluster.start_peer(1);
            wait_until_recovered(cluster).await;
            let repaired_count = count_repaired_fragments(cluster, 1);
            assert!(repaired_count <= max_repaired_count, "{repaired_count} were repaired");
            // Every read now requires the entries and the fragments of that holder.
            let partition = isolate_peers(cluster, &[2, 3, 4, 5]);
            assert_eq!(scan_all(cluster, 1).await, keys);
            cluster.get_network().remove_fault(partition);
        });
    }
}

/// With the undamaged holders away, the others would form a quorum if they kept their marks.
#[test]
fn holders_that_lost_entries_count_in_no_quorum_for_them() {
    let cases: [(FindByte, bool); 3] =
        [(find_block_byte, true), (find_batch_byte, false), (find_manifest_byte, false)];
    for (find_byte, is_other_range_readable) in cases {
        let report = run_scenario(build_small_store_options(100), async |cluster| {
            start_with_tables(cluster, 14).await;
            assert_ne!(cluster.find_descriptor(&get_key(0)), cluster.find_descriptor(b"last"));
            (0..14).for_each(|peer| cluster.crash_peer(peer, CrashKind::Kill));
            for peer in 0..10 {
                corrupt_byte(cluster, peer, find_byte);
                cluster.start_peer(peer);
            }
            answer_only_as_witnesses(cluster, &[10, 11, 12, 13]).await;
            cluster.sleep(20 * FAILURE_TIMEOUT).await;
            assert!(cluster.get(0, get_key(0)).await.is_err());
            assert_eq!(cluster.get(0, "last".into()).await.is_ok(), is_other_range_readable);
            Ok(())
        });
        assert_eq!(report.result, Ok(()));
    }
}

#[test]
fn replaced_holder_without_its_regions_still_hands_off_its_rows() {
    run_script(disable_spares(build_small_store_options(1000)), async |cluster| {
        let keys = start_with_tables(cluster, 15).await;
        let holder = cluster.list_holders(KEY.as_bytes())[3];
        cluster.crash_peer(holder, CrashKind::Kill);
        wait_until_replaced(cluster, holder).await;
        wait_until_recovered(cluster).await;
        assert!(!cluster.read_durable_row(holder, &keys[0]).fragments.is_empty());
        block_placement(cluster, holder);
        corrupt_byte(cluster, holder, find_manifest_byte);
        cluster.start_peer(holder);
        let is_removed = |key: &Key| cluster.read_durable_row(holder, key) == Default::default();
        wait_until(cluster, "the rows are removed", || is_removed(&keys[0])).await;
        wait_until(cluster, "all rows are removed", || keys.iter().all(is_removed)).await;
        assert!(!cluster.list_holders(KEY.as_bytes()).contains(&holder));
    });
}

/// A leave ends once `region_count` is 0.
#[test]
fn rows_whose_region_a_salvage_has_lost_count_as_data_to_hand_off() {
    // The default store flushes no table here, so only the log has the damaged batch.
    run_on_range(14, async |cluster, _, _| {
        for key in ["first", "damaged", "last"] {
            put_value(cluster, 0, key).await;
            cluster.sleep(FAILURE_TIMEOUT).await;
        }
        cluster.crash_peer(1, CrashKind::Kill);
        corrupt_byte(cluster, 1, |disk| {
            let (name, _) = find_log_byte(disk);
            let contents = disk.read_file(&name).unwrap();
            let offset = contents.windows(7).position(|window| window == b"damaged");
            (name, offset.unwrap() as u64)
        });
        let partition = isolate_peers(cluster, &[1]);
        let get_counts = || {
            let status = cluster.get_node(1).unwrap().get_status();
            (status.range_count, status.region_count)
        };
        // The second process has not run the salvage.
        for _ in 0..2 {
            restart_peers(cluster, &[1]);
            assert_eq!(get_counts(), (0, 1));
            cluster.sleep(FAILURE_TIMEOUT).await;
        }
        cluster.get_network().remove_fault(partition);
        wait_until(cluster, "the rows have a region again", || get_counts() == (1, 1)).await;
    });
}

#[test]
fn leave_is_incomplete_while_damage_prevents_the_load_of_the_regions() {
    run_with_tables(14, async |cluster, keys| {
        cluster.crash_peer(3, CrashKind::Kill);
        corrupt_byte(cluster, 3, find_block_byte);
        cluster.start_peer(3);
        let node = cluster.get_node(3).unwrap();
        node.set_leaving(true);
        assert_eq!(node.get_status().range_count, 0, "the load has not found the damage");
        wait_until(cluster, "the salvaged store is open", || {
            let status = node.get_status();
            assert!(status.region_count > 0, "the handoff counts as complete");
            status.range_count > 0
        })
        .await;
        node.set_leaving(false);
        wait_until_recovered(cluster).await;
        assert_eq!(scan_all(cluster, 0).await, keys);
    });
}

#[test]
fn move_of_a_store_with_a_damaged_block_is_confirmed() {
    run_with_tables(14, async |cluster, _| {
        cluster.crash_peer(3, CrashKind::Kill);
        let copy = cluster.snapshot_disk(3).copy_files(1 << 40);
        cluster.start_peer(3);
        let (name, offset) = find_block_byte(&copy);
        assert!(copy.flip_byte(&name, offset));
        let (peer_id, runtime) = (cluster.get_contact(3).id, Arc::new(cluster.create_process()));
        assert_eq!(dorado_node::confirm_move(peer_id, Arc::new(copy), runtime).await.unwrap(), 1);
    });
}

/// Fails the reads of the `suffix` files of `holder_count` holders for `timeout_count` failure timeouts.
fn assert_read_errors_lose_nothing(
    peer_count: usize,
    holder_count: usize,
    suffix: &str,
    timeout_count: u32,
) {
    run_script(disable_spares(build_small_store_options(1000)), async |cluster| {
        let keys = start_with_tables(cluster, peer_count).await;
        // The fragments of these values stay in the log files.
        put_values(cluster, 0, KEY_COUNT / 2, 10 * VALUE_BYTES).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        let holders = &cluster.list_holders(KEY.as_bytes())[..holder_count];
        holders.iter().for_each(|&peer| cluster.start_read_errors(peer, suffix));
        cluster.sleep(timeout_count * FAILURE_TIMEOUT).await;
        holders.iter().for_each(|&peer| cluster.clear_disk_faults(peer));
        cluster.sleep(150 * FAILURE_TIMEOUT).await;
        wait_until_recovered(cluster).await;
        assert_eq!(scan_all(cluster, 0).await, keys);
    });
}

#[test]
fn read_errors_of_tables_that_end_before_the_salvage_lose_nothing() {
    assert_read_errors_lose_nothing(14, 5, ".table", 150);
    assert_read_errors_lose_nothing(14, 14, ".table", 150);
}

#[test]
fn fragments_of_five_holders_return_from_quarantined_tables() {
    assert_read_errors_lose_nothing(14, 5, ".table", 400);
}

#[test]
fn fragments_of_five_replaceable_holders_return_from_quarantined_tables() {
    assert_read_errors_lose_nothing(20, 5, ".table", 400);
}

#[test]
fn fragments_return_from_quarantined_log_files() {
    assert_read_errors_lose_nothing(14, 5, ".log", 400);
    assert_read_errors_lose_nothing(14, 14, ".log", 400);
}

#[test]
fn range_recovers_after_long_read_errors_of_the_tables_of_every_holder() {
    run_with_tables(14, async |cluster, keys| {
        (0..14).for_each(|peer| cluster.start_read_errors(peer, ".table"));
        cluster.sleep(300 * FAILURE_TIMEOUT).await;
        (0..14).for_each(|peer| cluster.clear_disk_faults(peer));
        cluster.sleep(150 * FAILURE_TIMEOUT).await;
        assert!(get_version(cluster, 0).await.is_ok(), "the range has lost its entries");
        assert_eq!(scan_all(cluster, 0).await, keys);
    });
}

#[test]
fn long_read_errors_of_six_holders_lose_nothing() {
    assert_read_errors_lose_nothing(14, 6, ".table", 400);
    assert_read_errors_lose_nothing(20, 6, ".table", 400);
}

/// Restarts `peers` while the reads of their `suffix` files fail.
fn restart_with_read_errors(cluster: &Cluster, peers: Range<usize>, suffix: &str) {
    for peer in peers {
        cluster.crash_peer(peer, CrashKind::Kill);
        cluster.start_read_errors(peer, suffix);
        cluster.start_peer(peer);
    }
}

#[test]
fn long_read_errors_at_the_start_lose_nothing() {
    for (suffix, holder_count) in [(".table", 14), (".log", 6), (".manifest", 6), (".manifest", 14)]
    {
        run_with_tables(14, async |cluster, keys| {
            restart_with_read_errors(cluster, 0..holder_count, suffix);
            cluster.sleep(300 * FAILURE_TIMEOUT).await;
            (0..14).for_each(|peer| cluster.clear_disk_faults(peer));
            cluster.sleep(150 * FAILURE_TIMEOUT).await;
            assert!(get_version(cluster, 0).await.is_ok(), "{holder_count} unreadable {suffix}");
            assert_eq!(scan_all(cluster, 0).await, keys);
        });
    }
}

#[test]
fn read_errors_of_the_marks_of_every_holder_flag_none_that_its_range_needs() {
    run_with_tables(14, async |cluster, keys| {
        restart_with_read_errors(cluster, 0..14, ".mark");
        cluster.sleep(300 * FAILURE_TIMEOUT).await;
        (0..14).for_each(|peer| cluster.clear_disk_faults(peer));
        cluster.sleep(50 * FAILURE_TIMEOUT).await;
        assert!(get_version(cluster, 0).await.is_ok(), "the holders count as copies");
        assert_eq!(scan_all(cluster, 0).await, keys);
    });
}

#[test]
fn eight_holders_with_unreadable_marks_catch_up_from_the_others() {
    run_with_tables(14, async |cluster, keys| {
        restart_with_read_errors(cluster, 0..8, ".mark");
        cluster.sleep(300 * FAILURE_TIMEOUT).await;
        assert_eq!(scan_all(cluster, 0).await, keys);
    });
}

#[test]
fn lone_holder_with_read_errors_at_the_start_is_salvaged_before_the_timeout() {
    for suffix in [".table", ".log", ".manifest"] {
        run_with_tables(14, async |cluster, keys| {
            restart_with_read_errors(cluster, 3..4, suffix);
            cluster.sleep(40 * FAILURE_TIMEOUT).await;
            let status = cluster.get_node(3).unwrap().get_status();
            assert_eq!(status.range_count, 1, "{suffix}: {:?}", status.last_store_failure);
            assert_eq!(scan_all(cluster, 3).await, keys);
            cluster.clear_disk_faults(3);
        });
    }
}

#[test]
fn holder_that_its_range_needs_is_salvaged_only_by_force() {
    run_with_tables(14, async |cluster, keys| {
        (9..14).for_each(|peer| cluster.crash_peer(peer, CrashKind::Kill));
        restart_with_read_errors(cluster, 3..4, ".table");
        cluster.sleep(300 * FAILURE_TIMEOUT).await;
        let status = cluster.get_node(3).unwrap().get_status();
        let failure = format!("{:?}", status.last_store_failure);
        assert!(status.range_count == 0 && failure.contains("dorado salvage"), "{failure}");
        cluster.crash_peer(3, CrashKind::Kill);
        let process = cluster.create_process();
        cluster.inject_disk_fault(3, |disk| {
            dorado_node::force_salvage(Arc::new(disk.clone()), &process).unwrap()
        });
        cluster.start_peer(3);
        assert_eq!(cluster.get_node(3).unwrap().get_status().range_count, 1);
        cluster.clear_disk_faults(3);
        (9..14).for_each(|peer| cluster.start_peer(peer));
        wait_until_recovered(cluster).await;
        assert_eq!(scan_all(cluster, 0).await, keys);
    });
}

/// Returns the table and the offset at which a bad sector makes `key` unreadable on `peer`.
async fn find_sector_of_key(cluster: &Cluster, peer: usize, key: &Key) -> (String, u64) {
    let (copy, runtime) = (cluster.snapshot_disk(peer), Arc::new(cluster.create_process()));
    let store = Store::open(Arc::new(copy.clone()), runtime, StoreOptions::default()).unwrap();
    let mut sectors = (list_files(&copy, ".table").into_iter())
        .flat_map(|(name, length)| (0..length).map(move |offset| (name.clone(), offset)));
    let sector = sectors.find(|(name, offset)| {
        copy.set_bad_sector(name, *offset, Duration::ZERO).unwrap();
        store.read_row(key.as_ref(), |_| ()).is_err()
    });
    store.close().await;
    sector.expect("a table has the key")
}

/// Gives each of the first 6 holders one bad sector, under other keys than those of the others, and
/// restarts the first `restarted_count`.
fn assert_bad_sectors_block_no_range(restarted_count: usize) {
    run_script(build_small_store_options(KEY_COUNT as u64 / 12), async |cluster| {
        let keys = start_with_tables(cluster, 14).await;
        // These writes flush the other keys to tables.
        for _ in 0..2 * KEY_COUNT {
            put_value(cluster, 0, "last").await;
        }
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        for peer in 0..6 {
            let (name, offset) =
                find_sector_of_key(cluster, peer, &keys[peer * KEY_COUNT / 6]).await;
            cluster.set_bad_sector(peer, &name, offset);
        }
        // The scrubs would find the sectors one by one, and each holder would then recover.
        restart_peers(cluster, &Vec::from_iter(0..restarted_count));
        cluster.sleep(400 * FAILURE_TIMEOUT).await;
        assert!(get_version(cluster, 13).await.is_ok(), "the holders block each other");
        assert_eq!(scan_all(cluster, 13).await, keys);
    });
}

#[test]
fn six_holders_recover_from_bad_sectors_in_different_ranges() {
    [6, 14].into_iter().for_each(assert_bad_sectors_block_no_range);
}

/// Runs `script` while the log files of the last 5 of the holders that it receives have read errors. Those then end, and
/// every value must be readable.
fn run_with_unreadable_logs(peer_count: usize, script: impl AsyncFnOnce(&Cluster, &[usize])) {
    run_script(disable_spares(build_small_store_options(1000)), async |cluster| {
        cluster.start_network(peer_count).await.unwrap();
        wait_until_stable(cluster).await;
        let mut keys = put_values(cluster, 0, 20, 10 * VALUE_BYTES).await;
        // These rows flush the memtable, so that the store does not fail for the log that it would replay.
        for index in 0..200 {
            keys.push(format!("later/{index:04}").into());
            put_value(cluster, 0, &format!("later/{index:04}")).await;
        }
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        for &peer in &holders[9..] {
            let disk = cluster.snapshot_disk(peer);
            let names = list_files(&disk, ".log").into_iter().map(|(name, _)| name);
            let first_key = get_key(0);
            let has_key = |name: &String| {
                disk.read_file(name).unwrap().windows(first_key.len()).any(|x| *x == *first_key)
            };
            names.filter(has_key).for_each(|name| cluster.start_read_errors(peer, &name));
        }
        assert!(cluster.get(holders[0], get_key(0)).await.is_err());
        script(cluster, &holders).await;
        holders[9..].iter().for_each(|&peer| cluster.clear_disk_faults(peer));
        cluster.sleep(150 * FAILURE_TIMEOUT).await;
        wait_until_recovered(cluster).await;
        assert_eq!(scan_all(cluster, holders[0]).await, keys);
    });
}

#[test]
fn value_with_read_errors_is_not_cleared_as_lost() {
    run_with_unreadable_logs(14, async |cluster, holders| {
        // The scrub removes the fragments from their rows in between.
        for _ in 0..2 {
            let error = cluster.clear_unavailable_key(holders[0], get_key(0)).await.unwrap_err();
            assert!(error.to_string().contains("not known to be lost"), "{error}");
            cluster.sleep(2 * SCRUB_INTERVAL).await;
        }
    });
}

#[test]
fn leave_waits_for_fragments_with_read_errors() {
    run_with_unreadable_logs(20, async |cluster, holders| {
        let node = cluster.get_node(holders[13]).unwrap();
        node.set_leaving(true);
        wait_until_replaced(cluster, holders[13]).await;
        let has_left = || node.get_status().region_count == 0;
        assert!(!cluster.wait_until(3 * SCRUB_INTERVAL, has_left).await);
    });
}

/// The salvage forgets the range, and no descriptor names the replaced holder any more.
#[test]
fn leave_waits_for_the_quarantined_fragments_of_a_forgotten_range() {
    run_script(disable_spares(build_small_store_options(1000)), async |cluster| {
        let keys = start_with_tables(cluster, 20).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        let (peer, absent) = (holders[13], &holders[9..13]);
        cluster.crash_peer(peer, CrashKind::Kill);
        for suffix in [".manifest", ".table", ".log"] {
            cluster.start_read_errors(peer, suffix);
        }
        let process = cluster.create_process();
        cluster.inject_disk_fault(peer, |disk| {
            dorado_node::force_salvage(Arc::new(disk.clone()), &process).unwrap()
        });
        absent.iter().for_each(|&holder| cluster.crash_peer(holder, CrashKind::Kill));
        for &holder in &holders[9..] {
            wait_until_replaced(cluster, holder).await;
        }
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        block_placement(cluster, peer);
        cluster.start_peer(peer);
        let has_left = || cluster.get_node(peer).unwrap().get_status().region_count == 0;
        cluster.get_node(peer).unwrap().set_leaving(true);
        assert!(!cluster.wait_until(3 * SCRUB_INTERVAL, has_left).await, "the leave has ended");
        absent.iter().for_each(|&holder| cluster.start_peer(holder));
        wait_until(cluster, "the leave ends despite the read errors", has_left).await;
        assert_eq!(scan_all(cluster, holders[0]).await, keys);
        cluster.clear_disk_faults(peer);
    });
}
