//! Runs that break an assumption on purpose, to show that the checks can fail.

use dorado_sim::{Violation, ViolationKind};
use dorado_storage::MemoryFileSystem;

use crate::fixture::*;

const PEER_COUNT: usize = 16;

/// Runs `scenario` on an initialized network.
fn run_on_network(
    scenario: impl AsyncFnOnce(&Cluster) -> Result<(), Violation>,
) -> Result<(), Violation> {
    let report = run_scenario(ClusterOptions::default(), async |cluster| {
        cluster.start_network(PEER_COUNT).await?;
        scenario(cluster).await
    });
    report.result
}

#[test]
fn skipped_sync_is_detected() {
    let result = run_on_network(async |cluster| {
        for peer in 0..PEER_COUNT {
            cluster.inject_disk_fault(peer, |disk| disk.set_sync_disabled(true));
        }
        put_value(cluster, 0, KEY).await;
        Ok(())
    });
    assert_eq!(result.unwrap_err().kind, ViolationKind::NotDurable);
}

#[test]
fn rollback_of_every_disk_is_detected() {
    let result = run_on_network(async |cluster| {
        let snapshots: Vec<MemoryFileSystem> =
            (0..PEER_COUNT).map(|peer| cluster.snapshot_disk(peer)).collect();
        put_value(cluster, 0, KEY).await;
        snapshots.into_iter().enumerate().for_each(|(peer, disk)| cluster.replace_disk(peer, disk));
        (0..PEER_COUNT).for_each(|peer| cluster.start_peer(peer));
        dorado_sim::check_recovery(cluster, 100 * FAILURE_TIMEOUT).await
    });
    assert_eq!(result.unwrap_err().kind, ViolationKind::MissingKey);
}

#[test]
fn unexplained_damage_is_detected() {
    let result = run_on_network(async |cluster| {
        cluster.crash_peer(0, CrashKind::Kill);
        cluster.inject_disk_fault(0, |disk| assert!(disk.flip_byte("store.manifest", 20)));
        cluster.start_peer(0);
        Ok(())
    });
    assert_eq!(result.unwrap_err().kind, ViolationKind::StoreFailure);
}

#[test]
fn failure_to_recover_is_detected() {
    let result = run_on_network(async |cluster| {
        put_value(cluster, 0, KEY).await;
        for &peer in &cluster.list_holders(b"key")[..6] {
            cluster.crash_peer(peer, CrashKind::Kill);
        }
        dorado_sim::check_recovery(cluster, 100 * FAILURE_TIMEOUT).await
    });
    assert_eq!(result.unwrap_err().kind, ViolationKind::NoRecovery);
}

#[test]
fn panic_is_reported_with_its_message() {
    let report = run_scenario(ClusterOptions::default(), async |_| panic!("injected panic"));
    let violation = report.result.unwrap_err();
    assert_eq!(violation.kind, ViolationKind::Panic);
    assert!(violation.detail.contains("injected panic"), "{violation}");
    assert_eq!(report.counters["run.leaked_clusters"], 0);
}
