//! `dorado network export-archive`, `restore-archive` and `discard-archive`.

use std::fs;

use anyhow::ensure;
use dorado_client::SignedDescriptor;
use dorado_core::{Contact, Descriptor, Incarnation, PeerId, packing};
use serde_json::{Value, json};

use crate::{harness::*, network::wait_for_known_peers};

const FLAGS: &str = "--network cluster/network --data-dir cluster/peer-13 --timeout-ms 30000";

/// Kills the first 10 of 14 holders, and closes the loss of their keys without a merge.
async fn close_loss_without_ten_holders(cluster: &mut Cluster) {
    cluster.kill_peers(0..10).await;
    cluster.run_dorado("cluster add --peers 10").await.assert_success();
    let client = cluster.create_client(13).with_timeout(WAIT_TIMEOUT);
    wait_for_known_peers(&client, 14).await;
    for command in ["declare-lost --force --prefix a/", "close-loss --start a --end b --skip-merge"]
    {
        cluster.run_dorado(&format!("network {command} --yes {FLAGS}")).await.assert_success();
    }
    assert!(client.get("a/00000").await.unwrap().is_none());
}

/// Writes `archive.jsonl` once the export has 10 lines, of which `value_count` have a value.
async fn export_archive(cluster: &Cluster, value_count: usize) {
    let exported = wait_until("the peers have archived every write", async || {
        let output =
            cluster.run_dorado(&format!("network export-archive --prefix a/ {FLAGS}")).await;
        ensure!(output.status.success());
        let exported = output.assert_success();
        let lines: Vec<Value> = exported.lines().map(|line| line.parse().unwrap()).collect();
        let values = lines.iter().filter(|line| line["value"].is_string());
        ensure!((lines.len(), values.count()) == (10, value_count), "{exported}");
        Ok(exported)
    })
    .await;
    fs::write(cluster.get_path("archive.jsonl"), exported).unwrap();
}

async fn run_on_export(cluster: &Cluster, command: &str) -> String {
    cluster.run_dorado(&format!("network {command} archive.jsonl {FLAGS}")).await.assert_success()
}

#[tokio::test]
async fn writes_that_return_after_the_closure_are_restored_from_their_export() {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let mut expected = generate_records("a", 10, 500);
    cluster.write_all_fragments(0, &expected).await;
    close_loss_without_ten_holders(&mut cluster).await;

    cluster.restart_peers(0..10).await;
    export_archive(&cluster, 10).await;
    let newer = generate_records("a", 1, 100);
    cluster.write_all_fragments(13, &newer).await;
    expected.extend(newer);
    let output = run_on_export(&cluster, "restore-archive").await;
    assert_eq!(
        output,
        "Restored 9 writes. 1 keys have that write, a later one or an unconfirmed one, and 0 have expired.\n"
    );
    assert_gets_return(&cluster.create_client(13).with_timeout(WAIT_TIMEOUT), &expected).await;
}

#[tokio::test]
async fn closure_replaces_an_imported_backup_with_the_writes_of_holders_that_return() {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    cluster.write_all_fragments(0, &generate_records("a", 10, 100)).await;
    cluster.run_dorado("scan --cluster cluster --output backup.parquet").await.assert_success();
    let expected = generate_records("a", 10, 500);
    cluster.write_all_fragments(0, &expected).await;
    close_loss_without_ten_holders(&mut cluster).await;
    cluster.run_dorado("import backup.parquet --data-dir cluster/peer-13").await.assert_success();

    cluster.restart_peers(0..10).await;
    export_archive(&cluster, 10).await;
    let output =
        cluster.run_dorado(&format!("network close-loss --yes {FLAGS}")).await.assert_success();
    assert!(output.contains("Merged 10 archived values. 0 other"), "{output}");
    assert_gets_return(&cluster.create_client(13).with_timeout(WAIT_TIMEOUT), &expected).await;
}

/// Only the network directory knows of the generation in which the backup was written.
#[tokio::test]
async fn closure_keeps_an_imported_backup_that_a_forgotten_generation_may_have_written() {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let expected = generate_records("a", 10, 100);
    cluster.write_all_fragments(0, &expected).await;
    cluster.run_dorado("scan --cluster cluster --output backup.parquet").await.assert_success();
    cluster.write_all_fragments(0, &generate_records("a", 10, 500)).await;
    let contact = Contact { id: PeerId([0; 16]), address: ([127, 0, 0, 1], 1).into() };
    let forgotten =
        Descriptor::start_generation(Default::default(), 5, [(contact, Incarnation(1)); 14]);
    let saved =
        SignedDescriptor { descriptor: packing::encode(&forgotten).into(), signature: Vec::new() };
    let path = cluster.get_path("cluster/network/loss-declaration-5-0.json");
    fs::write(path, serde_json::to_vec(&saved).unwrap()).unwrap();
    close_loss_without_ten_holders(&mut cluster).await;
    cluster.run_dorado("import backup.parquet --data-dir cluster/peer-13").await.assert_success();

    cluster.restart_peers(0..10).await;
    export_archive(&cluster, 10).await;
    cluster.run_dorado(&format!("network close-loss --yes {FLAGS}")).await.assert_success();
    assert_gets_return(&cluster.create_client(13).with_timeout(WAIT_TIMEOUT), &expected).await;
}

#[tokio::test]
async fn discard_keeps_the_fragments_of_values_whose_other_holders_return_later() {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let expected = generate_records("a", 10, 500);
    cluster.write_all_fragments(0, &expected).await;
    close_loss_without_ten_holders(&mut cluster).await;
    export_archive(&cluster, 0).await;
    let output = run_on_export(&cluster, "discard-archive").await;
    assert!(output.contains("Kept 10 writes"), "{output}");

    cluster.restart_peers(0..6).await;
    let incomplete = fs::read(cluster.get_path("archive.jsonl")).unwrap();
    export_archive(&cluster, 10).await;
    run_on_export(&cluster, "restore-archive").await;
    assert_gets_return(&cluster.create_client(13).with_timeout(WAIT_TIMEOUT), &expected).await;
    fs::write(cluster.get_path("archive.jsonl"), incomplete).unwrap();
    let output = run_on_export(&cluster, "discard-archive --force").await;
    assert_eq!(output, "Discarded 10 of the 10 named writes.\n");
}

#[tokio::test]
async fn restore_replaces_only_earlier_versions_and_continues_after_an_expired_key() {
    let cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let client = cluster.create_client(13).with_timeout(WAIT_TIMEOUT);
    let expired_key = "a/2020-01-01T00:00:00.000Z";
    let (earlier, later) = (format!("{:032x}", 1), format!("{:032x}", 1u128 << 80));
    let cases = [
        (expired_key, &later, Some("bmV3"), None),
        ("deleted", &later, None, None),
        ("kept", &earlier, Some("bmV3"), Some("old")),
        ("kept/deleted", &earlier, None, Some("old")),
        ("overwritten", &later, Some("bmV3"), Some("new")),
    ];
    let mut lines = String::new();
    for (key, version, value, _) in cases {
        client.put(key, "old").await.unwrap();
        let line = json!({"key": key, "version": version, "generation": 0, "status": "late",
            "deleted": value.is_none(), "value": value});
        lines += &format!("{line}\n");
    }
    fs::write(cluster.get_path("archive.jsonl"), lines).unwrap();
    cluster.run_dorado(&format!("network retention set 30d --yes {FLAGS}")).await.assert_success();
    wait_until("the reading has expired", async || {
        ensure!(client.get(expired_key).await?.is_none());
        Ok(())
    })
    .await;

    let output = run_on_export(&cluster, "restore-archive").await;
    assert_eq!(
        output,
        "Restored 2 writes. 2 keys have that write, a later one or an unconfirmed one, and 1 have expired.\n"
    );
    for (key, _, _, expected) in cases {
        let value = client.get(key).await.unwrap().map(|record| record.value);
        assert_eq!(value, expected.map(Into::into), "{key}");
    }
}
