//! The limit on the fragments of a value in one zone.

use std::collections::BTreeMap;

use anyhow::ensure;
use dorado_client::Client;

use crate::{harness::*, scans::wait_for_splits};

/// The fewest zones for which the limit holds, so every range needs exactly 2 peers of each.
const ZONE_COUNT: usize = 7;

/// Starts peer `index` in the zone `index % ZONE_COUNT`.
async fn start_peer(sandbox: &Sandbox, index: usize) -> (Process, Client) {
    let (zone, join_address) = (index % ZONE_COUNT, sandbox.get_listen_address(0));
    let flags = format!("--zone zone-{zone} --range-size 100KB --join {join_address}");
    let (process, client) = sandbox.start_node(index, &flags).await;
    (process, client.with_timeout(WAIT_TIMEOUT))
}

/// Waits until each of `records` has 14 fragments. Every descriptor seen meanwhile must respect
/// the limit.
async fn assert_zone_limit(sandbox: &Sandbox, client: &Client, records: &Records, phase: &str) {
    for key in records.keys() {
        wait_until(&format!("{key} has all its fragments {phase}"), async || {
            let location = client.locate(key).await?;
            let mut slot_counts = [0; ZONE_COUNT];
            for holder in &location.holders {
                let index = usize::from(holder.address.port() - sandbox.get_base_port()) / 2;
                slot_counts[index % ZONE_COUNT] += 1;
            }
            assert_eq!(slot_counts, [2; ZONE_COUNT], "{phase}: {location:?}");
            let is_complete =
                location.holders.iter().all(|holder| holder.has_fragment == Some(true));
            ensure!(is_complete, "{location:?}");
            Ok(())
        })
        .await;
    }
}

#[tokio::test]
async fn no_zone_holds_more_than_2_fragments_after_splits_kills_and_joins() {
    let sandbox = Sandbox::new();
    sandbox.run_dorado("network create").await.assert_success();
    let mut peers = BTreeMap::new();
    for index in 0..4 * ZONE_COUNT {
        peers.insert(index, start_peer(&sandbox, index).await);
    }
    for (_, client) in peers.values() {
        wait_for_peer_count(client, peers.len()).await;
    }
    sandbox.run_dorado("network init --data-dir peer-0").await.assert_success();
    let client = peers[&0].1.clone();
    let mut records = generate_records("a", 5, 10_000);
    write_records(&client, &records).await;
    assert_zone_limit(&sandbox, &client, &records, "after initialization").await;

    records = generate_records("a", 80, 10_000);
    write_records(&client, &records).await;
    wait_for_splits(&client, &records, 8).await;
    assert_zone_limit(&sandbox, &client, &records, "after splits").await;

    // Zone 1 is left with exactly the 2 peers that every range needs.
    for index in [1, 8, 2, 3] {
        peers.remove(&index);
    }
    assert_zone_limit(&sandbox, &client, &records, "after kills").await;

    // The new peers are idle and all in one zone, so the load alone would favor that zone.
    for index in (4..8).map(|round| round * ZONE_COUNT + 4) {
        peers.insert(index, start_peer(&sandbox, index).await);
    }
    records.extend(generate_records("b", 80, 10_000));
    write_records(&client, &records).await;
    wait_for_splits(&client, &records, 16).await;
    peers.remove(&5);
    assert_zone_limit(&sandbox, &client, &records, "after joins").await;
    assert_contents(&client, &records).await;
}

#[tokio::test]
async fn peers_without_a_zone_are_spread_over_their_address_prefixes() {
    let sandbox = Sandbox::new();
    sandbox.run_dorado("network create").await.assert_success();
    let (process, client) = sandbox.start_node(0, "").await;
    let mut processes = vec![process];
    for index in 1..3 * ZONE_COUNT {
        let (port, api) =
            (sandbox.get_listen_address(index).port(), sandbox.get_api_address(index));
        processes.push(sandbox.spawn_dorado(&format!(
            "node --data-dir peer-{index} --listen 127.{}.0.1:{port} --api {api} --join {}",
            index % ZONE_COUNT,
            sandbox.get_listen_address(0)
        )));
    }
    wait_for_peer_count(&client, processes.len()).await;
    sandbox.run_dorado("network init --data-dir peer-0").await.assert_success();
    wait_until("each prefix has 2 slots", async || {
        let mut slot_counts = BTreeMap::new();
        for holder in client.locate("a").await?.holders {
            *slot_counts.entry(holder.address.ip()).or_insert(0) += 1;
        }
        ensure!(slot_counts.values().all(|count| *count == 2), "{slot_counts:?}");
        Ok(())
    })
    .await;
}
