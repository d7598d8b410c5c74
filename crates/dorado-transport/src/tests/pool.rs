//! Sharing, replacing and closing connections.

use futures::future::join_all;

use super::*;

#[tokio::test]
async fn concurrent_calls_share_one_dial() {
    let (client, server) = (TestPeer::start().await, TestPeer::start().await);
    let any_peer = Destination { peer: None, ..server.destination };
    join_all((0..100).map(|_| client.assert_echo(any_peer))).await;
    client.assert_echo(any_peer).await;
    client.assert_echo(server.destination).await;
    assert_eq!(client.get_counters().dial_count, 1);
}

#[tokio::test]
async fn simultaneous_dials_leave_one_connection() {
    for _ in 0..20 {
        let (first, second) = (TestPeer::start().await, TestPeer::start().await);
        for _ in 0..2 {
            tokio::join!(
                first.assert_echo(second.destination),
                second.assert_echo(first.destination)
            );
            wait_until("one connection is left", || {
                first.get_connection_count() == 1 && second.get_connection_count() == 1
            })
            .await;
        }
        assert_eq!((first.get_counters().dial_count, second.get_counters().dial_count), (1, 1));
    }
}

#[tokio::test]
async fn stopped_peer_fails_calls_and_is_reachable_after_its_restart() {
    check_stop_and_restart(false).await;
    check_stop_and_restart(true).await;
}

async fn check_stop_and_restart(are_dials_simultaneous: bool) {
    let client = TestPeer::start().await;
    let (credentials, options) = (create_credentials(), create_options(LONG_TIMEOUT));
    // On an address of its own, no other test can take the port during the restart.
    let listen = ([127, 0, 0, 2], 0).into();
    let server = TestPeer::bind(listen, credentials.clone(), options.clone()).await;
    let destination = server.destination;
    let client_call = client.send_request(destination, "hold");
    if !are_dials_simultaneous {
        wait_until("the first request is handled", || server.get_request_count() == 1).await;
    }
    let server_call = server.send_request(client.destination, "hold");
    wait_until("both requests are handled", || {
        server.get_request_count() == 1 && client.get_request_count() == 1
    })
    .await;
    drop(server);
    assert_error(server_call.await, CallError::Unreachable, "");
    match client_call.await {
        // One of two simultaneous connections is being closed, so its end is no evidence of a failure.
        Err(CallError::Refused(reason)) if are_dials_simultaneous => {
            assert!(reason.contains("another connection"), "{reason}")
        }
        result => assert_error(result, CallError::Unreachable, ""),
    }
    wait_until("the connections are closed", || client.get_connection_count() == 0).await;
    assert_error(client.send_request(destination, "echo").await, CallError::Absent, "refused");

    let _server = TestPeer::bind(destination.address, credentials, options).await;
    client.assert_echo(destination).await;
}

#[tokio::test]
async fn connection_from_a_restarted_peer_replaces_a_silent_one() {
    let server = TestPeer::start().await;
    let (credentials, options) = (create_credentials(), create_options(LONG_TIMEOUT));
    let old = TestPeer::bind(get_loopback_address(), credentials.clone(), options.clone()).await;
    let proxy = Proxy::start(server.destination).await;
    old.assert_echo(proxy.destination).await;
    proxy.delay.send_replace(LONG_TIMEOUT);

    let new = TestPeer::bind(get_loopback_address(), credentials, options).await;
    new.assert_echo(server.destination).await;
    server.assert_echo(old.destination).await;
    assert_eq!(new.get_request_count(), 1);
}

#[tokio::test]
async fn least_recently_used_idle_connection_is_closed() {
    let options = TransportOptions { max_connection_count: 6, ..create_options(LONG_TIMEOUT) };
    let client = TestPeer::start_with(options).await;
    let servers = join_all((0..4).map(|_| TestPeer::start())).await;
    let busy_call = client.send_request(servers[0].destination, "hold");
    wait_until("the request is handled", || servers[0].get_request_count() == 1).await;
    for index in [1, 2, 1, 3] {
        client.assert_echo(servers[index].destination).await;
    }
    wait_until("only the expected connection is closed", || {
        servers.iter().map(TestPeer::get_connection_count).eq([1, 1, 0, 1])
    })
    .await;
    servers[0].release_requests();
    assert_eq!(busy_call.await.unwrap(), "released");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_that_race_with_eviction_succeed() {
    let options = TransportOptions { max_connection_count: 6, ..create_options(LONG_TIMEOUT) };
    let peers = Arc::new(join_all((0..12).map(|_| TestPeer::start_with(options.clone()))).await);
    let tasks = (0..peers.len()).map(|index| {
        let peers = peers.clone();
        tokio::spawn(async move {
            for round in 0..100 {
                let destination = peers[(index * round + round / 3) % peers.len()].destination;
                let request = create_payload(round, round % 5 * 10_000);
                let response = peers[index].send_request(destination, request.clone()).await;
                assert!(response.unwrap() == request);
                assert!(peers[index].get_counters().socket_count < 6);
            }
        })
    });
    join_all(tasks).await.into_iter().for_each(Result::unwrap);
    assert_eq!(peers.iter().map(TestPeer::get_request_count).sum::<usize>(), 1200);
    assert!(peers.iter().map(|peer| peer.get_counters().dial_count).sum::<u64>() > 100);
}

#[tokio::test]
async fn idle_connection_sends_only_its_close_frames() {
    // An exchange that takes a fifth of the timeout is pinged, as it may be on a loaded machine.
    let timeout = 5 * SHORT_TIMEOUT;
    let options = TransportOptions { idle_timeout: timeout, ..create_options(timeout) };
    let client = TestPeer::start_with(options.clone()).await;
    let server = TestPeer::start_with(options).await;
    let proxy = Proxy::start(server.destination).await;
    client.assert_echo(proxy.destination).await;
    let bytes_before = proxy.get_relayed_bytes();
    wait_until("the connection is closed", || {
        client.get_connection_count() == 0 && server.get_connection_count() == 0
    })
    .await;
    let tls_record_overhead = 22;
    let close_bytes = frame::HEADER_BYTES + tls_record_overhead;
    assert_eq!(proxy.get_relayed_bytes() - bytes_before, 2 * close_bytes);
    client.assert_echo(proxy.destination).await;
}
