//! The procedure of docs/guide/recovery.md, from the loss of 7 of 16 disks to a complete export.

use std::{collections::BTreeSet, fs};

use anyhow::ensure;
use dorado_client::{PeerFile, ScanParameters};
use rustix::process::Signal;
use serde_json::Value;

use crate::{doctor::wait_for_finding, harness::*, uploads::send_upload};

const STATION_COUNT: usize = 20;
const READING_COUNT: usize = 30;

/// Returns a CSV file with one reading of every station for each of `minutes`.
fn create_table(minutes: std::ops::Range<usize>) -> String {
    let mut table = String::from("station,time,tempf[degF]\n");
    for station in 0..STATION_COUNT {
        for minute in minutes.clone() {
            table += &format!("s{station:02},2027-01-07T15:{minute:02}:00.000Z,{station}.5\n");
        }
    }
    table
}

fn read_lines(cluster: &Cluster, name: &str) -> BTreeSet<String> {
    fs::read_to_string(cluster.get_path(name)).unwrap().lines().map(str::to_owned).collect()
}

async fn import_table(cluster: &Cluster, name: &str, table: &str) {
    fs::write(cluster.get_path(name), table).unwrap();
    cluster.run_dorado(&format!("import {name}")).await.assert_success();
}

/// Restarts the peers `indexes` with empty data directories.
async fn destroy_disks(cluster: &mut Cluster, indexes: &[usize]) {
    cluster.kill_peers(indexes.iter().copied()).await;
    for &index in indexes {
        fs::remove_dir_all(cluster.get_peer(index).data_dir).unwrap();
    }
    cluster.restart_peers(indexes.iter().copied()).await;
}

#[tokio::test]
async fn export_equals_the_backup_and_the_uploads_once_the_loss_is_closed() {
    let flags = format!("{SHORT_FAILURE_TIMEOUT_FLAG} --range-entries 100 --uploads 127.0.0.1:0");
    let mut cluster = Cluster::start(16, &flags).await;
    import_table(&cluster, "early.csv", &create_table(0..READING_COUNT)).await;
    cluster.run_dorado("scan --output backup.csv").await.assert_success();
    import_table(&cluster, "late.csv", &create_table(READING_COUNT..READING_COUNT + 2)).await;
    let password = cluster.run_dorado("login add s00 --cluster cluster").await.assert_success();
    cluster.wait_until_settled(&Vec::from_iter(0..16)).await;
    let late_key = format!("s00/2027-01-07T15:{READING_COUNT}:00.000Z");
    let holders = cluster.find_holders(&late_key).await;
    // With 10 intact peers, holders and spares could still have every value.
    let (destroyed, survivor) = (&holders[..7], holders[7]);
    destroy_disks(&mut cluster, destroyed).await;

    for index in [destroyed[0], survivor] {
        wait_for_finding(
            &cluster,
            &format!("--data-dir cluster/peer-{index}"),
            5,
            "are unreadable",
        )
        .await;
    }
    let client = cluster.create_client(survivor);
    wait_until("the status and the log count unreadable ranges", async || {
        ensure!(client.get_status().await?.unreadable_range_count > 0);
        let log =
            fs::read_to_string(cluster.get_path(&format!("cluster/logs/peer-{survivor}.log")))?;
        ensure!(log.contains("ranges are unreadable"), "{log}");
        Ok(())
    })
    .await;
    cluster.run_dorado("unavailable list").await.assert_exit(4, "");
    let output =
        cluster.run_dorado(&format!("network close-loss {late_key} --yes --cluster cluster")).await;
    output.assert_exit(1, "declare-lost");

    let declare_lost = "network declare-lost --yes --cluster cluster --timeout-ms 30000";
    assert!(cluster.run_dorado(declare_lost).await.assert_success().contains("is declared lost"));
    assert_eq!(cluster.run_dorado(declare_lost).await.assert_success(), "No range is lost.\n");
    let address = PeerFile::read(&cluster.get_peer(survivor).data_dir).unwrap().uploads.unwrap();
    let query = format!("ID=s00&PASSWORD={}&dateutc=2027-1-7+15:0:30&tempf=41.5", password.trim());
    for _ in 0..2 {
        assert!(send_upload(address, &query).ends_with("\r\n\r\nsuccess\n"));
    }
    let mut expected = read_lines(&cluster, "backup.csv");
    expected.insert("s00,2027-01-07T15:00:30.000Z,41.5".into());

    cluster.run_dorado("import backup.csv --timeout-ms 30000").await.assert_success();
    cluster.run_dorado("scan --output open.csv").await.assert_exit(4, "--allow-incomplete");
    assert!(!cluster.get_path("open.csv").exists());
    let output = cluster.run_dorado("scan --output open.csv --allow-incomplete").await;
    output.assert_exit(4, "declared the earlier data");
    assert_eq!(client.get(&late_key).await.unwrap_err().get_status(), Some(503));

    let close_loss = "network close-loss --cluster cluster --timeout-ms 30000";
    cluster.run_dorado(close_loss).await.assert_exit(2, "pass --yes");
    cluster.run_dorado(&format!("{close_loss} --yes")).await.assert_success();
    assert_eq!(cluster.run_dorado(close_loss).await.assert_success(), "No loss is open.\n");
    assert_eq!(client.get(&late_key).await, Ok(None));
    cluster.run_dorado("scan --output closed.csv").await.assert_exit(0, "closed the loss at 2");
    // A range that lost only 5 holders needs no declaration.
    let late = read_lines(&cluster, "late.csv");
    let exported = read_lines(&cluster, "closed.csv");
    assert!(
        expected.is_subset(&exported)
            && exported.difference(&expected).all(|line| late.contains(line))
    );
    // The closure merges late readings if the 9 surviving disks have 10 fragments, as after a move.
    let open = read_lines(&cluster, "open.csv");
    assert!(expected.is_subset(&open) && open.is_subset(&exported));
    let scan = client.scan(&ScanParameters::default()).await.unwrap();
    let losses = scan.finish().await.unwrap().closed_losses;
    for line in late.difference(&open) {
        let key = line.rsplit_once(',').unwrap().0.replace(',', "/");
        let is_named = losses
            .iter()
            .any(|loss| loss.start <= key && loss.end.as_ref().is_none_or(|end| key < *end));
        assert!(is_named, "{key} is in none of {losses:?}");
    }
    wait_for_finding(&cluster, &format!("--data-dir cluster/peer-{survivor}"), 0, "are readable")
        .await;
}

#[tokio::test]
async fn backup_restores_unavailable_readings_that_a_json_library_wrote() {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let client = cluster.create_client(0).with_timeout(WAIT_TIMEOUT);
    let keys =
        ["kept", "corrected", "rewritten"].map(|name| format!("{name}/2027-01-07T15:00:00.000Z"));
    let (original, correction) =
        (r#"{"$v": 1, "wind": 3, "temp": 20.0}"#, r#"{"$v": 1, "temp": 9}"#);
    for key in &keys {
        client.put(key, original).await.unwrap();
    }
    for name in ["backup.parquet", "backup.csv", "backup.jsonl"] {
        cluster.run_dorado(&format!("scan --output {name}")).await.assert_success();
        let counts = cluster.run_dorado(&format!("import {name}")).await.assert_success();
        assert_eq!(counts.parse::<Value>().unwrap()["unchanged_count"], 3, "{name}");
    }
    client.put(&keys[1], correction).await.unwrap();
    cluster.wait_until_settled(&Vec::from_iter(0..14)).await;
    destroy_disks(&mut cluster, &[9, 10, 11, 12, 13]).await;
    wait_for_finding(&cluster, "--data-dir cluster/peer-13", 5, "are unreadable").await;
    client.put(&keys[2], correction).await.unwrap();

    let output = cluster.run_dorado("import backup.parquet --timeout-ms 30000").await;
    output.assert_exit(1, "2 of 3 rows were rejected");
    assert_eq!(client.get(&keys[0]).await.unwrap().unwrap().value, original);
    let command = "import backup.parquet --timeout-ms 30000 --overwrite-unavailable";
    cluster.run_dorado(command).await.assert_exit(1, "1 of 3 rows were rejected");
    for (key, expected) in keys.iter().zip([original, original, correction]) {
        assert_eq!(client.get(key).await.unwrap().unwrap().value, expected);
    }
}

#[tokio::test]
async fn backup_does_not_replace_an_unavailable_value_whose_holders_are_paused() {
    let cluster = Cluster::start(19, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let (key, correction) = ("s00/2027-01-07T15:00:00.000Z", r#"{"$v":1,"temp":9}"#);
    let table = "station,time,temp\ns00,2027-01-07T15:00:00.000Z,20\n";
    fs::write(cluster.get_path("backup.csv"), table).unwrap();
    let client = cluster.create_client(0).with_timeout(WAIT_TIMEOUT);
    client.put(key, correction).await.unwrap();
    let mut holders = cluster.find_holders(key).await;
    // A spare of a paused holder would keep the value readable.
    let free_peers: Vec<_> = (0..19).filter(|index| !holders.contains(index)).collect();
    cluster.start_leaves(&free_peers).await;
    holders.retain(|&index| index != 0);
    let pids: Vec<_> = holders[..5].iter().map(|&index| cluster.get_pid(index)).collect();
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    cluster.cancel_leaves(&free_peers).await;
    client.put("probe", "the range accepts writes").await.unwrap();

    // The import may also fail earlier, if a request times out.
    wait_until("the import names the silent peers", async || {
        let command = "import backup.csv --overwrite-unavailable --timeout-ms 2000";
        let output = cluster.run_dorado(command).await;
        output.assert_exit(1, "");
        ensure!(output.stderr.contains("is not known to be lost"), "{}", output.stderr);
        Ok(())
    })
    .await;
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    let record = wait_until("the value is readable", async || client.get(key).await).await;
    assert_eq!(record.unwrap().value, correction);
}

#[tokio::test]
async fn only_an_equal_value_replaces_one_with_nine_fragments_without_overwrite() {
    let flags = format!("{SHORT_FAILURE_TIMEOUT_FLAG} --uploads 127.0.0.1:0 --read-cache 1MB");
    let mut cluster = Cluster::start(14, &flags).await;
    import_table(&cluster, "stored.csv", &create_table(0..4)).await;
    let password = cluster.run_dorado("login add s00 --cluster cluster").await.assert_success();
    cluster.wait_until_settled(&Vec::from_iter(0..14)).await;
    // A value that is only in a cache must be written again too.
    for index in 0..9 {
        let client = cluster.create_client(index);
        client.scan(&ScanParameters::default()).await.unwrap().finish().await.unwrap();
    }
    destroy_disks(&mut cluster, &[9, 10, 11, 12, 13]).await;
    wait_for_finding(&cluster, "--data-dir cluster/peer-13", 5, "are unreadable").await;
    let client = cluster.create_client(0).with_timeout(WAIT_TIMEOUT);
    client.put("probe", "the range accepts writes").await.unwrap();

    let import_counts = async |table: String, flags: &str, exit_code| {
        fs::write(cluster.get_path("backup.csv"), table).unwrap();
        let output =
            cluster.run_dorado(&format!("import backup.csv --timeout-ms 30000 {flags}")).await;
        let counts: Value = serde_json::from_str(&output.assert_exit(exit_code, "")).unwrap();
        ["written_count", "overwritten_count", "rejected_count"]
            .map(|name| counts[name].as_u64().unwrap())
    };
    let other_table = create_table(1..2).replace(".5\n", ".25\n");
    assert_eq!(import_counts(create_table(0..1), "", 0).await, [20, 0, 0]);
    assert_eq!(import_counts(other_table.clone(), "", 1).await, [0, 0, 20]);
    assert_eq!(import_counts(other_table, "--overwrite", 0).await, [0, 20, 0]);

    let address = PeerFile::read(&cluster.get_peer(0).data_dir).unwrap().uploads.unwrap();
    for (minute, temperature, expected_time) in [(2, "0.5", "02:00.000"), (3, "7", "03:00.001")] {
        let query = format!(
            "ID=s00&PASSWORD={}&dateutc=2027-1-7+15:{minute}:0&tempf={temperature}",
            password.trim()
        );
        assert!(send_upload(address, &query).ends_with("\r\n\r\nsuccess\n"));
        assert!(
            client.get(&format!("s00/2027-01-07T15:{expected_time}Z")).await.unwrap().is_some()
        );
    }
    let output =
        cluster.run_dorado("network close-loss --yes --cluster cluster --timeout-ms 30000").await;
    assert!(output.assert_success().contains("deleted 39 keys"));
    cluster.run_dorado("scan --last 1000years").await.assert_exit(0, "closed the loss");
}

/// The import writes `20`, whose hash differs from that of the unavailable value.
#[tokio::test]
#[should_panic(expected = "the CSV backup has not restored its reading")]
async fn csv_backup_restores_an_unavailable_reading_that_a_json_library_wrote() {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let client = cluster.create_client(0).with_timeout(WAIT_TIMEOUT);
    client.put("s00/2027-01-07T15:00:00.000Z", r#"{"$v":1,"temp":20.0}"#).await.unwrap();
    client.put("s01/2027-01-07T15:00:00.000Z", r#"{"$v":1,"temp":20}"#).await.unwrap();
    cluster.run_dorado("scan --output backup.csv").await.assert_success();
    cluster.wait_until_settled(&Vec::from_iter(0..14)).await;
    destroy_disks(&mut cluster, &[9, 10, 11, 12, 13]).await;
    wait_for_finding(&cluster, "--data-dir cluster/peer-13", 5, "are unreadable").await;
    client.put("probe", "the range accepts writes").await.unwrap();

    let output = cluster.run_dorado("import backup.csv --timeout-ms 30000").await;
    let counts: Value = serde_json::from_slice(&output.stdout).unwrap();
    // A cluster that is dropped during a panic keeps its files.
    drop(cluster);
    assert_ne!(counts["written_count"], 0, "expected the reading of s01 to be restored");
    assert_eq!(counts["written_count"], 2, "the CSV backup has not restored its reading: {counts}");
}

#[tokio::test]
async fn unavailable_registry_entry_blocks_no_export_and_can_be_replaced() {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let flags = "--latitude 52 --longitude 13 --elevation 35 --name Garden --timeout-ms 60000";
    for station in ["a", "b"] {
        cluster.run_dorado(&format!("station set {station} {flags}")).await.assert_success();
    }
    cluster.wait_until_settled(&Vec::from_iter(0..14)).await;
    destroy_disks(&mut cluster, &[9, 10, 11, 12, 13]).await;
    wait_for_finding(&cluster, "--data-dir cluster/peer-13", 5, "are unreadable").await;
    let client = cluster.create_client(0).with_timeout(WAIT_TIMEOUT);
    client.put("c/2020-01-01T00:00:00.000Z", r#"{"$v":1}"#).await.unwrap();
    let wait_for_exit = async |arguments: &str, exit_code: i32, expected_text: &str| {
        wait_until(arguments, async || {
            let output = cluster.run_dorado(arguments).await;
            let text = String::from_utf8_lossy(&output.stdout) + output.stderr.as_str();
            ensure!(
                output.status.code() == Some(exit_code) && text.contains(expected_text),
                "{text}"
            );
            Ok(())
        })
        .await
    };
    wait_for_exit("scan --since 2019-01-01 --format csv", 0, "c,2020-01-01").await;
    wait_for_exit("stations", 4, "/.registry/entry/a/").await;
    wait_for_exit("station set a --name Roof", 1, "set all of latitude").await;
    wait_for_exit(&format!("station set a {flags}").replace("60000", "2000"), 0, "Garden").await;
    wait_for_exit("station remove b", 0, "null").await;
    wait_for_exit("stations", 0, "Garden").await;
}
