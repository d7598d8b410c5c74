//! Put, get, delete and locate.

use std::time::Duration;

use dorado_client::ScanParameters;
use dorado_core::MAX_VALUE_BYTES;
use serde_json::json;

use crate::{
    cluster::{Cluster, wait_until},
    raw_http::{Connection, send_request, send_request_with_headers},
};

#[tokio::test]
async fn writes_are_visible_through_other_peers() {
    let cluster = Cluster::start().await;
    let (writer, reader) = (cluster.get_client(1), cluster.get_client(2));
    let first = send_request(&writer, "PUT /v1/kv/a/b", "abc").await.parse_json();
    assert!((12..=14).contains(&first["durable_fragments"].as_u64().unwrap()), "{first}");
    let response = send_request(&reader, "GET /v1/kv/a%2Fb", "").await;
    assert_eq!((response.status, &response.body[..]), (200, &b"abc"[..]));
    assert_eq!(response.headers["dorado-version"], first["version"]);
    assert_eq!(response.headers["content-type"], "application/octet-stream");

    let second = writer.put("a/b", "").await.unwrap();
    assert!(second.version.as_str() > first["version"].as_str().unwrap());
    let found = reader.get("a/b").await.unwrap().unwrap();
    assert_eq!((&found.version, found.value.len()), (&second.version, 0));

    assert!(writer.delete("a/b").await.unwrap().version > second.version);
    assert_eq!(reader.get("a/b").await, Ok(None));
    send_request(&reader, "GET /v1/kv/a/b", "").await.assert_error(404, "key_not_found", "a/b");
    let response = send_request(&writer, "DELETE /v1/kv/absent", "").await;
    assert!(response.status == 200 && response.parse_json()["version"].is_string());
}

#[tokio::test]
async fn unusual_keys_are_stored_as_they_are() {
    let cluster = Cluster::start().await;
    let client = cluster.get_client(0);
    let longest_key = "é".repeat(512);
    let mut keys = vec![
        "/",
        "//",
        "/a",
        "a/",
        "a//b",
        "a/b",
        "a%2Fb",
        ".",
        "..",
        "a/../b",
        "a/./b",
        "b",
        "a+b",
        "a b",
        " ",
        "\0",
        "a\0",
        "a\n\"\\",
        "a?b=c&d#e",
        "{*key}",
        "%",
        "Zürich/気温",
        "\u{10ffff}",
        &longest_key,
    ];
    for key in &keys {
        client.put(key, key.to_string()).await.unwrap();
    }
    for key in &keys {
        assert_eq!(client.get(key).await.unwrap().unwrap().value, *key);
        let parameters = ScanParameters { limit: Some(1), ..ScanParameters::from_prefix(*key) };
        let (records, _) = client.scan(&parameters).await.unwrap().collect_records().await.unwrap();
        assert_eq!(records[0].key, *key);
    }
    for key in ["a+b", "a//b", "a/../b", "..", "Zürich/気温"] {
        assert_eq!(
            send_request(&client, &format!("GET /v1/kv/{key}"), "").await.body,
            key.as_bytes()
        );
    }
    keys.sort();
    let lines = send_request(&client, "GET /v1/scan", "").await.parse_json_lines();
    assert_eq!(lines.iter().filter_map(|line| line["key"].as_str()).collect::<Vec<_>>(), keys);
}

#[tokio::test]
async fn largest_value_round_trips() {
    let cluster = Cluster::start().await;
    let value: Vec<u8> = (0..MAX_VALUE_BYTES).map(|index| (index % 251) as u8).collect();
    cluster.get_client(0).put("k", value.clone()).await.unwrap();
    let reader = cluster.get_client(1);
    assert!(reader.get("k").await.unwrap().unwrap().value == value);
    let scan = reader.scan(&ScanParameters::default()).await.unwrap();
    assert!(scan.collect_records().await.unwrap().0[0].value == value);
}

#[tokio::test]
async fn body_that_progresses_outlasts_the_timeout() {
    let cluster = Cluster::start().await;
    let client = cluster.get_client(0);
    let mut connection = Connection::open(&client).await;
    let headers = ["Transfer-Encoding: chunked", "Expect: 100-continue"];
    connection.send_head("PUT /v1/kv/k?timeout_ms=3000", &headers).await;
    assert_eq!(connection.read_response().await.status, 100);
    for _ in 0..40 {
        connection.send_chunk(b"x").await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    connection.send_chunk(b"").await;
    assert_eq!(connection.read_response().await.status, 200);
    assert_eq!(client.get("k").await.unwrap().unwrap().value, "x".repeat(40));
}

#[tokio::test]
async fn truncated_body_writes_nothing() {
    let cluster = Cluster::start().await;
    let client = cluster.get_client(0);
    let mut connection = Connection::open(&client).await;
    connection.send_head("PUT /v1/kv/k", &["Content-Length: 10"]).await;
    connection.send_bytes("abc").await;
    connection.finish_sending().await;
    connection.read_response().await.assert_error(400, "invalid_body", "after 3 bytes");
    assert_eq!(client.get("k").await, Ok(None));
}

#[tokio::test]
async fn locate_lists_every_holder() {
    let mut cluster = Cluster::start().await;
    let client = cluster.get_client(0);
    client.put("k", "value").await.unwrap();
    wait_until("every holder has its fragment", async || {
        let holders = client.locate("k").await.unwrap().holders;
        holders.iter().all(|holder| holder.has_fragment == Some(true))
    })
    .await;

    let location = send_request(&client, "GET /v1/locate/absent", "").await.parse_json();
    let bounds = ["start", "end", "hash_start", "hash_end"].map(|name| &location[name]);
    assert_eq!(json!(bounds), json!(["", null, "0000000000000000", null]));
    assert!(location["epoch"].as_u64() >= Some(1));
    let holders = location["holders"].as_array().unwrap();
    assert_eq!(holders.len(), 14);
    for peer in &cluster.peers {
        let peer_id = peer.contact.id.to_string();
        let index = holders.iter().position(|holder| holder["peer_id"] == peer_id).unwrap();
        let expected = json!({
            "peer_id": peer_id,
            "address": peer.contact.address,
            "fragment_index": index,
            "has_fragment": false,
        });
        assert_eq!(holders[index], expected);
    }

    let stopped_id = cluster.peers.pop().unwrap().contact.id.to_string();
    wait_until("only the stopped holder does not answer", async || {
        let holders = client.locate("k").await.unwrap().holders;
        holders.iter().all(|holder| holder.has_fragment.is_none() == (holder.peer_id == stopped_id))
    })
    .await;
}

#[tokio::test]
async fn header_that_would_change_a_write_is_refused() {
    let cluster = Cluster::start().await;
    let client = cluster.get_client(0);
    let identity = ["Content-Encoding: identity"];
    assert_eq!(
        send_request_with_headers(&client, "PUT /v1/kv/a", &identity, "old").await.status,
        200
    );
    for header in [
        "If-Match: unquoted",
        "If-None-Match: unquoted",
        "If-Unmodified-Since: Thu, 01 Jan 1970 00:00:00 GMT",
        "Range: bytes=0-1",
        "Content-Range: bytes 0-1/3",
        "Content-Encoding: gzip",
    ] {
        for (request_line, body) in [
            ("PUT /v1/kv/a", "ne"),
            ("DELETE /v1/kv/a", ""),
            ("POST /v1/batch", r#"{"key":"a","delete":true}"#),
        ] {
            let response = send_request_with_headers(&client, request_line, &[header], body).await;
            response.assert_error(400, "invalid_header", header.split(':').next().unwrap());
        }
    }
    assert_eq!(client.get("a").await.unwrap().unwrap().value, "old");
}
