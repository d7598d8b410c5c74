//! The bounds on connections and on buffered bodies.

use std::time::Duration;

use dorado_http::ServerLimits;

use crate::{
    cluster::{Cluster, wait_until},
    raw_http::{Connection, send_request},
};

#[tokio::test]
async fn idle_connections_and_unfinished_headers_time_out() {
    let cluster = Cluster::start_uninitialized(1).await;
    let limits = ServerLimits { idle_timeout: Duration::from_secs(1), ..Default::default() };
    let client = cluster.peers[0].serve_with_limits(limits).await;
    let mut connections = Vec::new();
    for text in ["", "GET /v1/status HTTP/1.1\r\nHost:", "GET /metrics HTTP/1.1\r\n\r\n"] {
        let mut connection = Connection::open(&client).await;
        connection.send_bytes(text).await;
        connections.push(connection);
    }
    assert_eq!(connections[2].read_response().await.status, 401);

    // A request whose headers have arrived is not idle.
    let mut active = Connection::open(&client).await;
    active.send_head("PUT /v1/kv/key?timeout_ms=2000", &["Content-Length: 1"]).await;
    active.read_response().await.assert_error(408, "body_timeout", "timeout_ms=2000");
    for connection in connections {
        connection.wait_until_closed().await;
    }
}

#[tokio::test]
async fn connection_beyond_the_limit_is_refused_until_another_closes() {
    let cluster = Cluster::start_uninitialized(1).await;
    let limits = ServerLimits { max_connection_count: 2, ..Default::default() };
    let client = cluster.peers[0].serve_with_limits(limits).await;
    let (mut first, second) = (Connection::open(&client).await, Connection::open(&client).await);
    let response = send_request(&client, "GET /v1/status", "").await;
    response.assert_error(503, "overloaded", "limit of 2 connections");
    for path in ["/health", dorado_http::DASHBOARD_PATH] {
        let mut anonymous = Connection::open(&client).await;
        anonymous.send_bytes(format!("GET {path} HTTP/1.1\r\n\r\n")).await;
        anonymous.read_response().await.assert_error(503, "overloaded", "connections");
    }
    first.send_head("GET /v1/status", &[]).await;
    assert_eq!(first.read_response().await.status, 200);

    drop(second);
    wait_until("a connection is served", async || client.get_status().await.is_ok()).await;
}

#[tokio::test]
async fn connections_count_toward_the_memory_limit() {
    let cluster = Cluster::start_uninitialized(1).await;
    let limits = ServerLimits::for_memory_limit(1_000_000);
    let client = cluster.peers[0].serve_with_limits(limits).await;
    let mut connections = Vec::new();
    for _ in 0..16 {
        connections.push(Connection::open(&client).await);
    }
    let response = send_request(&client, "GET /v1/status", "").await;
    response.assert_error(503, "overloaded", "limit of 16 connections");
}

#[tokio::test]
async fn body_beyond_the_buffer_limit_is_refused_until_another_ends() {
    let cluster = Cluster::start().await;
    let limits = ServerLimits { max_buffered_bytes: 1000, ..Default::default() };
    let client = cluster.peers[0].serve_with_limits(limits).await;
    let mut pending = Connection::open(&client).await;
    let headers = ["Content-Length: 600", "Expect: 100-continue"];
    pending.send_head("PUT /v1/kv/first?timeout_ms=60000", &headers).await;
    assert_eq!(pending.read_response().await.status, 100);

    let response = send_request(&client, "PUT /v1/kv/second", [0; 401]).await;
    response.assert_error(503, "overloaded", "limit of 1000 bytes");
    let mut chunked = Connection::open(&client).await;
    chunked.send_head("PUT /v1/kv/second", &["Transfer-Encoding: chunked"]).await;
    chunked.send_chunk(&[0; 300]).await;
    chunked.send_chunk(&[0; 101]).await;
    chunked.read_response().await.assert_error(503, "overloaded", "limit of 1000 bytes");
    assert_eq!(client.get("second").await.unwrap(), None);
    client.put("second", vec![0; 400]).await.unwrap();

    pending.send_bytes([0; 600]).await;
    assert_eq!(pending.read_response().await.status, 200);
    client.put("second", vec![0; 1000]).await.unwrap();
}

#[tokio::test]
async fn scan_reader_that_stops_is_disconnected_and_a_slow_one_is_not() {
    const WRITE_TIMEOUT: Duration = Duration::from_secs(3);
    const STEP_COUNT: u32 = 12;
    let has_summary = |bytes: &[u8]| str::from_utf8(bytes).unwrap().contains(r#""complete":true"#);
    let cluster = Cluster::start().await;
    // The scan exceeds the socket buffers, so the server's writes block.
    for index in 0..20 {
        cluster.get_client(0).put(&format!("{index}"), vec![0; 1 << 20]).await.unwrap();
    }
    let limits = ServerLimits {
        write_timeout: WRITE_TIMEOUT,
        max_connection_count: 1,
        ..Default::default()
    };
    let client = cluster.peers[0].serve_with_limits(limits).await;
    let start_scan = async |client| {
        let mut connection = Connection::open(client).await;
        connection.send_head("GET /v1/scan?timeout_ms=60000", &["Connection: close"]).await;
        connection
    };

    let stopped = start_scan(&client).await;
    assert_eq!(client.get_status().await.unwrap_err().get_status(), Some(503));
    wait_until("the only connection is closed", async || client.get_status().await.is_ok()).await;
    assert!(!has_summary(&stopped.wait_until_closed().await));

    // In one timeout, this reader frees less than a third of a default send buffer.
    let client = cluster.peers[0].serve_with_limits(limits).await;
    let mut slow = start_scan(&client).await;
    for _ in 0..STEP_COUNT {
        slow.read_bytes(192 << 10, &mut Vec::new()).await;
        tokio::time::sleep(WRITE_TIMEOUT * 2 / STEP_COUNT).await;
    }
    assert!(has_summary(&slow.wait_until_closed().await));
}
