//! `dorado network declare-lost` and `dorado unavailable`.

use std::fs;

use anyhow::ensure;
use dorado_client::{Client, ScanParameters, SignedDescriptor};
use dorado_net::RootKey;
use futures::future::join_all;
use serde_json::Value;

use crate::{harness::*, network::wait_for_known_peers, scans::wait_for_splits};

const DECLARE_LOST: &str = "network declare-lost a/00000 --force --network cluster/network";

fn parse_json_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn list_declarations(cluster: &Cluster) -> Vec<String> {
    let paths = read_files(&cluster.get_path("cluster/network")).into_keys();
    paths.map(|path| path.display().to_string()).filter(|name| name.starts_with("loss-")).collect()
}

/// Checks that the cluster has exactly `written`, and reports every other key of `lost` as lost.
async fn assert_declared_lost(client: &Client, lost: &Records, written: &Records) {
    assert_gets_return(client, written).await;
    for key in lost.keys().filter(|key| !written.contains_key(*key)) {
        let error = client.get(key).await.expect_err(key);
        assert!(error.get_status() == Some(503) && error.to_string().contains("lost"), "{error}");
    }
    let scan = client.scan(&ScanParameters::default()).await.unwrap();
    let (records, summary) = scan.collect_records().await.unwrap();
    assert_records_equal(&records, written.iter());
    assert!(!summary.complete && lost.keys().all(|key| is_missing(&summary, key)), "{summary:?}");
}

#[tokio::test]
async fn lost_range_accepts_writes_once_declared_and_outranks_its_returning_holders() {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let lost = generate_records("a", 10, 5000);
    cluster.write_all_fragments(0, &lost).await;
    let output = cluster.run_dorado("network declare-lost a/00000 --yes --cluster cluster").await;
    output.assert_exit(1, "is not lost");

    // The 10 holders that return are enough to decide epochs of their own and to decode every value.
    cluster.kill_peers(0..10).await;
    cluster.run_dorado("cluster add --peers 10").await.assert_success();
    let client = cluster.create_client(13).with_timeout(REFUSAL_TIMEOUT);
    assert_eq!(client.put("key", "value").await.unwrap_err().get_status(), Some(503));
    assert_eq!(client.get("a/00000").await.unwrap_err().get_status(), Some(503));
    let output = cluster.run_dorado("unavailable list --prefix a/ --timeout-ms 1000").await;
    let [interval] = &parse_json_lines(&output.assert_exit(4, ""))[..] else { panic!() };
    assert!(interval["start"] == "a/" && interval["end"] == "a0", "{interval}");

    wait_for_known_peers(&client, 14).await;
    let declare_lost = format!("{DECLARE_LOST} --data-dir cluster/peer-13 --timeout-ms 30000");
    let prompt = cluster.run_dorado(&declare_lost).await.assert_exit(2, "pass --yes");
    assert!(prompt.contains(r#"["", unbounded): 4 of its 14 holders"#), "{prompt}");
    assert!(list_declarations(&cluster).is_empty());

    // An earlier run saved a generation that is ahead of the clock, and ended before it sent anything.
    fs::write(cluster.get_path("cluster/network/loss-declaration-4200000004.json"), "").unwrap();
    let runs = [(); 3].map(|()| cluster.spawn_dorado(&format!("{declare_lost} --yes")));
    let mut outputs = join_all(runs.map(Process::wait_for_exit)).await;
    outputs.sort_by_key(|output| output.status.code());
    assert!(outputs[0].assert_success().contains("generation 4200000005"));
    for output in &outputs[1..] {
        output.assert_exit(1, "is not lost");
    }
    assert_eq!(
        list_declarations(&cluster),
        ["loss-declaration-4200000004.json", "loss-declaration-4200000005-0.json"]
    );

    let mut written = generate_records("a", 3, 100);
    written.extend(generate_records("b", 3, 5000));
    cluster.write_all_fragments(14, &written).await;
    assert_declared_lost(&cluster.create_client(23), &lost, &written).await;

    cluster.restart_peers(0..10).await;
    for index in 0..24 {
        assert_declared_lost(&cluster.create_client(index), &lost, &written).await;
    }

    // The closure merges the 7 values that were not overwritten, and the other 3 stay exportable.
    let export_archive = "network export-archive --cluster cluster --timeout-ms 30000";
    wait_until("the returned holders have archived every value", async || {
        let page = cluster.create_client(0).list_archived_writes("", None).await?;
        anyhow::ensure!(page.writes.iter().filter(|write| write.value.is_some()).count() == 10);
        Ok(())
    })
    .await;
    let close_loss = "network close-loss --yes --cluster cluster --timeout-ms 30000";
    let output = cluster.run_dorado(close_loss).await.assert_success();
    assert!(output.contains("Merged 7 archived values. 3 other writes"), "{output}");
    let client = cluster.create_client(0).with_timeout(WAIT_TIMEOUT);
    for (key, value) in lost.iter().skip(3).chain(&written) {
        assert_eq!(client.get(key).await.unwrap().unwrap().value, *value, "{key}");
    }
    crate::doctor::wait_for_finding(
        &cluster,
        "--data-dir cluster/peer-0",
        0,
        "3 writes of earlier",
    )
    .await;
    let exported = cluster.run_dorado(export_archive).await.assert_success();
    let lines = parse_json_lines(&exported);
    assert!(lines.iter().all(|line| line["status"] == "conflict" && line["value"].is_string()));
    fs::write(cluster.get_path("archive.jsonl"), exported).unwrap();
    let discard = "network discard-archive archive.jsonl --cluster cluster --timeout-ms 30000";
    let output = cluster.run_dorado(discard).await.assert_success();
    assert_eq!(output, "Discarded 3 of the 3 named writes.\n");
    assert_eq!(cluster.run_dorado(export_archive).await.assert_success(), "");
}

#[tokio::test]
async fn adjacent_unreadable_ranges_are_listed_separately() {
    let flags = format!("{SHORT_FAILURE_TIMEOUT_FLAG} --range-size 100KB");
    let cluster = Cluster::start(14, &flags).await;
    let records = generate_records("a", 21, 6000);
    cluster.write_all_fragments(0, &records).await;
    let client = cluster.create_client(13);
    wait_for_splits(&client, &records, 2).await;
    let boundary = client.locate("a/00000").await.unwrap().end.unwrap();
    cluster.kill_peers(0..6).await;

    let arguments = "unavailable list --data-dir cluster/peer-13 --timeout-ms 2000";
    let lines = parse_json_lines(&cluster.run_dorado(arguments).await.assert_exit(4, ""));
    assert!(lines[0]["start"] == "" && lines[0]["end"] == boundary, "{lines:?}");
    assert!(lines[1]["start"] == boundary && lines[lines.len() - 1]["end"].is_null(), "{lines:?}");
}

#[tokio::test]
async fn first_descriptor_that_no_holder_received_is_replaced_by_a_declaration() {
    let sandbox = Sandbox::new();
    let start_peers = async || {
        let mut peers = vec![sandbox.start_node(0, SHORT_FAILURE_TIMEOUT_FLAG).await];
        let flags =
            format!("{SHORT_FAILURE_TIMEOUT_FLAG} --join {}", sandbox.get_listen_address(0));
        for index in 1..14 {
            peers.push(sandbox.start_node(index, &flags).await);
        }
        wait_for_known_peers(&peers[0].1, 14).await;
        peers
    };
    let peers = start_peers().await;
    let descriptor = peers[0].1.propose_first_descriptor().await.unwrap();
    let root_key = fs::read_to_string(sandbox.get_path("network/root.key")).unwrap();
    let signature = RootKey::from_pem(&root_key).unwrap().sign_message(&descriptor);
    let signed = serde_json::to_vec(&SignedDescriptor { descriptor, signature }).unwrap();
    fs::write(sandbox.get_path("network/first-descriptor.json"), signed).unwrap();
    // Without this file, the directory does not show that no initialization has succeeded.
    fs::remove_file(sandbox.get_path("network/uninitialized")).unwrap();
    drop(peers);

    let peers = start_peers().await;
    let output = sandbox.run_dorado("network init --data-dir peer-0 --timeout-ms 2000").await;
    output.assert_exit(1, "declare-lost");
    let arguments = "network declare-lost key --force --yes --data-dir peer-0 --timeout-ms 30000";
    sandbox.run_dorado(arguments).await.assert_success();
    let (client, records) = (peers[0].1.clone(), generate_records("a", 5, 100));
    write_records(&client.clone().with_timeout(WAIT_TIMEOUT), &records).await;
    assert_gets_return(&client.with_timeout(WAIT_TIMEOUT), &records).await;
}

#[tokio::test]
async fn unavailable_keys_are_listed_and_cleared_and_readable_keys_are_not() {
    let cluster = Cluster::start(14, "").await;
    let mut records = generate_records("a", 8, 100_000);
    cluster.write_all_fragments(0, &records).await;
    assert_eq!(cluster.run_dorado("unavailable list").await.assert_success(), "");

    let unavailable_keys = ["a/00002", "a/00003", "a/00006"];
    let holders = cluster.find_holders("a/00000").await;
    for key in unavailable_keys {
        let value = records.remove(key).unwrap();
        for (fragment_index, &holder) in holders[..5].iter().enumerate() {
            corrupt_fragment(&cluster.get_peer(holder).data_dir, &value, fragment_index);
        }
    }
    let list_keys = async |flags: &str| {
        let output = cluster.run_dorado(&format!("unavailable list {flags}")).await;
        let lines = parse_json_lines(&output.assert_exit(4, ""));
        lines.iter().map(|line| line["key"].clone()).collect::<Vec<_>>()
    };
    assert_eq!(list_keys("").await, unavailable_keys);
    cluster.run_dorado("unavailable list --last 1d").await.assert_exit(2, "requires --station");
    assert_eq!(list_keys("--start a/00003 --end a/00006").await, ["a/00003"]);

    let output = cluster.run_dorado("unavailable clear a/00001 a/00002 absent").await;
    output.assert_exit(1, "\"a/00001\" is readable");
    output.assert_exit(1, "\"absent\" is absent");
    let cleared = parse_json_lines(&output.assert_exit(1, "2 of 3 keys were not cleared"));
    assert!(cleared.len() == 1 && cleared[0]["key"] == "a/00002", "{cleared:?}");
    cluster.run_dorado("unavailable clear a/00003 a/00006").await.assert_success();

    assert_eq!(cluster.run_dorado("unavailable list").await.assert_success(), "");
    let client = cluster.create_client(1);
    assert_contents(&client, &records).await;
    wait_until("no range is degraded", async || {
        let status = client.get_status().await?;
        ensure!(status.degraded_range_count + status.missing_fragment_count == 0, "{status:?}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn mirror_keeps_the_only_copy_of_a_cleared_key() {
    let cluster = Cluster::start(14, "").await;
    let records = generate_records("a", 3, 100_000);
    cluster.write_all_fragments(0, &records).await;
    let run_mirror = async || {
        let output = cluster.run_dorado("mirror copy").await.assert_success();
        let report: Value = serde_json::from_str(&output).unwrap();
        ["added_count", "removed_count", "kept_count"].map(|name| report[name].as_u64().unwrap())
    };
    assert_eq!(run_mirror().await, [3, 0, 0]);

    let holders = cluster.find_holders("a/00001").await;
    for (fragment_index, &holder) in holders[..5].iter().enumerate() {
        corrupt_fragment(&cluster.get_peer(holder).data_dir, &records["a/00001"], fragment_index);
    }
    cluster.run_dorado("unavailable clear a/00001").await.assert_success();
    assert_eq!(run_mirror().await, [0, 0, 1]);
    cluster.run_dorado("import copy/@other/keys.parquet").await.assert_success();
    assert_contents(&cluster.create_client(1), &records).await;
}
