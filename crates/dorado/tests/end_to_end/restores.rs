//! Data directories that are copied: restored from a backup, or moved to another disk.

use std::fs;

use anyhow::ensure;
use dorado_client::ScanParameters;

use crate::harness::*;

const PEER_COUNT: usize = 14;

pub(crate) fn back_up_peers(cluster: &Cluster, peer_count: usize) {
    for index in 0..peer_count {
        copy_directory(
            &cluster.get_peer(index).data_dir,
            &cluster.get_path(&format!("backup-{index}")),
        );
    }
}

pub(crate) fn restore_peers(cluster: &Cluster, peer_count: usize) {
    for index in 0..peer_count {
        let data_directory = cluster.get_peer(index).data_dir;
        fs::remove_dir_all(&data_directory).unwrap();
        fs::rename(cluster.get_path(&format!("backup-{index}")), data_directory).unwrap();
    }
}

async fn assert_refused_as_restored(cluster: &Cluster) {
    let client = cluster.create_client(0).with_timeout(REFUSAL_TIMEOUT);
    wait_until("a get names the restored holders", async || {
        let error = client.get("a/00000").await.expect_err("no quorum has current disks");
        ensure!(error.to_string().contains("restored from a copy"), "{error}");
        Ok(())
    })
    .await;
}

async fn wait_for_contents(cluster: &Cluster, expected: &Records) {
    let client = cluster.create_client(0);
    wait_until("the ranges answer", async || {
        for key in expected.keys() {
            client.get(key).await?;
        }
        anyhow::Ok(())
    })
    .await;
    assert_contents(&client, expected).await;
}

#[tokio::test]
async fn restored_cluster_serves_its_backup_only_after_an_operator_accepts_it() {
    let flags = format!("{SHORT_FAILURE_TIMEOUT_FLAG} --range-size 100KB");
    let mut cluster = Cluster::start(PEER_COUNT, &flags).await;
    let mut records = generate_records("a", 30, 5000);
    cluster.write_all_fragments(0, &records).await;
    cluster.kill_peers(0..PEER_COUNT).await;
    back_up_peers(&cluster, 11);
    cluster.restart_peers(0..PEER_COUNT).await;
    wait_for_contents(&cluster, &records).await;
    cluster.write_all_fragments(0, &generate_records("b", 3, 100)).await;
    cluster.kill_peers(0..PEER_COUNT).await;
    restore_peers(&cluster, 11);
    // The other three have later epochs, and return only afterwards.
    cluster.restart_peers(0..11).await;
    assert_refused_as_restored(&cluster).await;
    assert!(cluster.create_client(0).get_status().await.unwrap().restored_range_count > 0);
    let output = cluster.run_dorado("doctor --data-dir cluster/peer-0").await;
    assert!(output.assert_exit(5, "").contains("dorado network accept-restore"));

    let command =
        "network accept-restore --force --network cluster/network --data-dir cluster/peer-0";
    cluster.run_dorado(command).await.assert_exit(2, "pass --yes");
    assert_refused_as_restored(&cluster).await;
    cluster.run_dorado(&format!("{command} --yes --timeout-ms 30000")).await.assert_success();
    wait_for_contents(&cluster, &records).await;

    cluster.restart_peers(11..PEER_COUNT).await;
    let later = generate_records("c", 3, 100);
    cluster.write_all_fragments(12, &later).await;
    records.extend(later);
    cluster.wait_for_repair(0, &records).await;
    assert_contents(&cluster.create_client(13), &records).await;
    let scan = cluster.create_client(13).scan(&ScanParameters::default()).await.unwrap();
    assert!(!scan.collect_records().await.unwrap().1.closed_losses.is_empty());
}

#[tokio::test]
async fn holder_may_stop_for_good_as_soon_as_the_restore_is_accepted() {
    // With the default failure timeout, a flagged peer's Sync begins well after the installation.
    let mut cluster = Cluster::start(PEER_COUNT, "").await;
    let records = generate_records("a", 5, 100);
    cluster.write_all_fragments(0, &records).await;
    cluster.kill_peers(0..PEER_COUNT).await;
    back_up_peers(&cluster, PEER_COUNT);
    restore_peers(&cluster, PEER_COUNT);
    cluster.restart_peers(0..PEER_COUNT).await;
    assert_refused_as_restored(&cluster).await;
    let command =
        "network accept-restore --force --network cluster/network --data-dir cluster/peer-0";
    cluster.run_dorado(&format!("{command} --yes --timeout-ms 30000")).await.assert_success();
    cluster.kill_peers([13]).await;
    wait_for_contents(&cluster, &records).await;
}

#[tokio::test]
async fn moved_cluster_serves_again_once_its_moves_are_confirmed() {
    let mut cluster = Cluster::start(PEER_COUNT, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let records = generate_records("a", 5, 5000);
    cluster.write_all_fragments(0, &records).await;
    cluster.kill_peers(0..PEER_COUNT).await;
    back_up_peers(&cluster, PEER_COUNT);
    restore_peers(&cluster, PEER_COUNT);
    // The last peer is confirmed before its first start, and the others after it.
    cluster.run_dorado("confirm-move --data-dir cluster/peer-13").await.assert_success();
    cluster.restart_peers(0..PEER_COUNT).await;
    assert_refused_as_restored(&cluster).await;
    assert_eq!(cluster.create_client(13).get_status().await.unwrap().restored_range_count, 0);
    cluster.run_dorado("confirm-move --data-dir cluster/peer-0").await.assert_exit(1, "is in use");

    cluster.kill_peers(0..6).await;
    for index in 0..6 {
        let command = format!("confirm-move --data-dir cluster/peer-{index}");
        if index == 0 {
            let log_path = cluster.get_peer(0).data_dir.join("store/store-00000001.log");
            fs::File::options().write(true).open(log_path).unwrap().set_len(5000).unwrap();
            cluster.run_dorado(&command).await.assert_exit(1, "not merely moved");
        } else {
            cluster.run_dorado(&command).await.assert_success();
        }
    }
    cluster.restart_peers(0..6).await;
    wait_for_contents(&cluster, &records).await;
}

/// A backup that is confirmed as a move has as little evidence in its files as a snapshot of the device.
#[tokio::test]
async fn position_records_reveal_a_rollback_of_every_data_directory() {
    let mut cluster = Cluster::start(PEER_COUNT, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let home = cluster.create_directory_on_another_device();
    cluster.restart_variables = vec![("DORADO_HOME", home.path().into())];
    let records = generate_records("a", 1, 100);
    cluster.write_all_fragments(0, &records).await;
    cluster.kill_peers(0..PEER_COUNT).await;
    back_up_peers(&cluster, PEER_COUNT);
    cluster.restart_peers(0..PEER_COUNT).await;
    wait_for_contents(&cluster, &records).await;
    wait_until("every peer has a position record", async || {
        let files = read_files(home.path());
        ensure!(files.values().filter(|record| !record.is_empty()).count() == PEER_COUNT);
        Ok(())
    })
    .await;
    cluster.kill_peers(0..PEER_COUNT).await;
    restore_peers(&cluster, PEER_COUNT);
    confirm_moves(&cluster).await;
    cluster.restart_peers(0..PEER_COUNT).await;
    assert_refused_as_restored(&cluster).await;
}

async fn confirm_moves(cluster: &Cluster) {
    for index in 0..PEER_COUNT {
        let mut command =
            cluster.build_command(&format!("confirm-move --data-dir cluster/peer-{index}"));
        command.envs(cluster.restart_variables.clone());
        cluster.spawn_command(command).wait_for_exit().await.assert_success();
    }
}

#[tokio::test]
async fn cluster_on_another_machine_serves_once_its_moves_are_confirmed() {
    let mut cluster = Cluster::start(PEER_COUNT, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let records = generate_records("a", 1, 100);
    cluster.write_all_fragments(0, &records).await;
    cluster.restart_variables = vec![("CREDENTIALS_DIRECTORY", cluster.get_path(""))];
    // Under root the peers have recorded the real UUID, so both of these are other machines.
    for uuid in ["first", "second"] {
        cluster.kill_peers(0..PEER_COUNT).await;
        fs::write(cluster.get_path("machine-uuid"), uuid).unwrap();
        if uuid == "second" {
            cluster.restart_peers(0..PEER_COUNT).await;
            assert_refused_as_restored(&cluster).await;
            cluster.kill_peers(0..PEER_COUNT).await;
        }
        confirm_moves(&cluster).await;
        cluster.restart_peers(0..PEER_COUNT).await;
        wait_for_contents(&cluster, &records).await;
    }
}

#[tokio::test]
async fn revocation_after_the_backup_stays_in_effect_when_the_restore_is_accepted() {
    let mut cluster = Cluster::start(PEER_COUNT, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let records = generate_records("a", 1, 100);
    cluster.write_all_fragments(0, &records).await;
    let token = cluster.run_dorado("credential --operator").await.assert_success();
    let credential = dorado_net::AccessCredential::from_token(token.trim()).unwrap();
    cluster.kill_peers(0..PEER_COUNT).await;
    back_up_peers(&cluster, PEER_COUNT);
    cluster.restart_peers(0..PEER_COUNT).await;
    cluster
        .run_dorado(&format!("revoke credential {}", credential.get_id()))
        .await
        .assert_success();
    cluster.kill_peers(0..PEER_COUNT).await;
    restore_peers(&cluster, PEER_COUNT);
    cluster.restart_peers(0..PEER_COUNT).await;
    assert_refused_as_restored(&cluster).await;

    let command =
        "network accept-restore --force --network cluster/network --data-dir cluster/peer-0";
    cluster.run_dorado(&format!("{command} --yes --timeout-ms 30000")).await.assert_success();
    wait_for_contents(&cluster, &records).await;
    let client = dorado_client::Client::new(cluster.get_peer(0).api, token.trim());
    let error = client.get("a/00000").await.expect_err("the credential is revoked");
    assert!(error.to_string().contains("revoked"), "{error}");
}

#[tokio::test]
async fn peers_that_a_restored_range_needs_hold_back_no_other_revocation() {
    const FLAGS: &str = "--network cluster/network --data-dir cluster/peer-0 --timeout-ms 30000";
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    cluster.write_all_fragments(0, &generate_records("a", 1, 100)).await;
    cluster.kill_peers(0..14).await;
    back_up_peers(&cluster, 14);
    cluster.restart_peers(0..14).await;
    // The last id is that of no holder.
    for id in (10..14).map(|index| cluster.get_peer(index).peer_id).chain(["f".repeat(32)]) {
        cluster.run_dorado(&format!("revoke peer {id} --force {FLAGS}")).await.assert_success();
    }
    cluster.kill_peers(0..14).await;
    restore_peers(&cluster, 14);
    cluster.restart_peers(0..14).await;
    assert_refused_as_restored(&cluster).await;

    let output = cluster.run_dorado(&format!("network accept-restore --force --yes {FLAGS}")).await;
    assert_eq!(output.stderr.matches("`dorado revoke peer").count(), 2, "{}", output.stderr);
    output.assert_exit(1, "may have forgotten");
    assert_eq!(cluster.create_client(0).get_status().await.unwrap().revocation_count, 3);
}

#[tokio::test]
async fn one_of_two_running_copies_of_a_directory_exits_and_does_not_start_again() {
    let cluster = Cluster::start(PEER_COUNT, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let records = generate_records("a", 5, 100);
    cluster.write_all_fragments(0, &records).await;
    cluster.kill_peers([13]).await;
    copy_directory(&cluster.get_peer(13).data_dir, &cluster.get_path("peer-14"));
    fs::rename(cluster.get_peer(13).data_dir, cluster.get_path("peer-13")).unwrap();
    let flags = format!("--network cluster/network {SHORT_FAILURE_TIMEOUT_FLAG}");
    let mut processes = vec![cluster.spawn_node(13, &flags), cluster.spawn_node(14, &flags)];
    let exited_index = wait_until("one of the two processes exits", async || {
        processes.iter_mut().position(|process| process.has_exited()).ok_or("both are running")
    })
    .await;
    let output = processes.remove(exited_index).wait_for_exit().await;
    output.assert_exit(1, "another running process has the key of this peer");
    let output = cluster.spawn_node(13 + exited_index, &flags).wait_for_exit().await;
    output.assert_exit(1, "has run beside a copy of itself");
    wait_for_contents(&cluster, &records).await;
}

#[tokio::test]
async fn moved_peer_that_has_caught_up_outlasts_its_copy() {
    let mut cluster = Cluster::start(PEER_COUNT, "").await;
    let records = generate_records("a", 5, 100);
    cluster.write_all_fragments(0, &records).await;
    cluster.kill_peers([13]).await;
    let data_dir = cluster.get_peer(13).data_dir;
    fs::rename(&data_dir, cluster.get_path("peer-14")).unwrap();
    copy_directory(&cluster.get_path("peer-14"), &data_dir);
    cluster.restart_peers([13]).await;
    cluster.write_all_fragments(13, &generate_records("b", 5, 100)).await;
    let flags = format!("--network cluster/network --join {}", cluster.get_listen_address(0));
    // The original counts the conflicts of all copies.
    for index in 15..18 {
        copy_directory(&cluster.get_path("peer-14"), &cluster.get_path(&format!("peer-{index}")));
        let output = cluster.spawn_node(index, &flags).wait_for_exit().await;
        output.assert_exit(1, "another running process has the key");
    }
    cluster.write_all_fragments(13, &generate_records("c", 5, 100)).await;
    assert!(!data_dir.join("duplicate").exists());
}

/// The clients of one relay also advertise the same address.
#[tokio::test]
async fn copy_of_a_stopped_peer_exits_although_it_advertises_the_same_address() {
    let mut cluster = Cluster::start(PEER_COUNT, "").await;
    let records = generate_records("a", 5, 100);
    cluster.write_all_fragments(0, &records).await;
    cluster.kill_peers([13]).await;
    copy_directory(&cluster.get_peer(13).data_dir, &cluster.get_path("peer-14"));
    cluster.restart_peers([13]).await;
    let [join_address, own_address] = [0, 13].map(|index| cluster.get_listen_address(index));
    let flags =
        format!("--network cluster/network --join {join_address} --advertise {own_address}");
    let output = cluster.spawn_node(14, &flags).wait_for_exit().await;
    output.assert_exit(1, "another running process has the key");
    wait_for_contents(&cluster, &records).await;
    cluster.write_all_fragments(13, &generate_records("b", 5, 100)).await;
}

#[tokio::test]
async fn backups_that_run_beside_their_originals_get_none_of_them_flagged() {
    const COPY_COUNT: usize = 12;
    let cluster = Cluster::start(PEER_COUNT, "").await;
    let records = generate_records("a", 5, 100);
    cluster.write_all_fragments(0, &records).await;
    for index in 0..COPY_COUNT {
        let copy_path = cluster.get_path(&format!("peer-{}", PEER_COUNT + index));
        send_signal(cluster.get_pid(index), rustix::process::Signal::STOP);
        copy_directory(&cluster.get_peer(index).data_dir, &copy_path);
        send_signal(cluster.get_pid(index), rustix::process::Signal::CONT);
    }
    let flags = format!("--network cluster/network --join {}", cluster.get_listen_address(13));
    let start_copy = |index| cluster.spawn_node(PEER_COUNT + index, &flags);
    for copy in Vec::from_iter((0..COPY_COUNT).map(start_copy)) {
        copy.wait_for_exit().await.assert_exit(1, "another running process has the key");
    }
    wait_for_contents(&cluster, &records).await;
    for index in 0..COPY_COUNT {
        let log = fs::read_to_string(cluster.get_path(&format!("cluster/logs/peer-{index}.log")));
        assert!(!log.unwrap().contains("may be older"), "peer {index} was flagged");
    }
}

#[tokio::test]
async fn peer_and_invitation_stay_revoked_when_the_restore_is_accepted() {
    const FLAGS: &str = "--network cluster/network --data-dir cluster/peer-0 --timeout-ms 30000";
    let mut cluster = Cluster::start(PEER_COUNT, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let records = generate_records("a", 1, 100);
    cluster.write_all_fragments(0, &records).await;
    let code = cluster.run_dorado(&format!("invite {FLAGS}")).await.assert_success();
    let invitation_id = dorado_transport::Invitation::from_code(code.trim()).unwrap().0.get_id();
    let peer_id = cluster.get_peer(13).peer_id;
    cluster.kill_peers(0..PEER_COUNT).await;
    back_up_peers(&cluster, PEER_COUNT);
    cluster.restart_peers(0..PEER_COUNT).await;
    for subject in [format!("invitation {invitation_id}"), format!("peer {peer_id}")] {
        cluster.run_dorado(&format!("revoke {subject} --force {FLAGS}")).await.assert_success();
    }
    cluster.kill_peers(0..PEER_COUNT).await;
    restore_peers(&cluster, PEER_COUNT);
    cluster.restart_peers(0..PEER_COUNT).await;
    assert_refused_as_restored(&cluster).await;
    let client = cluster.create_client(0);
    assert_eq!(client.get_status().await.unwrap().revocation_count, 0);

    cluster
        .run_dorado(&format!("network accept-restore --force --yes {FLAGS}"))
        .await
        .assert_success();
    assert_eq!(client.get_status().await.unwrap().revocation_count, 2);
    wait_for_peer_count(&client, PEER_COUNT - 1).await;
    let mut invited = cluster.spawn_node(PEER_COUNT, &format!("--invite {}", code.trim()));
    invited.wait_for_text("this peer or its invitation is revoked").await;
    wait_for_contents(&cluster, &records).await;
}

#[tokio::test]
async fn revocation_is_repeated_although_the_peers_have_one_that_the_ledger_lacks() {
    const FLAGS: &str = "--data-dir cluster/peer-0 --timeout-ms 30000";
    let mut cluster = Cluster::start(PEER_COUNT, SHORT_FAILURE_TIMEOUT_FLAG).await;
    cluster.write_all_fragments(0, &generate_records("a", 1, 100)).await;
    copy_directory(&cluster.get_path("cluster/network"), &cluster.get_path("older"));
    let [earlier, later] = [("e", "cluster/network"), ("f", "older")].map(|(digit, network)| {
        format!("revoke peer {} --force --network {network} {FLAGS}", digit.repeat(32))
    });
    cluster.run_dorado(&earlier).await.assert_success();
    cluster.kill_peers(0..PEER_COUNT).await;
    back_up_peers(&cluster, PEER_COUNT);
    cluster.restart_peers(0..PEER_COUNT).await;
    cluster.run_dorado(&later).await.assert_success();
    cluster.kill_peers(0..PEER_COUNT).await;
    restore_peers(&cluster, PEER_COUNT);
    cluster.restart_peers(0..PEER_COUNT).await;
    assert_refused_as_restored(&cluster).await;

    let command = format!("network accept-restore --force --yes --network older {FLAGS}");
    cluster.run_dorado(&command).await.assert_success();
    assert_eq!(cluster.create_client(0).get_status().await.unwrap().revocation_count, 2);
}

/// As when virtual machines are suspended, and resume after their clones have run.
#[tokio::test]
async fn peers_in_their_first_process_catch_up_after_copies_have_run_in_their_place() {
    const COPY_COUNT: usize = 6;
    let cluster = Cluster::start(PEER_COUNT, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let mut records = generate_records("a", 5, 100);
    cluster.write_all_fragments(13, &records).await;
    for index in 0..COPY_COUNT {
        let copy_path = cluster.get_path(&format!("peer-{}", PEER_COUNT + index));
        send_signal(cluster.get_pid(index), rustix::process::Signal::STOP);
        copy_directory(&cluster.get_peer(index).data_dir, &copy_path);
    }
    let join_address = cluster.get_listen_address(13);
    let flags =
        format!("--network cluster/network --join {join_address} {SHORT_FAILURE_TIMEOUT_FLAG}");
    let copies =
        Vec::from_iter((0..COPY_COUNT).map(|index| cluster.spawn_node(PEER_COUNT + index, &flags)));
    let later_records = generate_records("b", 5, 100);
    cluster.write_all_fragments(13, &later_records).await;
    records.extend(later_records);
    for copy in copies {
        copy.stop_with_signal(rustix::process::Signal::TERM).await.assert_success();
    }
    for index in 0..COPY_COUNT {
        send_signal(cluster.get_pid(index), rustix::process::Signal::CONT);
    }
    cluster.write_all_fragments(13, &records).await;
    wait_for_contents(&cluster, &records).await;
}
