//! Direct QUIC connections. A peer on loopback is nearby, so these tests delay the TCP dial.

use super::*;

/// Lets TCP serve only after QUIC has had its chance.
const SHORT_TCP_DELAY: Duration = Duration::from_millis(50);

fn set_tcp_delay(peer: &TestPeer, delay: Duration) {
    *peer.get_shared().tcp_dial_delay.lock() = delay;
}

async fn start_peer(address: SocketAddr, credentials: &Credentials) -> TestPeer {
    loop {
        let upload_bytes_per_second = Some(crate::quic::MAX_UPLOAD_BYTES_PER_SECOND);
        let options = TransportOptions { upload_bytes_per_second, ..create_options(LONG_TIMEOUT) };
        let peer = TestPeer::bind(address, credentials.clone(), options).await;
        // The UDP port with the number of a free TCP port may be taken.
        if peer.get_shared().direct_endpoint.is_some() {
            set_tcp_delay(&peer, LONG_TIMEOUT);
            return peer;
        }
        drop(peer);
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

async fn start_pair() -> [TestPeer; 2] {
    let start = async || start_peer(get_loopback_address(), &create_credentials()).await;
    [start().await, start().await]
}

#[tokio::test]
async fn one_connection_carries_every_class_in_both_directions() {
    let [client, server] = start_pair().await;
    let sender = client.send_request(server.destination, "sender").await.unwrap();
    assert_eq!(sender[..], client.destination.peer.unwrap().0);
    let mut calls = Vec::new();
    for (index, class) in TrafficClass::ALL.into_iter().enumerate() {
        for (caller, callee) in [(&client, &server), (&server, &client)] {
            let request = create_payload(index, 1 << (3 * index + 2));
            calls.push((caller.call(callee.destination, class, request.clone(), None), request));
        }
    }
    for (call, expected) in calls {
        assert!(call.await.unwrap() == expected);
    }
    assert_eq!((client.get_counters().dial_count, server.get_counters().dial_count), (1, 0));
}

#[tokio::test]
async fn tcp_serves_a_peer_whose_udp_port_does_not_answer() {
    let [client, _] = start_pair().await;
    set_tcp_delay(&client, SHORT_TCP_DELAY);
    let options = TransportOptions { is_quic_enabled: false, ..create_options(LONG_TIMEOUT) };
    let server = TestPeer::start_with(options).await;
    client.assert_echo(server.destination).await;
    assert_eq!(client.get_counters().dial_count, 1);
}

#[tokio::test]
async fn peer_of_another_network_is_incompatible() {
    let [client, _] = start_pair().await;
    set_tcp_delay(&client, SHORT_TCP_DELAY);
    let invitation = Invitation::create(&RootKey::generate());
    let foreign_credentials = Credentials::new(&invitation, &PeerKey::generate());
    let server = start_peer(get_loopback_address(), &foreign_credentials).await;
    let result = client.send_request(server.destination, "echo").await;
    assert_error(result, CallError::Incompatible, "not from this network's root key");
    assert_eq!(server.get_request_count(), 0);
}

#[tokio::test]
async fn revocation_closes_the_connection_and_refuses_the_next() {
    let [client, server] = start_pair().await;
    let held_call = client.send_request(server.destination, "hold");
    wait_until("the request is held", || server.get_request_count() == 1).await;
    let subject = Subject::Peer(client.destination.peer.unwrap());
    let revocation = RootKey::from_seed([1; 32]).sign_revocation(subject);
    server.get_shared().credentials.get_revocations().insert(revocation);
    assert!(held_call.await.is_err());
    let result = client.send_request(server.destination, "echo").await;
    assert_error(result, CallError::Incompatible, "this peer or its invitation is revoked");
    assert_eq!(server.get_request_count(), 1);
}

#[tokio::test]
async fn shutdown_fails_the_calls_of_the_other_end_without_a_timeout() {
    let [client, server] = start_pair().await;
    let held_call = client.send_request(server.destination, "hold");
    wait_until("the request is held", || server.get_request_count() == 1).await;
    drop(server);
    assert_error(held_call.await, CallError::Unreachable, "closed");
}

#[tokio::test]
async fn restarted_peer_resets_the_connections_of_its_earlier_process() {
    let ([client, _], credentials) = (start_pair().await, create_credentials());
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
    let runtime = runtime.unwrap();
    let earlier_credentials = credentials.clone();
    let start = async move { start_peer(get_loopback_address(), &earlier_credentials).await };
    let earlier = runtime.spawn(start).await.unwrap();
    let destination = earlier.destination;
    client.assert_echo(destination).await;
    // Without its runtime, the transport sends nothing when it is dropped.
    tokio::task::spawn_blocking(move || drop(runtime)).await.unwrap();
    drop(earlier);

    let _server = start_peer(destination.address, &credentials).await;
    let first_result = client.send_request(destination, create_command("echo", 100)).await;
    assert!(matches!(first_result, Ok(_) | Err(CallError::Unreachable(_))), "{first_result:?}");
    client.assert_echo(destination).await;
}

#[tokio::test]
async fn closed_port_gets_no_quic_handshake_once_its_backoff_is_full() {
    let upload_bytes_per_second = Some(crate::quic::MAX_UPLOAD_BYTES_PER_SECOND);
    let options = TransportOptions { upload_bytes_per_second, ..create_options(5 * SHORT_TIMEOUT) };
    let client = TestPeer::start_with(options).await;
    set_tcp_delay(&client, SHORT_TCP_DELAY);
    // A socket that does not listen keeps its port closed.
    let (_tcp_socket, udp_socket) = loop {
        let tcp_socket = tokio::net::TcpSocket::new_v4().unwrap();
        tcp_socket.bind(get_loopback_address()).unwrap();
        if let Ok(udp_socket) = std::net::UdpSocket::bind(tcp_socket.local_addr().unwrap()) {
            break (tcp_socket, udp_socket);
        }
    };
    udp_socket.set_nonblocking(true).unwrap();
    let destination = Destination { address: udp_socket.local_addr().unwrap(), peer: None };
    let count_packets = async |dial_count| {
        for _ in 0..dial_count {
            assert_error(client.send_request(destination, "echo").await, CallError::Absent, "");
        }
        std::iter::from_fn(|| udp_socket.recv(&mut [0; 1]).ok()).count()
    };
    count_packets(12).await;
    assert!(count_packets(8).await < 8);
}
