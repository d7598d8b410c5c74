//! The traffic that repair costs, and the recovery of data that repair could not save.

use anyhow::ensure;
use dorado_client::{Client, Location, ScanParameters};

use crate::harness::*;

const VALUE_COUNT: u64 = 100;
const VALUE_BYTES: usize = 100_000;
const FRAGMENT_BYTES: u64 = VALUE_BYTES as u64 / 10;
const FIRST_KEY: &str = "a/00000";

/// Kills the holders of `slot_indexes` at once. Returns the bytes sent per rebuilt fragment.
async fn measure_rebuild_bytes(slot_indexes: &[usize]) -> u64 {
    let peer_count = 14 + slot_indexes.len();
    let cluster = Cluster::start(peer_count, "").await;
    let records = generate_records("a", VALUE_COUNT, VALUE_BYTES);
    cluster.write_all_fragments(0, &records).await;
    let holders = cluster.find_holders(FIRST_KEY).await;
    let killed: Vec<_> = slot_indexes.iter().map(|&slot_index| holders[slot_index]).collect();
    let survivors: Vec<_> = (0..peer_count).filter(|index| !killed.contains(index)).collect();
    // A spare would save the rebuild.
    let free_peers: Vec<_> = (0..peer_count).filter(|index| !holders.contains(index)).collect();
    cluster.start_leaves(&free_peers).await;
    cluster.wait_until_settled(&survivors).await;
    let initial_bytes = cluster.sum_counter(&survivors, get_maintenance_bytes).await;

    cluster.kill_peers(killed).await;
    cluster.cancel_leaves(&free_peers).await;
    cluster.wait_for_repair(survivors[0], &records).await;
    cluster.wait_until_settled(&survivors).await;
    let sent_bytes = cluster.sum_counter(&survivors, get_maintenance_bytes).await - initial_bytes;
    // Every read now requires the rebuilt fragments.
    cluster.kill_peers(holders[6..10].to_vec()).await;
    assert_contents(&cluster.create_client(holders[13]), &records).await;
    sent_bytes / (VALUE_COUNT * slot_indexes.len() as u64)
}

#[tokio::test]
async fn one_lost_holder_is_rebuilt_with_under_4_fragment_sizes_per_fragment() {
    for slot_index in [0, 12] {
        let sent_bytes = measure_rebuild_bytes(&[slot_index]).await;
        println!("slot {slot_index}: {sent_bytes} bytes per fragment of {FRAGMENT_BYTES} bytes");
        assert!((FRAGMENT_BYTES..4 * FRAGMENT_BYTES).contains(&sent_bytes));
    }
}

#[tokio::test]
async fn two_lost_holders_are_rebuilt_from_one_read_of_10() {
    let sent_bytes = measure_rebuild_bytes(&[2, 11]).await;
    println!("{sent_bytes} bytes per fragment of {FRAGMENT_BYTES} bytes");
    assert!((FRAGMENT_BYTES..7 * FRAGMENT_BYTES).contains(&sent_bytes));
}

#[tokio::test]
async fn holder_that_restarts_with_its_disk_fetches_only_what_it_missed() {
    const MISSED_COUNT: u64 = 5;
    let mut cluster = Cluster::start(14, "").await;
    let all_peers: Vec<_> = (0..14).collect();
    let mut records = generate_records("a", VALUE_COUNT, VALUE_BYTES);
    cluster.write_all_fragments(0, &records).await;
    cluster.wait_until_settled(&all_peers).await;
    // Unlike SIGKILL, this waits until the last fragments are durable.
    send_signal(cluster.get_pid(13), rustix::process::Signal::TERM);
    let api_port = cluster.get_peer(13).api.port();
    wait_until("the peer has exited", async || {
        ensure!(!cluster.list_ports_in_use().contains(&api_port));
        Ok(())
    })
    .await;
    let missed_records = generate_records("b", MISSED_COUNT, VALUE_BYTES);
    write_records(&cluster.create_client(0), &missed_records).await;
    records.extend(missed_records);
    let initial_bytes = cluster.sum_counter(&all_peers[..13], get_maintenance_bytes).await;

    cluster.restart_peers([13]).await;
    cluster.wait_for_repair(0, &records).await;
    cluster.wait_until_settled(&all_peers).await;
    let sent_bytes = cluster.sum_counter(&all_peers, get_maintenance_bytes).await - initial_bytes;
    let status = cluster.create_client(13).get_status().await.unwrap();
    println!("{sent_bytes} bytes for {MISSED_COUNT} missed fragments of {FRAGMENT_BYTES} bytes");
    assert_eq!(status.fragments_repaired + status.fragments_written, MISSED_COUNT, "{status:?}");
    assert!(sent_bytes < MISSED_COUNT * 11 * FRAGMENT_BYTES);
    cluster.assert_contents_with_fragments_of(13, &records).await;
}

/// Returns the first location of the range that names none of `indexes`.
async fn wait_until_replaced(cluster: &Cluster, client: &Client, indexes: &[usize]) -> Location {
    let peer_ids: Vec<_> = indexes.iter().map(|&index| cluster.get_peer(index).peer_id).collect();
    wait_until("the killed holders are replaced", async || {
        let location = client.locate(FIRST_KEY).await?;
        let is_replaced = location.holders.iter().all(|holder| !peer_ids.contains(&holder.peer_id));
        ensure!(is_replaced, "{location:?}");
        Ok(location)
    })
    .await
}

/// Kills 5 holders in groups of `group_size`, each group once the previous one is replaced. The
/// spare peers have `spare_flags`. Returns the number of keys that were unreadable meanwhile.
async fn lose_and_recover_five_holders(group_size: usize, spare_flags: &str) -> usize {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let records = generate_records("a", VALUE_COUNT, VALUE_BYTES);
    cluster.write_all_fragments(0, &records).await;
    let arguments =
        format!("cluster up --peers 21 --detach -- {SHORT_FAILURE_TIMEOUT_FLAG} {spare_flags}");
    cluster.run_dorado(&arguments).await.assert_success();
    let holders = cluster.find_holders(FIRST_KEY).await;
    // Spares would keep the keys readable.
    let free_peers: Vec<_> = (0..21).filter(|index| !holders.contains(index)).collect();
    cluster.start_leaves(&free_peers).await;
    let client = cluster.create_client(holders[13]);
    let mut location = client.locate(FIRST_KEY).await.unwrap();
    let initial_epoch = location.epoch;

    for group in holders[..5].chunks(group_size) {
        cluster.kill_peers(group.to_vec()).await;
        cluster.cancel_leaves(&free_peers).await;
        location = wait_until_replaced(&cluster, &client, group).await;
    }
    // Slot 0 passes through two more holders, so that its fragments are several epochs old.
    for _ in 0..2 {
        let peers = cluster.read_cluster_file().peers;
        let peer = peers.iter().find(|peer| peer.peer_id == location.holders[0].peer_id).unwrap();
        cluster.kill_peers([peer.index]).await;
        location = wait_until_replaced(&cluster, &client, &[peer.index]).await;
    }
    assert!(location.epoch >= initial_epoch + 3, "{location:?}");

    let refused_client = client.clone().with_timeout(REFUSAL_TIMEOUT);
    let scan = refused_client.scan(&ScanParameters::default()).await.unwrap();
    let (scanned, summary) = scan.collect_records().await.unwrap();
    assert!(!summary.complete, "{summary:?}");
    assert_records_equal(&scanned, records.iter().filter(|(key, _)| !is_missing(&summary, key)));
    let gets = records.iter().map(async |(key, value)| match refused_client.get(key).await {
        Ok(found) => assert!(found.expect(key).value == value, "{key} has another value"),
        Err(error) => assert_eq!(error.get_status(), Some(503), "{key}: {error}"),
    });
    futures::future::join_all(gets).await;

    cluster.restart_peers(holders[..5].to_vec()).await;
    cluster.wait_for_repair(holders[13], &records).await;
    assert_contents(&client, &records).await;
    records.len() - scanned.len()
}

#[tokio::test]
async fn keys_of_five_holders_killed_at_once_recover_when_they_return() {
    assert_eq!(lose_and_recover_five_holders(5, "").await, VALUE_COUNT as usize);
}

#[tokio::test]
async fn keys_of_five_holders_killed_faster_than_repair_recover_when_they_return() {
    // At this rate, the rebuild of one slot takes over 30 s.
    assert!(lose_and_recover_five_holders(1, "--download-limit 100KB").await > 0);
}
