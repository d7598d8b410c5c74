//! `dorado network retention`.

use anyhow::ensure;
use dorado_client::{Timestamp, format_reading_key};
use serde_json::json;

use crate::{
    harness::*,
    restores::{back_up_peers, restore_peers},
};

const OLD_TIME: &str = "2020-01-01T00:00:00.000Z";

#[tokio::test]
async fn policy_deletes_old_readings_only_once_it_is_confirmed() {
    let cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let client = cluster.create_client(0);
    let [old_key, archived_key] = ["a", "b"].map(|station| format!("{station}/{OLD_TIME}"));
    let kept_keys = [format_reading_key("a", Timestamp::now()), "a/notes".into(), archived_key];
    for key in kept_keys.iter().chain([&old_key]) {
        client.put(key, r#"{"$v":1}"#).await.unwrap();
    }
    let run = async |flags: &str| cluster.run_dorado(&format!("network retention {flags}")).await;

    let text = run("set 30d --dry-run").await.assert_success();
    for expected in ["a loses the readings from 2020-01-01", "b loses ALL readings", "2 of 2"] {
        assert!(text.contains(expected), "{text}");
    }
    run("set 30d").await.assert_exit(2, "--yes");
    run("set 6m --yes").await.assert_exit(2, "ambiguous");
    run("set 1s --yes").await.assert_exit(2, "below 60 s");
    run("set default --yes").await.assert_exit(2, "--station");
    run("set 1d --station c --dry-run").await.assert_exit(0, "no readings of station \"c\"");
    assert_eq!(run("show").await.assert_success(), "Keep all stations: forever\n");

    run("set forever --station b --yes").await.assert_success();
    assert!(run("set 30d --yes").await.assert_success().contains("1 of 2"));
    let expected_policy = "Keep station b: forever\nKeep all other stations: 30 days\n";
    assert_eq!(run("show").await.assert_success(), expected_policy);
    wait_until("the old reading has expired", async || {
        ensure!(client.get(&old_key).await?.is_none());
        Ok(())
    })
    .await;
    for key in &kept_keys {
        assert!(client.get(key).await.unwrap().is_some(), "{key}");
    }
    let error = client.put(&old_key, "again").await.unwrap_err();
    assert!(error.to_string().contains("retention policy"), "{error}");
    cluster.run_dorado("scan --station a").await.assert_exit(0, "may have expired");
}

#[tokio::test]
async fn dry_run_counts_only_prefixes_with_readings() {
    let cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let client = cluster.create_client(0);
    // The list of stations stops its search for a reading after 129 other keys.
    let other_keys = (0..130).flat_map(|index| [1, 2021].map(|year| format!("b/{year}-{index}")));
    let keys = [format!("a/{OLD_TIME}"), format!("b/{OLD_TIME}"), "notes/first".into()];
    for key in other_keys.chain(keys).chain(["reports/2020".into()]) {
        client.put(&key, "1").await.unwrap();
    }
    let run = async |flags: &str| cluster.run_dorado(&format!("network retention {flags}")).await;

    let text = run("set 30d --dry-run").await.assert_success();
    for expected in ["a loses ALL readings", "b loses any readings before", "2 of 2 stations"] {
        assert!(text.contains(expected), "{text}");
    }
    let output = run("set 1d --station notes --dry-run").await;
    output.assert_exit(0, "no readings of station \"notes\"");
}

const PEER_FLAGS: &str = "--network cluster/network --data-dir cluster/peer-0";

async fn restore_cluster(cluster: &mut Cluster, restored_count: usize) {
    cluster.kill_peers(0..14).await;
    restore_peers(cluster, restored_count);
    cluster.restart_peers(0..14).await;
}

/// Returns the first `restored_count` peers to their backups, and accepts that restore.
async fn restore_and_accept(cluster: &mut Cluster, restored_count: usize) {
    restore_cluster(cluster, restored_count).await;
    accept_restore(cluster).await;
}

async fn accept_restore(cluster: &Cluster) {
    accept_restore_with_flags(cluster, PEER_FLAGS).await;
}

async fn accept_restore_with_flags(cluster: &Cluster, flags: &str) {
    let command = format!("network accept-restore --force {flags}");
    wait_until("the restore is accepted", async || {
        let output = cluster.run_dorado(&format!("{command} --yes --timeout-ms 30000")).await;
        let result = cluster.create_client(0).get("a/notes").await;
        ensure!(result.is_ok_and(|record| record.is_some()), "{}", output.stderr);
        Ok(())
    })
    .await;
}

async fn back_up_cluster(cluster: &mut Cluster) {
    cluster.create_client(0).put("a/notes", "kept").await.unwrap();
    cluster.kill_peers(0..14).await;
    back_up_peers(cluster, 14);
    cluster.restart_peers(0..14).await;
}

#[tokio::test]
async fn restore_of_every_peer_revives_no_shorter_period() {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    cluster.run_dorado("network retention set 30d --yes").await.assert_success();
    back_up_cluster(&mut cluster).await;
    cluster.run_dorado("network retention set forever --yes").await.assert_success();
    restore_and_accept(&mut cluster, 14).await;
    let policy = cluster.create_client(13).get_retention_policy().await.unwrap();
    assert_eq!(policy.default_period_s, None);
}

/// Returns a cluster whose backups have the reading with the returned key, which has expired since.
async fn expire_reading_after_backup() -> (Cluster, String) {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let old_key = format!("a/{OLD_TIME}");
    cluster.create_client(0).put(&old_key, "old").await.unwrap();
    back_up_cluster(&mut cluster).await;
    cluster.run_dorado("network retention set 30d --yes").await.assert_success();
    wait_until("every peer finds the old reading expired", async || {
        for index in 0..14 {
            ensure!(cluster.create_client(index).get(&old_key).await?.is_none());
        }
        Ok(())
    })
    .await;
    (cluster, old_key)
}

async fn assert_key_is_absent(cluster: &Cluster, key: &str) {
    let get_reading = async || anyhow::Ok(cluster.create_client(0).get(key).await?);
    assert!(wait_until("the key is readable", get_reading).await.is_none());
}

#[tokio::test]
async fn restore_of_most_holders_brings_no_expired_reading_back() {
    let (mut cluster, old_key) = expire_reading_after_backup().await;
    cluster.run_dorado("network retention set forever --yes").await.assert_success();
    // Only the other holders have the cutoff.
    std::fs::remove_file(cluster.get_path("cluster/network/retention-cutoffs")).unwrap();
    restore_and_accept(&mut cluster, 11).await;
    assert_key_is_absent(&cluster, &old_key).await;
}

#[tokio::test]
async fn restore_of_every_peer_brings_no_expired_reading_back() {
    let (mut cluster, old_key) = expire_reading_after_backup().await;
    restore_cluster(&mut cluster, 14).await;
    // The directory could as well be a backup from before a longer period.
    let arguments = format!("network accept-restore --force --yes {PEER_FLAGS}");
    cluster.run_dorado(&arguments).await.assert_exit(1, "run `dorado network retention set`");
    assert_eq!(get_default_period_s(&cluster).await, None);
    wait_for_retention_set(&cluster, &format!("30d {PEER_FLAGS}")).await;
    accept_restore(&cluster).await;
    assert_key_is_absent(&cluster, &old_key).await;
}

#[tokio::test]
async fn restore_of_every_peer_brings_nothing_back_after_the_period_was_lengthened() {
    let (mut cluster, old_key) = expire_reading_after_backup().await;
    cluster.run_dorado("network retention set forever --yes").await.assert_success();
    restore_and_accept(&mut cluster, 14).await;
    assert_key_is_absent(&cluster, &old_key).await;
}

#[tokio::test]
async fn spares_are_turned_off_and_on_without_a_change_of_the_periods() {
    let cluster = Cluster::start(15, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let run = async |flags: &str| cluster.run_dorado(&format!("network {flags}")).await;
    let wait_for_spares = async |expected_count| {
        wait_until("the spares follow the setting", async || {
            let mut spare_count = 0;
            for index in 0..15 {
                spare_count += cluster.create_client(index).get_status().await?.spare_count;
            }
            ensure!(spare_count == expected_count, "{spare_count} spares");
            Ok(())
        })
        .await
    };
    wait_for_spares(1).await;
    run("retention set 30d --yes").await.assert_success();
    run("spares off").await.assert_exit(2, "--yes");
    assert_eq!(run("spares").await.assert_success(), "Spares are on.\n");
    run("spares off --yes").await.assert_success();
    wait_for_spares(0).await;
    assert_eq!(run("retention show").await.assert_success(), "Keep all stations: 30 days\n");
    run("retention set 40d --yes").await.assert_success();
    assert_eq!(run("spares").await.assert_success(), "Spares are off.\n");
    run("spares on").await.assert_success();
    wait_for_spares(1).await;
}

async fn get_default_period_s(cluster: &Cluster) -> Option<u64> {
    cluster.create_client(0).get_retention_policy().await.unwrap().default_period_s
}

#[tokio::test]
async fn no_command_publishes_the_period_of_a_failed_retention_set() {
    let cluster = Cluster::start(14, "").await;
    for (serial, arguments) in [
        (1_u64 << 42, "suspend 8812"),
        (2 << 42, "resume 8812"),
        (3 << 42, "network rate 1MB/day"),
        (4 << 42, "network spares on"),
        (5 << 42, "network declare-lost --yes"),
        (6 << 42, "network retention set 1d --station b --yes"),
    ] {
        let policy =
            json!({"serial": serial, "default_period_s": 60, "station_periods_s": {"a": 60}});
        let record = json!({"format_version": 1, "policy": policy}).to_string();
        std::fs::write(cluster.get_path("cluster/network/retention.json"), record).unwrap();
        cluster.run_dorado(arguments).await.assert_success();
        let policy = cluster.create_client(0).get_retention_policy().await.unwrap();
        assert!(policy.serial > serial, "{arguments}");
        assert_eq!((policy.default_period_s, policy.station_periods_s["a"]), (None, None));
    }
}

#[tokio::test]
async fn outdated_directory_and_peers_do_not_outrank_a_longer_period() {
    let cluster = Cluster::start(14, "").await;
    cluster.run_dorado("network retention set 60s --yes").await.assert_success();
    copy_directory(&cluster.get_path("cluster/network"), &cluster.get_path("older"));
    cluster.run_dorado("network retention set forever --yes").await.assert_success();
    let newest = cluster.create_client(0).get_retention_policy().await.unwrap();

    let (_first, client) = cluster.start_node(14, "--network older").await;
    let arguments = "suspend 8812 --network older --data-dir peer-14";
    cluster.run_dorado(arguments).await.assert_exit(1, "no other peer has confirmed");
    let flags = format!("--network older --join {}", cluster.get_listen_address(14));
    let _second = cluster.start_node(15, &flags).await;
    wait_until("the separate peers have the suspension", async || {
        ensure!(cluster.run_dorado(arguments).await.status.success());
        Ok(())
    })
    .await;
    let arguments = "network retention set 1d --station a --yes --network older --data-dir peer-14";
    cluster.run_dorado(arguments).await.assert_exit(1, "does not reach most of the network");
    assert!(client.get_retention_policy().await.unwrap().serial < newest.serial);
}

/// Runs `retention set` with `arguments` until it succeeds. Restarted peers may not confirm it at first.
async fn wait_for_retention_set(cluster: &Cluster, arguments: &str) {
    wait_until("the period is set", async || {
        let command = format!("network retention set {arguments} --yes --timeout-ms 5000");
        let output = cluster.run_dorado(&command).await;
        // An attempt that has installed the policy before its failure cannot be repeated.
        let is_set = output.status.success() || output.stderr.contains("the policy applies");
        ensure!(is_set, "{}", output.stderr);
        Ok(())
    })
    .await;
}

/// The restored peers could as well be former holders, while the range serves elsewhere.
#[tokio::test]
async fn outdated_holders_sign_no_finite_period_but_stop_all_deletions() {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    cluster.run_dorado("network retention set 400d --yes").await.assert_success();
    cluster.run_dorado("network retention set 30d --station a --yes").await.assert_success();
    back_up_cluster(&mut cluster).await;
    restore_cluster(&mut cluster, 14).await;
    let client = cluster.create_client(0);
    wait_until("the range is restorable", async || {
        ensure!(client.list_ranges("", None).await?.ranges.iter().any(|range| range.restorable));
        Ok(())
    })
    .await;
    let arguments = format!("network retention set 1d --station b --yes {PEER_FLAGS}");
    cluster.run_dorado(&arguments).await.assert_exit(1, "does not reach most of the network");
    wait_for_retention_set(&cluster, &format!("forever {PEER_FLAGS}")).await;
    let policy = client.get_retention_policy().await.unwrap();
    assert_eq!((policy.default_period_s, policy.station_periods_s["a"]), (None, None));
}

const OLDER_DIRECTORY_FLAGS: &str = "--network older --data-dir cluster/peer-0";

/// Neither the peers nor the older directory have the station's period, and `accept-restore` requires the
/// `retention set`. The acceptance then has `directory_flags`.
async fn assert_restore_keeps_unseen_period(directory_flags: &str) {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let old_key = format!("a/{OLD_TIME}");
    cluster.create_client(0).put(&old_key, "old").await.unwrap();
    back_up_cluster(&mut cluster).await;
    wait_for_retention_set(&cluster, "36500d").await;
    copy_directory(&cluster.get_path("cluster/network"), &cluster.get_path("older"));
    wait_for_retention_set(&cluster, "forever --station a").await;
    let newest = cluster.create_client(0).get_retention_policy().await.unwrap();
    restore_cluster(&mut cluster, 14).await;
    wait_for_retention_set(&cluster, &format!("30d {OLDER_DIRECTORY_FLAGS}")).await;
    let client = cluster.create_client(0).with_timeout(WAIT_TIMEOUT);
    let policy = client.get_retention_policy().await.unwrap();
    assert!(policy.serial < newest.serial, "the station's period was dropped");
    accept_restore_with_flags(&cluster, directory_flags).await;
    let get_reading = async || anyhow::Ok(client.get(&old_key).await?);
    assert!(
        wait_until("the key is readable", get_reading).await.is_some(),
        "the reading is deleted"
    );
}

#[tokio::test]
async fn default_period_before_a_restore_keeps_an_unseen_period_of_a_station() {
    assert_restore_keeps_unseen_period(PEER_FLAGS).await;
}

/// No input of either command differs from that of a network whose stations never had a period.
#[tokio::test]
#[should_panic(expected = "the reading is deleted")]
async fn restore_keeps_a_period_that_no_peer_and_no_used_directory_has() {
    assert_restore_keeps_unseen_period(OLDER_DIRECTORY_FLAGS).await;
}

#[tokio::test]
async fn mirror_follows_a_delete_after_its_sampled_keys_have_expired() {
    let cluster = Cluster::start(14, "").await;
    let (client, old_key) = (cluster.create_client(0), format!("a/{OLD_TIME}"));
    client.put(&old_key, r#"{"$v":1}"#).await.unwrap();
    client.put("notes", "1").await.unwrap();
    let run_mirror = async || {
        let output = cluster.run_dorado("mirror copy --timeout-ms 60000").await.assert_success();
        let report: serde_json::Value = serde_json::from_str(&output).unwrap();
        ["removed_count", "kept_count"].map(|name| report[name].as_u64().unwrap())
    };
    assert_eq!(run_mirror().await, [0, 0]);
    cluster.run_dorado("network retention set 30d --yes").await.assert_success();
    wait_until("every peer finds the old reading expired", async || {
        for index in 0..14 {
            ensure!(cluster.create_client(index).get(&old_key).await?.is_none());
        }
        Ok(())
    })
    .await;
    client.delete("notes").await.unwrap();
    assert_eq!(run_mirror().await, [1, 1]);
}

#[tokio::test]
async fn scan_of_all_stations_notes_that_one_has_wholly_expired() {
    let cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let (client, old_key) = (cluster.create_client(0), format!("a/{OLD_TIME}"));
    client.put(&old_key, "old").await.unwrap();
    cluster.run_dorado("network retention set 30d --yes").await.assert_success();
    wait_until("the old reading has expired", async || {
        ensure!(client.get(&old_key).await?.is_none());
        Ok(())
    })
    .await;
    let output = cluster.run_dorado("scan --since 2019-01-01 --timeout-ms 60000").await;
    output.assert_exit(0, "may have expired");
    assert!(cluster.run_dorado("scan --last 1d --timeout-ms 60000").await.stderr.is_empty());
}

#[tokio::test]
async fn import_rejects_expired_rows_and_writes_the_others() {
    let cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let (client, old_key) = (cluster.create_client(0), format!("a/{OLD_TIME}"));
    client.put(&old_key, "old").await.unwrap();
    cluster.run_dorado("network retention set 30d --yes").await.assert_success();
    wait_until("the old reading has expired", async || {
        ensure!(client.get(&old_key).await?.is_none());
        Ok(())
    })
    .await;
    let times_s = (0..20_000).map(|index| 1_600_000_000 + index);
    let times_s = times_s.chain((0..10).map(|index| Timestamp::now().as_second() - 60 * index));
    let rows = times_s.map(|time_s| format!("{},1\n", Timestamp::from_second(time_s).unwrap()));
    std::fs::write(cluster.get_path("a.csv"), format!("time,t\n{}", String::from_iter(rows)))
        .unwrap();
    let output = cluster.run_dorado("import a.csv --station a --timeout-ms 60000").await;
    output.assert_exit(1, "20000 of 20010 rows were rejected");
    assert_eq!(scan_completely(&client, &Default::default()).await.len(), 10);
}
