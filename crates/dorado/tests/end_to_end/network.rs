//! Networks of peers that are started by hand, and who may join and use a network.

mod enrolment;
mod invitations;
mod operator_mistakes;
mod raw_peer;
mod revocation;
mod roles;
mod station_limits;

use std::{fmt::Debug, fs};

use anyhow::ensure;
use dorado_client::{Client, ClientError};
use dorado_transport::Invitation;

use crate::harness::*;

/// Waits until the peer of `client` knows `expected_count` peers, itself included.
pub async fn wait_for_known_peers(client: &Client, expected_count: u64) {
    wait_until(&format!("a peer knows {expected_count} peers"), async || {
        let known_count = client.get_status().await?.known_peer_count;
        ensure!(known_count == expected_count, "it knows {known_count}");
        Ok(())
    })
    .await;
}

/// Returns the one line that `dorado` prints for `arguments`.
async fn create_secret(sandbox: &Sandbox, arguments: &str) -> String {
    sandbox.run_dorado(arguments).await.assert_success().trim().to_owned()
}

#[track_caller]
fn assert_refused<T: Debug>(result: Result<T, ClientError>, status: u16, expected_message: &str) {
    let error = result.unwrap_err();
    assert_eq!(error.get_status(), Some(status), "{error}");
    assert!(error.to_string().contains(expected_message), "{error}");
}

/// Adds keys to `records` through `client`, and checks that the network then has exactly those.
async fn assert_serves(client: &Client, records: &mut Records) {
    let new_records = generate_records("served", 3, 100);
    write_records(client, &new_records).await;
    records.extend(new_records);
    assert_contents(client, records).await;
}

async fn assert_uninitialized(client: &Client) {
    let error = client.put("key", "value").await.unwrap_err();
    assert_eq!(error.get_status(), Some(503), "{error}");
    assert!(error.to_string().contains("dorado network init"), "{error}");
    assert!(!client.get_status().await.unwrap().ready);
}

#[tokio::test]
async fn writes_are_refused_until_the_network_is_initialized_once() {
    let sandbox = Sandbox::new();
    sandbox.run_dorado("network create").await.assert_success();
    copy_directory(&sandbox.get_path("network"), &sandbox.get_path("volunteer"));
    fs::remove_file(sandbox.get_path("volunteer/root.key")).unwrap();
    let descriptor_path = sandbox.get_path("network/first-descriptor.json");

    let mut peers = vec![sandbox.start_node(0, "").await];
    assert_uninitialized(&peers[0].1).await;
    sandbox.run_dorado("network init --data-dir peer-0").await.assert_exit(1, "requires 14");
    assert!(!descriptor_path.exists());

    for index in 1..16 {
        let port = sandbox.get_listen_address(index - 1).port();
        let flags = format!("--network volunteer --join localhost:{port}");
        peers.push(sandbox.start_node(index, &flags).await);
    }
    for (_, client) in &peers {
        wait_for_known_peers(client, 16).await;
    }
    assert_uninitialized(&peers[15].1).await;

    let spawn_init = |index| sandbox.spawn_dorado(&format!("network init --data-dir peer-{index}"));
    for init in [0, 5, 10, 15].map(spawn_init) {
        init.wait_for_exit().await.assert_success();
    }
    let signed_descriptor = fs::read(&descriptor_path).unwrap();
    let mut records = Records::new();
    for (index, (_, client)) in peers.iter().enumerate() {
        wait_until("a peer is ready", async || {
            ensure!(client.get_status().await?.ready);
            Ok(())
        })
        .await;
        let new_records = generate_records(&index.to_string(), 2, 100);
        write_records(&client.clone().with_timeout(WAIT_TIMEOUT), &new_records).await;
        records.extend(new_records);
    }

    spawn_init(1).wait_for_exit().await.assert_success();
    assert_eq!(fs::read(&descriptor_path).unwrap(), signed_descriptor);
    assert_contents(&peers[7].1.clone().with_timeout(WAIT_TIMEOUT), &records).await;
}

#[tokio::test]
async fn peer_of_another_network_is_not_admitted() {
    let cluster = Cluster::start(14, "").await;
    cluster.run_dorado("network create --network other").await.assert_success();
    let flags = format!("--network other --join {}", cluster.get_listen_address(0));
    let (mut process, client) = cluster.start_node(20, &flags).await;
    process.wait_for_text("not from this network's root key").await;

    let status = client.get_status().await.unwrap();
    assert_eq!((status.joined, status.ready, status.known_peer_count), (false, false, 1));
    assert_eq!(cluster.create_client(0).get_status().await.unwrap().known_peer_count, 14);
    write_records(&cluster.create_client(0), &generate_records("a", 1, 100)).await;

    cluster
        .run_dorado("network init --network other")
        .await
        .assert_exit(1, "not from this network's root key");
    assert!(!cluster.get_path("other/first-descriptor.json").exists());
}

#[tokio::test]
async fn network_is_created_once_and_never_for_a_joining_peer() {
    let sandbox = Sandbox::new();
    let flags = format!("--join {}", sandbox.get_listen_address(1));
    let output = sandbox.spawn_node(0, &flags).wait_for_exit().await;
    output.assert_exit(1, "this peer has no invitation: pass --invite");
    assert!(read_files(&sandbox.get_path(".")).is_empty());

    let mut success_count = 0;
    for create in [(); 4].map(|()| sandbox.spawn_dorado("network create")) {
        success_count += usize::from(create.wait_for_exit().await.status.success());
    }
    let old_files = read_files(&sandbox.get_path("."));
    assert_eq!((success_count, old_files.len()), (1, 6));
    sandbox.run_dorado("network create").await.assert_exit(1, "refusing to overwrite");
    assert!(read_files(&sandbox.get_path(".")) == old_files);
}
