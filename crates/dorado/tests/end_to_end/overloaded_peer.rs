//! Commands of many requests, through a peer that sheds load.

use std::{
    fs,
    io::{self, BufReader, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
};

use crate::{
    harness::*,
    late_batches::{assert_temperature, prepare_import, read_message},
};

/// More than the retries of a failed request.
const REFUSAL_COUNT: usize = 5;

/// Starts a proxy for `peer_address` that refuses `REFUSAL_COUNT` requests before each that it
/// forwards. It forwards every status request, as a peer does.
fn start_overloaded_proxy(peer_address: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, request_count) = (listener.local_addr().unwrap(), Arc::new(AtomicUsize::new(0)));
    thread::spawn(move || {
        for connection in listener.incoming().flatten() {
            let mut peer = TcpStream::connect(peer_address).unwrap();
            let request_count = request_count.clone();
            let [mut source, mut target] =
                [&peer, &connection].map(|stream| stream.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut source, &mut target));
            thread::spawn(move || {
                let mut reader = BufReader::new(&connection);
                while let Some(request) = read_message(&mut reader) {
                    if request.starts_with(b"GET /v1/status")
                        || request_count.fetch_add(1, Ordering::Relaxed) % (REFUSAL_COUNT + 1)
                            == REFUSAL_COUNT
                    {
                        peer.write_all(&request).unwrap();
                    } else {
                        let body = r#"{"error":{"code":"overloaded","message":"retry later"}}"#;
                        let head = format!("HTTP/1.1 503 \r\ncontent-length: {}", body.len());
                        write!(&connection, "{head}\r\n\r\n{body}").unwrap();
                    }
                }
            });
        }
    });
    address
}

#[tokio::test]
async fn import_and_delete_range_wait_for_an_overloaded_peer() {
    let cluster = Cluster::start(14, "").await;
    let address = start_overloaded_proxy(cluster.get_api_address(0));
    fs::write(cluster.get_path("token"), cluster.read_cluster_file().api_token).unwrap();
    for (command, expected) in [
        (prepare_import(&cluster, 1), Some(1)),
        (prepare_import(&cluster, 2) + " --overwrite", Some(2)),
        ("scan --since 2020-01-01T00:00:00Z".into(), Some(2)),
        ("delete-range --station a --yes".into(), None),
    ] {
        let command = format!("{command} --api {address} --token-file token");
        cluster.run_dorado(&command).await.assert_success();
        assert_temperature(&cluster, expected).await;
    }
}
