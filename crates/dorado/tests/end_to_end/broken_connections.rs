//! Exit codes when the connection to the peer breaks, against a mock of its API.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    thread,
};

use dorado_client::{
    Status,
    codec::{RecordView, StreamFormat},
};

use crate::harness::*;

/// Starts a mock that answers status requests. To any other request it sends `response`, and then
/// closes the connection.
fn start_mock_peer(response: Vec<u8>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for stream in listener.incoming() {
            answer_request(stream.unwrap(), &response);
        }
    });
    address
}

fn answer_request(mut stream: TcpStream, response: &[u8]) {
    let lines = BufReader::new(&stream).lines().map_while(Result::ok);
    let request: String = lines.take_while(|line| !line.is_empty()).collect();
    if request.starts_with("GET /v1/status") {
        let body = serde_json::to_string(&Status { ready: true, ..Default::default() }).unwrap();
        write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{body}").unwrap();
    } else {
        stream.write_all(response).unwrap();
    }
}

fn format_target_flags(sandbox: &Sandbox, address: SocketAddr) -> String {
    fs::write(sandbox.get_path("token"), "token").unwrap();
    format!("--api {address} --token-file token")
}

/// Asserts that each kind of export exits with 4, and returns the standard output of JSON Lines.
async fn assert_exports_are_incomplete(sandbox: &Sandbox, target_flags: &str) -> String {
    let run_scan = async |flags: &str| {
        let output =
            sandbox.run_dorado(&format!("scan --station 8812 {flags} {target_flags}")).await;
        output.assert_exit(4, "scan is incomplete")
    };
    assert!(!run_scan("--format raw").await.contains("complete"));
    assert_eq!(run_scan("--format csv").await, "");
    fs::write(sandbox.get_path("existing.csv"), "previous export").unwrap();
    run_scan("--output existing.csv").await;
    assert_eq!(fs::read(sandbox.get_path("existing.csv")).unwrap(), b"previous export");
    run_scan("--output new.parquet").await;
    assert!(!sandbox.get_path("new.parquet").exists());
    run_scan("--format jsonl").await
}

#[tokio::test]
async fn connection_that_closes_before_the_headers_exits_with_4() {
    let sandbox = Sandbox::new();
    let target_flags = format_target_flags(&sandbox, start_mock_peer(Vec::new()));
    let stdout = assert_exports_are_incomplete(&sandbox, &target_flags).await;
    assert_eq!(stdout, "INCOMPLETE: rows may be missing\n");
    for command in ["scan --last 1h", "stations", "delete-range --station 8812 --dry-run"] {
        sandbox.run_dorado(&format!("{command} {target_flags}")).await.assert_exit(4, "incomplete");
    }
}

#[tokio::test]
async fn connection_that_closes_before_the_summary_exits_with_4() {
    let (key, value) = ("8812/2027-01-13T15:00:00.000Z", br#"{"$v":1,"temp":1.5}"#);
    let record = RecordView { key, version: "1", size: value.len() as u32, value: Some(value) };
    let mut body = Vec::new();
    StreamFormat::Frames.append_record(&mut body, record);
    // The first body lacks its last chunk. The second is valid HTTP, and lacks only the summary.
    for header in [
        format!("transfer-encoding: chunked\r\n\r\n{:x}\r\n", body.len()),
        format!("content-length: {}\r\n\r\n", body.len()),
    ] {
        let sandbox = Sandbox::new();
        let response = [b"HTTP/1.1 200 OK\r\n", header.as_bytes(), &body].concat();
        let target_flags = format_target_flags(&sandbox, start_mock_peer(response));
        let stdout = assert_exports_are_incomplete(&sandbox, &target_flags).await;
        assert!(stdout.ends_with("\"temp\":1.5}\nINCOMPLETE: rows may be missing\n"), "{stdout}");
    }
}

#[tokio::test]
async fn refused_connection_or_request_exits_with_1() {
    let sandbox = Sandbox::new();
    // A bound socket that does not listen refuses connections, and keeps its port reserved.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let refusal = b"HTTP/1.1 400 Bad Request\r\ncontent-length: 0\r\n\r\n".to_vec();
    for (address, expected) in
        [(socket.local_addr().unwrap(), "cannot connect"), (start_mock_peer(refusal), "HTTP 400")]
    {
        let command = format!("scan --output new.csv {}", format_target_flags(&sandbox, address));
        sandbox.run_dorado(&command).await.assert_exit(1, expected);
    }
}
