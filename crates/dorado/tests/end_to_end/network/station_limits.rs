//! Rates, expiry and suspension of stations.

use std::time::{Duration, Instant};

use dorado_client::{BatchCondition, BatchWrite, ConditionalWrite, PeerFile, Precondition};
use dorado_http::count_spooled_uploads;
use dorado_net::AccessCredential;
use dorado_node::messages::AuthorityClaim;
use futures::future::join_all;

use super::{raw_peer::*, *};
use crate::uploads::send_upload;

fn connect_station(cluster: &Cluster, index: usize, token: &str) -> Client {
    Client::new(cluster.get_api_address(index), token).with_timeout(WAIT_TIMEOUT)
}

async fn wait_for_write_status(cluster: &Cluster, token: &str, expected_status: Option<u16>) {
    for index in 0..14 {
        wait_until(&format!("a put gets status {expected_status:?}"), async || {
            let result = connect_station(cluster, index, token).put("8812/a", "value").await;
            ensure!(result.as_ref().err().and_then(ClientError::get_status) == expected_status);
            Ok(())
        })
        .await;
    }
}

#[tokio::test]
async fn flood_through_ten_peers_and_many_ranges_stays_within_the_rate() {
    const RATE_BYTES: usize = 2_000_000;
    let cluster = Cluster::start(20, "--range-size 200KB").await;
    let token = create_secret(&cluster, "credential --station 8812 --rate 2MB/day").await;
    let other_token = create_secret(&cluster, "credential --station 9 --rate 2MB/day").await;
    let start_time = Instant::now();
    let flood_peer = async |index: usize| {
        let client = connect_station(&cluster, index, &token);
        for sequence in 0..60 {
            let key = format!("8812/{index}-{sequence}");
            if let result @ Err(_) = client.put(&key, generate_value(sequence, 20_000)).await {
                assert_refused(result, 429, "may write 2000000 bytes in 86400 s");
            }
        }
    };
    let other_client = connect_station(&cluster, 0, &other_token);
    let other_records = generate_records("9", 50, 20_000);
    tokio::join!(join_all((0..10).map(flood_peer)), write_records(&other_client, &other_records));

    let parameters = dorado_client::ScanParameters::default();
    let mut records = scan_completely(&cluster.create_client(0), &parameters).await;
    records.retain(|record| record.key.starts_with("8812/"));
    let earned_bytes = RATE_BYTES * (start_time.elapsed().as_secs() as usize + 1) / 86_400;
    let stored_bytes = records.len() * 20_000;
    assert!(
        (RATE_BYTES * 3 / 4..=RATE_BYTES + earned_bytes).contains(&stored_bytes),
        "{stored_bytes}"
    );

    let unused_peer = connect_station(&cluster, 15, &token);
    let value = generate_value(0, RATE_BYTES / 2);
    let results =
        unused_peer.write_batch(&[BatchWrite { key: "8812/b".into(), value: Some(value) }]).await;
    let error = results.unwrap().remove(0).unwrap_err();
    assert_eq!((error.code.as_str(), error.retry_after_s), ("rate_limited", Some(43_201)));
    let result = unused_peer.put("8812/b", generate_value(0, RATE_BYTES)).await;
    assert_refused(result, 403, "key and value have 2000006 bytes");
}

#[tokio::test]
async fn used_rate_outlasts_the_replacement_of_every_holder() {
    let cluster = Cluster::start(29, "").await;
    let token = create_secret(&cluster, "credential --station 8812 --rate 100KB/day").await;
    let put_value = async |index| {
        connect_station(&cluster, index, &token).put("8812/a", generate_value(0, 60_000)).await
    };
    put_value(0).await.unwrap();
    let holders = cluster.find_holders("8812/a").await;
    for (round_index, indexes) in holders.chunks(5).enumerate() {
        cluster.start_leaves(indexes).await;
        for index in indexes {
            wait_until("the peer has no slot", async || {
                ensure!(cluster.create_client(*index).get_status().await?.range_count == 0);
                Ok(())
            })
            .await;
        }
        // Each attempt has a coordinator that knows nothing of the earlier ones.
        assert_refused(put_value(round_index + 1).await, 429, "may write 100000 bytes");
    }
}

#[tokio::test]
async fn default_rate_spools_an_excess_and_an_outage_uses_none_of_it() {
    let mut cluster = Cluster::start(14, "--uploads 127.0.0.1:0").await;
    assert_eq!(create_secret(&cluster, "network rate --cluster cluster").await, "unlimited");
    // Each reading has about 50 bytes.
    create_secret(&cluster, "network rate 200B/day --cluster cluster").await;
    let password = create_secret(&cluster, "login add 8812 --cluster cluster").await;
    let client = cluster.create_client(0);
    wait_until("peer 0 has the rate", async || {
        ensure!(client.get_retention_policy().await?.default_station_rate.is_some());
        Ok(())
    })
    .await;
    let data_directory = cluster.get_peer(0).data_dir;
    let address = PeerFile::read(&data_directory).unwrap().uploads.unwrap();
    let upload_reading = |second: usize| {
        send_upload(
            address,
            &format!("ID=8812&PASSWORD={password}&dateutc=2020-1-7+15:0:{second}&UV=1"),
        )
    };
    let wait_for_readings = async |expected_count: usize| {
        wait_until("the spool is empty", async || {
            ensure!(count_spooled_uploads(&data_directory.join("uploads.spool"))? == 0);
            Ok(())
        })
        .await;
        assert_eq!(scan_completely(&client, &Default::default()).await.len(), expected_count);
    };

    cluster.kill_peers(11..14).await;
    for second in [0, 1, 2, 0, 1] {
        let response = upload_reading(second);
        assert!(response.contains(" 503 "), "{response}");
    }
    cluster.restart_peers(11..14).await;
    wait_for_readings(3).await;

    let [.., response] = [3, 4, 5].map(upload_reading);
    assert!(response.contains(" 429 ") && response.contains("retry-after: "), "{response}");
    create_secret(&cluster, "network rate 60B/s --cluster cluster").await;
    wait_for_readings(6).await;
}

#[tokio::test]
async fn holders_refuse_a_suspended_station_until_it_is_resumed_and_an_expired_credential() {
    let cluster = Cluster::start(14, "").await;
    let token = create_secret(&cluster, "credential --station 8812 --expires 1y").await;
    let expired_token = create_secret(&cluster, "credential --station 8812 --expires 1s").await;
    cluster.run_dorado("credential --reader --rate 1MB/day").await.assert_exit(2, "--station");
    assert_eq!(create_secret(&cluster, "network list").await.matches("expires_at").count(), 2);
    let mut coordinator = UncheckedCoordinator::start(&cluster).await;
    let mut assert_holders_refuse = async |token: &str, expected_reason: &str| {
        let proof = AccessCredential::from_token(token).unwrap().create_proof(coordinator.peer_id);
        for slot_index in 0..14 {
            let claim = || AuthorityClaim::Proof(Box::new(proof.clone()));
            let result = coordinator.store_key(slot_index, claim, ("8812/b", true)).await;
            assert!(result.unwrap_err().contains(expected_reason));
        }
    };
    wait_for_write_status(&cluster, &expired_token, Some(401)).await;
    assert_holders_refuse(&expired_token, "has expired").await;

    create_secret(&cluster, "suspend 8812 --cluster cluster").await;
    // Another change of the policy keeps the suspension.
    create_secret(&cluster, "network rate 10MB/day --cluster cluster").await;
    assert_eq!(create_secret(&cluster, "suspend --cluster cluster").await, "8812");
    for index in 0..14 {
        let station = connect_station(&cluster, index, &token);
        wait_until("the peer itself knows the suspension", async || {
            let error = station.put("8812/a", "value").await.err().map(|error| error.to_string());
            ensure!(error.is_some_and(|text| text.starts_with("write refused: the network's")));
            Ok(())
        })
        .await;
    }
    assert_holders_refuse(&token, "has suspended station \"8812\"").await;

    cluster.run_dorado("resume 9 --cluster cluster").await.assert_exit(1, "is not suspended");
    create_secret(&cluster, "resume 8812 --cluster cluster").await;
    wait_for_write_status(&cluster, &token, None).await;
}

#[tokio::test]
async fn import_that_the_rate_stops_counts_each_stored_row() {
    let cluster = Cluster::start(14, "").await;
    create_secret(&cluster, "credential --station 8812 --rate 30KB/day --output token").await;
    let format_row = |index: i64| {
        format!("{},1\n", dorado_client::Timestamp::from_second(1_600_000_000 + index).unwrap())
    };
    let rows = String::from_iter((0..1500).map(format_row));
    fs::write(cluster.get_path("a.csv"), format!("time,t\n{rows}")).unwrap();
    let flags = format!("--api {} --token-file token", cluster.get_api_address(0));
    let arguments = format!("import a.csv --station 8812 --timeout-ms 60000 {flags}");
    let output = cluster.run_dorado(&arguments).await.assert_exit(1, "rate_limited");
    let counts: serde_json::Value = serde_json::from_str(&output).unwrap();
    let records = scan_completely(&cluster.create_client(0), &Default::default()).await;
    assert!(!records.is_empty());
    assert_eq!(counts["written_count"], records.len());
}

#[tokio::test]
async fn suspension_beyond_the_size_of_a_policy_blocks_no_later_change() {
    let cluster = Cluster::start(14, "").await;
    let format_station = |index: usize| format!("{index:0>900}");
    for index in 0..54 {
        cluster.run_dorado(&format!("suspend {}", format_station(index))).await.assert_success();
    }
    for index in 54..57 {
        let output = cluster.run_dorado(&format!("suspend {}", format_station(index))).await;
        output.assert_exit(1, "the limit is 49000");
    }
    cluster.run_dorado(&format!("resume {}", format_station(0))).await.assert_success();
}

#[tokio::test]
async fn refused_write_returns_its_bytes_to_the_account() {
    let cluster = Cluster::start(14, "").await;
    let token = create_secret(&cluster, "credential --station 8812 --rate 1MB/day").await;
    let value = generate_value(0, 600_000);
    let write = BatchWrite { key: "8812/a".into(), value: Some(value.clone()) };
    let condition = BatchCondition::Precondition(Precondition::IsPresent);
    let refused = ConditionalWrite { write, condition };
    let mut results =
        connect_station(&cluster, 0, &token).write_conditional_batch(&[&refused]).await.unwrap();
    assert_eq!(results.remove(0).unwrap_err().code, "precondition_failed");

    let other_peer = connect_station(&cluster, 1, &token);
    wait_until("another peer has the bytes", async || {
        other_peer.put("8812/a", value.clone()).await
    })
    .await;
    let result = connect_station(&cluster, 0, &token).put("8812/b", value).await;
    assert_refused(result, 429, "may write 1000000 bytes");
}

#[tokio::test]
async fn put_that_races_with_a_refused_write_does_not_cancel_its_refund() {
    let cluster = Cluster::start(14, "").await;
    let value = generate_value(0, 600_000);
    for station in 0..30 {
        let arguments = format!("credential --station {station} --rate 1MB/day");
        let (token, key) = (create_secret(&cluster, &arguments).await, format!("{station}/a"));
        let write = BatchWrite { key: format!("{station}/b"), value: Some(value.clone()) };
        let condition = BatchCondition::Precondition(Precondition::IsPresent);
        let refused = [&ConditionalWrite { write, condition }];
        let [first_peer, second_peer] =
            [0, 1].map(|index| connect_station(&cluster, index, &token));
        let put_value = async || second_peer.put(&key, value.clone()).await;
        let put_with_delay = async {
            tokio::time::sleep(Duration::from_millis(station)).await;
            wait_until("the second peer has the bytes", put_value).await
        };
        let (results, _) =
            tokio::join!(first_peer.write_conditional_batch(&refused), put_with_delay);
        assert!(results.unwrap()[0].is_err());
    }
}
