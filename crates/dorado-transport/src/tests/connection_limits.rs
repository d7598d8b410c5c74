//! The hard limit on connections, and floods of idle ones.

use futures::future::join_all;
use tokio::net::TcpSocket;

use super::*;
use crate::tls::Session;

pub(super) const LIMIT: usize = 32;

pub(super) async fn start_limited_peer() -> TestPeer {
    let options = TransportOptions { max_connection_count: LIMIT, ..create_options(LONG_TIMEOUT) };
    TestPeer::start_with(options).await
}

#[tokio::test]
async fn flood_of_sockets_without_a_handshake_does_not_exclude_a_peer() {
    // The first flood is silent and shares the peer's address. The second starts a TLS record.
    for (source, input) in [([127, 0, 0, 1], &[][..]), ([127, 0, 0, 3], &[22])] {
        let server = start_limited_peer().await;
        let mut sockets = Vec::new();
        for index in 0..8 * LIMIT {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind((source, 0).into()).unwrap();
            let mut socket = socket.connect(server.destination.address).await.unwrap();
            let _ = socket.write_all(input).await;
            sockets.push(socket);
            if index % LIMIT == LIMIT - 1 {
                TestPeer::start().await.assert_echo(server.destination).await;
            }
            assert!(server.get_counters().socket_count < LIMIT as u64);
        }
        assert!(server.get_counters().refused_connection_count >= 7 * LIMIT as u64);
        if input.is_empty() {
            assert_eq!(sockets[0].read_u8().await.unwrap(), u8::from(rustls::ContentType::Alert));
        }
    }
}

#[tokio::test]
async fn idle_connections_that_never_close_make_room_for_a_peer() {
    let (client, server) = (TestPeer::start().await, start_limited_peer().await);
    let mut sessions = Vec::new();
    for _ in 0..2 * LIMIT {
        sessions.push(Session::dial(server.destination.address, &create_credentials()).await);
        assert!(server.get_counters().socket_count < LIMIT as u64);
    }
    assert!(sessions.iter().any(Result::is_err));
    server.assert_echo(client.destination).await;
    TestPeer::start().await.assert_echo(server.destination).await;
}

#[tokio::test]
async fn busy_peer_refuses_connections_and_can_still_dial() {
    let server = start_limited_peer().await;
    let clients = join_all((0..LIMIT).map(|_| TestPeer::start())).await;
    let mut held_calls = Vec::new();
    for client in &clients[2..] {
        held_calls.push(client.send_request(server.destination, "hold"));
        wait_until("the request is handled", || server.get_request_count() == held_calls.len())
            .await;
    }
    let new_client = TestPeer::start_with(create_options(5 * SHORT_TIMEOUT)).await;
    let result = new_client.send_request(server.destination, "echo").await;
    assert_error(result, CallError::Refused, "at its connection limit");
    server.assert_echo(clients[1].destination).await;
    let waiting_call = clients[0].send_request(server.destination, "echo");
    wait_until("the dial is repeated", || clients[0].get_counters().dial_count > 1).await;
    server.release_requests();
    assert!(join_all(held_calls).await.iter().all(Result::is_ok));
    assert_eq!(waiting_call.await.unwrap(), "echo");
}

#[tokio::test]
async fn dials_beyond_the_limit_wait_and_foreground_dials_go_first() {
    let client = start_limited_peer().await;
    let servers = join_all((0..2 * LIMIT).map(|_| TestPeer::start())).await;
    let start_call =
        |server: &TestPeer| client.call(server.destination, Rebalance, "hold".into(), None);
    let calls = tokio::spawn(join_all(servers[1..].iter().map(start_call)));
    let count_requests = || servers.iter().map(TestPeer::get_request_count).sum::<usize>();
    wait_until("the background limit is reached", || count_requests() == 27).await;
    client.assert_echo(servers[0].destination).await;
    assert_eq!(count_requests(), 28);
    servers.iter().for_each(TestPeer::release_requests);
    wait_until("all calls are complete", || {
        assert!(client.get_counters().socket_count < LIMIT as u64);
        calls.is_finished()
    })
    .await;
    assert!(calls.await.unwrap().iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn control_dials_do_not_evict_the_connections_of_a_read() {
    // The clock stands still while a blocking task runs, so no reservation expires.
    let (_clock_guard, receiver) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || receiver.recv());
    let reader = start_limited_peer().await;
    let holders = join_all((0..14).map(|_| TestPeer::start())).await;
    join_all(holders.iter().map(|holder| reader.assert_echo(holder.destination))).await;
    let others = join_all((0..LIMIT / 2).map(|_| TestPeer::start())).await;
    for other in &others {
        reader.call(other.destination, Control, "echo".into(), None).await.unwrap();
    }
    join_all(holders.iter().map(|holder| reader.assert_echo(holder.destination))).await;
    assert_eq!(reader.get_counters().dial_count as usize, holders.len() + others.len());
}

#[tokio::test]
async fn calls_that_are_dropped_during_their_dials_reserve_no_connections() {
    let reader = start_limited_peer().await;
    let holders = join_all((0..14).map(|_| TestPeer::start())).await;
    holders.iter().for_each(|holder| drop(reader.send_request(holder.destination, "echo")));
    wait_until("the calls are complete", || reader.is_idle()).await;
    let others = join_all((0..LIMIT / 2).map(|_| TestPeer::start())).await;
    for other in &others {
        reader.call(other.destination, Control, "echo".into(), None).await.unwrap();
    }
    assert!(others.iter().all(|other| reader.find_path(other.destination.peer.unwrap()).is_some()));
}

/// Returns the servers of `count` calls of `client`, which they hold.
pub(super) async fn hold_control_calls(client: &TestPeer, count: usize) -> Vec<TestPeer> {
    let servers = join_all((0..count).map(|_| TestPeer::start())).await;
    for server in &servers {
        tokio::spawn(client.call(server.destination, Control, "hold".into(), None));
        wait_until("the request is held", || server.get_request_count() == 1).await;
    }
    servers
}

/// Returns the relay and the calls of 4 dials of `client`, which wait for their introductions for ever.
async fn start_stalled_introductions(client: &TestPeer, class: TrafficClass) -> impl Sized + use<> {
    let relay = TestPeer::start().await;
    let proxy = Proxy::start(relay.destination).await;
    client.assert_echo(proxy.destination).await;
    proxy.delay.send_replace(LONG_TIMEOUT);
    let calls = [1, 2, 3, 4].map(|byte| {
        let peer = Some(PeerId([byte; 16]));
        client.call(Destination { peer, ..proxy.destination }, class, "echo".into(), None)
    });
    let pool = &client.get_shared().pool;
    wait_until("4 dials wait for the relay", || pool.lock().count_introductions() == 4).await;
    (relay, proxy, calls)
}

#[tokio::test]
async fn other_peers_take_no_socket_that_a_dial_waits_for() {
    let client = start_limited_peer().await;
    let _introductions = start_stalled_introductions(&client, Foreground).await;
    let _servers = hold_control_calls(&client, LIMIT - 6).await;
    let other = TestPeer::start().await;
    let _call = client.send_request(other.destination, "echo");
    assert_eq!(client.get_counters().waiting_dial_count, 1);

    let stranger = TestPeer::start_with(create_options(5 * SHORT_TIMEOUT)).await;
    let result = stranger.send_request(client.destination, "echo").await;
    assert_error(result, CallError::Refused, "at its connection limit");
}

#[tokio::test]
async fn dials_that_wait_for_introductions_get_room_before_new_dials() {
    let client = start_limited_peer().await;
    let _introductions = start_stalled_introductions(&client, Foreground).await;
    let servers = hold_control_calls(&client, LIMIT - 6).await;

    let other = TestPeer::start().await;
    let call = client.send_request(other.destination, "echo");
    assert_eq!(client.get_counters().waiting_dial_count, 1);
    servers.iter().for_each(TestPeer::release_requests);
    assert_eq!(call.await.unwrap(), "echo");
}

#[tokio::test]
async fn introductions_exclude_no_peer_while_no_dial_waits() {
    let client = start_limited_peer().await;
    let _introductions = start_stalled_introductions(&client, Foreground).await;
    let _servers = hold_control_calls(&client, LIMIT - 6).await;
    let pool = client.get_shared().pool.lock();
    assert!(pool.has_room_for_handshake(get_loopback_address().ip()));
}

#[tokio::test]
async fn control_introductions_delay_no_dial() {
    let client = start_limited_peer().await;
    let _introductions = start_stalled_introductions(&client, Control).await;
    let _servers = hold_control_calls(&client, LIMIT - 6).await;
    let other = TestPeer::start().await;
    let _call = client.send_request(other.destination, "echo");
    assert_eq!(client.get_counters().waiting_dial_count, 0);
}

#[tokio::test]
async fn no_connection_is_closed_for_introductions_that_have_room() {
    let client = start_limited_peer().await;
    let _introductions = start_stalled_introductions(&client, Foreground).await;
    let servers = hold_control_calls(&client, LIMIT - 6).await;
    servers.iter().for_each(TestPeer::release_requests);
    let pool = &client.get_shared().pool;
    let list_connections = || pool.lock().list_established_connections();
    let count_idle = || list_connections().iter().filter(|other| other.is_idle()).count();
    wait_until("the calls are complete", || count_idle() == servers.len()).await;
    pool.lock().reclaim_connections(1);
    assert_eq!(count_idle(), servers.len() - 1);
}

#[tokio::test]
async fn control_introductions_close_no_connection_in_advance() {
    let client = start_limited_peer().await;
    let servers = join_all((0..24).map(|_| TestPeer::start())).await;
    for server in &servers {
        client.call(server.destination, Control, "echo".into(), None).await.unwrap();
    }
    let _introductions = start_stalled_introductions(&client, Control).await;
    let mut pool = client.get_shared().pool.lock();
    pool.evict_excess_connections(None);
    assert_eq!(pool.list_established_connections().len(), servers.len() + 1);
}

#[tokio::test]
async fn background_dials_close_one_connection_at_a_time() {
    let client = start_limited_peer().await;
    let others = join_all((0..8).map(|_| TestPeer::start())).await;
    let servers = hold_control_calls(&client, LIMIT - 4).await;
    servers.iter().for_each(TestPeer::release_requests);
    wait_until("the calls are complete", || client.is_idle()).await;
    let _calls = Vec::from_iter(
        others.iter().map(|other| client.call(other.destination, Rebalance, "echo".into(), None)),
    );
    let mut pool = client.get_shared().pool.lock();
    assert!(pool.poll_dials().0.is_empty());
    assert_eq!(pool.list_established_connections().len(), servers.len() - 1);
}

#[tokio::test]
async fn full_pool_dials_a_relay_for_an_announcement_only_without_another_route() {
    for (held_count, is_relay_connected, expected) in [(0, true, 1), (20, true, 0), (20, false, 1)]
    {
        let client = start_limited_peer().await;
        let (relay, other_relay) = (TestPeer::start().await, TestPeer::start().await);
        let _servers = hold_control_calls(&client, held_count).await;
        if is_relay_connected {
            client.assert_echo(relay.destination).await;
        }
        let (address, first_count) =
            (other_relay.destination.address, client.get_counters().dial_count);
        let target = dorado_core::Contact { id: PeerId([1; 16]), address };
        crate::nat::send_introduced_packet(
            client.get_shared(),
            target,
            relay.destination.peer.unwrap(),
        );
        let dial_count = client.get_counters().dial_count - first_count;
        assert_eq!(
            dial_count, expected,
            "held_count={held_count}, is_relay_connected={is_relay_connected}"
        );
    }
}

#[tokio::test]
async fn connection_that_carries_own_relayed_packets_is_not_closed_for_a_dial() {
    let (client, relay) = (start_limited_peer().await, TestPeer::start().await);
    let _servers = hold_control_calls(&client, LIMIT - 2).await;
    client.call(relay.destination, Control, "echo".into(), None).await.unwrap();
    // No time passes between the packet and the eviction.
    tokio::time::pause();
    let (mut pool, relay_id) = (client.get_shared().pool.lock(), relay.destination.peer.unwrap());
    pool.record_own_packets(relay_id);
    pool.reclaim_connections(1);
    assert!(pool.find_path(relay_id).is_some());
}

#[tokio::test]
async fn awaited_dial_overtakes_those_whose_callers_have_left() {
    let client = start_limited_peer().await;
    let servers = hold_control_calls(&client, LIMIT - 1).await;
    let others = join_all((0..8).map(|_| TestPeer::start())).await;
    others.iter().for_each(|other| drop(client.send_request(other.destination, "hold")));
    let holder = TestPeer::start().await;
    let _call = client.send_request(holder.destination, "hold");
    servers[0].release_requests();
    let count_requests = || others.iter().map(TestPeer::get_request_count).sum::<usize>();
    wait_until("one dial starts", || holder.get_request_count() + count_requests() > 0).await;
    assert_eq!(holder.get_request_count(), 1);
}

#[tokio::test(start_paused = true)]
async fn reserved_connections_and_those_to_relays_leave_room_for_a_dial() {
    // The clock stands still while a blocking task runs, so no reservation expires.
    let (_clock_guard, receiver) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || receiver.recv());
    let reader = start_limited_peer().await;
    let peers = join_all((0..LIMIT - 1).map(|_| TestPeer::start())).await;
    let (relays, holders) = peers.split_at(11);
    for relay in relays {
        reader.call(relay.destination, Control, "echo".into(), None).await.unwrap();
        reader.get_shared().pool.lock().record_own_packets(relay.destination.peer.unwrap());
    }
    for holder in holders {
        reader.assert_echo(holder.destination).await;
    }
    let is_connected =
        |peer: &&TestPeer| reader.find_path(peer.destination.peer.unwrap()).is_some();
    // The idle limit of 25 is exceeded only by the newest connection.
    assert_eq!([relays, holders].map(|peers| peers.iter().filter(is_connected).count()), [11, 15]);
}
