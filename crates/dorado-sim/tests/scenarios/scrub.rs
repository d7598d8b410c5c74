//! The time within which the scrub finds a lost fragment.

use dorado_node::NodeConfig;
use dorado_storage::{FileSystem, MemoryFileSystem};

use crate::fixture::*;

/// The fragment of each value fills one batch of the scrub.
const VALUE_BYTES: usize = 660_000;

/// Runs `script` once each of 14 peers has `value_count` fragments, each in a log file of its own.
fn run_with_large_fragments(
    value_count: usize,
    failure_timeout: Duration,
    scrub_interval: Duration,
    script: impl AsyncFnOnce(&Cluster),
) {
    let configure_node = move |config: &mut NodeConfig| {
        let is_scrubbed = config.contact.address == dorado_sim::get_host_address(1);
        config.scrub_interval = if is_scrubbed { scrub_interval } else { 1000 * STEP_TIMEOUT };
        config.store.log_file_bytes = VALUE_BYTES as u64 / 10;
    };
    let options = ClusterOptions {
        failure_timeout,
        durability_check_share: 0.0,
        configure_node: Arc::new(configure_node),
        ..Default::default()
    };
    let report = run_scenario(options, async |cluster| {
        cluster.start_network(14).await?;
        wait_until_stable(cluster).await;
        for index in 0..value_count {
            let key = format!("{KEY}/{index:02}").into();
            let value = Some(cluster.generate_value(VALUE_BYTES));
            cluster.write(1, Write { key, value }).await.unwrap();
        }
        cluster.sleep(FAILURE_TIMEOUT).await;
        script(cluster).await;
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

/// Returns the name of the log file with each key's fragment.
fn list_fragment_files(disk: &MemoryFileSystem) -> Vec<String> {
    let mut files = disk.list_files().unwrap();
    files.retain(|(name, _)| name.ends_with(".log"));
    files.pop();
    files.retain(|(_, length)| *length as usize > VALUE_BYTES / 10);
    files.into_iter().map(|(name, _)| name).collect()
}

fn find_last_fragment_file(disk: &MemoryFileSystem) -> String {
    list_fragment_files(disk).pop().unwrap()
}

fn corrupt_last_fragment(cluster: &Cluster) {
    cluster.corrupt_disk(1, |disk| {
        let (name, offset) = (find_last_fragment_file(disk), VALUE_BYTES as u64 / 20);
        assert!(disk.flip_byte(&name, offset));
        Some((name, offset))
    });
}

/// Restarts peer 1 up to `restart_count` times, and lets it run for `uptime` each time. Returns true
/// once it has found a lost fragment.
async fn is_loss_found(cluster: &Cluster, restart_count: usize, uptime: Duration) -> bool {
    let is_found = || {
        let status = cluster.get_node(1).unwrap().get_status();
        status.missing_fragment_count + status.fragments_repaired > 0
    };
    for _ in 0..restart_count {
        cluster.crash_peer(1, CrashKind::Kill);
        cluster.start_peer(1);
        cluster.sleep(uptime).await;
        if is_found() {
            return true;
        }
    }
    false
}

#[test]
fn pass_ends_within_the_interval_although_its_default_pauses_would_not() {
    let interval = Duration::from_secs(1);
    run_with_large_fragments(12, Duration::from_secs(30), interval, async |cluster| {
        assert!(!is_loss_found(cluster, 1, 2 * interval).await);
        corrupt_last_fragment(cluster);
        assert!(is_loss_found(cluster, 1, 2 * interval).await);
    });
}

#[test]
fn pass_continues_after_a_restart() {
    let interval = Duration::from_secs(16);
    run_with_large_fragments(12, Duration::from_secs(30), interval, async |cluster| {
        corrupt_last_fragment(cluster);
        assert!(is_loss_found(cluster, 12, interval * 3 / 8).await);
    });
}

#[test]
fn log_file_that_is_missing_at_the_start_does_not_wait_for_the_interval() {
    run_with_large_fragments(2, FAILURE_TIMEOUT, 1000 * STEP_TIMEOUT, async |cluster| {
        cluster.corrupt_disk(1, |disk| {
            let name = find_last_fragment_file(disk);
            disk.remove_file(&name).unwrap();
            Some((name, 0))
        });
        assert!(is_loss_found(cluster, 1, 8 * FAILURE_TIMEOUT).await);
    });
}

/// The store reads the sector twice, which exceeds its read timeout of 1 s.
#[test]
fn bad_sector_that_fails_slowly_is_repaired_and_does_not_end_the_pass() {
    let interval = 20 * FAILURE_TIMEOUT;
    run_with_large_fragments(2, FAILURE_TIMEOUT, interval, async |cluster| {
        cluster.inject_disk_fault(1, |disk| {
            let name = list_fragment_files(disk).swap_remove(0);
            let (offset, delay) = (VALUE_BYTES as u64 / 20, Duration::from_millis(600));
            disk.set_bad_sector(&name, offset, delay).unwrap();
        });
        corrupt_last_fragment(cluster);
        let count_repairs = || cluster.get_node(1).unwrap().get_status().fragments_repaired;
        let are_repaired = cluster.wait_until(2 * interval, || count_repairs() == 2).await;
        assert!(are_repaired, "{} of 2 fragments were repaired", count_repairs());
    });
}
