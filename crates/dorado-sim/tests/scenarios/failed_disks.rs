//! Holders whose process runs, but whose disk is dead, hangs or fails repeatedly.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use dorado_node::{NodeConfig, NodeStatus};
use dorado_storage::{FileSystem, Store, StoreOptions};

use crate::{fixture::*, loss_evidence::assert_no_deletion};

/// 4 timeouts to detect the fault, 6 without a report, and 3 for the surveys and the decision.
const REPLACEMENT_TIMEOUT: Duration = FAILURE_TIMEOUT.saturating_mul(13);

/// Runs `script` on one range with rows in tables, which no scrub reads. A peer that `script`
/// restarts has the default sizes, so it does not flush.
fn run_without_scrub(peer_count: usize, script: impl AsyncFnOnce(&Cluster, &[usize])) {
    let start_count = AtomicUsize::new(0);
    let configure_node = move |config: &mut NodeConfig| {
        config.scrub_interval = Duration::from_secs(10_000_000);
        if start_count.fetch_add(1, Relaxed) < peer_count {
            config.store = StoreOptions::for_simulation();
        }
    };
    let options = ClusterOptions { configure_node: Arc::new(configure_node), ..Default::default() };
    run_script(options, async |cluster| {
        cluster.start_network(peer_count).await.unwrap();
        wait_until_stable(cluster).await;
        put_values(cluster, 0, 60, 1000).await;
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        wait_until_stable(cluster).await;
        script(cluster, &cluster.list_holders(KEY.as_bytes())).await;
        (0..peer_count).for_each(|peer| cluster.clear_disk_faults(peer));
    });
}

fn get_status(cluster: &Cluster, peer: usize) -> NodeStatus {
    cluster.get_node(peer).unwrap().get_status()
}

async fn has_store_failed(cluster: &Cluster, peer: usize) -> bool {
    cluster.get_node(peer).unwrap().diagnose(Duration::ZERO).await.has_store_failed
}

async fn assert_replaced_within(cluster: &Cluster, peers: &[usize], timeout: Duration) {
    let are_replaced =
        || cluster.list_holders(KEY.as_bytes()).iter().all(|holder| !peers.contains(holder));
    assert!(cluster.wait_until(timeout, are_replaced).await, "one of {peers:?} has its slot");
}

#[test]
fn idle_holder_with_a_dead_disk_is_replaced() {
    // The holder of slot 0 leads the range.
    for slot_index in [0, 5] {
        run_without_scrub(16, async |cluster, holders| {
            let peer = holders[slot_index];
            cluster.inject_disk_fault(peer, |disk| disk.set_dead(true));
            assert_replaced_within(cluster, &[peer], REPLACEMENT_TIMEOUT).await;
            assert!(get_status(cluster, peer).last_store_failure.is_some());
        });
    }
}

#[test]
fn range_is_degraded_only_while_a_disk_is_dead() {
    run_without_scrub(14, async |cluster, holders| {
        let is_count_reported = |count| {
            holders.iter().all(|&peer| get_status(cluster, peer).degraded_range_count == count)
        };
        cluster.inject_disk_fault(holders[5], |disk| disk.set_dead(true));
        assert!(cluster.wait_until(REPLACEMENT_TIMEOUT, || is_count_reported(1)).await);
        cluster.clear_disk_faults(holders[5]);
        wait_until(cluster, "the range is healthy", || is_count_reported(0)).await;
    });
}

#[test]
fn holder_with_a_hung_disk_is_replaced() {
    for slot_index in [0, 5] {
        run_without_scrub(15, async |cluster, holders| {
            let peer = holders[slot_index];
            cluster.stall_disk(peer, u64::MAX, 200 * FAILURE_TIMEOUT);
            put_value(cluster, holders[1], KEY).await;
            assert_replaced_within(cluster, &[peer], REPLACEMENT_TIMEOUT).await;
            assert!(get_status(cluster, peer).last_store_failure.is_some());
        });
    }
}

/// With fewer than 9 synced sources, Sync needs the answer of every holder that has not failed.
#[test]
fn hung_disk_does_not_block_the_sync_of_restarted_holders() {
    run_without_scrub(14, async |cluster, holders| {
        let version = put_value(cluster, holders[1], KEY).await;
        cluster.stall_disk(holders[5], u64::MAX, 400 * FAILURE_TIMEOUT);
        restart_peers(cluster, &holders[8..]);
        let are_synced = || {
            let descriptor = get_descriptor(cluster);
            descriptor.slots[8..].iter().all(|slot| {
                slot.is_recorded_synced() && slot.entry_epoch > descriptor.slots[0].entry_epoch
            })
        };
        assert!(cluster.wait_until(40 * FAILURE_TIMEOUT, are_synced).await, "Sync is blocked");
        assert_eq!(get_version(cluster, holders[1]).await, Ok(Some(version)));
        cluster.sleep(400 * FAILURE_TIMEOUT).await;
    });
}

/// A commit takes less than the 2 failure timeouts of a hang, but more than the default timeout of a put.
#[test]
fn put_succeeds_although_three_holders_have_slow_disks() {
    const API_TIMEOUT: Duration = Duration::from_secs(4);
    run_without_scrub(17, async |cluster, holders| {
        for _ in 0..10 {
            let delay = FAILURE_TIMEOUT * 7 / 4;
            holders[11..].iter().for_each(|&peer| cluster.stall_disk(peer, u64::MAX, delay));
            let put = cluster.write_with_timeout(holders[1], build_put(cluster, KEY), API_TIMEOUT);
            let next_commit = cluster.sleep(delay + Duration::from_millis(100));
            if futures::future::join(next_commit, put).await.1.is_ok() {
                return;
            }
        }
        panic!("slow disks block a put although healthy peers are free");
    });
}

/// The peers notice at different times that their disks have become slow, or fast again.
#[test]
fn no_slot_moves_when_all_disks_are_slow_at_once() {
    run_without_scrub(17, async |cluster, holders| {
        for _ in 0..10 {
            for _ in 0..10 {
                let delay = FAILURE_TIMEOUT * 7 / 4;
                (0..17).for_each(|peer| cluster.stall_disk(peer, u64::MAX, delay));
                let put = cluster.write(holders[1], build_put(cluster, KEY));
                let next_commit = cluster.sleep(delay + Duration::from_millis(100));
                drop(futures::future::join(next_commit, put).await);
            }
            let has_moved = || cluster.list_holders(KEY.as_bytes()) != holders;
            let is_stable = !cluster.wait_until(REPLACEMENT_TIMEOUT, has_moved).await;
            assert!(is_stable, "a slot has moved to an equal disk");
        }
    });
}

#[test]
fn holder_whose_disk_hangs_briefly_keeps_its_slot() {
    run_without_scrub(15, async |cluster, holders| {
        cluster.stall_disk(holders[5], u64::MAX, 6 * FAILURE_TIMEOUT);
        put_value(cluster, holders[1], KEY).await;
        let is_replaced = || !cluster.list_holders(KEY.as_bytes()).contains(&holders[5]);
        assert!(!cluster.wait_until(2 * REPLACEMENT_TIMEOUT, is_replaced).await);
    });
}

#[test]
fn holders_whose_stores_fail_after_each_reopening_are_replaced() {
    run_without_scrub(18, async |cluster, holders| {
        let (injector, failing_peers) = (cluster.create_process(), holders[..3].to_vec());
        let (handle, writer) = (cluster.clone(), holders[5]);
        injector.as_runtime().spawn(async move {
            loop {
                for &peer in &failing_peers {
                    if !has_store_failed(&handle, peer).await {
                        handle.inject_disk_fault(peer, |disk| disk.fail_write_after(0));
                    }
                }
                let (client, write) = (handle.clone(), build_put(&handle, KEY));
                let request = async move { drop(client.write(writer, write).await) };
                handle.create_process().as_runtime().spawn(request);
                handle.sleep(FAILURE_TIMEOUT / 2).await;
            }
        });
        assert_replaced_within(cluster, &holders[..3], 20 * FAILURE_TIMEOUT).await;
        injector.kill();
    });
}

#[test]
fn new_epoch_does_not_wait_again_for_a_leader_with_a_failed_store() {
    run_without_scrub(17, async |cluster, holders| {
        let sync_block = block_sync(cluster);
        cluster.crash_peer(holders[1], CrashKind::Kill);
        wait_until_replaced(cluster, holders[1]).await;
        cluster.inject_disk_fault(holders[0], |disk| disk.set_dead(true));
        put_value(cluster, holders[5], KEY).await;
        let has_failed = || get_status(cluster, holders[0]).last_store_failure.is_some();
        wait_until(cluster, "the leader's store fails", has_failed).await;
        cluster.get_network().remove_fault(sync_block);

        // The holder that takes over records the Sync, after which slot 1 precedes it as leader.
        let is_synced = || get_descriptor(cluster).slots[1].synced_epoch.is_some();
        wait_until(cluster, "the Sync is recorded", is_synced).await;
        assert_replaced_within(cluster, &holders[..1], 8 * FAILURE_TIMEOUT).await;
    });
}

#[test]
fn commit_of_a_failed_reopening_ends_before_the_next_one() {
    /// Few more than an open needs, so that no flush replaces the log before the stall ends.
    const ATTEMPT_COUNT: u32 = 26;
    const STEPS_PER_ATTEMPT: u32 = 200;
    const ATTEMPT_INTERVAL: Duration = FAILURE_TIMEOUT.saturating_mul(8);
    run_without_scrub(14, async |cluster, holders| {
        let peer = holders[5];
        change_epoch(cluster, peer).await;
        wait_until_stable(cluster).await;
        put_value(cluster, peer, KEY).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        cluster.inject_disk_fault(peer, |disk| disk.set_dead(true));
        put_value(cluster, holders[1], KEY).await;
        cluster.sleep(3 * ATTEMPT_INTERVAL).await;
        let process = cluster.create_process();
        // After the salvage, each open queues a batch and then reads the other tables.
        cluster.corrupt_disk(peer, |disk| {
            disk.set_dead(false);
            let mut names = disk.list_files().unwrap().into_iter().map(|(name, _)| name);
            let name = names.find(|name| name.ends_with(".table")).unwrap();
            disk.remove_file(&name).unwrap();
            let options = StoreOptions::for_simulation();
            Store::salvage(Arc::new(disk.clone()), &process, &options, |_| Ok(())).unwrap();
            Some((name, 0))
        });
        cluster.stall_commit_of_reopening(peer, ATTEMPT_COUNT * ATTEMPT_INTERVAL);
        let stall_end_time = cluster.get_time() + ATTEMPT_COUNT * ATTEMPT_INTERVAL;
        let fail_operations_after =
            |count| cluster.inject_disk_fault(peer, |disk| disk.halt_after(count));
        // The count starts over with each incarnation.
        let has_reopened = || get_status(cluster, peer).fragments_written == 0;
        // Each attempt fails at a later operation than the one before.
        // The failed peer reads too, so the countdown starts over many times between two attempts.
        for step in 0..u64::from(STEPS_PER_ATTEMPT * ATTEMPT_COUNT) {
            if has_reopened() {
                break;
            }
            fail_operations_after(3 * step / u64::from(STEPS_PER_ATTEMPT));
            cluster.sleep(ATTEMPT_INTERVAL / STEPS_PER_ATTEMPT).await;
        }
        fail_operations_after(u64::MAX);
        wait_until_stable(cluster).await;
        let version = put_value(cluster, holders[1], KEY).await;
        cluster.sleep(stall_end_time.saturating_sub(cluster.get_time())).await;
        cluster.sleep(3 * ATTEMPT_INTERVAL).await;
        assert_eq!(read_durable_version(cluster, peer), Some(version));
    });
}

/// A read during the stall, which holds up only blocking jobs, would have stopped the peer on a real disk.
#[test]
fn reopening_on_a_hung_disk_does_not_stop_the_peer() {
    run_without_scrub(14, async |cluster, holders| {
        let peer = holders[5];
        cluster.inject_disk_fault(peer, |disk| disk.set_dead(true));
        put_value(cluster, holders[1], KEY).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        assert!(has_store_failed(cluster, peer).await);
        cluster.stall_disk(peer, u64::MAX, 20 * FAILURE_TIMEOUT);
        cluster.sleep(FAILURE_TIMEOUT / 3).await;
        cluster.inject_disk_fault(peer, |disk| {
            disk.set_dead(false);
            disk.record_reader_threads();
        });
        cluster.sleep(15 * FAILURE_TIMEOUT).await;
        let version = put_value(cluster, peer, KEY).await;
        let mut threads = Vec::new();
        cluster.inject_disk_fault(peer, |disk| threads = disk.take_reader_threads());
        assert!(!threads.contains(&std::thread::current().id()), "the peer's thread has read");
        let has_recovered = || read_durable_version(cluster, peer) == Some(version);
        wait_until(cluster, "the store is open again", has_recovered).await;
    });
}

/// The stall holds up the blocking jobs, which share the thread of the peers in the simulator.
#[test]
fn reads_of_the_disk_are_blocking_jobs() {
    run_without_scrub(14, async |cluster, holders| {
        holders.iter().for_each(|&peer| cluster.stall_disk(peer, u64::MAX, 5 * FAILURE_TIMEOUT));
        cluster.sleep(FAILURE_TIMEOUT / 3).await;
        for &peer in holders {
            cluster.inject_disk_fault(peer, |disk| disk.record_reader_threads());
        }
        let result = cluster.get(holders[1], format!("{KEY}/0000").into()).await;
        assert_eq!(result.map(|record| record.map(|record| record.value.len())), Ok(Some(1000)));
        let mut threads = Vec::new();
        for &peer in holders {
            cluster.inject_disk_fault(peer, |disk| threads.extend(disk.take_reader_threads()));
        }
        assert!(threads.len() >= 10, "the get made {} reads", threads.len());
        let own_thread = std::thread::current().id();
        assert!(!threads.contains(&own_thread), "the reads ran on the threads of the peers");
    });
}

#[test]
fn overdue_check_that_ends_does_not_clear_the_fault() {
    run_without_scrub(14, async |cluster, holders| {
        let has_fault = || get_status(cluster, holders[5]).last_store_failure.is_some();
        cluster.stall_disk(holders[5], u64::MAX, 5 * FAILURE_TIMEOUT);
        cluster.sleep(6 * FAILURE_TIMEOUT).await;
        assert!(has_fault());
        wait_until(cluster, "a check passes in time", || !has_fault()).await;
    });
}

/// The row is in memory, and its fragment is in the log, which cannot be read.
#[test]
fn value_whose_fragments_are_on_dead_disks_is_not_deleted() {
    run_on_range(19, async |cluster, holders, _| {
        let write = Write { key: KEY.into(), value: Some(cluster.generate_value(20_000)) };
        let version = cluster.write(holders[0], write).await.unwrap().version;
        let has_entry = |&peer: &usize| read_durable_version(cluster, peer).is_some();
        wait_until(cluster, "the put is committed", || holders.iter().all(has_entry)).await;
        for &peer in &holders[9..] {
            cluster.inject_disk_fault(peer, |disk| disk.set_dead(true));
        }
        for &peer in &holders[9..] {
            wait_until_replaced(cluster, peer).await;
        }
        wait_until_stable(cluster).await;
        assert_no_deletion(cluster, holders[0]).await;
        holders[9..].iter().for_each(|&peer| cluster.clear_disk_faults(peer));
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        assert_eq!(get_version(cluster, holders[0]).await, Ok(Some(version)));
    });
}

/// The row is in a table, so the former holder cannot even say whether it has any fragment.
#[test]
fn value_whose_tenth_fragment_is_on_the_dead_disk_of_a_delisted_holder_is_not_deleted() {
    run_without_scrub(15, async |cluster, holders| {
        put_value(cluster, holders[0], KEY).await;
        put_values(cluster, holders[0], 60, 1000).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        cluster.inject_disk_fault(holders[8], |disk| disk.set_dead(true));
        wait_until_replaced(cluster, holders[8]).await;
        let is_delisted = || get_descriptor(cluster).earlier_holders.is_empty();
        wait_until(cluster, "the holder is delisted", is_delisted).await;
        let emptied = &cluster.list_holders(KEY.as_bytes())[8..13];
        emptied.iter().for_each(|&peer| empty_disks(cluster, peer..peer + 1));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        assert_no_deletion(cluster, holders[0]).await;

        let timeout = cluster.get_options().request_timeout;
        let clear = async move |node: dorado_node::Node| {
            let page = node.list_unavailable_keys(KeyInterval::default(), timeout).await?;
            assert!(!page.entries.is_empty());
            node.with_force(true).confirm_lost_values(&page, timeout).await
        };
        cluster.run_request(holders[0], "confirm", clear).await.unwrap();
    });
}
