//! What an operator sees: initialization, status, metrics, and too few peers.

use std::time::Duration;

use dorado_client::{BatchWrite, ScanParameters};
use dorado_net::RootKey;

use crate::{
    cluster::{Cluster, wait_until},
    raw_http::send_request,
};

#[tokio::test]
async fn recovery_routes_refuse_invalid_parameters_and_intact_data() {
    let cluster = Cluster::start().await;
    let client = cluster.get_client(0);
    client.put("a b", "value").await.unwrap();
    for (target, status, code, message_part) in [
        ("loss-declaration?key=a", 409, "rejected", "is not lost"),
        ("loss-declaration", 400, "invalid_key", "key"),
        (
            "loss-declaration?key=a&minimum_generation=4294967296",
            400,
            "invalid_parameter",
            "4294967295",
        ),
        ("clear?key=a+b", 409, "rejected", "is readable"),
        ("clear?key=a", 409, "rejected", "is absent"),
        ("clear", 400, "invalid_key", "key"),
    ] {
        let response = send_request(&client, &format!("POST /v1/admin/{target}"), "").await;
        response.assert_error(status, code, message_part);
    }
    assert_eq!(client.get("a b").await.unwrap().unwrap().value, "value");
}

#[tokio::test]
async fn uninitialized_network_refuses_requests() {
    let cluster = Cluster::start_uninitialized(2).await;
    let client = cluster.get_client(0);
    assert!(!client.get_status().await.unwrap().ready);
    for route in [
        "PUT /v1/kv/k",
        "GET /v1/kv/k",
        "DELETE /v1/kv/k",
        "GET /v1/locate/k",
        "POST /v1/admin/first-descriptor",
    ] {
        let response = send_request(&client, &format!("{route}?timeout_ms=500"), "").await;
        response.assert_error(503, "not_initialized", "knows 2 peers");
    }
    let lines = send_request(&client, "GET /v1/scan?timeout_ms=500", "").await.parse_json_lines();
    assert_eq!(lines[0]["complete"], false);
}

#[tokio::test]
async fn network_is_initialized_once_and_only_by_its_root_key() {
    let cluster = Cluster::start_uninitialized(14).await;
    let client = cluster.get_client(0);
    let descriptor = client.propose_first_descriptor().await.unwrap();
    let foreign_signature = RootKey::generate().sign_message(&descriptor);
    let result = client.install_signed_descriptor(&descriptor, &foreign_signature).await;
    assert_eq!(result.unwrap_err().get_status(), Some(409));
    assert!(!client.get_status().await.unwrap().ready);

    let signature = cluster.root_key.sign_message(&descriptor);
    for _ in 0..2 {
        client.install_signed_descriptor(&descriptor, &signature).await.unwrap();
    }
    client.put("k", "value").await.unwrap();
    let response = send_request(&client, "POST /v1/admin/first-descriptor", "").await;
    response.assert_error(409, "rejected", "initialized");
}

#[tokio::test]
async fn status_and_metrics_count_requests() {
    let cluster = Cluster::start().await;
    let client = cluster.get_client(3);
    client.put("k", vec![0; 1000]).await.unwrap();
    client.get("absent").await.unwrap();
    client.scan(&ScanParameters::default()).await.unwrap().finish().await.unwrap();
    wait_until("the peer has stored its fragment", async || {
        let status = client.get_status().await.unwrap();
        (status.fragments_written, status.stored_bytes) == (1, 100)
    })
    .await;

    let status = send_request(&client, "GET /v1/status", "").await.parse_json();
    assert_eq!(status["peer_id"], cluster.peers[3].contact.id.to_string());
    assert!(status["ready"] == true && status["position"].is_string(), "{status}");
    assert_eq!(status["range_count"], 1);
    assert_eq!(status["rebalance_sent_bytes"], 0);
    assert!(status["degraded_range_count"].is_u64() && status["repair_sent_bytes"].is_u64());
    assert!(status["foreground_sent_bytes"].as_u64() >= Some(1300), "{status}");
    assert!(status["request_sent_bytes"]["StoreFragments"].as_u64() >= Some(1300), "{status}");
    assert!(status["peer_sent_bytes"].as_u64() > status["foreground_sent_bytes"].as_u64());

    let metrics = client.get_metrics().await.unwrap();
    for expected in [
        "dorado_ready 1",
        "dorado_stored_bytes 100",
        "dorado_fragments_written_total 1",
        r#"dorado_http_requests_total{operation="put",status="200"} 1"#,
        r#"dorado_http_requests_total{operation="get",status="404"} 1"#,
        r#"dorado_http_request_duration_seconds_count{operation="scan"} 1"#,
    ] {
        assert!(metrics.lines().any(|line| line == expected), "{expected} is not in:\n{metrics}");
    }
}

#[tokio::test]
async fn overview_has_the_loads_of_only_the_probed_peers() {
    let cluster = Cluster::start_uninitialized(3).await;
    let client = cluster.get_client(0);
    let ids: Vec<_> = cluster.peers.iter().map(|peer| peer.contact.id.to_string()).collect();
    wait_until("the probed peer answers", async || {
        let response =
            send_request(&client, &format!("GET /v1/overview?probe={}", ids[1]), "").await;
        let peers = response.parse_json()["peers"].as_array().unwrap().clone();
        let has_load = |id: &String| {
            peers.iter().any(|peer| peer["peer_id"] == *id && peer["load_bytes"].is_u64())
        };
        assert!(has_load(&ids[0]) && !has_load(&ids[2]));
        has_load(&ids[1])
    })
    .await;
    for probe in ["xyz".to_owned(), ["1"; 33].join(",")] {
        let response = send_request(&client, &format!("GET /v1/overview?probe={probe}"), "").await;
        response.assert_error(400, "invalid_parameter", "up to 32");
    }
}

#[tokio::test]
async fn too_few_peers_is_unavailable_and_never_absent() {
    let mut cluster = Cluster::start().await;
    cluster.get_client(0).put("k", "value").await.unwrap();
    cluster.peers.truncate(5);
    let client = cluster.get_client(0).with_timeout(Duration::from_millis(500));
    wait_until("the other peers have stopped", async || client.get("k").await.is_err()).await;

    for route in ["PUT /v1/kv/k", "DELETE /v1/kv/k", "GET /v1/kv/k", "GET /v1/kv/absent"] {
        let response = send_request(&client, &format!("{route}?timeout_ms=500"), "").await;
        response.assert_error(503, "unavailable", "");
    }
    let results = client.write_batch(&[BatchWrite { key: "k".into(), value: None }]).await.unwrap();
    assert_eq!(results[0].as_ref().unwrap_err().code, "unavailable");

    let scan = client.scan(&ScanParameters::from_prefix("k")).await.unwrap();
    let summary = scan.finish().await.unwrap();
    assert_eq!((summary.complete, summary.count), (false, 0));
    let [missing] = &summary.missing[..] else { panic!("expected one interval: {summary:?}") };
    assert_eq!((missing.start.as_str(), missing.end.as_deref()), ("k", Some("l")));
    assert!(!missing.reason.is_empty());
}

#[tokio::test]
async fn leaving_peer_does_not_stop_while_it_holds_a_slot() {
    let cluster = Cluster::start().await;
    let client = cluster.get_client(0);
    wait_until("the peer holds a slot", async || {
        client.get_status().await.unwrap().range_count == 1
    })
    .await;
    let status = send_request(&client, "PUT /v1/admin/leave", "").await.parse_json();
    assert_eq!(status["leaving"], true);
    let response = send_request(&client, "POST /v1/admin/leave/finish", "").await;
    response.assert_error(409, "rejected", "leaving is true, and region_count is 1");
    let status = send_request(&client, "DELETE /v1/admin/leave", "").await.parse_json();
    assert!(status["leaving"] == false && status["region_count"] == 1, "{status}");
}

#[tokio::test]
async fn server_stops_after_it_has_confirmed_a_finished_leave() {
    let cluster = Cluster::start_uninitialized(1).await;
    let client = cluster.get_client(0);
    assert_eq!(client.finish_leave().await.unwrap_err().get_status(), Some(409));
    assert!(client.start_leave().await.unwrap().leaving);
    assert!(client.get_metrics().await.unwrap().contains("\ndorado_leaving 1\n"));
    assert_eq!(client.finish_leave().await.unwrap().region_count, 0);
    wait_until("the server has closed its listener", async || {
        tokio::net::TcpStream::connect(client.get_address()).await.is_err()
    })
    .await;
}
