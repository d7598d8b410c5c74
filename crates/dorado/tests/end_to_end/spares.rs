//! Values that only spares still have, because their holders were killed at once.

use anyhow::ensure;

use crate::harness::*;

const PEER_COUNT: usize = 28;
const VALUE_COUNT: u64 = 40;
const VALUE_BYTES: usize = 20_000;

/// Starts a cluster with one range in which every slot has a complete spare. Returns it with its
/// records and its holders.
async fn start_with_spares() -> (Cluster, Records, Vec<usize>) {
    let cluster = Cluster::start(PEER_COUNT, "").await;
    let records = generate_records("a", VALUE_COUNT, VALUE_BYTES);
    cluster.write_all_fragments(0, &records).await;
    wait_until("each peer has one slot or one spare", async || {
        for index in 0..PEER_COUNT {
            let status = cluster.create_client(index).get_status().await?;
            let held_bytes = status.stored_bytes + status.spare_bytes;
            ensure!(status.range_count + status.spare_count == 1, "{status:?}");
            ensure!(held_bytes == VALUE_COUNT * VALUE_BYTES as u64 / 10, "{status:?}");
        }
        Ok(())
    })
    .await;
    let holders = cluster.find_holders("a/00000").await;
    (cluster, records, holders)
}

#[tokio::test]
async fn values_survive_five_holders_that_are_killed_at_once_and_then_four_more() {
    let (cluster, records, holders) = start_with_spares().await;
    cluster.kill_peers(holders[..5].to_vec()).await;
    cluster.wait_for_repair(holders[13], &records).await;
    let survivors: Vec<_> = (0..PEER_COUNT).filter(|index| !holders[..5].contains(index)).collect();
    cluster.wait_until_settled(&survivors).await;
    cluster.kill_peers(holders[5..9].to_vec()).await;
    assert_contents(&cluster.create_client(holders[13]), &records).await;
}

#[tokio::test]
async fn range_without_holders_is_not_declared_lost_and_continues_from_its_spares() {
    let (cluster, records, holders) = start_with_spares().await;
    let spare = (0..PEER_COUNT).find(|index| !holders.contains(index)).unwrap();
    cluster.kill_peers(holders).await;
    let flags = format!(
        "--network cluster/network --data-dir cluster/peer-{spare} --yes --timeout-ms 30000"
    );
    let output = cluster.run_dorado(&format!("network declare-lost {flags}")).await;
    output.assert_exit(1, "holders or spares answer with copies");
    let output = cluster.run_dorado(&format!("network accept-restore {flags}")).await;
    output.assert_exit(1, "may have moved to unknown peers");
    let command = format!("network accept-restore --force=unknown-peers {flags}");
    cluster.run_dorado(&command).await.assert_success();
    cluster.wait_for_repair(spare, &records).await;
    assert_contents(&cluster.create_client(spare), &records).await;
}
