//! Requests that are refused before they reach the network, so one peer suffices.

use std::{io::ErrorKind, time::Duration};

use dorado_client::Client;
use dorado_core::MAX_VALUE_BYTES;
use tokio::net::TcpListener;

use crate::{
    cluster::{API_TOKEN, Cluster},
    raw_http::{Connection, send_request},
};

#[tokio::test]
async fn every_route_requires_the_token() {
    let cluster = Cluster::start_uninitialized(1).await;
    let mut connection = Connection::open(&cluster.get_client(0)).await;
    let request_lines = [
        "PUT /v1/kv/k",
        "GET /v1/kv/k",
        "DELETE /v1/kv/k",
        "GET /v1/scan",
        "GET /v1/locate/k",
        "GET /v1/status",
        "GET /metrics",
        "POST /v1/batch",
        "POST /v1/admin/first-descriptor",
        "POST /v1/admin/descriptor",
        "POST /v1/status",
        "GET /unknown",
    ];
    let headers = [
        ("Accept: */*".to_owned(), "no `Authorization"),
        (format!("Authorization: Basic {API_TOKEN}"), "no `Authorization"),
        ("Authorization: Bearer ".to_owned(), "no `Authorization"),
        (format!("Authorization: Bearer {API_TOKEN}x"), "not the API token"),
        (format!("Authorization: Bearer {}", &API_TOKEN[..4]), "not the API token"),
    ];
    for request_line in request_lines {
        for (header, message_part) in &headers {
            connection.send_bytes(format!("{request_line} HTTP/1.1\r\n{header}\r\n\r\n")).await;
            let response = connection.read_response().await;
            response.assert_error(401, "unauthorized", message_part);
            assert_eq!(response.headers["www-authenticate"], "Bearer");
        }
    }
}

#[tokio::test]
async fn server_refuses_an_empty_token() {
    let cluster = Cluster::start_uninitialized(1).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let result = dorado_http::serve_api(
        listener,
        cluster.peers[0].node.clone(),
        "".into(),
        Default::default(),
        Default::default(),
    )
    .await;
    assert_eq!(result.unwrap_err().kind(), ErrorKind::InvalidInput);
}

#[tokio::test]
async fn unknown_route_and_wrong_method_have_json_errors() {
    let cluster = Cluster::start_uninitialized(1).await;
    let client = cluster.get_client(0);
    let response = send_request(&client, "GET /v2/kv/k?a=b", "").await;
    response.assert_error(404, "unknown_route", "/v2/kv/k");
    let response = send_request(&client, "POST /v1/kv/k", "value").await;
    response.assert_error(405, "method_not_allowed", "POST");
    assert_eq!(response.headers["allow"], "GET,HEAD,PUT,DELETE");
}

#[tokio::test]
async fn invalid_keys_name_the_cause() {
    let cluster = Cluster::start_uninitialized(1).await;
    for route in ["PUT /v1/kv", "GET /v1/kv", "DELETE /v1/kv", "GET /v1/locate"] {
        for (key, message_part) in [
            ("", "key is empty"),
            (&"k".repeat(1025), "1025 bytes"),
            (&"%C3%A9".repeat(513), "1026 bytes"),
            ("%FF", "not valid UTF-8"),
            ("100%", "percent-encoding at byte 3"),
            ("%4", "percent-encoding at byte 0"),
            ("a%zz", "percent-encoding at byte 1"),
        ] {
            let response =
                send_request(&cluster.get_client(0), &format!("{route}/{key}"), "").await;
            response.assert_error(400, "invalid_key", message_part);
        }
    }
}

#[tokio::test]
async fn invalid_parameters_are_named() {
    let cluster = Cluster::start_uninitialized(1).await;
    for (target, message_part) in [
        ("/v1/scan?begin=a", "`begin` is unknown, expected one of: start, end,"),
        ("/v1/scan?start=a&start=b", "`start` is given more than once"),
        ("/v1/scan?start=%", "`start` has invalid percent-encoding"),
        ("/v1/scan?end=%FF", "`end` is not valid UTF-8"),
        ("/v1/scan?limit=0", "`limit` is \"0\""),
        ("/v1/scan?limit=-1", "`limit` is \"-1\""),
        ("/v1/scan?limit=18446744073709551616", "`limit` is"),
        ("/v1/scan?reverse", "`reverse` has no `=`"),
        ("/v1/scan?keys_only=maybe", "`keys_only` is \"maybe\""),
        ("/v1/kv/k?limit=1", "`limit` is unknown"),
        ("/v1/kv/k?timeout_ms=0", "from 1 to 3600000"),
        ("/v1/kv/k?timeout_ms=3600001", "from 1 to 3600000"),
        ("/v1/status?timeout_ms=4s", "`timeout_ms` is \"4s\""),
    ] {
        let response = send_request(&cluster.get_client(0), &format!("GET {target}"), "").await;
        response.assert_error(400, "invalid_parameter", message_part);
    }
}

#[tokio::test]
async fn declared_oversize_value_is_refused_before_its_body() {
    let cluster = Cluster::start_uninitialized(1).await;
    for extra_header in ["Accept: */*", "Expect: 100-continue"] {
        let mut connection = Connection::open(&cluster.get_client(0)).await;
        connection.send_head("PUT /v1/kv/k", &["Content-Length: 16777217", extra_header]).await;
        let response = connection.read_response().await;
        response.assert_error(413, "value_too_large", "16777217 bytes, the limit is 16777216");
    }
}

#[tokio::test]
async fn client_that_sends_its_whole_body_first_receives_the_error() {
    let cluster = Cluster::start_uninitialized(1).await;
    let client = cluster.get_client(0);
    let value = vec![0; 3 * MAX_VALUE_BYTES];
    send_request(&client, "PUT /v1/kv/k", &value).await.assert_error(413, "value_too_large", "");
    send_request(&client, "PUT /v1/kv/%", &value).await.assert_error(400, "invalid_key", "");
    assert_eq!(client.put("k", value.clone()).await.unwrap_err().get_status(), Some(413));
    let unauthorized_client = Client::new(client.get_address(), "other-token");
    assert_eq!(unauthorized_client.put("k", value).await.unwrap_err().get_status(), Some(401));
}

#[tokio::test]
async fn client_that_pauses_within_a_refused_body_receives_the_error() {
    let cluster = Cluster::start_uninitialized(1).await;
    let mut connection = Connection::open(&cluster.get_client(0)).await;
    connection.send_head("PUT /v1/kv/k", &["Content-Length: 16777217"]).await;
    // Two lost segments in a row delay a TCP sender for this long.
    tokio::time::sleep(Duration::from_secs(3)).await;
    connection.send_bytes(vec![0; MAX_VALUE_BYTES + 1]).await;
    connection.read_response().await.assert_error(413, "value_too_large", "16777217 bytes");
}

#[tokio::test]
async fn chunked_oversize_value_is_refused_before_its_end() {
    let cluster = Cluster::start_uninitialized(1).await;
    let mut connection = Connection::open(&cluster.get_client(0)).await;
    connection.send_head("PUT /v1/kv/k", &["Transfer-Encoding: chunked"]).await;
    for _ in 0..48 {
        connection.send_chunk(&vec![0; 1 << 20]).await;
    }
    connection.read_response().await.assert_error(413, "value_too_large", "16777216 bytes");
}

#[tokio::test]
async fn stalled_body_ends_after_the_timeout() {
    let cluster = Cluster::start_uninitialized(1).await;
    let mut connection = Connection::open(&cluster.get_client(0)).await;
    connection.send_head("PUT /v1/kv/k?timeout_ms=50", &["Content-Length: 10"]).await;
    connection.read_response().await.assert_error(408, "body_timeout", "timeout_ms=50");
}

#[tokio::test]
async fn malformed_admin_body_names_the_cause() {
    let cluster = Cluster::start_uninitialized(1).await;
    let client = cluster.get_client(0);
    for (body, message_part) in [
        (r#"{"descriptor": "YQ=="}"#, "missing field `signature`"),
        (r#"{"descriptor": "?", "signature": ""}"#, "not valid base64"),
    ] {
        let response = send_request(&client, "POST /v1/admin/descriptor", body).await;
        response.assert_error(400, "invalid_body", message_part);
    }
    let response = send_request(&client, "POST /v1/admin/descriptor", vec![b' '; 65537]).await;
    response.assert_error(413, "body_too_large", "65537 bytes");
}
