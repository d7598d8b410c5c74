//! Peers whose wall clocks are decades off, and jump.

use std::{fs, path::PathBuf, process::Command, time::SystemTime};

use anyhow::ensure;

use crate::{doctor::wait_for_finding, harness::*};

const YEAR_S: i64 = 365 * 86_400;

fn build_clock_library(sandbox: &Sandbox) -> PathBuf {
    let (source, library) = (sandbox.get_path("clock.c"), sandbox.get_path("clock.so"));
    fs::write(&source, include_str!("harness/shifted_clock.c")).unwrap();
    let status =
        Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status();
    assert!(status.unwrap().success());
    library
}

fn set_clock_offset(sandbox: &Sandbox, index: usize, offset_s: i64) {
    fs::write(sandbox.get_path("new-offset"), offset_s.to_string()).unwrap();
    fs::rename(sandbox.get_path("new-offset"), sandbox.get_path(&format!("offset-{index}")))
        .unwrap();
}

#[tokio::test]
async fn peers_in_1970_and_30_years_ahead_join_hold_fragments_and_order_writes() {
    let cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let library = build_clock_library(&cluster);
    let mut records = generate_records("a", 10, 20_000);
    cluster.write_all_fragments(2, &records).await;

    // The peers start with empty directories, so they create their certificates at the wrong time.
    let offsets_s = [-(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64), 30 * YEAR_S];
    cluster.kill_peers([0, 1]).await;
    let mut processes = Vec::new();
    for (index, offset_s) in offsets_s.into_iter().enumerate() {
        let peer = cluster.get_peer(index);
        fs::remove_dir_all(peer.data_dir).unwrap();
        set_clock_offset(&cluster, index, offset_s);
        let mut command = Command::new(&peer.command[0]);
        command.args(&peer.command[1..]).env("LD_PRELOAD", &library);
        command.env("CLOCK_OFFSET_FILE", cluster.get_path(&format!("offset-{index}")));
        processes.push(cluster.spawn_command(command));
    }
    processes[0].wait_for_text("1970-01-01T").await;
    cluster.wait_for_repair(2, &records).await;
    wait_for_finding(&cluster, "--data-dir cluster/peer-0", 5, "days behind other peers").await;
    let expected_line = "PROBLEM clock: it is 10950 days ahead of other peers";
    wait_for_finding(&cluster, "--data-dir cluster/peer-1", 5, expected_line).await;

    // With 12 peers left, each write needs both of them.
    cluster.kill_peers([12, 13]).await;
    let mut previous_version = String::new();
    for (round, index) in [1, 0, 2, 1, 0, 2].into_iter().enumerate() {
        if round == 3 {
            set_clock_offset(&cluster, 0, offsets_s[1]);
            set_clock_offset(&cluster, 1, offsets_s[0]);
        }
        let value = generate_value(round as u64, 1000);
        let version = cluster.create_client(index).put("key", value.clone()).await.unwrap().version;
        assert!(version > previous_version, "{version} follows {previous_version}");
        previous_version = version;
        records.insert("key".to_owned(), value);
        assert_contents(&cluster.create_client((index + 1) % 3), &records).await;
    }
    wait_until("the peers that were never stopped are live", async || {
        let status = cluster.create_client(0).get_status().await?;
        ensure!(status.known_peer_count == 12, "{status:?}");
        Ok(())
    })
    .await;
}

/// It would outrank the declarations of the next hour from a copy of the network directory.
#[tokio::test]
async fn generation_ahead_of_the_peers_clocks_is_rejected() {
    let cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    cluster.kill_peers(0..6).await;
    cluster.run_dorado("cluster add --peers 6").await.assert_success();
    let library = build_clock_library(&cluster);
    let declare_loss = async |offset_s| {
        set_clock_offset(&cluster, 0, offset_s);
        let mut command = cluster.build_command(
            "network declare-lost k --yes --network cluster/network --data-dir cluster/peer-13",
        );
        command.env("LD_PRELOAD", &library).env("CLOCK_OFFSET_FILE", cluster.get_path("offset-0"));
        cluster.spawn_command(command).wait_for_exit().await
    };
    let client = cluster.create_client(13).with_timeout(WAIT_TIMEOUT);
    wait_until("the range is lost", async || client.propose_loss_declaration("k", 1).await).await;
    let files = read_files(&cluster.get_path("cluster/network"));
    declare_loss(3600).await.assert_exit(1, "ahead of the peers' clocks");
    assert_eq!(read_files(&cluster.get_path("cluster/network")), files);

    // A saved generation that is ahead does not block the directory.
    let saved_generation = dorado_client::Timestamp::now().as_second() + 3600;
    let name = format!("cluster/network/loss-declaration-{saved_generation}-0.json");
    fs::write(cluster.get_path(&name), "").unwrap();
    wait_until("the loss is declared", async || {
        let output = declare_loss(30).await;
        let generation = client.list_ranges("", None).await?.ranges[0].generation;
        ensure!(i64::from(generation) > saved_generation, "{}", output.stderr);
        Ok(())
    })
    .await;
}
