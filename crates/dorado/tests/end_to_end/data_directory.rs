//! One peer's data directory, and its exit.

use std::{fs, os::unix::fs::PermissionsExt};

use rustix::process::Signal;

use crate::harness::*;

#[tokio::test]
async fn peer_exits_cleanly_on_a_signal_and_keeps_its_id_until_emptied() {
    let sandbox = Sandbox::new();
    let mut peer_ids = Vec::new();
    for (signal, is_emptied) in [(Signal::TERM, false), (Signal::INT, true), (Signal::TERM, false)]
    {
        let (process, client) = sandbox.start_node(0, "").await;
        peer_ids.push(client.get_status().await.unwrap().peer_id);
        process.stop_with_signal(signal).await.assert_exit(0, "announcing departure");
        assert!(!sandbox.get_path("peer-0/peer.json").exists());
        if is_emptied {
            fs::remove_dir_all(sandbox.get_path("peer-0")).unwrap();
        }
    }
    assert_eq!(peer_ids[0], peer_ids[1]);
    assert_ne!(peer_ids[1], peer_ids[2]);
}

#[tokio::test]
async fn secrets_are_private_and_never_logged() {
    let sandbox = Sandbox::new();
    let (process, _) = sandbox.start_node(0, "").await;
    for name in [
        "peer-0/peer.key",
        "peer-0/peer.json",
        "network/root.key",
        "network/invitation.pem",
        "network/api-token",
    ] {
        let mode = fs::metadata(sandbox.get_path(name)).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600, "{name}");
    }
    let output = process.stop_with_signal(Signal::TERM).await;
    output.assert_exit(0, "created a new network");
    let token = fs::read_to_string(sandbox.get_path("network/api-token")).unwrap();
    assert!(!output.stderr.contains(token.trim()));
}

#[tokio::test]
async fn directory_in_use_is_refused() {
    let sandbox = Sandbox::new();
    let (process, client) = sandbox.start_node(0, "").await;
    let peer_file = fs::read(sandbox.get_path("peer-0/peer.json")).unwrap();
    let arguments = "node --data-dir peer-0 --listen 127.0.0.1:0 --api 127.0.0.1:0";
    let expected_message = format!("in use by process {}", process.get_pid());
    sandbox.run_dorado(arguments).await.assert_exit(1, &expected_message);
    assert_eq!(fs::read(sandbox.get_path("peer-0/peer.json")).unwrap(), peer_file);
    client.get_status().await.unwrap();
}

/// A new file would need a free block, which a full disk lacks until the store is open.
#[tokio::test]
async fn format_version_is_raised_within_the_existing_file() {
    let sandbox = Sandbox::new();
    let (process, _) = sandbox.start_node(0, "").await;
    process.stop_with_signal(Signal::TERM).await.assert_success();
    let path = sandbox.get_path("peer-0/format.json");
    let expected = fs::read_to_string(&path).unwrap();
    let released = expected.replace(r#""format_version": 2"#, r#""format_version": 1"#);
    assert_ne!(released, expected);
    fs::write(&path, released).unwrap();
    let existing_file = fs::File::open(&path).unwrap();
    let _peer = sandbox.start_node(0, "").await;
    assert_eq!(std::io::read_to_string(existing_file).unwrap(), expected);
}

#[tokio::test]
#[ignore = "needs root; .ci/run runs it"]
async fn confirm_move_as_root_leaves_every_file_to_its_owner() {
    use std::os::unix::fs::MetadataExt;
    const OWNER_ID: u32 = 12345;
    let sandbox = Sandbox::new();
    let (process, _) = sandbox.start_node(0, "").await;
    process.stop_with_signal(Signal::TERM).await.assert_success();
    let script = format!("cp -a peer-0 moved && chown -R {OWNER_ID} moved && chmod a+x .");
    let mut shell = std::process::Command::new("sh");
    assert!(
        shell.args(["-c", &script]).current_dir(sandbox.get_path("")).status().unwrap().success()
    );
    sandbox.run_dorado("confirm-move --data-dir moved").await.assert_success();
    let directory = sandbox.get_path("moved");
    for name in read_files(&directory).keys() {
        assert_eq!(directory.join(name).metadata().unwrap().uid(), OWNER_ID, "{name:?}");
    }
}

#[tokio::test]
#[ignore = "needs root; .ci/run runs it"]
async fn confirm_move_as_root_has_the_groups_of_the_owner() {
    let sandbox = Sandbox::new();
    let (process, _) = sandbox.start_node(0, "").await;
    process.stop_with_signal(Signal::TERM).await.assert_success();
    // Only a group of the owner that is not the group of its files may enter `disk`.
    let script = "chmod a+x . && mkdir -m 710 disk && chgrp $(id -g nobody) disk && \
                  cp -a peer-0 disk/moved && chown -R nobody:12345 disk/moved";
    let mut shell = std::process::Command::new("sh");
    assert!(
        shell.args(["-c", script]).current_dir(sandbox.get_path("")).status().unwrap().success()
    );
    sandbox.run_dorado("confirm-move --data-dir disk/moved").await.assert_success();
}

#[tokio::test]
async fn salvage_rebuilds_the_manifest_of_a_stopped_peer_only() {
    let sandbox = Sandbox::new();
    let (process, _) = sandbox.start_node(0, "").await;
    assert!(!sandbox.run_dorado("salvage --data-dir peer-0").await.status.success());
    process.stop_with_signal(Signal::TERM).await.assert_success();
    let manifest_path = sandbox.get_path("peer-0/store/store.manifest");
    fs::write(&manifest_path, vec![0; fs::read(&manifest_path).unwrap().len()]).unwrap();
    sandbox.run_dorado("salvage --data-dir peer-0").await.assert_success();
    dorado_storage::verify_manifest(&sandbox.get_path("peer-0/store")).unwrap();
}

async fn assert_refused_without_change(sandbox: &Sandbox, flags: &str, expected_message: &str) {
    let old_files = read_files(&sandbox.get_path("."));
    sandbox.spawn_node(0, flags).wait_for_exit().await.assert_exit(1, expected_message);
    assert!(read_files(&sandbox.get_path(".")) == old_files, "files changed: {expected_message}");
}

#[tokio::test]
async fn unknown_or_foreign_directory_is_refused_without_change() {
    let sandbox = Sandbox::new();
    fs::create_dir(sandbox.get_path("peer-0")).unwrap();
    fs::write(sandbox.get_path("peer-0/notes.txt"), "text").unwrap();
    assert_refused_without_change(&sandbox, "", "unknown format").await;
    fs::remove_file(sandbox.get_path("peer-0/notes.txt")).unwrap();

    let (process, _) = sandbox.start_node(0, "").await;
    process.stop_with_signal(Signal::TERM).await.assert_success();
    sandbox.run_dorado("network create --network other").await.assert_success();
    assert_refused_without_change(&sandbox, "--network other", "another network").await;
    assert_refused_without_change(&sandbox, "--network absent", "this peer has no invitation")
        .await;

    fs::write(sandbox.get_path("peer-0/peer.key"), "text").unwrap();
    assert_refused_without_change(&sandbox, "", "peer.key is damaged").await;
    fs::remove_file(sandbox.get_path("peer-0/peer.key")).unwrap();
    assert_refused_without_change(&sandbox, "", "a store but no peer.key").await;
    fs::write(sandbox.get_path("peer-0/format.json"), r#"{"format_version": 99}"#).unwrap();
    assert_refused_without_change(&sandbox, "", "unknown format version 99").await;
}
