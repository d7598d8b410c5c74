//! Connections to peers that have a relay. `dorado-bench nat-faults` tests them behind real NATs.

use super::{quic::*, *};

const BULK_BYTES: usize = 1 << 20;

/// Starts a peer that advertises `relay`. With `is_punchable` false, it has no direct path.
async fn start_client(relay: &TestPeer, is_punchable: bool) -> TestPeer {
    let mut client = start_peer(get_loopback_address(), &create_credentials()).await;
    client.assert_echo(relay.destination).await;
    let mapped = Some(client.get_local_address()).filter(|_| is_punchable);
    let address = RelayedAddress { relay: relay.destination.address, mapped };
    let shared = client.get_shared();
    shared.nat.own_address.send_modify(|own| own.reachability = Reachability::Unknown);
    shared.nat.set_relayed_address(address);
    block_punching(&client, !is_punchable);
    client.destination.address = client.get_advertised_address().unwrap();
    client
}

fn block_punching(peer: &TestPeer, is_blocked: bool) {
    let socket = &peer.get_shared().quic.as_ref().unwrap().socket;
    socket.is_punching_blocked.store(is_blocked, Ordering::Relaxed);
}

async fn assert_bulk_echo(caller: &TestPeer, callee: &TestPeer) {
    let request = create_payload(0, BULK_BYTES);
    assert!(caller.send_request(callee.destination, request.clone()).await.unwrap() == request);
}

fn get_forwarded_bytes(relay: &TestPeer) -> usize {
    relay.get_counters().forwarded_bytes as usize
}

#[tokio::test]
async fn bulk_data_takes_the_punched_path() {
    let relays = start_pair().await;
    let (caller, callee) =
        (start_client(&relays[0], true).await, start_client(&relays[1], true).await);
    assert_bulk_echo(&caller, &callee).await;
    assert_eq!(caller.get_counters().punched_connection_count, 1);
    assert!(relays.iter().all(|relay| get_forwarded_bytes(relay) < 16 << 10));
}

#[tokio::test]
async fn introduction_gives_a_reachable_dialler_a_direct_path_without_the_mapped_address() {
    let [relay, caller] = start_pair().await;
    let callee = start_client(&relay, false).await;
    block_punching(&callee, false);
    assert_bulk_echo(&caller, &callee).await;
    assert_eq!(callee.get_counters().punched_connection_count, 1);
    assert!((1200..16 << 10).contains(&get_forwarded_bytes(&relay)));
}

#[tokio::test]
async fn unpunchable_peers_authenticate_each_other_and_send_through_their_own_relays() {
    let relays = start_pair().await;
    let caller = start_client(&relays[0], false).await;
    let callee = start_client(&relays[1], false).await;
    callee.expect_connection(caller.destination);
    wait_until("the callee is linked", || relays[0].get_connection_count() == 2).await;
    let sender = caller.send_request(callee.destination, "sender").await.unwrap();
    assert_eq!(sender[..], caller.destination.peer.unwrap().0);
    caller.send_request(callee.destination, create_command("sink", BULK_BYTES)).await.unwrap();
    assert_eq!(caller.get_counters().relayed_connection_count, 1);
    assert!(get_forwarded_bytes(&relays[0]) > BULK_BYTES);
    assert!(get_forwarded_bytes(&relays[1]) < BULK_BYTES / 2);
}

#[tokio::test]
async fn connection_moves_to_the_relays_and_back_without_a_failed_call() {
    let relays = start_pair().await;
    let (caller, callee) =
        (start_client(&relays[0], true).await, start_client(&relays[1], true).await);
    caller.assert_echo(callee.destination).await;
    for is_blocked in [true, false] {
        [&caller, &callee].into_iter().for_each(|peer| block_punching(peer, is_blocked));
        while caller.get_counters().relayed_connection_count != u64::from(is_blocked) {
            caller.assert_echo(callee.destination).await;
        }
        assert_bulk_echo(&caller, &callee).await;
    }
}

#[tokio::test]
async fn contact_with_only_the_address_of_a_relay_reaches_its_client() {
    let [relay, caller] = start_pair().await;
    let callee = start_client(&relay, false).await;
    caller
        .assert_echo(Destination { address: relay.destination.address, ..callee.destination })
        .await;
}

#[tokio::test]
async fn dial_fails_without_a_timeout_when_the_relay_has_lost_its_client() {
    let [relay, caller] = start_pair().await;
    for is_punchable in [true, false] {
        let destination = start_client(&relay, is_punchable).await.destination;
        let has_client = || relay.is_connected(destination.peer.unwrap());
        wait_until("the relay has lost its client", || !has_client()).await;
        let result = caller.send_request(destination, "echo").await;
        assert_error(result, CallError::Unreachable, "no connection to it");
    }
}

#[tokio::test]
async fn foreign_and_revoked_peers_are_refused_behind_a_relay() {
    let [relay, revoked] = start_pair().await;
    let callee = start_client(&relay, true).await;
    let subject = Subject::Peer(revoked.destination.peer.unwrap());
    let revocation = RootKey::from_seed([1; 32]).sign_revocation(subject);
    callee.get_shared().credentials.get_revocations().insert(revocation);
    let credentials =
        Credentials::new(&Invitation::create(&RootKey::generate()), &PeerKey::generate());
    let foreign = start_peer(get_loopback_address(), &credentials).await;
    for (caller, reason) in [(revoked, "is revoked"), (foreign, "not from this network's root key")]
    {
        let result = caller.send_request(callee.destination, "echo").await;
        assert_error(result, CallError::Incompatible, reason);
    }
    assert_eq!(callee.get_request_count(), 0);
}
