//! Silence fails a connection, and slowness does not.

use super::*;
use crate::liveness::{Liveness, TickAction};

async fn start_pair(client: TransportOptions, server: TransportOptions) -> (TestPeer, TestPeer) {
    (TestPeer::start_with(client).await, TestPeer::start_with(server).await)
}

async fn start_default_pair() -> (TestPeer, TestPeer) {
    start_pair(create_options(SHORT_TIMEOUT), create_options(SHORT_TIMEOUT)).await
}

#[test]
fn only_complete_ticks_without_throttling_count_as_silence() {
    let mut liveness = Liveness::default();
    for is_throttled in [[false; 10], [true; 10], [true; 10]].concat() {
        assert_ne!(liveness.handle_tick(true, is_throttled), TickAction::Fail);
    }
    assert_eq!(liveness.handle_tick(true, false), TickAction::Fail);
}

#[tokio::test]
async fn partition_fails_the_calls_and_closes_both_ends() {
    let (client, server) = start_default_pair().await;
    let proxy = Proxy::start(server.destination).await;
    let held_call = client.send_request(proxy.destination, "hold");
    wait_until("the request is handled", || server.get_request_count() == 1).await;
    proxy.delay.send_replace(LONG_TIMEOUT);
    let long_call = client.send_request(proxy.destination, vec![0; MAX_MESSAGE_BYTES]);
    for call in [held_call, long_call] {
        assert_error(call.await, CallError::Unreachable, "nothing was received for 600ms");
    }
    wait_until("the server has closed its end", || server.get_connection_count() == 0).await;
    client.assert_echo(server.destination).await;
}

#[tokio::test]
async fn silent_handshakes_time_out_in_both_directions() {
    let peer = TestPeer::start_with(create_options(SHORT_TIMEOUT)).await;
    let listener = TcpListener::bind(get_loopback_address()).await.unwrap();
    let destination = Destination { address: listener.local_addr().unwrap(), peer: None };
    let mut socket = TcpStream::connect(peer.destination.address).await.unwrap();
    let result = peer.send_request(destination, "echo").await;
    assert_error(result, CallError::Unreachable, "nothing was received");
    assert_eq!(socket.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn slow_handler_is_not_silence() {
    // The server never pings, so only its pongs keep the call alive.
    let (client, server) =
        start_pair(create_options(SHORT_TIMEOUT), create_options(LONG_TIMEOUT)).await;
    let mut call = client.send_request(server.destination, "hold");
    assert!(tokio::time::timeout(3 * SHORT_TIMEOUT, &mut call).await.is_err());
    server.release_requests();
    assert_eq!(call.await.unwrap(), "released");
}

#[tokio::test]
async fn link_that_takes_longer_than_the_timeout_for_one_record_is_not_silence() {
    let (client, server) = start_default_pair().await;
    let proxy = Proxy::start(server.destination).await;
    client.assert_echo(proxy.destination).await;
    proxy.delay.send_replace(SHORT_TIMEOUT / 8);
    client.send_request(proxy.destination, create_command("sink", 20_000)).await.unwrap();
}

#[tokio::test]
async fn rate_limits_on_either_end_are_not_silence() {
    let unlimited = create_options(SHORT_TIMEOUT);
    // One chunk takes longer than the timeout.
    let limit = Some(20_000);
    let upload = TransportOptions { upload_bytes_per_second: limit, ..unlimited.clone() };
    let download = TransportOptions { download_bytes_per_second: limit, ..unlimited.clone() };
    let cases = [
        (&upload, &unlimited),
        (&unlimited, &upload),
        (&download, &unlimited),
        (&unlimited, &download),
    ];
    futures::future::join_all(cases.map(|(client, server)| async {
        let (client, server) = start_pair(client.clone(), server.clone()).await;
        let request = create_payload(0, 50_000);
        assert!(client.send_request(server.destination, request.clone()).await.unwrap() == request);
    }))
    .await;
}

#[tokio::test]
async fn pause_of_the_own_process_is_not_silence() {
    let (client, server) = start_default_pair().await;
    let mut call = client.send_request(server.destination, "hold");
    // Blocking the runtime's only thread pauses both ends: first in the dial, then in the call.
    for _ in 0..2 {
        tokio::task::yield_now().await;
        std::thread::sleep(2 * SHORT_TIMEOUT);
        assert!(tokio::time::timeout(SHORT_TIMEOUT / 2, &mut call).await.is_err());
    }
    server.release_requests();
    assert_eq!(call.await.unwrap(), "released");
}
