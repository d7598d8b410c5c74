//! The effects of the flags of `dorado node`.

use std::time::{Duration, Instant};

use crate::{harness::*, network::wait_for_known_peers};

#[tokio::test]
async fn invalid_flags_are_usage_errors() {
    let sandbox = Sandbox::new();
    for (flags, expected_message) in [
        ("--advertise 0.0.0.0:7400", "--advertise"),
        ("--listen 7400", "HOST:PORT"),
        ("--upload-limit fast", "Mbit"),
        ("--storage-limit 0", "positive size"),
        ("--storage-limit 10", "at least 1MB"),
        ("--scrub-interval 0s", "10ms to 365d"),
        ("--threads 0", "--threads"),
    ] {
        sandbox.run_dorado(&format!("node {flags}")).await.assert_exit(2, expected_message);
    }
    assert!(read_files(&sandbox.get_path(".")).is_empty());
}

/// A supervisor restarts a peer after exit code 1, but not after 2. The resolver rejects an empty label
/// without a query.
#[tokio::test]
async fn failed_name_lookup_is_no_usage_error() {
    let sandbox = Sandbox::new();
    for flag in ["advertise", "listen", "api", "uploads"] {
        let path = sandbox.get_path("peer.toml");
        std::fs::write(&path, format!("{flag} = 'peer..invalid:7400'")).unwrap();
        for flags in
            [format!("--{flag} peer..invalid:7400"), format!("--config {}", path.display())]
        {
            sandbox.run_dorado(&format!("node {flags}")).await.assert_exit(1, "cannot resolve");
        }
    }
}

#[tokio::test]
async fn storage_limit_refuses_writes_and_keeps_acknowledged_ones() {
    const LIMIT_BYTES: usize = 8_000_000;
    let cluster = Cluster::start(14, &format!("--storage-limit {LIMIT_BYTES}")).await;
    let client = cluster.create_client(0).with_timeout(Duration::from_secs(10));
    let mut acknowledged = Records::new();
    let mut refusal = None;
    // Each value adds 200 KB to every peer, so these are 1.25 times the limit.
    for index in 0..50 {
        let (key, value) = (format!("key-{index}"), generate_value(index, 2_000_000));
        match client.put(&key, value.clone()).await {
            Ok(_) => acknowledged.insert(key, value),
            Err(error) => {
                refusal = Some(error);
                break;
            }
        };
    }
    let refusal = refusal.expect("a write is refused");
    assert!(refusal.get_status().is_some_and(|status| status >= 500), "{refusal}");
    assert!(acknowledged.len() >= 10, "only {} writes fit: {refusal}", acknowledged.len());
    assert_gets_return(&cluster.create_client(1), &acknowledged).await;

    cluster.run_dorado("cluster down").await.assert_success();
    for peer in cluster.read_cluster_file().peers {
        let size_bytes: usize = read_files(&peer.data_dir).values().map(Vec::len).sum();
        assert!(size_bytes <= LIMIT_BYTES, "peer {} has {size_bytes} bytes", peer.index);
    }
}

/// A slow machine only lengthens these transfers, so it cannot fail the lower bounds.
#[tokio::test]
async fn bandwidth_limits_delay_transfers_without_ending_them() {
    let cluster = Cluster::start(14, "--upload-limit 8Mbit --download-limit 4Mbit").await;
    let records = generate_records("a", 1, 3_000_000);

    // The writer sends at least 11 fragments of 300 KB at 1 MB/s.
    let start_time = Instant::now();
    write_records(&cluster.create_client(0), &records).await;
    assert!(start_time.elapsed() > Duration::from_millis(2500), "{:?}", start_time.elapsed());

    // The reader receives at least 9 fragments at 0.5 MB/s, which is longer than its timeout.
    let start_time = Instant::now();
    let client = cluster.create_client(1).with_timeout(dorado_client::DEFAULT_TIMEOUT);
    assert_gets_return(&client, &records).await;
    assert!(start_time.elapsed() > Duration::from_millis(4500), "{:?}", start_time.elapsed());
}

#[tokio::test]
async fn peers_of_one_zone_share_as_few_fragments_as_possible() {
    const SHARED_ZONE_PEER_COUNT: usize = 9;
    let sandbox = Sandbox::new();
    let mut peers = vec![sandbox.start_node(0, "--zone shared").await];
    for index in 1..SHARED_ZONE_PEER_COUNT + 13 {
        let zone = if index < SHARED_ZONE_PEER_COUNT { "shared".into() } else { index.to_string() };
        let flags = format!("--zone {zone} --join {}", sandbox.get_listen_address(0));
        peers.push(sandbox.start_node(index, &flags).await);
    }
    let client = peers[0].1.clone().with_timeout(WAIT_TIMEOUT);
    wait_for_known_peers(&client, peers.len() as u64).await;
    sandbox.run_dorado("network init --data-dir peer-0").await.assert_success();

    let holders = wait_until("a range exists", async || client.locate("key").await).await.holders;
    let first_other_port = sandbox.get_listen_address(SHARED_ZONE_PEER_COUNT).port();
    let shared_holders = holders.iter().filter(|holder| holder.address.port() < first_other_port);
    assert_eq!(shared_holders.count(), 1, "{holders:?}");
}
