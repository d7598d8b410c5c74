//! Batches of `import` and `delete-range` that reach a peer late, or twice.

use std::{
    fs,
    io::{self, BufRead, BufReader, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
};

use anyhow::ensure;
use dorado_client::{CONFLICT_CODE, ScanParameters, UNAVAILABLE_CODE};
use tokio::sync::oneshot;

use crate::harness::*;

/// The key of the row of [`prepare_import`].
const READING_KEY: &str = "a/2027-01-07T15:00:00.000Z";

/// A batch that a proxy has not forwarded. Its client waits until the connection is closed.
struct HeldBatch {
    request: Vec<u8>,
    connection: TcpStream,
}

impl HeldBatch {
    fn close_connection(&self) {
        self.connection.shutdown(Shutdown::Both).unwrap();
    }

    /// Returns the response.
    fn deliver_request(&self, cluster: &Cluster) -> Vec<u8> {
        let mut stream = TcpStream::connect(cluster.get_api_address(0)).unwrap();
        stream.write_all(&self.request).unwrap();
        let response = read_message(&mut BufReader::new(stream)).unwrap();
        assert!(response.starts_with(b"HTTP/1.1 200"), "{}", String::from_utf8_lossy(&response));
        response
    }

    /// Closes the connection after `response`, because the proxy no longer reads from it.
    fn send_response(&self, response: &[u8]) {
        let response = String::from_utf8_lossy(response);
        let response = response.replacen("\r\n", "\r\nconnection: close\r\n", 1);
        (&self.connection).write_all(response.as_bytes()).unwrap();
    }

    fn send_unknown_outcome(&self) {
        let error = serde_json::json!({"code": UNAVAILABLE_CODE, "message": ""});
        let body =
            serde_json::json!({"results": [{"key": READING_KEY, "error": error}]}).to_string();
        let response = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        self.send_response(response.as_bytes());
    }
}

/// Reads one HTTP message, or returns `None` at the end of the stream.
pub fn read_message(reader: &mut impl BufRead) -> Option<Vec<u8>> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        reader.read_line(&mut head).ok().filter(|length| *length > 0)?;
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut message = head.into_bytes();
    reader.take(length.unwrap_or(0)).read_to_end(&mut message).ok()?;
    Some(message)
}

/// Starts a proxy for `peer_address` that holds back the first batch.
fn start_proxy(peer_address: SocketAddr) -> (SocketAddr, oneshot::Receiver<HeldBatch>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, (sender, receiver)) = (listener.local_addr().unwrap(), oneshot::channel());
    let sender = Arc::new(Mutex::new(Some(sender)));
    thread::spawn(move || {
        for connection in listener.incoming().flatten() {
            let (mut peer, sender) = (TcpStream::connect(peer_address).unwrap(), sender.clone());
            let [mut source, mut target] =
                [&peer, &connection].map(|stream| stream.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut source, &mut target));
            thread::spawn(move || {
                let mut reader = BufReader::new(&connection);
                while let Some(request) = read_message(&mut reader) {
                    let is_batch = request.starts_with(b"POST /v1/batch");
                    if let Some(sender) = sender.lock().unwrap().take_if(|_| is_batch) {
                        return drop(sender.send(HeldBatch { request, connection }));
                    }
                    peer.write_all(&request).unwrap();
                }
            });
        }
    });
    (address, receiver)
}

/// Starts `command`, and returns once it has sent its first batch.
async fn start_with_held_batch(cluster: &Cluster, command: &str) -> (Process, HeldBatch) {
    let (address, batch) = start_proxy(cluster.get_api_address(0));
    fs::write(cluster.get_path("token"), cluster.read_cluster_file().api_token).unwrap();
    let process = cluster
        .spawn_dorado(&format!("{command} --api {address} --token-file token --timeout-ms 60000"));
    let batch = tokio::time::timeout(std::time::Duration::from_secs(120), batch).await;
    (process, batch.expect("the command sent no batch").unwrap())
}

/// Returns a command that imports one reading with `temperature`.
pub fn prepare_import(cluster: &Cluster, temperature: u32) -> String {
    let text = format!("station,time,temp\na,1799334000,{temperature}\n");
    fs::write(cluster.get_path(&format!("{temperature}.csv")), text).unwrap();
    format!("import {temperature}.csv")
}

async fn overwrite_reading(cluster: &Cluster, temperature: u32) {
    let command = prepare_import(cluster, temperature) + " --overwrite";
    cluster.run_dorado(&command).await.assert_success();
}

pub async fn assert_temperature(cluster: &Cluster, expected: Option<u32>) {
    let records = scan_completely(&cluster.create_client(0), &ScanParameters::default()).await;
    let values: Vec<_> =
        records.iter().map(|record| String::from_utf8_lossy(&record.value)).collect();
    assert_eq!(
        values,
        Vec::from_iter(expected.map(|value| format!(r#"{{"$v":1,"temp":{value}}}"#)))
    );
}

#[tokio::test]
async fn abandoned_batch_replaces_no_later_write() {
    let cluster = Cluster::start(14, "").await;
    let mut batches = Vec::new();
    for command in [
        prepare_import(&cluster, 1),
        prepare_import(&cluster, 2) + " --overwrite",
        "delete-range --station a --yes".into(),
    ] {
        let (process, batch) = start_with_held_batch(&cluster, &command).await;
        batch.close_connection();
        process.wait_for_exit().await.assert_success();
        batches.push(batch);
    }
    for expected in [None, Some(3)] {
        if let Some(temperature) = expected {
            overwrite_reading(&cluster, temperature).await;
        }
        for batch in &batches {
            batch.deliver_request(&cluster);
            assert_temperature(&cluster, expected).await;
        }
    }
}

#[tokio::test]
async fn resent_batch_keeps_and_reports_a_newer_write() {
    let cluster = Cluster::start(14, "").await;
    for (temperature, command, exit_code, count_name) in [
        (7, prepare_import(&cluster, 1), 1, "rejected_count"),
        (8, prepare_import(&cluster, 2) + " --overwrite", 1, "rejected_count"),
        (9, "delete-range --station a --yes".into(), 0, "rewritten_count"),
    ] {
        let (process, batch) = start_with_held_batch(&cluster, &command).await;
        overwrite_reading(&cluster, temperature).await;
        batch.close_connection();
        let output = process.wait_for_exit().await;
        assert_temperature(&cluster, Some(temperature)).await;
        let counts: serde_json::Value = output.assert_exit(exit_code, "").parse().unwrap();
        assert_eq!(counts[count_name], 1, "{command}: {counts}");
    }
}

#[tokio::test]
async fn batch_whose_response_was_lost_is_counted_once() {
    let cluster = Cluster::start(14, "").await;
    for (command, expected, count_name) in [
        (prepare_import(&cluster, 1), Some(1), "written_count"),
        ("delete-range --station a --yes".into(), None, "deleted_count"),
    ] {
        let (process, batch) = start_with_held_batch(&cluster, &command).await;
        batch.deliver_request(&cluster);
        batch.close_connection();
        let counts: serde_json::Value =
            process.wait_for_exit().await.assert_success().parse().unwrap();
        assert_eq!(counts[count_name], 1, "{command}: {counts}");
        assert_temperature(&cluster, expected).await;
    }
}

/// Deletes `key`, and waits until its tombstone is purged.
async fn delete_and_purge(cluster: &Cluster, key: &str) {
    let client = cluster.create_client(0).with_timeout(WAIT_TIMEOUT);
    client.delete(key).await.unwrap();
    wait_until("the tombstone is purged", async || {
        let base = client.read_bases(vec![key.into()]).await?.remove(0);
        ensure!(!base.has_tombstone, "{base:?}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn import_does_not_write_a_row_again_that_was_deleted_and_purged() {
    let cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    for is_response_lost in [true, false] {
        let (process, batch) = start_with_held_batch(&cluster, &prepare_import(&cluster, 1)).await;
        batch.deliver_request(&cluster);
        assert_temperature(&cluster, Some(1)).await;
        delete_and_purge(&cluster, READING_KEY).await;
        match is_response_lost {
            true => batch.close_connection(),
            // The response of a peer that was paused before it saw the answers to its accept.
            false => batch.send_unknown_outcome(),
        }
        let output = process.wait_for_exit().await;
        assert_temperature(&cluster, None).await;
        output.assert_exit(1, "stored and then deleted");
    }
}

/// A second version would outrank a concurrent delete of the first.
#[tokio::test]
async fn resent_row_keeps_its_version_after_an_epoch_change() {
    let cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let client = cluster.create_client(0).with_timeout(WAIT_TIMEOUT);
    let read_version = async || client.get(READING_KEY).await.unwrap().unwrap().version;
    let (process, batch) = start_with_held_batch(&cluster, &prepare_import(&cluster, 1)).await;
    batch.deliver_request(&cluster);
    let version = read_version().await;
    delete_and_purge(&cluster, "another key").await;
    batch.close_connection();
    let output = process.wait_for_exit().await;
    assert_eq!(read_version().await, version, "the row has a second version");
    let counts: serde_json::Value = output.assert_success().parse().unwrap();
    assert_eq!(counts["written_count"], 1, "{counts}");
}

#[tokio::test]
async fn resent_row_whose_value_another_client_has_written_takes_no_second_version() {
    let cluster = Cluster::start(14, "").await;
    let client = cluster.create_client(0).with_timeout(WAIT_TIMEOUT);
    let read_version = async || client.get(READING_KEY).await.unwrap().unwrap().version;
    let (process, batch) = start_with_held_batch(&cluster, &prepare_import(&cluster, 1)).await;
    batch.deliver_request(&cluster);
    for temperature in [2, 1] {
        overwrite_reading(&cluster, temperature).await;
    }
    let version = read_version().await;
    batch.close_connection();
    let output = process.wait_for_exit().await;
    assert_eq!(read_version().await, version, "the row has a second version");
    let counts: serde_json::Value = output.assert_success().parse().unwrap();
    assert_eq!(counts["written_count"], 1, "{counts}");
}

#[tokio::test]
async fn overwrite_rejects_a_row_whose_value_was_deleted_and_purged_after_the_comparison() {
    let cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    overwrite_reading(&cluster, 1).await;
    let command = prepare_import(&cluster, 2) + " --overwrite";
    let (process, batch) = start_with_held_batch(&cluster, &command).await;
    delete_and_purge(&cluster, READING_KEY).await;
    batch.send_response(&batch.deliver_request(&cluster));
    let output = process.wait_for_exit().await;
    assert_temperature(&cluster, None).await;
    output.assert_exit(1, "was changed by another write");
}

#[tokio::test]
async fn purge_of_another_key_rejects_no_row_that_had_no_effect() {
    let cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let (process, batch) = start_with_held_batch(&cluster, &prepare_import(&cluster, 1)).await;
    delete_and_purge(&cluster, "another key").await;
    let response = batch.deliver_request(&cluster);
    assert!(String::from_utf8_lossy(&response).contains(CONFLICT_CODE));
    batch.send_response(&response);
    process.wait_for_exit().await.assert_success();
    assert_temperature(&cluster, Some(1)).await;
}
