//! Scans, in both formats.

use std::time::Duration;

use bytes::BytesMut;
use dorado_client::{BatchWrite, Client, ScanParameters, codec::split_frame};
use serde_json::{Value, json};

use crate::{
    cluster::Cluster,
    raw_http::{Connection, send_request, send_request_with_headers},
};

/// Writes each key with `value_length` copies of its last byte.
async fn write_keys(client: &Client, keys: &[impl ToString], value_length: usize) {
    let writes = keys.iter().map(ToString::to_string).map(|key| {
        let value = vec![key.as_bytes()[key.len() - 1]; value_length];
        BatchWrite { key, value: Some(value.into()) }
    });
    for result in client.write_batch(&writes.collect::<Vec<_>>()).await.unwrap() {
        result.unwrap();
    }
}

#[tokio::test]
async fn parameters_select_and_order_keys() {
    let cluster = Cluster::start().await;
    let client = cluster.get_client(0);
    write_keys(&client, &["a", "b/1", "b/2", "b/3", "b/4", "c d"], 1).await;
    client.delete("b/4").await.unwrap();
    let all_keys = ["a", "b/1", "b/2", "b/3", "c d"];
    let cases: [(&str, &[&str], Option<&str>); 12] = [
        ("", &all_keys, None),
        ("start=&end=&prefix=&limit=&reverse=&keys_only=", &all_keys, None),
        ("start=b/1&end=b/3", &["b/1", "b/2"], None),
        ("start=b/1&end=b/3&reverse=true", &["b/2", "b/1"], None),
        ("prefix=b%2F", &["b/1", "b/2", "b/3"], None),
        ("prefix=b/&start=b/2&end=z", &["b/2", "b/3"], None),
        ("prefix=c+", &["c d"], None),
        ("prefix=a&start=b", &[], None),
        ("start=c&end=a", &[], None),
        ("limit=2", &["a", "b/1"], Some("b/1\0")),
        ("limit=2&reverse=True", &["c d", "b/3"], Some("b/3")),
        ("limit=6", &all_keys, None),
    ];
    for (query, expected_keys, next_key) in cases {
        let response = send_request(&client, &format!("GET /v1/scan?{query}"), "").await;
        let mut lines = response.parse_json_lines();
        let mut summary = lines.pop().unwrap();
        assert_eq!(
            lines.iter().map(|line| &line["key"]).collect::<Vec<_>>(),
            expected_keys,
            "{query}"
        );
        assert!(summary.as_object_mut().unwrap().remove("cold_route").unwrap().is_boolean());
        assert!(summary.as_object_mut().unwrap().remove("timing").unwrap()["queue_us"].is_u64());
        let expected_summary =
            json!({"complete": true, "count": lines.len(), "missing": [], "next_key": next_key});
        assert_eq!(summary, expected_summary, "{query}");
    }
}

#[tokio::test]
async fn both_formats_carry_the_same_record() {
    let cluster = Cluster::start().await;
    let client = cluster.get_client(0);
    let version = client.put("k", "abc").await.unwrap().version;
    let header = json!({"key": "k", "version": version, "size": 3});
    let line = json!({"key": "k", "version": version, "size": 3, "value": "YWJj"});
    for (keys_only, expected_line, expected_value) in [(false, &line, "abc"), (true, &header, "")] {
        let request_line = format!("GET /v1/scan?keys_only={keys_only}");
        let lines = send_request(&client, &request_line, "").await.parse_json_lines();
        assert_eq!(lines[0], *expected_line);

        let accept = ["Accept: application/x-dorado-frames"];
        let response = send_request_with_headers(&client, &request_line, &accept, "").await;
        assert_eq!(response.headers["content-type"], "application/x-dorado-frames");
        let mut body = BytesMut::from(&response.body[..]);
        let [record, summary] = [(); 2].map(|()| split_frame(&mut body).unwrap());
        assert_eq!(serde_json::from_slice::<Value>(&record.header).unwrap(), header);
        assert_eq!(record.value, expected_value);
        assert_eq!(serde_json::from_slice::<Value>(&summary.header).unwrap()["count"], 1);
        assert_eq!((summary.value.len(), body.len()), (0, 0));
    }
}

#[tokio::test]
async fn next_key_pages_through_every_key_in_both_directions() {
    let cluster = Cluster::start().await;
    let mut keys: Vec<_> = (0..5000).map(|index| format!("8812/{index:05}")).collect();
    write_keys(&cluster.get_client(0), &keys, 250).await;
    for reverse in [false, true] {
        let mut parameters = ScanParameters { limit: Some(1700), reverse, ..Default::default() };
        let mut scanned_keys = Vec::new();
        for page_index in 0..3 {
            let scan = cluster.get_client(page_index).scan(&parameters).await.unwrap();
            let (records, summary) = scan.collect_records().await.unwrap();
            assert_eq!((summary.complete, summary.next_key.is_some()), (true, page_index < 2));
            for record in records {
                assert_eq!(record.value, vec![record.key.as_bytes()[9]; 250]);
                scanned_keys.push(record.key);
            }
            *if reverse { &mut parameters.end } else { &mut parameters.start } = summary.next_key;
        }
        assert_eq!(scanned_keys, keys);
        keys.reverse();
    }
}

#[tokio::test]
async fn slow_reader_outlasts_the_timeout() {
    let cluster = Cluster::start().await;
    let client = cluster.get_client(0);
    // The response is larger than the socket buffers, so the scan waits for the reader.
    write_keys(&client, &(0..240).collect::<Vec<_>>(), 100_000).await;
    let mut connection = Connection::open(&client).await;
    connection.send_head("GET /v1/scan?timeout_ms=3000", &[]).await;
    tokio::time::sleep(Duration::from_secs(4)).await;
    let summary = connection.read_response().await.parse_json_lines().pop().unwrap();
    assert_eq!((&summary["complete"], &summary["count"]), (&json!(true), &json!(240)));
}
