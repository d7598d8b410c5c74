//! Direct QUIC connections. A peer on loopback is nearby, so these tests delay the TCP dial.

use super::*;

/// Lets TCP serve only after QUIC has had its chance.
const SHORT_TCP_DELAY: Duration = Duration::from_millis(50);

fn set_tcp_delay(peer: &TestPeer, delay: Duration) {
    *peer.get_shared().tcp_dial_delay.lock() = delay;
}

pub(super) async fn start_peer(address: SocketAddr, credentials: &Credentials) -> TestPeer {
    loop {
        let peer = TestPeer::bind(address, credentials.clone(), create_options(LONG_TIMEOUT)).await;
        // The UDP port with the number of a free TCP port may be taken.
        if peer.get_shared().quic.as_ref().unwrap().socket.get_local_address()
            == peer.get_local_address()
        {
            set_tcp_delay(&peer, LONG_TIMEOUT);
            return peer;
        }
        drop(peer);
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

pub(super) async fn start_pair() -> [TestPeer; 2] {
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

/// Returns the destination of a peer that `client` is connected to, and whose process has ended.
async fn connect_and_kill(client: &TestPeer, credentials: Credentials) -> Destination {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
    let runtime = runtime.unwrap();
    let start = async move { start_peer(get_loopback_address(), &credentials).await };
    let server = runtime.spawn(start).await.unwrap();
    client.assert_echo(server.destination).await;
    // Without its runtime, the transport sends nothing when it is dropped.
    tokio::task::spawn_blocking(move || drop(runtime)).await.unwrap();
    server.destination
}

#[tokio::test]
async fn restarted_peer_resets_the_connections_of_its_earlier_process() {
    let ([client, _], credentials) = (start_pair().await, create_credentials());
    let destination = connect_and_kill(&client, credentials.clone()).await;
    let _server = start_peer(destination.address, &credentials).await;
    let first_result = client.send_request(destination, create_command("echo", 100)).await;
    assert!(matches!(first_result, Ok(_) | Err(CallError::Unreachable(_))), "{first_result:?}");
    client.assert_echo(destination).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn call_to_a_killed_peer_fails_without_a_timeout() {
    let [client, _] = start_pair().await;
    let destination = connect_and_kill(&client, create_credentials()).await;
    // If the connection has failed already, the new dial ends with TCP's refusal.
    set_tcp_delay(&client, SHORT_TCP_DELAY);
    assert_error(client.send_request(destination, "echo").await, CallError::Unreachable, "");
}

#[tokio::test]
async fn first_request_has_credit_before_the_other_end_has_seen_a_frame() {
    let [client, server] = start_pair().await;
    let mut session =
        crate::dial::dial_destination(client.get_shared(), server.destination).await.unwrap();
    let mut input = Vec::new();
    let mut record_input = |bytes: &[u8]| {
        input.extend_from_slice(bytes);
        Ok(())
    };
    let receive = |context: &mut std::task::Context| {
        session.stream.poll_receive(context, 1024, &mut record_input)
    };
    std::future::poll_fn(receive).await.unwrap();
    let header = frame::Decoder::default().decode_frame(&mut &input[..]).unwrap().unwrap().header;
    assert_eq!((header.kind, header.class), (frame::FrameKind::Credit, Foreground));
    assert!(header.call_id > 200_000 && server.get_connection_count() == 0);
}
