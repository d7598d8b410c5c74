//! `dorado network health`.

use anyhow::ensure;

use crate::harness::*;

#[tokio::test]
async fn health_shows_dead_peers_and_an_unreadable_range() {
    let cluster = Cluster::start(16, "--storage-limit 100MB").await;
    cluster.write_all_fragments(0, &generate_records("a", 8, 100_000)).await;
    wait_until("gossip has found every peer", async || {
        let health = cluster.create_client(0).get_network_health().await?;
        ensure!(health.live_peer_count == 16 && health.range_count == 1, "{health:?}");
        ensure!(health.complete && health.degraded_range_count == 0, "{health:?}");
        // Two of the 14 slots can have a spare.
        ensure!(health.stored_bytes > 0 && health.spared_bytes * 7 == health.stored_bytes);
        Ok(())
    })
    .await;
    let text = cluster.run_dorado("network health").await.assert_success();
    let version = format!("{} on 16", env!("CARGO_PKG_VERSION"));
    for expected in ["16 live, 0 gone", &version, "refusing writes in", "0 unreadable, 0 lost"] {
        assert!(text.contains(expected), "{text}");
    }

    let holders = cluster.find_holders("a/00000").await;
    cluster.kill_peers(holders[..6].iter().copied()).await;
    for &index in &holders[12..] {
        let client = cluster.create_client(index);
        wait_until("the health shows the deaths", async || {
            let health = client.get_network_health().await?;
            let counts =
                [health.live_peer_count, health.dead_peer_count, health.unreadable_range_count];
            ensure!(health.complete && counts == [10, 6, 1], "{health:?}");
            assert!((200_000_000..1_000_000_000).contains(&health.free_bytes), "{health:?}");
            Ok(())
        })
        .await;
    }
    let text = cluster.run_dorado("network health").await.assert_exit(5, "");
    assert!(text.contains(r#"problem: ["", unbounded) is unreadable"#), "{text}");
}

#[tokio::test]
async fn every_peer_reports_a_full_network_until_its_readings_expire() {
    let cluster =
        Cluster::start(14, &format!("--storage-limit 8MB {SHORT_FAILURE_TIMEOUT_FLAG}")).await;
    let client = cluster.create_client(0);
    for index in 0.. {
        let key = format!("a/2020-01-01T00:00:00.{index:03}Z");
        let result = client.put(&key, vec![1; 1_000_000]).await;
        if result.is_err_and(|error| error.to_string().contains("full")) {
            break;
        }
        assert!(index < 1000, "the network accepts more than its storage limits");
    }
    for index in [0, 13] {
        wait_until("the health shows the refusal", async || {
            let health = cluster.create_client(index).get_network_health().await?;
            ensure!(health.full_range_count > 0 && health.full_in_s == Some(0), "{health:?}");
            Ok(())
        })
        .await;
    }
    let text = cluster.run_dorado("network health").await.assert_exit(5, "");
    assert!(text.contains("problem: the network refuses writes"), "{text}");
    // A new peer has room itself, and holds too few slots to change the outcome.
    cluster.run_dorado("cluster add --peers 1 --data-dir cluster").await.assert_success();
    wait_until("doctor reports the refusal", async || {
        let text = cluster.run_dorado("doctor --data-dir cluster/peer-14").await.stdout;
        let text = String::from_utf8(text)?;
        ensure!(text.contains("PROBLEM capacity: the network refuses writes"), "{text}");
        Ok(())
    })
    .await;

    cluster.run_dorado("network retention set 30d --yes").await.assert_success();
    wait_until("the expired readings have freed their space", async || {
        client.put("a/new", vec![1; 1_000_000]).await?;
        let health = client.get_network_health().await?;
        ensure!(health.full_range_count == 0 && health.stored_bytes < 5_000_000, "{health:?}");
        Ok(())
    })
    .await;
}
