//! The bounds on the memory that requests hold, and the errors beyond them.

use dorado_client::{Client, MAX_BATCH_WRITE_COUNT};
use dorado_core::MAX_VALUE_BYTES;
use dorado_http::ServerLimits;
use dorado_net::Scope;
use futures::future::join_all;

use crate::{
    cluster::{Cluster, LONG_TIMEOUT, wait_until},
    raw_http::{Connection, send_request, send_request_with_headers},
};

/// Repeats a request without reading the responses, until one gets 503. Returns the connections.
async fn stall_until_refused(
    client: &Client,
    request_line: &str,
    max_count: usize,
) -> Vec<Connection> {
    let mut connections = Vec::new();
    while connections.len() < max_count {
        let mut connection = Connection::open(client).await;
        connection.send_head(request_line, &["Connection: close"]).await;
        match connection.read_status().await {
            503 => return connections,
            status => assert_eq!(status, 200),
        }
        connections.push(connection);
    }
    panic!("{max_count} stalled responses were admitted");
}

#[tokio::test]
async fn stalled_gets_count_until_their_connections_close() {
    const REQUEST_LINE: &str = "GET /v1/kv/large?timeout_ms=60000";
    let cluster = Cluster::start().await;
    let client = cluster.get_client(0);
    client.put("large", vec![1; MAX_VALUE_BYTES]).await.unwrap();
    let stalled = stall_until_refused(&client, REQUEST_LINE, 16).await;
    send_request(&client, REQUEST_LINE, "").await.assert_error(503, "overloaded", "bytes");

    // So many gets at a time list their entries first.
    client.put("small", "value").await.unwrap();
    for record in join_all((0..64).map(|_| client.get("small"))).await {
        assert_eq!(record.unwrap().unwrap().value, "value");
    }
    assert_eq!(send_request(&client, "GET /v1/ranges?timeout_ms=60000", "").await.status, 200);
    drop(stalled);
    wait_until("a large get is served", async || client.get("large").await.is_ok()).await;
}

#[tokio::test]
async fn stalled_scans_are_bounded_and_each_can_still_finish() {
    const REQUEST_LINE: &str = "GET /v1/scan?timeout_ms=60000";
    let cluster = Cluster::start().await;
    let client = cluster.get_client(0);
    for index in 0..20 {
        client.put(&format!("8812/{index}"), vec![0; 1 << 20]).await.unwrap();
    }
    let mut stalled = stall_until_refused(&client, REQUEST_LINE, 48).await;
    for request_line in [REQUEST_LINE, "GET /v1/stations"] {
        send_request(&client, request_line, "").await.assert_error(503, "overloaded", "bytes");
    }
    let response = String::from_utf8(stalled.pop().unwrap().wait_until_closed().await).unwrap();
    assert!(response.contains(r#""complete":true,"count":20"#));
}

#[tokio::test]
async fn scan_of_largest_values_does_not_block_itself() {
    let cluster = Cluster::start().await;
    for index in 0..6 {
        cluster.get_client(0).put(&format!("{index}"), vec![0; MAX_VALUE_BYTES]).await.unwrap();
    }
    let limits = ServerLimits { max_read_bytes: 64 << 20, ..Default::default() };
    let client = cluster.peers[0].serve_with_limits(limits).await;
    for is_reverse in [false, true] {
        let request_line = format!("GET /v1/scan?timeout_ms=60000&reverse={is_reverse}");
        let body = send_request(&client, &request_line, "").await.body;
        assert!(String::from_utf8(body).unwrap().contains(r#""complete":true,"count":6"#));
    }
}

#[tokio::test]
async fn batch_counts_for_its_writes_and_not_only_for_its_body() {
    let cluster = Cluster::start().await;
    let limits = ServerLimits { max_buffered_bytes: 4 << 20, ..Default::default() };
    let client = cluster.peers[0].serve_with_limits(limits).await;
    let format_line = |index| format!("{{\"key\":\"{index}\",\"value\":\"\"}}\n");
    let body: String = (0..MAX_BATCH_WRITE_COUNT).map(format_line).collect();
    let response = send_request(&client, "POST /v1/batch", body).await;
    response.assert_error(503, "overloaded", "nothing was written");
    assert_eq!(client.get("0").await.unwrap(), None);
}

#[tokio::test]
async fn error_does_not_repeat_a_long_part_of_the_request() {
    let cluster = Cluster::start_uninitialized(1).await;
    for (route, template) in [
        ("batch", r#"{"key":"a","size":"@"}"#),
        ("batch", r#"{"key":"a","delete":"@"}"#),
        ("batch", r#"{"@":1}"#),
        ("batch", r#"["a",null,"@"]"#),
        ("batch", r#" "@""#),
        ("bases", r#"{"keys":"@"}"#),
        ("admin/revocation", r#""@""#),
    ] {
        let body = template.replace('@', &"\x7f".repeat(60_000));
        let response =
            send_request(&cluster.get_client(0), &format!("POST /v1/{route}"), body).await;
        assert!(response.body.len() < 4096, "{template}: {} bytes", response.body.len());
        response.assert_error(400, "invalid_body", "expected");
    }
}

#[tokio::test]
async fn oversized_body_gets_its_error_if_the_client_does_not_wait_for_continue() {
    let cluster = Cluster::start_uninitialized(1).await;
    let (client, headers) = (cluster.get_client(0), ["Expect: 100-continue"]);
    let body = vec![0; 2 * MAX_VALUE_BYTES];
    let response = send_request_with_headers(&client, "PUT /v1/kv/key", &headers, body).await;
    response.assert_error(413, "value_too_large", "the limit is 16777216");
}

#[tokio::test]
async fn oversized_body_gets_its_error_if_its_upload_stalls() {
    /// Longer than a closing connection waits for input that it does not expect.
    const STALL_DURATION: std::time::Duration = std::time::Duration::from_secs(3);
    let cluster = Cluster::start_uninitialized(1).await;
    let mut connection = Connection::open(&cluster.get_client(0)).await;
    let length_header = format!("Content-Length: {}", 2 * MAX_VALUE_BYTES);
    connection.send_head("PUT /v1/kv/key", &["Expect: 100-continue", &length_header]).await;
    let half = vec![0; MAX_VALUE_BYTES];
    for _ in 0..2 {
        tokio::time::sleep(STALL_DURATION).await;
        connection.send_bytes(&half).await;
    }
    connection.read_response().await.assert_error(413, "value_too_large", "the limit is");
}

#[tokio::test]
async fn connection_does_not_buffer_long_headers() {
    let cluster = Cluster::start_uninitialized(1).await;
    let client = cluster.get_client(0);
    let bound = "%C3%A9".repeat(512);
    let longest_request = format!("GET /v1/scan?start={bound}&end={bound}&prefix={bound}");
    assert_eq!(send_request(&client, &longest_request, "").await.status, 200);
    let header = format!("Cookie: {}", "x".repeat(20_000));
    let response = send_request_with_headers(&client, "GET /v1/status", &[&header], "").await;
    assert_eq!(response.status, 431);
}

/// `max_read_bytes` has room for the page of one largest value, and not for two.
#[tokio::test]
async fn admitted_scan_ends_with_a_summary_while_another_reader_stalls() {
    let cluster = Cluster::start().await;
    for (key, length) in [("a", dorado_core::page::PAGE_BYTES), ("b", MAX_VALUE_BYTES)] {
        cluster.get_client(0).put(key, vec![0; length]).await.unwrap();
    }
    let limits = ServerLimits { max_read_bytes: 72 << 20, ..Default::default() };
    let client = cluster.peers[0].serve_with_limits(limits).await;
    let start_scan = async |query| {
        let mut connection = Connection::open(&client).await;
        connection.send_head(&format!("GET /v1/scan?{query}"), &["Connection: close"]).await;
        assert_eq!(connection.read_status().await, 200, "{query}");
        connection
    };
    let _stalled = start_scan("start=b&timeout_ms=60000").await;
    let response = start_scan("timeout_ms=10000").await.wait_until_closed().await;
    let response = String::from_utf8(response).unwrap();
    let start =
        response.find(r#""complete":"#).expect("an admitted scan is closed without a summary");
    let expected = r#""complete":false,"count":1,"missing":[{"start":"a\u0000","end":null"#;
    assert!(response[start..].starts_with(expected), "{}", &response[start..]);
}

#[tokio::test]
async fn stalled_bodies_of_a_reader_do_not_block_writes() {
    let cluster = Cluster::start().await;
    let limits = ServerLimits { max_buffered_bytes: 1000, ..Default::default() };
    let client = cluster.peers[0].serve_with_limits(limits).await;
    let token = cluster.root_key.issue_credential(Scope::Reader).to_token();
    let mut stalled = Connection::open(&client).await;
    let headers = ["Content-Length: 1000", "Expect: 100-continue"];
    stalled.send_head_with_token("POST /v1/bases?timeout_ms=3600000", &token, &headers).await;
    assert_eq!(stalled.read_response().await.status, 100);
    client.put("key", vec![0; 1000]).await.unwrap();
}

#[tokio::test]
async fn only_an_operator_uses_the_budget_of_surveys() {
    let cluster = Cluster::start().await;
    let limits = ServerLimits { max_read_bytes: 1000, ..Default::default() };
    let client = cluster.peers[0].serve_with_limits(limits).await;
    for (scope, expected_status) in
        [(Scope::Reader, 503), (Scope::Station("a".into()), 503), (Scope::Operator, 200)]
    {
        let token = cluster.root_key.issue_credential(scope).to_token();
        for route in ["ranges", "unavailable"] {
            let mut connection = Connection::open(&client).await;
            let request_line = format!("GET /v1/{route}?timeout_ms=60000");
            connection.send_head_with_token(&request_line, &token, &[]).await;
            assert_eq!(connection.read_status().await, expected_status, "{route}");
        }
    }
}

/// Makes each of `scopes` stall as many bodies as it can. Returns the client of another station.
async fn stall_bodies(scopes: &[Scope], route: &str) -> (Cluster, Client, Vec<Connection>) {
    let cluster = Cluster::start().await;
    let limits =
        ServerLimits { max_buffered_bytes: 1 << 20, max_read_bytes: 1 << 20, ..Default::default() };
    let address = cluster.peers[0].serve_with_limits(limits).await.get_address();
    let other = cluster.root_key.issue_credential(Scope::Station("b".into())).to_token();
    let client = Client::new(address, other).with_timeout(LONG_TIMEOUT);
    let (request_line, mut connections) =
        (format!("POST /v1/{route}?timeout_ms=3600000"), Vec::new());
    for scope in scopes {
        let token = cluster.root_key.issue_credential(scope.clone()).to_token();
        for _ in 0..16 {
            let mut connection = Connection::open(&client).await;
            let headers = ["Content-Length: 65536", "Expect: 100-continue"];
            connection.send_head_with_token(&request_line, &token, &headers).await;
            connection.read_status().await;
            connections.push(connection);
        }
    }
    (cluster, client, connections)
}

/// Checks that a station can write and read while each of `scopes` stalls as many bodies as it can.
async fn check_stalled_bodies(scopes: &[Scope], route: &str, value_bytes: usize) {
    let (_cluster, client, _connections) = stall_bodies(scopes, route).await;
    client.put("b/key", vec![1; value_bytes]).await.unwrap();
    assert_eq!(client.get("b/key").await.unwrap().unwrap().value, vec![1; value_bytes]);
}

#[tokio::test]
async fn stalled_bodies_of_one_credential_leave_room_for_others() {
    check_stalled_bodies(&[Scope::Station("a".into())], "batch", 5).await;
    check_stalled_bodies(&[Scope::Reader], "bases", 5).await;
}

#[tokio::test]
async fn stalled_bodies_of_two_stations_leave_room_for_others() {
    check_stalled_bodies(&["a", "c"].map(|station| Scope::Station(station.into())), "batch", 5)
        .await;
}

#[tokio::test]
async fn stalled_bodies_of_many_stations_leave_room_for_others() {
    let scopes = Vec::from_iter((0..20).map(|index| Scope::Station(index.to_string())));
    check_stalled_bodies(&scopes, "batch", 5).await;
}

#[tokio::test]
async fn stalled_bodies_of_two_stations_leave_room_for_a_large_write() {
    let scopes = ["a", "c"].map(|station| Scope::Station(station.into()));
    let (cluster, client, _connections) = stall_bodies(&scopes, "batch").await;
    let is_written = async || client.put("b/key", vec![1; 300_000]).await.is_ok();
    wait_until("the write displaces the stalled bodies", is_written).await;
    let entry = cluster.get_client(0).get("b/key").await.unwrap().unwrap();
    assert_eq!(entry.value, vec![1; 300_000]);
}

/// A known issue: each scan holds 49 MB and counts for 20 MB, and reads have a budget of 48 MB.
#[tokio::test]
#[should_panic(expected = "2 stalled responses were admitted")]
async fn only_one_scan_of_the_largest_value_fits_in_the_lowest_memory_limit() {
    let cluster = Cluster::start().await;
    cluster.get_client(0).put("large", vec![1; MAX_VALUE_BYTES]).await.unwrap();
    let limits = ServerLimits::for_memory_limit(128_000_000);
    let client = cluster.peers[0].serve_with_limits(limits).await;
    stall_until_refused(&client, "GET /v1/scan?timeout_ms=60000", 2).await;
}
