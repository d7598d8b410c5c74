//! `dorado doctor` on real faults.

use std::{
    fs::{self, Permissions},
    net::TcpListener,
    os::unix::fs::PermissionsExt,
    path::Path,
};

use anyhow::ensure;
use rustix::process::Signal;

use crate::harness::*;

/// Waits until `dorado doctor` with `flags` exits with `exit_code` and prints `expected_text`.
pub async fn wait_for_finding(sandbox: &Sandbox, flags: &str, exit_code: i32, expected_text: &str) {
    // Without a running peer, the command would try the default ports.
    let (listen, api) = (sandbox.get_listen_address(0), sandbox.get_api_address(0));
    wait_until(&format!("doctor prints {expected_text:?}"), async || {
        let output =
            sandbox.run_dorado(&format!("doctor --listen {listen} --api {api} {flags}")).await;
        let text = String::from_utf8_lossy(&output.stdout) + output.stderr.as_str();
        ensure!(output.status.code() == Some(exit_code) && text.contains(expected_text), "{text}");
        Ok(())
    })
    .await;
}

async fn wait_for_problem(sandbox: &Sandbox, index: usize, expected_text: &str) {
    let flags = format!("--data-dir peer-{index}");
    wait_for_finding(sandbox, &flags, 5, &format!("PROBLEM {expected_text}")).await;
}

#[tokio::test]
async fn doctor_explains_why_a_stopped_peer_would_not_start() {
    let sandbox = Sandbox::new();
    wait_for_problem(&sandbox, 0, "data directory: no peer has run in").await;
    wait_for_problem(&sandbox, 0, "admission: this peer has no invitation").await;
    assert!(fs::read_dir(sandbox.get_path(".")).unwrap().next().is_none());

    let (process, _) = sandbox.start_node(0, "").await;
    process.stop_with_signal(Signal::TERM).await.assert_success();
    wait_for_problem(&sandbox, 0, "process: the peer is not running").await;
    let _listener = TcpListener::bind(sandbox.get_api_address(0)).unwrap();
    wait_for_problem(&sandbox, 0, "ports: cannot listen on --api").await;
    sandbox.run_dorado("network create --network other").await.assert_success();
    wait_for_finding(&sandbox, "--data-dir peer-0 --network other", 5, "for another network").await;

    corrupt_store_files(&sandbox.get_path("peer-0"), "manifest", |_| Some(16));
    wait_for_problem(&sandbox, 0, "store: store is damaged").await;
    let key_path = sandbox.get_path("peer-0/peer.key");
    fs::set_permissions(&key_path, Permissions::from_mode(0o644)).unwrap();
    wait_for_problem(&sandbox, 0, "permissions: other users may read 1 of").await;
    fs::set_permissions(&key_path, Permissions::from_mode(0o000)).unwrap();
    wait_for_finding(&sandbox, "--data-dir peer-0", 5, "peer.key is not readable").await;
}

#[tokio::test]
async fn doctor_follows_a_network_from_its_first_peer_until_it_is_healthy() {
    let sandbox = Sandbox::new();
    let join_flag = format!("--join {}", sandbox.get_listen_address(1));
    sandbox.run_dorado("network create").await.assert_success();
    let mut peers = vec![sandbox.start_node(0, &join_flag).await];
    wait_for_problem(&sandbox, 0, "connections: none of 1 tried peers answers").await;
    peers.push(sandbox.start_node(1, "").await);
    wait_for_problem(&sandbox, 0, "network: too few peers: 2 are live").await;
    for index in 2..14 {
        peers.push(sandbox.start_node(index, &join_flag).await);
    }
    wait_for_problem(&sandbox, 0, "network: it has 14 peers, but is not initialized").await;

    let waiting_doctor = sandbox.spawn_dorado("doctor --data-dir peer-0 --wait 100s");
    sandbox.run_dorado("network init --data-dir peer-0").await.assert_success();
    let report = waiting_doctor.wait_for_exit().await.assert_success();
    assert!(report.ends_with("peer-0 is healthy.\n"), "{report}");

    send_signal(peers[0].0.get_pid(), Signal::STOP);
    wait_for_finding(&sandbox, "--data-dir peer-0", 5, "its API does not answer").await;
    wait_for_finding(&sandbox, "--data-dir peer-1", 5, "warning repair: this peer lacks").await;
}

#[tokio::test]
async fn doctor_names_a_revocation_and_another_network() {
    let sandbox = Sandbox::new();
    let (_first_process, _) = sandbox.start_node(0, "").await;
    let join_flag = format!("--join {}", sandbox.get_listen_address(0));
    let (_second_process, client) = sandbox.start_node(1, &join_flag).await;
    wait_for_peer_count(&client, 2).await;
    let peer_id = client.get_status().await.unwrap().peer_id;
    sandbox.run_dorado(&format!("revoke peer {peer_id} --data-dir peer-0")).await.assert_success();
    wait_for_problem(&sandbox, 1, "admission: this peer is not admitted").await;
    wait_for_finding(&sandbox, "--data-dir peer-1", 5, "its invitation is revoked").await;

    sandbox.run_dorado("network create --network other").await.assert_success();
    let _stranger = sandbox.start_node(2, &format!("--network other {join_flag}")).await;
    wait_for_problem(&sandbox, 2, "admission: this peer is not admitted").await;
}

#[tokio::test]
async fn peer_starts_without_dns_and_with_few_file_descriptors_and_doctor_names_both() {
    let sandbox = Sandbox::new();
    sandbox.run_dorado("network create").await.assert_success();
    // The resolver refuses a label of over 63 bytes without sending a query.
    let join_flag = format!("--join={}.invalid:7400", "a".repeat(64));
    let mut command = sandbox.build_program_command(Path::new("sh"), "-c");
    command.args(["ulimit -n 200 && exec \"$@\"", "sh", env!("CARGO_BIN_EXE_dorado"), "node"]);
    command.args(["--data-dir=peer-0", "--listen=127.0.0.1:0", "--api=127.0.0.1:0", &join_flag]);
    let _process = sandbox.spawn_command(command);
    wait_for_problem(&sandbox, 0, "connections: this peer knows no other peer").await;
    wait_for_problem(&sandbox, 0, "file descriptors: the limit is 200").await;
}

#[tokio::test]
async fn doctor_names_a_reached_storage_limit() {
    let mut cluster = Cluster::start(14, "").await;
    cluster.kill_peers([1]).await;
    cluster.restart_peers_with_flags([1], "--storage-limit 1MB").await;
    wait_for_finding(&cluster, "--data-dir cluster/peer-1", 0, "ok      space").await;
    write_records(&cluster.create_client(0), &generate_records("a", 100, 100_000)).await;
    let expected_text = "PROBLEM space: the storage limit is reached";
    wait_for_finding(&cluster, "--data-dir cluster/peer-1", 5, expected_text).await;
}
