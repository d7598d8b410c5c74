//! `dorado leave`.

use std::fs;

use anyhow::ensure;
use rustix::process::Signal;

use crate::{harness::*, scans::wait_for_splits};

/// Runs `dorado leave` for peer `index` with `flags`.
fn spawn_leave(cluster: &Cluster, index: usize, flags: &str) -> Process {
    cluster.spawn_dorado(&format!("leave --data-dir cluster/peer-{index} {flags}"))
}

#[tokio::test]
async fn leave_under_writes_hands_off_every_range_and_both_processes_exit_with_0() {
    let cluster = Cluster::start(14, "--range-size 1MB").await;
    // The peer is a child of this test, so that its exit code is known.
    let flags = format!("--network cluster/network --join {}", cluster.get_listen_address(0));
    let (peer, leaver) = cluster.start_node(50, &format!("{flags} --range-size 1MB")).await;
    let client = cluster.create_client(0);
    let mut records = generate_records("a", 60, 100_000);
    write_records(&client, &records).await;
    wait_for_splits(&client, &records, 5).await;
    // With 14 peers left, the peer holds a slot in every range.
    cluster.kill_peers([13]).await;
    cluster.wait_for_repair(0, &records).await;
    cluster.run_dorado("cluster add --peers 1").await.assert_success();
    wait_for_peer_count(&leaver, 15).await;
    let status = leaver.get_status().await.unwrap();
    assert!(status.range_count > 1 && status.stored_bytes > 0, "{status:?}");

    let new_records = generate_records("b", 300, 2000);
    let (output, ()) = tokio::join!(
        cluster.run_dorado("leave --data-dir peer-50"),
        write_records(&client, &new_records)
    );
    assert_eq!(output.assert_exit(0, "has handed off everything"), "");
    assert!(output.stderr.contains("\n0 B in 0 ranges left"), "{}", output.stderr);
    assert!(!output.stderr.contains(['\r', '\x1b']), "{:?}", output.stderr);
    assert!(!cluster.get_path("peer-50/peer.json").exists());
    peer.wait_for_exit().await.assert_exit(0, "announcing departure");

    records.extend(new_records);
    cluster.wait_for_repair(0, &records).await;
    assert_contents(&client, &records).await;
}

#[tokio::test]
async fn leave_moves_at_most_1_1_bytes_per_byte_held() {
    let cluster = Cluster::start(15, "").await;
    let all_peers: Vec<_> = (0..15).collect();
    let records = generate_records("a", 100, 100_000);
    cluster.write_all_fragments(0, &records).await;
    cluster.wait_until_settled(&all_peers).await;
    wait_until("the fifteenth peer is a complete spare", async || {
        let spare_bytes = cluster.sum_counter(&all_peers, |status| status.spare_bytes).await;
        if spare_bytes >= 1_000_000 { Ok(()) } else { Err(spare_bytes) }
    })
    .await;
    // The first holder also leads the range.
    let holders = cluster.find_holders("a/00000").await;
    let leaver = cluster.create_client(holders[0]);
    let initial_bytes = cluster.sum_counter(&all_peers, get_maintenance_bytes).await;

    // The API starts the leave, so that the peer's counters can be read before it exits.
    let held_bytes = leaver.start_leave().await.unwrap().stored_bytes;
    wait_until("the handoff is complete", async || {
        let status = leaver.get_status().await?;
        ensure!(status.region_count == 0, "{status:?}");
        Ok(())
    })
    .await;
    // No wait for repair: the new holder had every fragment before the peer deleted its own.
    let client = cluster.create_client(holders[1]);
    for key in records.keys() {
        let holders = client.locate(key).await.unwrap().holders;
        assert!(holders.iter().all(|holder| holder.has_fragment != Some(false)), "{holders:?}");
    }
    let moved_bytes = cluster.sum_counter(&all_peers, get_maintenance_bytes).await - initial_bytes;
    println!("moved {moved_bytes} bytes for {held_bytes} bytes held");
    assert!(held_bytes >= 1_000_000, "{held_bytes}");
    // Nothing has to move if the spare was that of the leaving peer's slot.
    let is_promoted = moved_bytes < held_bytes / 10;
    assert!(is_promoted || (held_bytes..=held_bytes * 11 / 10).contains(&moved_bytes));

    fs::write(cluster.get_path("token"), cluster.read_cluster_file().api_token).unwrap();
    let arguments = format!("leave --api {} --token-file token", leaver.get_address());
    cluster.run_dorado(&arguments).await.assert_exit(0, "has handed off everything");
    cluster.wait_for_repair(holders[1], &records).await;
    assert_contents(&client, &records).await;
}

#[tokio::test]
async fn leave_fails_without_a_spare_peer_or_without_a_selected_peer() {
    let cluster = Cluster::start(14, "").await;
    cluster.run_dorado("leave").await.assert_exit(1, "select one with --data-dir or --api");
    cluster.run_dorado("leave --cluster cluster").await.assert_exit(2, "--cluster");
    cluster.write_all_fragments(0, &generate_records("a", 1, 250)).await;
    wait_for_peer_count(&cluster.create_client(3), 14).await;
    let output = spawn_leave(&cluster, 3, "").wait_for_exit().await;
    output.assert_exit(1, "error: no peer can take this peer's slots");
    output.assert_exit(1, "knows 13 other live peers");
    let all_peers: Vec<_> = (0..14).collect();
    assert_eq!(cluster.sum_counter(&all_peers, |status| status.leaving.into()).await, 0);
    let output = spawn_leave(&cluster, 3, "--cancel").wait_for_exit().await;
    output.assert_exit(0, "No leave is in progress");
}

#[tokio::test]
async fn stalled_leave_ends_by_timeout_signal_cancellation_or_crash() {
    let cluster = Cluster::start(15, "").await;
    let records = generate_records("a", 10, 5000);
    cluster.write_all_fragments(0, &records).await;
    let holders = cluster.find_holders("a/00000").await;
    let (index, client) = (holders[5], cluster.create_client(holders[5]));
    wait_for_peer_count(&client, 15).await;
    cluster.wait_until_settled(&holders).await;
    // The only spare peer is leaving too, so it accepts no slot.
    let spare = (0..15).find(|index| !holders.contains(index)).unwrap();
    cluster.create_client(spare).start_leave().await.unwrap();
    let start_command = async || {
        let mut command = spawn_leave(&cluster, index, "");
        command.wait_for_text("5.0 kB in 1 range left").await;
        assert!(client.get_status().await.unwrap().leaving);
        command
    };

    let output = spawn_leave(&cluster, index, "--stall-timeout 2s").wait_for_exit().await;
    output.assert_exit(1, "no progress for --stall-timeout 2s: no peer has accepted a slot");
    assert!(!client.get_status().await.unwrap().leaving);

    let output = start_command().await.stop_with_signal(Signal::INT).await;
    output.assert_exit(1, "The leave is cancelled");
    assert!(!client.get_status().await.unwrap().leaving);

    let command = start_command().await;
    let output = spawn_leave(&cluster, index, "--cancel").wait_for_exit().await;
    output.assert_exit(0, "The leave is cancelled");
    command.wait_for_exit().await.assert_exit(1, "another command cancelled the leave");
    assert_contents(&client, &records).await;

    let command = start_command().await;
    cluster.kill_peers([index]).await;
    command.wait_for_exit().await.assert_exit(1, "stopped answering with 5.0 kB in 1 range left");
}
