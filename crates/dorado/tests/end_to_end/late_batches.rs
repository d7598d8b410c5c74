//! Batches of `import` and `delete-range` that reach a peer late, or twice.

use std::{
    fs,
    io::{self, BufRead, BufReader, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
};

use dorado_client::ScanParameters;
use tokio::sync::oneshot;

use crate::harness::*;

/// A batch that a proxy has not forwarded. Its client waits until the connection is closed.
struct HeldBatch {
    request: Vec<u8>,
    connection: TcpStream,
}

impl HeldBatch {
    fn close_connection(&self) {
        self.connection.shutdown(Shutdown::Both).unwrap();
    }

    fn deliver_request(&self, cluster: &Cluster) {
        let mut stream = TcpStream::connect(cluster.get_api_address(0)).unwrap();
        stream.write_all(&self.request).unwrap();
        let response = read_message(&mut BufReader::new(stream)).unwrap();
        assert!(response.starts_with(b"HTTP/1.1 200"), "{}", String::from_utf8_lossy(&response));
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
