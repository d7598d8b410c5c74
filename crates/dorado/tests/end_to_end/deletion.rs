//! Deleted keys stay deleted, and their space and their ranges are reclaimed.

use std::{fs, time::Instant};

use anyhow::ensure;
use dorado_client::{BatchWrite, Client};

use crate::{harness::*, scans::wait_for_splits};

async fn assert_absent(client: &Client, deleted: &Records) {
    for key in deleted.keys() {
        assert!(client.get(key).await.expect(key).is_none(), "{key} is present");
    }
}

async fn delete_records(client: &Client, records: &Records) {
    let writes: Vec<_> =
        records.keys().map(|key| BatchWrite { key: key.clone(), value: None }).collect();
    for result in client.write_batch(&writes).await.unwrap() {
        result.unwrap();
    }
}

/// The sums of status fields over some peers.
#[derive(Debug, Default)]
struct Usage {
    slot_count: u64,
    stored_bytes: u64,
    disk_bytes: u64,
    /// The part of `disk_bytes` in `store.reserve`, which is filler.
    reserve_bytes: u64,
}

async fn fetch_usage(cluster: &Cluster, peer_count: usize) -> Usage {
    let mut usage = Usage::default();
    for index in 0..peer_count {
        let status = cluster.create_client(index).get_status().await.unwrap();
        usage.slot_count += status.range_count;
        usage.stored_bytes += status.stored_bytes + status.spare_bytes;
        usage.disk_bytes += status.disk_bytes;
        let reserve_path = cluster.get_peer(index).data_dir.join("store/store.reserve");
        usage.reserve_bytes += fs::metadata(reserve_path).map_or(0, |metadata| metadata.len());
    }
    usage
}

#[tokio::test]
async fn key_deleted_while_a_holder_was_down_stays_absent() {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let mut records = generate_records("a", 20, 5000);
    cluster.write_all_fragments(0, &records).await;
    cluster.kill_peers([1, 2]).await;
    let deleted = records.split_off("a/00010");
    delete_records(&cluster.create_client(0), &deleted).await;

    cluster.restart_peers([1, 2]).await;
    for index in 0..14 {
        assert_contents(&cluster.create_client(index), &records).await;
        assert_absent(&cluster.create_client(index), &deleted).await;
    }
    cluster.wait_for_repair(0, &records).await;
    cluster.assert_contents_with_fragments_of(1, &records).await;
    assert_absent(&cluster.create_client(1), &deleted).await;
}

#[tokio::test]
async fn deleting_every_key_frees_disks_and_ranges_and_old_disks_restore_none() {
    const PEER_COUNT: usize = 16;
    const OLD_PEERS: [usize; 3] = [1, 2, 3];
    // An idle store keeps some deletions unflushed, and its reserve grows by twice their bytes.
    let (max_used_bytes, max_reserve_bytes) =
        ((368 << 10) * PEER_COUNT as u64, (384 << 10) * PEER_COUNT as u64);
    let flags = format!("{SHORT_FAILURE_TIMEOUT_FLAG} --range-size 8MB");
    let mut cluster = Cluster::start(PEER_COUNT, &flags).await;
    let mut records = generate_records("large", 1200, 100_000);
    records.extend(generate_records("small", 2000, 5000));
    let client = cluster.create_client(0);
    write_records(&client, &records).await;
    wait_for_splits(&client, &records, 12).await;

    cluster.kill_peers(OLD_PEERS).await;
    let get_backup_path = |cluster: &Cluster, index| cluster.get_path(&format!("backup-{index}"));
    for index in OLD_PEERS {
        copy_directory(&cluster.get_peer(index).data_dir, &get_backup_path(&cluster, index));
    }
    cluster.restart_peers(OLD_PEERS).await;
    eprintln!("before the deletion: {:?}", fetch_usage(&cluster, PEER_COUNT).await);

    let wait_until_empty = async |cluster: &Cluster, event_name: &str| {
        let start_time = Instant::now();
        let usage = wait_until("one range and almost no bytes remain", async || {
            let usage = fetch_usage(cluster, PEER_COUNT).await;
            ensure!(usage.slot_count == 14 && usage.stored_bytes == 0, "{usage:?}");
            ensure!(usage.disk_bytes <= usage.reserve_bytes + max_used_bytes, "{usage:?}");
            ensure!(usage.reserve_bytes <= max_reserve_bytes, "{usage:?}");
            Ok(usage)
        })
        .await;
        eprintln!("{:.1?} after {event_name}: {usage:?}", start_time.elapsed());
    };
    delete_records(&client, &records).await;
    wait_until_empty(&cluster, "the deletion").await;

    cluster.kill_peers(OLD_PEERS).await;
    for index in OLD_PEERS {
        let data_directory = cluster.get_peer(index).data_dir;
        fs::remove_dir_all(&data_directory).unwrap();
        fs::rename(get_backup_path(&cluster, index), data_directory).unwrap();
    }
    cluster.restart_peers(OLD_PEERS).await;
    let sample: Records = records.into_iter().step_by(50).collect();
    let assert_empty = async || {
        for index in 0..PEER_COUNT {
            assert_contents(&cluster.create_client(index), &Records::new()).await;
            assert_absent(&cluster.create_client(index), &sample).await;
        }
    };
    assert_empty().await;
    wait_until_empty(&cluster, "the old disks rejoined").await;
    assert_empty().await;

    // A new write must outrank the purged tombstone of its key.
    write_records(&client, &sample).await;
    assert_contents(&cluster.create_client(1), &sample).await;
}
