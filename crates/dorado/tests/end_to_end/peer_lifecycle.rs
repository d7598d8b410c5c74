//! Starting and stopping peers that are revoked, crashed, blocked or short of file descriptors.

use std::{io::Read, net::TcpStream, process::Stdio};

use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};

use crate::harness::{Cluster, Sandbox, WAIT_TIMEOUT, wait_until};

#[tokio::test]
async fn cluster_restarts_without_its_revoked_peer() {
    let cluster = Cluster::start(15, "").await;
    cluster.create_client(1).put("key", "value").await.unwrap();
    let peer_id = cluster.get_peer(0).peer_id;
    let flags = "--network cluster/network --data-dir cluster/peer-1 --timeout-ms 30000 --force";
    cluster.run_dorado(&format!("revoke peer {peer_id} {flags}")).await.assert_success();
    cluster.run_dorado("cluster down").await.assert_success();

    let output = cluster.run_dorado("cluster up --detach").await;
    assert!(output.assert_exit(0, "peer 0 is revoked").contains("ready: 14 peers"));
    assert_eq!(cluster.create_client(1).get("key").await.unwrap().unwrap().value, "value");
    assert!(cluster.create_client(0).get_status().await.is_err());
}

#[tokio::test]
async fn directory_of_a_crashed_peer_does_not_select_another_peer_on_its_port() {
    let sandbox = Sandbox::new();
    drop(sandbox.start_node(0, "").await);
    let (listen, api) = (sandbox.get_listen_address(0), sandbox.get_api_address(0));
    let mut other =
        sandbox.spawn_dorado(&format!("node --data-dir other --listen {listen} --api {api}"));
    other.wait_for_text("peer started").await;

    for command in ["leave", "status"] {
        let output = sandbox.run_dorado(&format!("{command} --data-dir peer-0")).await;
        output.assert_exit(1, "is not running");
    }
    other.assert_running();
}

#[tokio::test]
async fn peer_that_waits_for_its_invitation_exits_at_a_signal() {
    let sandbox = Sandbox::new();
    std::fs::write(sandbox.get_path("empty.toml"), "").unwrap();
    for signal in [Signal::INT, Signal::TERM] {
        let mut command = sandbox.build_command("node --invite - --config empty.toml");
        command.stdin(Stdio::piped());
        let mut process = sandbox.spawn_command(command);
        process.wait_for_text("read configuration file").await;
        process.stop_with_signal(signal).await.assert_success();
    }
}

#[tokio::test]
async fn idle_connections_leave_file_descriptors_for_the_store() {
    const DESCRIPTOR_LIMIT: u64 = 256;
    let sandbox = Sandbox::new();
    let flags = format!("--max-connections 32 --uploads {}", sandbox.get_api_address(1));
    let (process, client) = sandbox.start_node(0, &flags).await;
    let limit = Rlimit { current: Some(DESCRIPTOR_LIMIT), maximum: Some(DESCRIPTOR_LIMIT) };
    prlimit(Pid::from_raw(process.get_pid().cast_signed()), Resource::Nofile, limit).unwrap();

    let open_connections = |index| -> Vec<TcpStream> {
        (0..120).map(|_| TcpStream::connect(sandbox.get_api_address(index)).unwrap()).collect()
    };
    let mut connections = [1, 0].map(open_connections);
    // The peer closes the last connection once it has accepted all of them.
    let last = connections[1].last_mut().unwrap();
    last.set_read_timeout(Some(WAIT_TIMEOUT / 10)).unwrap();
    drop(last.read(&mut [0]));
    let open_count = std::fs::read_dir(format!("/proc/{}/fd", process.get_pid())).unwrap().count();
    assert!(open_count < DESCRIPTOR_LIMIT as usize - 96, "{open_count} descriptors are open");
    drop(connections);
    wait_until("the API answers", async || client.get_status().await).await;
}

#[tokio::test]
async fn full_cluster_keeps_running_but_is_not_ready() {
    let cluster = Cluster::start(14, "").await;
    let client = cluster.create_client(0);
    for index in 0..64 {
        client.put(&format!("{index}"), vec![0; 1 << 20]).await.unwrap();
    }
    cluster.run_dorado("cluster down").await.assert_success();

    let output = cluster.run_dorado("cluster up --detach -- --storage-limit 8MB").await;
    output.assert_exit(1, "of its holders are full");
    assert!(cluster.create_client(0).get("0").await.unwrap().is_some());
}
