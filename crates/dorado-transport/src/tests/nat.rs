//! Address discovery, relays and changes of path, without a router.

use std::sync::atomic::AtomicBool;

use futures::future::join_all;
use tokio::{net::UdpSocket, time::timeout};

use super::*;
use crate::{listener::HandshakeSlot, nat::exchange_public_address};

const MIGRATED_IP: [u8; 4] = [127, 0, 0, 77];
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
/// Long enough that a busy machine causes no silence, and short enough for retries within a test.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

async fn start_peer(options: TransportOptions) -> TestPeer {
    loop {
        let options = TransportOptions { is_port_mapping_enabled: false, ..options.clone() };
        let peer = TestPeer::start_with(options).await;
        // The UDP port with the number of a free TCP port may be taken.
        if peer.get_shared().direct_endpoint.is_some() {
            return peer;
        }
    }
}

async fn start_discovering_peer(silence_timeout: Duration) -> TestPeer {
    let peer = start_peer(create_options(silence_timeout)).await;
    peer.start_address_discovery();
    peer
}

async fn start_quic_peer(silence_timeout: Duration) -> TestPeer {
    let upload_bytes_per_second = Some(crate::quic::MAX_UPLOAD_BYTES_PER_SECOND);
    let options = TransportOptions { upload_bytes_per_second, ..create_options(silence_timeout) };
    let peer = start_peer(options).await;
    *peer.get_shared().tcp_dial_delay.lock() = LONG_TIMEOUT;
    peer
}

/// Returns a peer with a public address, which nobody dials. Callers on loopback are on its LAN.
async fn start_public_peer(max_connection_count: usize) -> TestPeer {
    let advertised_address = Some(([192, 0, 2, 1], 7400).into());
    let options = create_options(LONG_TIMEOUT);
    start_peer(TransportOptions { advertised_address, max_connection_count, ..options }).await
}

async fn wait_for_reachability(peer: &TestPeer, expected: Reachability) {
    let description = format!("the reachability is {expected}");
    wait_until(&description, || peer.get_counters().reachability == expected).await;
}

async fn start_relayed_peer(relay: &TestPeer) -> TestPeer {
    let peer = start_discovering_peer(LONG_TIMEOUT).await;
    peer.assert_echo(relay.destination).await;
    wait_for_reachability(&peer, Reachability::Relayed).await;
    peer
}

/// Relays the UDP packets of one client to a peer.
struct UdpProxy {
    destination: Destination,
    /// Makes the packets to the peer come from `MIGRATED_IP`.
    has_migrated: AtomicBool,
    drops_long_packets: AtomicBool,
    relayed_bytes: AtomicUsize,
}

impl UdpProxy {
    async fn start(target: Destination) -> Arc<UdpProxy> {
        let socket = UdpSocket::bind(get_loopback_address()).await.unwrap();
        let migrated_socket = UdpSocket::bind(SocketAddr::from((MIGRATED_IP, 0))).await.unwrap();
        let proxy = Arc::new(UdpProxy {
            destination: Destination { address: socket.local_addr().unwrap(), ..target },
            has_migrated: false.into(),
            drops_long_packets: false.into(),
            relayed_bytes: 0.into(),
        });
        let settings = proxy.clone();
        tokio::spawn(async move {
            let (mut buffer, mut other_buffer, mut client) = ([0; 2048], [0; 2048], None);
            loop {
                let (packet, source) = tokio::select! {
                    Ok((length, source)) = socket.recv_from(&mut buffer) => {
                        (&buffer[..length], source)
                    }
                    Ok((length, source)) = migrated_socket.recv_from(&mut other_buffer) => {
                        (&other_buffer[..length], source)
                    }
                };
                let client = *client.get_or_insert(source);
                let (sender, address) = match settings.has_migrated.load(Ordering::Relaxed) {
                    _ if source == target.address => (&socket, client),
                    true => (&migrated_socket, target.address),
                    false => (&socket, target.address),
                };
                if packet.len() < 600 || !settings.drops_long_packets.load(Ordering::Relaxed) {
                    settings.relayed_bytes.fetch_add(packet.len(), Ordering::Relaxed);
                    let _ = sender.send_to(packet, address).await;
                }
            }
        });
        proxy
    }
}

#[tokio::test]
async fn refused_probe_is_repeated_on_the_open_connection() {
    let helper = start_peer(create_options(LONG_TIMEOUT)).await;
    let peer = start_peer(create_options(SILENCE_TIMEOUT)).await;
    peer.assert_echo(helper.destination).await;
    let reserve_slot = || HandshakeSlot::reserve(helper.get_shared(), [127, 0, 0, 9].into());
    let slots: Vec<_> = std::iter::from_fn(reserve_slot).collect();
    let count_received_bytes = || peer.get_counters().received_bytes[Control.get_counter_index()];
    let refused_bytes =
        count_received_bytes() + "the helper is at its connection limit".len() as u64;
    peer.start_address_discovery();
    wait_until("the probe is refused", || count_received_bytes() > refused_bytes).await;
    drop(slots);
    wait_for_reachability(&peer, Reachability::Direct).await;
}

#[tokio::test]
async fn only_helper_becomes_the_relay_of_a_peer_on_its_lan() {
    let relay = start_public_peer(32).await;
    let peer = start_relayed_peer(&relay).await;
    assert_eq!(peer.get_advertised_address(), relay.get_advertised_address());
}

#[tokio::test]
async fn peer_without_a_helper_takes_the_new_address_at_which_it_is_dialled() {
    let first_peer = start_discovering_peer(LONG_TIMEOUT).await;
    for _ in 0..2 {
        let proxy = Proxy::start(first_peer.destination).await;
        let peer = start_discovering_peer(LONG_TIMEOUT).await;
        peer.assert_echo(proxy.destination).await;
        wait_for_reachability(&peer, Reachability::Direct).await;
        assert_eq!(first_peer.get_advertised_address(), Some(proxy.destination.address));
        drop(peer);
        wait_until("the connection is closed", || first_peer.get_connection_count() == 0).await;
    }
}

#[tokio::test]
async fn probe_goes_to_the_address_to_which_a_quic_connection_has_migrated() {
    let (peer, helper) = (start_quic_peer(LONG_TIMEOUT).await, start_quic_peer(LONG_TIMEOUT).await);
    let proxy = UdpProxy::start(helper.destination).await;
    // The second round trip confirms the handshake, before which no connection migrates.
    for _ in 0..2 {
        peer.assert_echo(proxy.destination).await;
    }
    let new_address = SocketAddr::from((MIGRATED_IP, peer.destination.address.port()));
    let listener = TcpListener::bind(new_address).await.unwrap();
    proxy.has_migrated.store(true, Ordering::Relaxed);
    peer.assert_echo(proxy.destination).await;
    peer.start_address_discovery();
    let probe = timeout(WAIT_TIMEOUT, listener.accept()).await;
    assert!(probe.is_ok(), "no probe has arrived at {new_address}");
}

#[tokio::test]
async fn connection_limit_does_not_detach_a_client_from_its_relay() {
    let relay = start_public_peer(8).await;
    let client = start_peer(create_options(LONG_TIMEOUT)).await;
    // Between two renewals, the connection has no call.
    crate::nat::register_once(client.get_shared(), relay.destination).await.unwrap();
    let others = join_all((0..8).map(|_| TestPeer::start())).await;
    for other in &others {
        other.assert_echo(relay.destination).await;
    }
    others[7].assert_echo(Destination { peer: client.destination.peer, ..relay.destination }).await;
}

#[tokio::test]
async fn dials_that_wait_for_introductions_leave_room_for_their_targets() {
    let relay = start_public_peer(64).await;
    let targets = join_all((0..8).map(|_| start_peer(create_options(LONG_TIMEOUT)))).await;
    join_all(targets.iter().map(|target| target.assert_echo(relay.destination))).await;
    let options = TransportOptions { max_connection_count: 8, ..create_options(LONG_TIMEOUT) };
    let caller = start_peer(options).await;
    caller.assert_echo(relay.destination).await;
    let calls = targets.iter().map(|target| {
        caller.assert_echo(Destination { peer: target.destination.peer, ..relay.destination })
    });
    timeout(WAIT_TIMEOUT, join_all(calls)).await.expect("the targets have dialled back");
}

#[tokio::test]
async fn relayed_peers_can_dial_each_other_at_once() {
    let relay = start_public_peer(32).await;
    let peers = [start_relayed_peer(&relay).await, start_relayed_peer(&relay).await];
    let call_other = |index: usize| {
        let peer = peers[1 - index].destination.peer;
        peers[index].assert_echo(Destination { peer, ..relay.destination })
    };
    join_all([0, 1].map(call_other)).await;
}

#[tokio::test]
async fn dial_through_a_relay_does_not_hold_up_a_connection_from_its_target() {
    let relay = start_public_peer(32).await;
    let (caller, proxy) = (start_relayed_peer(&relay).await, Proxy::start(relay.destination).await);
    let target = start_peer(create_options(LONG_TIMEOUT)).await;
    target.assert_echo(proxy.destination).await;
    proxy.delay.send_replace(SHORT_TIMEOUT);
    let destination = Destination { peer: target.destination.peer, ..relay.destination };
    let _stalled_call = caller.send_request(destination, "echo");
    wait_until("the handshake has started", || relay.get_counters().forwarded_bytes > 0).await;
    proxy.delay.send_replace(LONG_TIMEOUT);
    timeout(WAIT_TIMEOUT, target.assert_echo(caller.destination)).await.expect("the call ends");
}

/// Otherwise a stopped relay would make its live clients count as stopped.
#[tokio::test]
async fn both_ends_of_an_introduction_remember_that_the_other_has_a_relay() {
    let relay = start_public_peer(32).await;
    let (caller, callee) = (start_relayed_peer(&relay).await, start_relayed_peer(&relay).await);
    caller.assert_echo(Destination { peer: callee.destination.peer, ..relay.destination }).await;
    assert!(caller.has_relayed(callee.destination.peer.unwrap()));
    assert!(callee.has_relayed(caller.destination.peer.unwrap()));
    assert!(!caller.has_relayed(relay.destination.peer.unwrap()));
}

#[tokio::test]
async fn dialler_remembers_the_listener_but_not_its_client() {
    let relay = start_public_peer(32).await;
    let (caller, callee) = (TestPeer::start().await, start_relayed_peer(&relay).await);
    let [relay_contact, client_contact] = [&relay, &callee].map(|peer| dorado_core::Contact {
        id: peer.destination.peer.unwrap(),
        address: relay.destination.address,
    });
    let has_listened =
        |contact| caller.get_shared().nat.dialled_listeners.lock().contains(&contact);
    assert!(!has_listened(relay_contact));
    caller.assert_echo(client_contact.into()).await;
    assert!(has_listened(relay_contact));
    assert!(!has_listened(client_contact));
}

#[tokio::test]
async fn only_the_relay_shows_that_a_relayed_peer_has_failed() {
    let relay = start_public_peer(32).await;
    let (caller, callee) = (start_relayed_peer(&relay).await, start_relayed_peer(&relay).await);
    let destination = Destination { peer: callee.destination.peer, ..relay.destination };
    let call = caller.send_request(destination, "hold");
    wait_until("the request is held", || callee.get_request_count() == 1).await;
    let connection = callee.get_shared().pool.lock().find_connection(caller.destination).cloned();
    connection.unwrap().close(&CallError::Refused("evicted".to_owned()));
    assert_error(call.await, CallError::Refused, "");
    caller.assert_echo(destination).await;

    drop(callee);
    wait_until("the relay has one client", || relay.get_connection_count() == 1).await;
    let result = TestPeer::start().await.send_request(destination, "echo").await;
    assert_error(result, CallError::Absent, "");
}

#[tokio::test]
async fn call_on_a_connection_that_the_other_end_evicts_is_refused() {
    let (client, server) = (TestPeer::start().await, TestPeer::start().await);
    let call = client.send_request(server.destination, "hold");
    wait_until("the request is held", || server.get_request_count() == 1).await;
    let find_connection = |peer: &TestPeer, other: &TestPeer| {
        peer.get_shared().pool.lock().find_connection(other.destination).cloned()
    };
    let connection = find_connection(&server, &client).unwrap();
    server.get_shared().pool.lock().drain_connection(connection.id);
    wait_until("Close has arrived", || find_connection(&client, &server).is_none()).await;
    connection.close(&CallError::Refused("evicted".to_owned()));
    assert_error(call.await, CallError::Refused, "");
}

#[tokio::test]
async fn call_ends_on_a_path_that_starts_to_drop_long_udp_packets() {
    let silence_timeout = 3 * SHORT_TIMEOUT;
    let client = start_quic_peer(silence_timeout).await;
    let server = start_quic_peer(silence_timeout).await;
    let proxy = UdpProxy::start(server.destination).await;
    let destination = proxy.destination;
    let first_call = async { while client.send_request(destination, "echo").await.is_err() {} };
    timeout(WAIT_TIMEOUT, first_call).await.expect("a call succeeds before packets are dropped");
    proxy.drops_long_packets.store(true, Ordering::Relaxed);
    let call = client.send_request(destination, create_command("echo", 1000));
    let result = timeout(WAIT_TIMEOUT, call).await.expect("the call ends");
    assert_error(result, CallError::Unreachable, "");
}

/// The former listener of an address is taken for a relay until a dial shows that it is gone.
#[tokio::test]
async fn peer_that_dials_during_a_dial_to_its_predecessor_is_no_client_of_a_relay() {
    let (caller, target) = (TestPeer::start().await, TestPeer::start().await);
    let proxy = Proxy::start(target.destination).await;
    proxy.delay.send_replace(LONG_TIMEOUT);
    let former_peer = create_credentials().get_peer_id();
    caller.get_shared().pool.lock().record_listener(proxy.destination.address, former_peer);
    let call = caller.send_request(proxy.destination, "echo");
    wait_until("the former listener is dialled", || caller.get_counters().dial_count == 2).await;
    target.assert_echo(caller.destination).await;
    assert_eq!(call.await.unwrap(), "echo");
    assert!(!caller.has_relayed(target.destination.peer.unwrap()));
}

#[tokio::test]
async fn peer_without_hairpin_nat_reaches_the_relay_on_its_lan_and_its_clients() {
    let own_relay = start_peer(create_options(LONG_TIMEOUT)).await;
    let (lan_relay, client) =
        (start_public_peer(32).await, start_peer(create_options(LONG_TIMEOUT)).await);
    client.assert_echo(lan_relay.destination).await;
    let caller = start_peer(create_options(SILENCE_TIMEOUT)).await;
    crate::nat::start_registration(caller.get_shared(), own_relay.destination);
    wait_for_reachability(&caller, Reachability::Relayed).await;
    // The proxy is the forwarded port, to which only the caller's dials time out.
    let proxy = Proxy::start(lan_relay.destination).await;
    *caller.get_shared().unreachable_address.lock() = Some(proxy.destination.address);
    for target in [&client, &lan_relay] {
        caller
            .assert_echo(Destination { peer: target.destination.peer, ..proxy.destination })
            .await;
    }
    assert!(!caller.has_relayed(lan_relay.destination.peer.unwrap()));
}

#[tokio::test]
async fn peers_with_forwarded_ports_on_one_router_connect_without_hairpin_nat() {
    let public_address = SocketAddr::from(([127, 0, 0, 2], 0));
    let public_peer =
        TestPeer::bind(public_address, create_credentials(), create_options(LONG_TIMEOUT)).await;
    let caller = start_peer(create_options(SILENCE_TIMEOUT)).await;
    let (target, client) = (TestPeer::start().await, TestPeer::start().await);
    caller.assert_echo(public_peer.destination).await;
    client.assert_echo(target.destination).await;
    for (peer, other) in [(&caller, &target), (&target, &caller)] {
        *peer.get_shared().unreachable_address.lock() = Some(other.destination.address);
    }
    for callee in [&client, &target] {
        let destination = Destination { peer: callee.destination.peer, ..target.destination };
        timeout(WAIT_TIMEOUT, caller.assert_echo(destination)).await.expect("the call ends");
    }
    timeout(WAIT_TIMEOUT, target.assert_echo(caller.destination)).await.expect("the call ends");
    assert!(!caller.has_relayed(target.destination.peer.unwrap()));
    assert!(!target.has_relayed(caller.destination.peer.unwrap()));
}

/// A redial sends its first packet both through the relay and on the earlier punched path.
#[tokio::test]
async fn redial_of_a_punched_connection_leaves_no_incomplete_handshake() {
    let relay = start_public_peer(32).await;
    let (caller, callee) = (start_relayed_peer(&relay).await, start_relayed_peer(&relay).await);
    let destination = Destination { peer: callee.destination.peer, ..relay.destination };
    let get_counters = || [&caller, &callee].map(|peer| peer.get_counters()).into_iter();
    for dial_index in 0..5 {
        caller.assert_echo(destination).await;
        let is_punched = || get_counters().all(|counters| counters.punched_connection_count == 1);
        wait_until("the connection is punched", is_punched).await;
        let handshake_count = callee.get_shared().pool.lock().handshakes.get_count();
        assert_eq!(handshake_count, 0, "dial_index={dial_index}");
        let id = caller.get_shared().pool.lock().find_connection(destination).unwrap().id;
        caller.get_shared().pool.lock().drain_connection(id);
        let is_closed = || get_counters().all(|counters| counters.open_connection_count == 1);
        wait_until("the connection is closed", is_closed).await;
    }
}

/// Returns a relay, a caller and a callee that have observed addresses, and the address of the caller.
async fn start_observed_pair(silence_timeout: Duration) -> ([TestPeer; 3], SocketAddr) {
    let relay = start_public_peer(32).await;
    let [caller, callee] = [
        start_discovering_peer(silence_timeout).await,
        start_discovering_peer(silence_timeout).await,
    ];
    let find_address = |peer: &TestPeer| exchange_public_address(peer.get_shared(), None);
    for peer in [&caller, &callee] {
        peer.assert_echo(relay.destination).await;
        wait_until("the address is observed", || find_address(peer).is_some()).await;
    }
    let address = find_address(&caller).unwrap();
    ([relay, caller, callee], address)
}

#[tokio::test]
async fn relayed_peers_connect_without_a_relayed_packet() {
    let ([relay, caller, callee], _) = start_observed_pair(LONG_TIMEOUT).await;
    relay.get_shared().nat.is_forwarding_disabled.store(true, Ordering::Relaxed);
    let peer = callee.destination.peer;
    let call = caller.assert_echo(Destination { peer, ..relay.destination });
    timeout(WAIT_TIMEOUT, call).await.expect("the call ends");
    assert_eq!(caller.find_path(peer.unwrap()), Some(dorado_net::PathKind::Direct));
}

#[tokio::test]
async fn dialler_sends_a_packet_to_the_registered_address_of_its_target() {
    let relay = start_public_peer(32).await;
    let (caller, callee) = (start_relayed_peer(&relay).await, start_relayed_peer(&relay).await);
    let socket = UdpSocket::bind(get_loopback_address()).await.unwrap();
    for (peer, address) in [(&caller, None), (&callee, socket.local_addr().ok())] {
        let is_observed = || exchange_public_address(peer.get_shared(), address).is_some();
        wait_until("the address is observed", is_observed).await;
    }
    crate::nat::register_once(callee.get_shared(), relay.destination).await.unwrap();
    // Neither copy of the target's first packet arrives, so the dial goes on.
    exchange_public_address(caller.get_shared(), Some(relay.destination.address));
    relay.get_shared().nat.is_forwarding_disabled.store(true, Ordering::Relaxed);
    let destination = Destination { peer: callee.destination.peer, ..relay.destination };
    let _call = caller.send_request(destination, "echo");
    timeout(WAIT_TIMEOUT, socket.recv(&mut [0; 2048])).await.expect("a packet arrives").unwrap();
}

#[tokio::test]
async fn dial_back_gets_the_room_that_other_peers_are_refused() {
    use super::connection_limits::{LIMIT, hold_control_calls, start_limited_peer};
    let relay = start_public_peer(32).await;
    let (caller, callee) = (start_limited_peer().await, start_relayed_peer(&relay).await);
    let is_observed = || exchange_public_address(callee.get_shared(), None).is_some();
    wait_until("the address is observed", is_observed).await;
    crate::nat::register_once(callee.get_shared(), relay.destination).await.unwrap();
    tokio::spawn(caller.call(relay.destination, Control, "hold".into(), None));
    let _servers = hold_control_calls(&caller, LIMIT - 3).await;
    let destination = Destination { peer: callee.destination.peer, ..relay.destination };
    timeout(WAIT_TIMEOUT, caller.assert_echo(destination)).await.expect("the call ends");
}

#[tokio::test]
async fn direct_path_that_passes_packets_in_one_direction_is_not_tried_again() {
    let ([relay, caller, callee], address) = start_observed_pair(5 * SHORT_TIMEOUT).await;
    let socket = UdpSocket::bind(get_loopback_address()).await.unwrap();
    let one_way_address = socket.local_addr().ok();
    tokio::spawn(async move {
        let mut buffer = [0; 2048];
        while let Ok((length, source)) = socket.recv_from(&mut buffer).await {
            if source != address {
                let _ = socket.send_to(&buffer[..length], address).await;
            }
        }
    });
    let destination = Destination { peer: callee.destination.peer, ..relay.destination };
    let is_forwarding_disabled = &relay.get_shared().nat.is_forwarding_disabled;
    let calls = async {
        loop {
            // The direct copy arrives first.
            is_forwarding_disabled.store(true, Ordering::Relaxed);
            exchange_public_address(caller.get_shared(), one_way_address);
            let call = caller.send_request(destination, "echo");
            tokio::time::sleep(SHORT_TIMEOUT).await;
            is_forwarding_disabled.store(false, Ordering::Relaxed);
            if call.await.is_ok() {
                break;
            }
        }
    };
    timeout(WAIT_TIMEOUT, calls).await.expect("a call succeeds");
}

/// Returns the dials of a relayed peer in its second round of calls to 14 relayed holders.
async fn count_redials(max_connection_count: usize) -> u64 {
    let relay = start_public_peer(640).await;
    let holders = join_all((0..14).map(|_| start_relayed_peer(&relay))).await;
    let options = TransportOptions { max_connection_count, ..create_options(LONG_TIMEOUT) };
    let caller = start_peer(options).await;
    crate::nat::start_registration(caller.get_shared(), relay.destination);
    wait_for_reachability(&caller, Reachability::Relayed).await;
    let mut dial_counts = [0; 2];
    for dial_count in &mut dial_counts {
        for peer in holders.iter().map(|holder| holder.destination.peer) {
            caller.assert_echo(Destination { peer, ..relay.destination }).await;
        }
        *dial_count = caller.get_counters().dial_count;
    }
    dial_counts[1] - dial_counts[0]
}

#[tokio::test]
async fn relayed_peer_keeps_its_connections_within_its_connection_limit() {
    assert_eq!(count_redials(640).await, 0);
}

/// A put needs 12 of 14 holders, and dials between relayed peers can exceed its timeout. A limit of 18
/// keeps 14 idle connections, which is enough for the relay and 13 holders.
#[tokio::test]
#[should_panic(expected = "calls have waited for a dial")]
async fn relayed_peer_keeps_a_write_quorum_connected_at_a_low_connection_limit() {
    let redial_count = count_redials(18).await;
    assert!(redial_count <= 2, "{redial_count} of 14 calls have waited for a dial");
}

#[tokio::test]
async fn peer_that_only_its_first_helper_can_dial_takes_a_relay() {
    let site_helper = start_peer(create_options(LONG_TIMEOUT)).await;
    let peer = start_discovering_peer(5 * SHORT_TIMEOUT).await;
    peer.assert_echo(site_helper.destination).await;
    wait_for_reachability(&peer, Reachability::Direct).await;
    let outside_helpers = join_all([(); 2].map(|()| TestPeer::start())).await;
    for helper in &outside_helpers {
        *helper.get_shared().unreachable_address.lock() = Some(peer.destination.address);
        peer.assert_echo(helper.destination).await;
    }
    wait_for_reachability(&peer, Reachability::Relayed).await;
}

/// One helper that cannot connect may itself have an outbound filter, so the check requires two.
#[tokio::test]
#[should_panic(expected = "the firewall is not detected")]
async fn firewall_is_detected_with_one_helper_outside_the_site() {
    let [peer, site_helper, outside_helper] =
        [TestPeer::start().await, TestPeer::start().await, TestPeer::start().await];
    *outside_helper.get_shared().unreachable_address.lock() = Some(peer.destination.address);
    for helper in [&site_helper, &outside_helper] {
        peer.assert_echo(helper.destination).await;
    }
    let is_detected = crate::nat::detect_firewall(peer.get_shared(), site_helper.destination).await;
    assert!(is_detected, "the firewall is not detected");
}

/// Returns a port whose TCP connections reach `tcp_target`, and whose UDP packets reach `udp_target`.
async fn start_split_port(tcp_target: &TestPeer, udp_target: &TestPeer) -> Destination {
    loop {
        let address = UdpProxy::start(udp_target.destination).await.destination.address;
        if let Ok(listener) = TcpListener::bind(address).await {
            return Proxy::start_on(listener, tcp_target.destination).destination;
        }
    }
}

#[tokio::test]
async fn peer_is_not_absent_if_another_machine_answers_on_its_udp_port() {
    let (caller, other) =
        (start_quic_peer(LONG_TIMEOUT).await, start_quic_peer(LONG_TIMEOUT).await);
    let target = TestPeer::start().await;
    caller.assert_echo(start_split_port(&target, &other).await).await;
    assert_eq!((target.get_request_count(), other.get_request_count()), (1, 0));
}

#[tokio::test]
async fn relayed_peer_leaves_a_dial_of_its_udp_port_to_the_owner_of_the_tcp_port() {
    let (caller, target) = (start_quic_peer(LONG_TIMEOUT).await, start_public_peer(32).await);
    let other = start_relayed_peer(&target).await;
    *caller.get_shared().tcp_dial_delay.lock() = SHORT_TIMEOUT;
    caller.assert_echo(Destination { peer: None, ..start_split_port(&target, &other).await }).await;
    assert_eq!(other.get_request_count(), 0);
}

/// QUIC's probes of the path's MTU follow the handshake at once, and stand in for its keep-alives.
#[tokio::test]
async fn packets_without_frames_count_as_link_bytes() {
    let (peer, other) =
        (start_quic_peer(SILENCE_TIMEOUT).await, start_quic_peer(LONG_TIMEOUT).await);
    let proxy = UdpProxy::start(other.destination).await;
    peer.assert_echo(proxy.destination).await;
    tokio::time::sleep(SHORT_TIMEOUT).await;
    let is_counted = || peer.get_link_bytes() >= proxy.relayed_bytes.load(Ordering::Relaxed) as u64;
    wait_until("every packet is counted", is_counted).await;
}
