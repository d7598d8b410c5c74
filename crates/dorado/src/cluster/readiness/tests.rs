//! The readiness probes, against a mock peer whose only interval has hash partitions.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
};

use percent_encoding::percent_decode_str;
use serde_json::{Value, json};

use super::*;

const PARTITION_DEPTH: u32 = 2;

fn create_response(path: &str, lost_hashes: Option<HashInterval>) -> (u16, Value) {
    if let Some(key) = path.strip_prefix("/v1/kv/") {
        let key: Vec<u8> = percent_decode_str(key).collect();
        return match lost_hashes.is_some_and(|hashes| hashes.contains_key(&key)) {
            // A 5xx status would be retried until `RETRY_TIMEOUT`.
            true => (409, json!({"error": {"code": "rejected", "message": "lost"}})),
            false => (200, json!({"version": "1", "durable_fragments": 14})),
        };
    }
    let describe_range = |hashes| {
        json!({
            "start": "", "end": null, "partition": format!("{hashes:?}"), "generation": 0,
            "voter_count": 14, "synced_count": 14, "complete_count": 14,
            "unreadable": false, "restorable": false, "open_loss": false,
        })
    };
    let ranges: Vec<_> =
        HashInterval::ALL.list_parts(PARTITION_DEPTH).map(describe_range).collect();
    (200, json!({"ranges": ranges, "unknown": [], "next_key": null}))
}

fn start_mock_peer(lost_hashes: Option<HashInterval>) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = Client::new(listener.local_addr().unwrap(), "token");
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head: String = lines.take_while(|line| !line.is_empty()).collect();
            let path = head.split([' ', '?']).nth(1).unwrap_or_default();
            let (status, body) = create_response(path, lost_hashes);
            drop(write!(stream, "HTTP/1.1 {status} Status\r\nConnection: close\r\n\r\n{body}"));
        }
    });
    client
}

#[tokio::test]
async fn each_partition_must_accept_a_write() {
    probe_ranges(&start_mock_peer(None)).await.unwrap();
    for hashes in HashInterval::ALL.list_parts(PARTITION_DEPTH) {
        let error = probe_ranges(&start_mock_peer(Some(hashes))).await.unwrap_err().to_string();
        assert!(error.contains(&format!("partition {hashes:?}")), "{error}");
    }
}
