//! The choice of relays, and the paths through them.

use futures::future::join_all;

use super::*;

async fn start_relay(upload_mbit: u64) -> TestPeer {
    let upload_bytes_per_second = Some(upload_mbit * 125_000);
    TestPeer::start_with(TransportOptions {
        upload_bytes_per_second,
        ..create_options(LONG_TIMEOUT)
    })
    .await
}

async fn start_client(relay: &TestPeer) -> TestPeer {
    let client = TestPeer::start().await;
    crate::nat::start_registration(client.get_shared(), relay.destination);
    wait_for_relay(&client, relay).await;
    client
}

/// Returns a client of `relay` whose connections to other clients stay relayed.
async fn start_symmetric_client(relay: &TestPeer, options: TransportOptions) -> TestPeer {
    let client = TestPeer::start_with(options).await;
    client.get_shared().nat.is_punching_disabled.store(true, Ordering::Relaxed);
    crate::nat::start_registration(client.get_shared(), relay.destination);
    wait_for_relay(&client, relay).await;
    client
}

/// Returns the destination at which other peers know `client`.
fn get_contact(client: &TestPeer) -> Destination {
    Destination { address: client.get_advertised_address().unwrap(), ..client.destination }
}

async fn wait_for_relay(client: &TestPeer, relay: &TestPeer) {
    let expected = Some(relay.destination.address);
    wait_until("the client has its relay", || client.get_advertised_address() == expected).await;
}

#[tokio::test]
async fn only_client_of_a_slow_relay_moves_to_a_fast_one_that_has_more_clients() {
    let (slow_relay, fast_relay) = (start_relay(5).await, start_relay(20).await);
    let _others = [start_client(&fast_relay).await, start_client(&fast_relay).await];
    let client = TestPeer::start().await;
    client.assert_echo(fast_relay.destination).await;
    crate::nat::start_registration(client.get_shared(), slow_relay.destination);
    wait_for_relay(&client, &fast_relay).await;
}

#[tokio::test]
async fn client_prefers_a_measured_uplink_to_a_higher_upload_limit() {
    let (unmeasured_relay, measured_relay) = (start_relay(20).await, start_relay(5).await);
    measured_relay.get_shared().uplink.set_bytes_per_second(625_000);
    let client = TestPeer::start().await;
    client.assert_echo(measured_relay.destination).await;
    crate::nat::start_registration(client.get_shared(), unmeasured_relay.destination);
    wait_for_relay(&client, &measured_relay).await;
}

#[tokio::test]
async fn client_leaves_a_relay_with_the_best_offer_if_its_answers_are_late() {
    let (late_relay, other_relay) = (start_relay(20).await, start_relay(5).await);
    let (client, proxy) = (TestPeer::start().await, Proxy::start(late_relay.destination).await);
    client.assert_echo(other_relay.destination).await;
    crate::nat::start_registration(client.get_shared(), proxy.destination);
    wait_for_relay(&client, &late_relay).await;
    proxy.delay.send_replace(SHORT_TIMEOUT);
    wait_for_relay(&client, &other_relay).await;
}

#[tokio::test]
async fn client_leaves_a_withdrawn_relay_for_a_slower_one() {
    let (withdrawn_relay, slow_relay) = (start_relay(20).await, start_relay(1).await);
    withdrawn_relay.set_relay_withdrawn(true);
    let _client_without_another_relay = start_client(&withdrawn_relay).await;
    let client = TestPeer::start().await;
    client.assert_echo(slow_relay.destination).await;
    crate::nat::start_registration(client.get_shared(), withdrawn_relay.destination);
    wait_for_relay(&client, &slow_relay).await;
}

#[tokio::test]
async fn ipv4_client_leaves_a_relay_with_an_ipv6_address_for_a_slower_one() {
    // No peer dials that address.
    let advertised_address = Some("[2001:db8::1]:7400".parse().unwrap());
    let options = TransportOptions { advertised_address, ..create_options(LONG_TIMEOUT) };
    let (ipv6_relay, slow_relay) = (TestPeer::start_with(options).await, start_relay(1).await);
    let client = TestPeer::start().await;
    client.assert_echo(slow_relay.destination).await;
    crate::nat::start_registration(client.get_shared(), ipv6_relay.destination);
    wait_for_relay(&client, &slow_relay).await;
}

#[tokio::test]
async fn path_is_direct_once_a_hole_is_punched() {
    let relay = start_relay(20).await;
    let (caller, callee) = (start_client(&relay).await, start_client(&relay).await);
    let peer = callee.destination.peer.unwrap();
    assert_eq!(caller.find_path(peer), None);
    assert_eq!(caller.find_path(relay.destination.peer.unwrap()), Some(PathKind::Direct));
    let destination = Destination { peer: Some(peer), ..relay.destination };
    caller.assert_echo(destination).await;
    wait_until("the path is punched", || caller.get_counters().punched_connection_count == 1).await;
    caller.assert_echo(destination).await;
    assert_eq!(caller.find_path(peer), Some(PathKind::Direct));
}

#[tokio::test]
async fn handshake_for_a_withdrawn_offer_is_refused() {
    let relay = start_relay(20).await;
    let peers = [start_client(&relay).await, start_client(&relay).await];
    let peers = peers.each_ref().map(|peer| peer.get_shared());
    let error = crate::nat::answer_withdrawn_offer(peers, relay.destination.peer.unwrap()).await;
    assert!(error.to_string().contains("refused"), "{error}");
}

#[tokio::test]
async fn only_foreground_calls_exempt_the_connection_to_their_relay() {
    let relay = start_relay(20).await;
    let caller = start_symmetric_client(&relay, create_options(LONG_TIMEOUT)).await;
    let callee = start_client(&relay).await;
    let get_time =
        || caller.get_shared().pool.lock().find_own_packets_time(relay.destination.peer.unwrap());
    let send_control = || caller.call(get_contact(&callee), Control, "echo".into(), None);
    send_control().await.unwrap();
    let handshake_time = get_time();
    send_control().await.unwrap();
    assert_eq!(get_time(), handshake_time);
    caller.assert_echo(get_contact(&callee)).await;
    assert!(get_time() > handshake_time);
}

#[tokio::test]
async fn connection_through_a_relay_authenticates_both_ends() {
    let relay = start_relay(20).await;
    let caller = start_symmetric_client(&relay, create_options(LONG_TIMEOUT)).await;
    let callee = start_client(&relay).await;
    let sender = caller.send_request(get_contact(&callee), "sender").await.unwrap();
    assert_eq!(sender[..], caller.destination.peer.unwrap().0);
    assert_eq!(caller.find_path(callee.destination.peer.unwrap()), Some(PathKind::Relayed));
}

#[tokio::test]
async fn relay_that_misses_a_revocation_connects_no_revoked_peer() {
    let relay = start_relay(20).await;
    let (peer, revoked) = (start_client(&relay).await, start_client(&relay).await);
    let subject = Subject::Peer(revoked.destination.peer.unwrap());
    let revocation = RootKey::from_seed([1; 32]).sign_revocation(subject);
    peer.get_shared().credentials.get_revocations().insert(revocation);
    let result = peer.send_request(get_contact(&revoked), "echo").await;
    assert_error(result, CallError::Incompatible, "is revoked");
    revoked.send_request(get_contact(&peer), "echo").await.unwrap_err();
    assert_eq!([peer.get_request_count(), revoked.get_request_count()], [0, 0]);
}

/// Returns a relay, its client with an upload limit of 1 MB/s, and another client connected to that.
async fn start_relayed_pair() -> [TestPeer; 3] {
    let relay = TestPeer::start().await;
    let upload_bytes_per_second = Some(1_000_000);
    let options = TransportOptions { upload_bytes_per_second, ..create_options(LONG_TIMEOUT) };
    let (caller, callee) =
        (start_symmetric_client(&relay, options).await, start_client(&relay).await);
    caller.assert_echo(get_contact(&callee)).await;
    [relay, caller, callee]
}

fn create_sink_request(length: usize) -> Bytes {
    [&b"sink"[..], &create_payload(0, length)].concat().into()
}

#[tokio::test]
async fn relayed_background_call_yields_to_a_direct_foreground_call() {
    let [relay, caller, callee] = start_relayed_pair().await;
    let (request, server) = (create_sink_request(1_000_000), TestPeer::start().await);
    let _call = caller.call(get_contact(&callee), Rebalance, request.clone(), None);
    caller.send_request(server.destination, request).await.unwrap();
    let forwarded_bytes = relay.get_counters().forwarded_bytes;
    assert!(forwarded_bytes < 200_000, "forwarded_bytes={forwarded_bytes}");
}

/// It counts the bytes that precede the small call, and not their time.
#[tokio::test]
async fn small_call_overtakes_a_transfer_through_a_slow_relay() {
    let relay = start_relay(1).await;
    let caller = start_symmetric_client(&relay, create_options(LONG_TIMEOUT)).await;
    let callee = start_client(&relay).await;
    caller.assert_echo(get_contact(&callee)).await;
    let _transfer = caller.send_request(get_contact(&callee), create_sink_request(4_000_000));
    let get_received_bytes =
        || callee.get_counters().received_bytes[Foreground.get_counter_index()];
    wait_until("the transfer is under way", || get_received_bytes() > 100_000).await;
    let sent_bytes = caller.get_counters().sent_bytes[Foreground.get_counter_index()];
    let backlog_bytes = sent_bytes.saturating_sub(get_received_bytes());
    assert!(backlog_bytes < 60_000, "{backlog_bytes} bytes have left the outbox, and not arrived");
    caller.assert_echo(get_contact(&callee)).await;
    assert_eq!(callee.get_request_count(), 2, "the transfer has ended first");
}

#[tokio::test]
async fn overloaded_relay_divides_its_uplink_among_its_senders() {
    let relay = start_relay(1).await;
    let callee = start_client(&relay).await;
    let start_caller = |_| start_symmetric_client(&relay, create_options(LONG_TIMEOUT));
    let callers = join_all((0..3).map(start_caller)).await;
    let start_transfer = |caller: &TestPeer| {
        caller.send_request(get_contact(&callee), create_sink_request(8_000_000))
    };
    let _transfers = Vec::from_iter(callers.iter().map(start_transfer));
    let is_limited = |caller: &TestPeer| {
        caller.get_shared().nat.relay_share.named_rate.lock().is_some_and(|rate| rate < 62_500)
    };
    wait_until("the relay names a share", || callers.iter().any(is_limited)).await;
    let has_share = |caller: &TestPeer| caller.get_shared().nat.relay_share.get_share() < 0.4;
    wait_until("every caller has its share", || callers.iter().all(has_share)).await;
}

#[tokio::test]
async fn relayed_call_stays_within_the_upload_limit() {
    let [_relay, caller, callee] = start_relayed_pair().await;
    let started_at = tokio::time::Instant::now();
    caller.send_request(get_contact(&callee), create_sink_request(1_000_000)).await.unwrap();
    // This is a lower bound on time, which a slow machine cannot violate.
    assert!(started_at.elapsed() > Duration::from_millis(900), "{:?}", started_at.elapsed());
}

#[tokio::test]
async fn idle_route_moves_to_the_relay_of_its_sender_if_that_of_its_receiver_is_silent() {
    let (own_relay, other_relay) = (start_relay(20).await, start_relay(20).await);
    let (sender, receiver) = (start_client(&own_relay).await, TestPeer::start().await);
    let proxy = Proxy::start(other_relay.destination).await;
    crate::nat::start_registration(receiver.get_shared(), proxy.destination);
    wait_for_relay(&receiver, &other_relay).await;
    crate::nat::start_endpoint(receiver.get_shared()).await;
    sender.assert_echo(other_relay.destination).await;
    receiver.assert_echo(own_relay.destination).await;
    proxy.delay.send_replace(LONG_TIMEOUT);

    crate::nat::send_first_packet(sender.get_shared(), get_contact(&receiver)).await;
    let peer = receiver.destination.peer.unwrap();
    let find_relay = || crate::nat::find_announced_relay(sender.get_shared(), peer);
    wait_until("the route is announced", || find_relay() == own_relay.destination.peer).await;
}

/// Otherwise the targets are refused, and each refusal closes only one connection.
#[tokio::test]
async fn dials_that_wait_for_introductions_close_idle_connections_in_advance() {
    let options = TransportOptions { max_connection_count: 16, ..create_options(LONG_TIMEOUT) };
    let idle_count = options.get_connection_limits().idle_count;
    let (caller, relay) = (TestPeer::start_with(options).await, TestPeer::start().await);
    let proxy = Proxy::start(relay.destination).await;
    let others = join_all((1..idle_count).map(|_| TestPeer::start())).await;
    for destination in others.iter().map(|other| other.destination).chain([proxy.destination]) {
        caller.assert_echo(destination).await;
    }
    assert_eq!(caller.get_connection_count(), idle_count as u64);
    proxy.delay.send_replace(LONG_TIMEOUT);
    let _calls = [1, 2, 3, 4].map(|byte| {
        caller.send_request(
            Destination { peer: Some(PeerId([byte; 16])), ..proxy.destination },
            "echo",
        )
    });
    let has_room = || caller.get_connection_count() == idle_count as u64 - 4;
    wait_until("4 idle connections are closed", has_room).await;
}

#[tokio::test]
async fn handshake_does_not_depend_on_the_relay_of_its_dialler() {
    let (own_relay, other_relay) = (start_relay(20).await, start_relay(20).await);
    let (caller, callee) = (TestPeer::start().await, start_client(&other_relay).await);
    let proxy = Proxy::start(own_relay.destination).await;
    crate::nat::start_registration(caller.get_shared(), proxy.destination);
    wait_for_relay(&caller, &own_relay).await;
    callee.assert_echo(own_relay.destination).await;
    proxy.delay.send_replace(LONG_TIMEOUT);
    let call = caller.assert_echo(get_contact(&callee));
    tokio::time::timeout(Duration::from_secs(60), call).await.expect("the call ends");
}
