//! `dorado cluster up`, `add` and `down`.

use std::{
    collections::BTreeSet,
    fs,
    net::TcpListener,
    process::{Command, Stdio},
};

use dorado_client::ClusterFile;
use rustix::process::{Pid, Signal, getsid};

use crate::harness::*;

const NO_PORTS: [u16; 0] = [];

#[tokio::test]
async fn down_and_up_keep_data_peer_ids_and_flags() {
    let cluster = Cluster::start(16, "--range-size 50KB").await;
    // The readiness probe left no visible key.
    assert_contents(&cluster.create_client(0), &Records::new()).await;
    let records = generate_records("a", 200, 1000);
    write_records(&cluster.create_client(0), &records).await;
    let old_file = cluster.read_cluster_file();

    cluster.run_dorado("cluster down").await.assert_success();
    assert_eq!(cluster.list_ports_in_use(), NO_PORTS);
    cluster.run_dorado("cluster up --peers 14 --detach").await.assert_exit(0, "all 16 peers");

    let new_file = cluster.read_cluster_file();
    assert_eq!((new_file.peers.len(), &new_file.api_token), (16, &old_file.api_token));
    for (old, new) in old_file.peers.iter().zip(&new_file.peers) {
        assert_eq!((&old.peer_id, old.api, &old.command), (&new.peer_id, new.api, &new.command));
        assert_eq!(new.pid, cluster.get_pid(new.index));
    }
    assert_contents(&cluster.create_client(15), &records).await;
    write_records(&cluster.create_client(3), &generate_records("a", 200, 10)).await;
}

#[tokio::test]
async fn up_starts_only_the_peers_that_are_not_running() {
    let cluster = Cluster::start(14, "").await;
    let old_peers = cluster.read_cluster_file().peers;
    cluster.kill_peers([3]).await;
    cluster.run_dorado("cluster up --peers 15 --detach").await.assert_success();
    let new_peers = cluster.read_cluster_file().peers;
    assert_eq!(new_peers.len(), 15);
    for (old, new) in old_peers.iter().zip(&new_peers) {
        assert_eq!(old.pid == new.pid, old.index != 3, "peer {}", old.index);
    }
}

#[tokio::test]
async fn up_continues_after_an_earlier_up_was_killed() {
    let sandbox = Sandbox::new();
    let arguments =
        format!("cluster up --peers 18 --base-port {} --detach", sandbox.get_base_port());
    let first_up = sandbox.spawn_dorado(&arguments);
    let peer_path = sandbox.get_path("cluster/peer-0/peer.json");
    wait_until("the first peer runs", async || fs::metadata(&peer_path)).await;
    drop(first_up);
    sandbox.run_dorado("cluster down").await.assert_success();

    sandbox.run_dorado(&arguments).await.assert_success();
    assert_eq!(ClusterFile::read(&sandbox.get_path("cluster")).unwrap().peers.len(), 18);
    sandbox.run_dorado("put key").await.assert_success();
}

#[tokio::test]
async fn up_continues_if_the_only_recorded_peer_remembers_others() {
    let cluster = Cluster::start(14, "").await;
    cluster.run_dorado("cluster down").await.assert_success();
    // Leaves the records of an `up` that was killed while its second group was joining.
    let path = cluster.get_path("cluster/state.json");
    let mut state: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    (1..14).for_each(|index| state["peers"][index]["record"] = serde_json::Value::Null);
    fs::write(&path, state.to_string()).unwrap();

    cluster.run_dorado("cluster up --detach").await.assert_success();
    assert_eq!(cluster.read_cluster_file().peers.len(), 14);
}

#[tokio::test]
async fn up_starts_over_if_the_signed_descriptor_reached_no_holder() {
    let cluster = Cluster::start(14, "").await;
    cluster.run_dorado("cluster down").await.assert_success();
    // Leaves what a crash between signing and installing does.
    for peer in cluster.read_cluster_file().peers {
        fs::remove_dir_all(peer.data_dir.join("store")).unwrap();
    }
    let path = cluster.get_path("cluster/state.json");
    let mut state: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    state["is_initialized"] = false.into();
    fs::write(&path, state.to_string()).unwrap();

    cluster.run_dorado("cluster up --detach").await.assert_exit(0, "was interrupted");
    write_records(&cluster.create_client(0), &generate_records("a", 1, 100)).await;
}

#[tokio::test]
async fn foreground_up_stops_all_peers_on_a_signal() {
    let sandbox = Sandbox::new();
    let mut up = sandbox
        .spawn_dorado(&format!("cluster up --peers 14 --base-port {}", sandbox.get_base_port()));
    up.wait_for_text("Cluster is ready").await;
    sandbox.run_dorado("cluster add --peers 1").await.assert_success();
    assert_eq!(sandbox.list_ports_in_use().len(), 30);
    up.stop_with_signal(Signal::TERM).await.assert_success();
    assert_eq!(sandbox.list_ports_in_use(), NO_PORTS);
}

#[tokio::test]
async fn detached_clusters_get_separate_default_ports_and_keep_no_pipe() {
    let cluster = Cluster::start(14, "").await;
    let pid = Pid::from_raw(cluster.get_pid(0).cast_signed());
    assert_eq!(getsid(pid).ok(), pid);
    cluster.run_dorado("cluster down").await.assert_success();

    // `wait_with_output` returns only when no process has the pipes open.
    let children = ["first", "second"].map(|name| {
        let mut command =
            cluster.build_command(&format!("cluster up --peers 14 --detach --data-dir {name}"));
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    });
    let outputs = children.map(|child| child.wait_with_output().unwrap());
    let mut ports = BTreeSet::new();
    for name in ["first", "second"] {
        // Unchecked, so that a failure of one cluster does not leave the other running.
        let _ = cluster.run_dorado(&format!("cluster down --data-dir {name}")).await;
        let peers =
            ClusterFile::read(&cluster.get_path(name)).into_iter().flat_map(|file| file.peers);
        ports.extend(peers.map(|peer| peer.api.port()));
    }
    assert!(outputs.iter().all(|output| output.status.success()), "{outputs:?}");
    assert_eq!(ports.len(), 28);
    assert!(ports.iter().all(|&port| port < 32_768), "{ports:?}");
}

#[tokio::test]
async fn concurrent_adds_get_new_indexes_and_ports_while_peers_are_dead() {
    let cluster = Cluster::start(16, "--zone home").await;
    cluster.kill_peers([0, 15]).await;
    let _occupied_port = TcpListener::bind(cluster.get_api_address(17)).unwrap();
    for add in [(); 3].map(|()| cluster.spawn_dorado("cluster add --peers 2")) {
        add.wait_for_exit().await.assert_success();
    }

    let peers = cluster.read_cluster_file().peers;
    assert!(peers.iter().map(|peer| peer.index).eq(0..22));
    assert!(peers.is_sorted_by(|first, second| first.api.port() + 2 <= second.api.port()));
    assert!(peers[21].api.port() <= cluster.get_base_port() + 4 * 22);
    for peer in &peers[16..] {
        assert!(peer.command.ends_with(&["--zone".into(), "home".into()]), "{peer:?}");
        let status = cluster.create_client(peer.index).get_status().await.unwrap();
        assert_eq!((status.joined, &status.peer_id), (true, &peer.peer_id));
    }
}

#[tokio::test]
async fn down_finds_restarted_and_paused_peers_and_spares_a_reused_pid() {
    let mut cluster = Cluster::start(14, "").await;
    let old_pid = cluster.get_pid(0);
    cluster.kill_peers([0, 1]).await;
    cluster.restart_peers([1]).await;
    send_signal(cluster.get_pid(2), Signal::STOP);

    // Every file that records the pid of dead peer 0 now names another process.
    let mut command = Command::new("sleep");
    command.arg("600");
    let mut unrelated_process = cluster.spawn_command(command);
    for name in ["cluster.json", "state.json", "peer-0/peer.json"] {
        let path = cluster.get_path("cluster").join(name);
        let [old_field, new_field] =
            [old_pid, unrelated_process.get_pid()].map(|pid| format!("\"pid\": {pid},"));
        let text = fs::read_to_string(&path).unwrap();
        assert!(text.contains(&old_field), "{name}");
        fs::write(&path, text.replace(&old_field, &new_field)).unwrap();
    }

    cluster.run_dorado("cluster down").await.assert_success();
    assert_eq!(cluster.list_ports_in_use(), NO_PORTS);
    unrelated_process.assert_running();
    // Only a peer that handled SIGTERM removes this file.
    assert!(!cluster.get_path("cluster/peer-2/peer.json").exists());
    cluster.run_dorado("cluster add --peers 1").await.assert_exit(1, "no peer");
}

#[tokio::test]
async fn unreadable_directory_of_one_peer_blocks_neither_add_nor_down() {
    let cluster = Cluster::start(14, "").await;
    cluster.kill_peers([3]).await;
    // Opening a link to itself fails, as does every open on a failed disk.
    let lock_path = cluster.get_path("cluster/peer-3/peer.lock");
    fs::remove_file(&lock_path).unwrap();
    std::os::unix::fs::symlink("peer.lock", &lock_path).unwrap();

    let add_output = cluster.run_dorado("cluster add --peers 1").await;
    let down_output = cluster.run_dorado("cluster down").await;
    fs::remove_file(&lock_path).unwrap();
    add_output.assert_success();
    down_output.assert_exit(1, "peer 3 may still be running");
    assert_eq!(cluster.list_ports_in_use(), NO_PORTS);
}

#[tokio::test]
async fn invalid_arguments_create_no_cluster() {
    let sandbox = Sandbox::new();
    sandbox.run_dorado("cluster up --peers 13").await.assert_exit(2, "at least 14");
    sandbox.run_dorado("cluster up -- --range-size 4XB").await.assert_exit(2, "--range-size");
    sandbox.run_dorado("cluster up --base-port 65535").await.assert_exit(1, "too high");
    for arguments in ["cluster add --peers 1", "cluster down"] {
        sandbox.run_dorado(arguments).await.assert_exit(1, "has no cluster");
    }
}

#[tokio::test]
async fn failed_up_names_the_cause_and_leaves_no_process() {
    let sandbox = Sandbox::new();
    let arguments =
        format!("cluster up --peers 14 --base-port {} --detach", sandbox.get_base_port());
    let address = sandbox.get_api_address(5);
    let occupied_port = TcpListener::bind(address).unwrap();
    sandbox.run_dorado(&arguments).await.assert_exit(1, &format!("cannot listen on {address}"));
    drop(occupied_port);
    // A process that another test is starting has a copy of the socket until its `exec`.
    wait_until("the port is free", async || sandbox.list_ports_in_use().pop().map_or(Ok(()), Err))
        .await;

    fs::create_dir_all(sandbox.get_path("cluster/peer-9")).unwrap();
    fs::write(sandbox.get_path("cluster/peer-9/notes.txt"), "text").unwrap();
    let output = sandbox.run_dorado(&arguments).await;
    output.assert_exit(1, "peer 9 ended");
    output.assert_exit(1, "it contains notes.txt");
    assert_eq!(sandbox.list_ports_in_use(), NO_PORTS);
}
