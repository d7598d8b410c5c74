//! A peer with `--monthly-limit`.

use std::fs;

use anyhow::ensure;
use dorado_client::Client;
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::*;

const LIMIT_BYTES: u64 = 30_000_000;

fn read_totals(cluster: &Cluster) -> Value {
    serde_json::from_slice(&fs::read(cluster.get_path("peer-20/traffic.json")).unwrap()).unwrap()
}

/// Returns the frames' bytes of one process, which are counted apart from the limit.
async fn count_frame_bytes(client: &Client) -> u64 {
    let status = client.get_status().await.unwrap();
    status.peer_sent_bytes + status.peer_received_bytes
}

#[tokio::test]
async fn peer_hands_off_its_slots_and_stays_within_its_limit_across_restarts() {
    let cluster = Cluster::start(14, "--range-size 500KB").await;
    let mut records = generate_records("first", 200, 20_000);
    write_records(&cluster.create_client(0), &records).await;
    let code = cluster.run_dorado("invite --cluster cluster").await.assert_success();
    let flags = format!("--monthly-limit {LIMIT_BYTES} --range-size 500KB --invite {code}");
    let (process, client) = cluster.start_node(20, &flags).await;
    // With 13 other peers, it has a slot of every range.
    cluster.kill_peers([13]).await;
    let wait_for_slots = async |client: &Client, has_slots: bool| {
        wait_until(&format!("the peer has slots: {has_slots}"), async || {
            let status = client.get_status().await?;
            ensure!((status.range_count > 0) == has_slots && status.leaving != has_slots);
            Ok(())
        })
        .await;
    };
    wait_for_slots(&client, true).await;
    cluster.wait_for_repair(0, &records).await;
    let frame_bytes = count_frame_bytes(&client).await;
    drop(process);
    assert!(frame_bytes > 0 && read_totals(&cluster)["used_bytes"].as_u64() >= Some(frame_bytes));

    cluster.run_dorado("cluster add --peers 2 --data-dir cluster").await.assert_success();
    let (mut process, client) = cluster.start_node(20, &flags).await;
    let read_until = async |process: &Process, expected_text: &str| {
        wait_until(expected_text, async || {
            for key in records.keys().skip(rand::random_range(..180usize)).take(20) {
                ensure!(
                    process.read_text().contains(expected_text) || client.get(key).await.is_ok()
                );
            }
            ensure!(process.read_text().contains(expected_text));
            Ok(())
        })
        .await;
    };
    read_until(&process, "handing off every slot").await;
    wait_for_slots(&client, false).await;
    read_until(&process, "offline until next month").await;
    process.assert_running();
    process.stop_with_signal(Signal::TERM).await.assert_success();
    let used_bytes = read_totals(&cluster)["used_bytes"].as_u64().unwrap();
    assert!((LIMIT_BYTES * 3 / 4..=LIMIT_BYTES).contains(&used_bytes), "{used_bytes}");

    let mut process = cluster.spawn_node(20, &flags);
    process.wait_for_text("offline until next month").await;
    assert!(std::net::TcpStream::connect(cluster.get_listen_address(20)).is_err());
    let later_records = generate_records("later", 10, 100);
    write_records(&cluster.create_client(0), &later_records).await;
    records.extend(later_records);
    assert_contents(&cluster.create_client(1), &records).await;
    process.stop_with_signal(Signal::TERM).await.assert_success();

    let mut totals = read_totals(&cluster);
    totals["month"] = (totals["month"].as_u64().unwrap() - 1).into();
    fs::write(cluster.get_path("peer-20/traffic.json"), totals.to_string()).unwrap();
    let (_process, client) = cluster.start_node(20, &flags).await;
    wait_until("it serves in the next month", async || client.get("later/00000").await).await;
    assert!(!client.get_status().await.unwrap().leaving);
}
