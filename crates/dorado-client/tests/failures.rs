//! How the client reports failures, against scripted servers.
#![cfg(test)]

use std::time::Duration;

use dorado_client::{
    Client, ClientError, ScanParameters, ScanSummary,
    codec::{RecordView, StreamFormat},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
};

async fn bind_listener() -> (TcpListener, Client) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(listener.local_addr().unwrap(), "token");
    (listener, client)
}

async fn read_request_head(stream: &mut TcpStream) -> String {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(stream.read_u8().await.unwrap().into());
    }
    head
}

fn format_response(status: u16, body: impl AsRef<[u8]>) -> Vec<u8> {
    let head = format!("HTTP/1.1 {status} \r\ncontent-length: {}\r\n\r\n", body.as_ref().len());
    [head.as_bytes(), body.as_ref()].concat()
}

/// Returns a client of a server that accepts one connection, sends one of `responses` for each
/// request without a body, and then closes.
async fn start_server(responses: Vec<Vec<u8>>) -> Client {
    let (listener, client) = bind_listener().await;
    tokio::spawn(async move {
        let mut stream = listener.accept().await.unwrap().0;
        drop(listener);
        for response in responses {
            read_request_head(&mut stream).await;
            stream.write_all(&response).await.unwrap();
        }
    });
    client
}

fn encode_scan(record_count: usize, summary_count: Option<u64>) -> Vec<u8> {
    let mut body = Vec::new();
    for _ in 0..record_count {
        let record = RecordView { key: "k", version: "01", size: 1, value: Some(b"v") };
        StreamFormat::Frames.append_record(&mut body, record);
    }
    if let Some(count) = summary_count {
        let summary = ScanSummary { complete: true, count, ..ScanSummary::default() };
        StreamFormat::Frames.append_summary(&mut body, &summary);
    }
    body
}

fn assert_unknown_outcome(error: ClientError, expected_cause: &str) {
    assert!(matches!(error, ClientError::UnknownOutcome { .. }), "{error:?}");
    assert!(error.may_take_effect());
    assert!(error.to_string().contains(expected_cause), "{error}");
}

#[tokio::test]
async fn refused_connection_has_no_effect() {
    // A bound socket that does not listen keeps its port from any other process.
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let error = Client::new(socket.local_addr().unwrap(), "token").put("k", "v").await.unwrap_err();
    assert!(matches!(error, ClientError::NotConnected { .. }), "{error:?}");
    assert!(!error.may_take_effect());
}

#[tokio::test]
async fn token_with_a_newline_is_never_sent() {
    let (listener, _) = bind_listener().await;
    let client = Client::new(listener.local_addr().unwrap(), "token\r\nother: header");
    assert!(matches!(client.delete("k").await, Err(ClientError::InvalidRequest(_))));
}

#[tokio::test]
async fn connection_closed_after_the_request_is_an_unknown_outcome() {
    let client = start_server(vec![Vec::new()]).await;
    assert_unknown_outcome(client.delete("k").await.unwrap_err(), "closed");
}

#[tokio::test]
async fn truncated_value_is_an_error() {
    let response = b"HTTP/1.1 200 OK\r\ndorado-version: 01\r\ncontent-length: 9\r\n\r\nabc";
    let client = start_server(vec![response.into()]).await;
    assert_unknown_outcome(client.get("k").await.unwrap_err(), "no complete response");
}

#[tokio::test]
async fn only_key_not_found_means_an_absent_key() {
    let format_error = |status, code| {
        format_response(status, format!(r#"{{"error": {{"code": "{code}", "message": "m"}}}}"#))
    };
    let client = start_server(vec![format_error(404, "key_not_found")]).await;
    assert_eq!(client.get("k").await, Ok(None));
    for (response, status, may_take_effect) in [
        (format_error(404, "unknown_route"), 404, false),
        (format_response(404, "<html>"), 404, false),
        (format_error(503, "unavailable"), 503, true),
    ] {
        let error = start_server(vec![response]).await.get("k").await.unwrap_err();
        assert_eq!((error.get_status(), error.may_take_effect()), (Some(status), may_take_effect));
    }
}

#[tokio::test]
async fn scan_requires_a_matching_summary_at_its_end() {
    for (body, expected_cause) in [
        (encode_scan(2, None), "after 2 records without a summary"),
        (encode_scan(2, Some(3)), "counts 3 records, received 2"),
        ([encode_scan(2, Some(2)), encode_scan(1, None)].concat(), "continues after its summary"),
    ] {
        let client = start_server(vec![format_response(200, body)]).await;
        let scan = client.scan(&ScanParameters::default()).await.unwrap();
        assert_unknown_outcome(scan.finish().await.unwrap_err(), expected_cause);
    }
}

#[tokio::test]
async fn consecutive_scans_share_one_connection() {
    let client = start_server(vec![format_response(200, encode_scan(2, Some(2))); 3]).await;
    for _ in 0..3 {
        let scan = client.scan(&ScanParameters::default()).await.unwrap();
        assert_eq!(scan.collect_records().await.unwrap().0.len(), 2);
    }
}

#[tokio::test]
async fn paused_peer_ends_the_request() {
    // The kernel completes connections to a listener that never accepts, as for a paused process.
    let (_listener, client) = bind_listener().await;
    let error = client.with_timeout(Duration::from_millis(10)).delete("k").await.unwrap_err();
    assert_unknown_outcome(error, "no answer to a status request");
}

#[tokio::test]
async fn slow_request_outlasts_its_timeout_while_the_peer_answers_probes() {
    let (listener, client) = bind_listener().await;
    let server = tokio::spawn(async move {
        let mut request_stream = listener.accept().await.unwrap().0;
        assert!(read_request_head(&mut request_stream).await.starts_with("DELETE /v1/kv/k?"));
        let mut probe_stream = listener.accept().await.unwrap().0;
        for _ in 0..3 {
            assert!(read_request_head(&mut probe_stream).await.starts_with("GET /v1/status"));
            probe_stream.write_all(&format_response(200, "{}")).await.unwrap();
        }
        let receipt = r#"{"version": "01", "durable_fragments": 12}"#;
        request_stream.write_all(&format_response(200, receipt)).await.unwrap();
        (listener, probe_stream)
    });
    let receipt = client.with_timeout(Duration::from_millis(100)).delete("k").await.unwrap();
    assert_eq!(receipt.version, "01");
    server.await.unwrap();
}

/// Answers each request with the next of `responses`, and returns the requests' bodies.
async fn record_bodies(listener: TcpListener, responses: Vec<Vec<u8>>) -> Vec<String> {
    let (mut stream, mut bodies) = (listener.accept().await.unwrap().0, Vec::new());
    for response in responses {
        let head = read_request_head(&mut stream).await;
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        let mut body = vec![0; length.unwrap().parse().unwrap()];
        stream.read_exact(&mut body).await.unwrap();
        bodies.push(String::from_utf8_lossy(&body).into_owned());
        stream.write_all(&response).await.unwrap();
    }
    bodies
}

const BACKLOGGED_FIELD: &str = r#""error": {"code": "backlogged", "message": "m"}"#;
const RECEIPT_FIELDS: &str = r#""version": "01", "durable_fragments": 14"#;

#[tokio::test]
async fn backlogged_put_is_sent_again() {
    let (listener, client) = bind_listener().await;
    let responses = [(503, BACKLOGGED_FIELD), (200, RECEIPT_FIELDS)]
        .map(|(status, fields)| format_response(status, format!("{{{fields}}}")));
    let (bodies, receipt) =
        tokio::join!(record_bodies(listener, responses.into()), client.put("k", "value"));
    assert_eq!((bodies, receipt.unwrap().version), (vec!["value".into(); 2], "01".into()));
}

#[tokio::test]
async fn batch_repeats_only_backlogged_writes_and_keeps_its_results_after_a_failure() {
    let (listener, client) = bind_listener().await;
    let format_results = |results: &[&str]| {
        let results =
            Vec::from_iter(results.iter().map(|fields| format!(r#"{{"key": "k", {fields}}}"#)));
        format_response(200, format!(r#"{{"results": [{}]}}"#, results.join(",")))
    };
    let responses = vec![
        format_results(&[BACKLOGGED_FIELD, RECEIPT_FIELDS, BACKLOGGED_FIELD]),
        format_response(503, r#"{"error": {"code": "overloaded", "message": "m"}}"#),
        format_results(&[BACKLOGGED_FIELD, RECEIPT_FIELDS]),
        Vec::new(),
    ];
    let values = ["first", "second", "third"];
    let writes = values
        .map(|value| dorado_client::BatchWrite { key: "k".into(), value: Some(value.into()) });
    let (bodies, results) =
        tokio::join!(record_bodies(listener, responses), client.write_batch(&writes));
    let sent = Vec::from_iter(bodies.iter().map(|body| values.map(|value| body.contains(value))));
    assert_eq!(sent, [[true; 3], [true, false, true], [true, false, true], [true, false, false]]);
    let codes = results.unwrap().into_iter().map(|result| result.err().map(|error| error.code));
    assert_eq!(Vec::from_iter(codes), [Some("unavailable".into()), None, None]);
}
