//! Routing links.

use super::*;

#[tokio::test]
async fn link_opens_at_once_and_again_after_a_restart() {
    let client = TestPeer::start_with(create_options(SHORT_TIMEOUT)).await;
    let credentials = create_credentials();
    let start_server =
        |address| TestPeer::bind(address, credentials.clone(), create_options(LONG_TIMEOUT));
    let server = start_server(get_loopback_address()).await;
    let (destination, peer) = (server.destination, credentials.get_peer_id());
    assert!(!client.is_connected(peer));
    client.keep_connections(vec![destination]);
    wait_until("the link is open", || client.is_connected(peer)).await;
    drop(server);
    wait_until("the link is closed", || !client.is_connected(peer)).await;
    let _server = start_server(destination.address).await;
    wait_until("the link is open again", || client.is_connected(peer)).await;
}

#[tokio::test]
async fn link_is_not_evicted_until_it_is_replaced() {
    let options = TransportOptions { max_connection_count: 8, ..create_options(LONG_TIMEOUT) };
    let (client, linked) = (TestPeer::start_with(options).await, TestPeer::start().await);
    client.keep_connections(vec![linked.destination]);
    let is_linked = || client.is_connected(linked.destination.peer.unwrap());
    wait_until("the link is open", is_linked).await;
    let mut others = Vec::new();
    for expected in [true, false] {
        for _ in 0..10 {
            others.push(TestPeer::start().await);
            client.assert_echo(others.last().unwrap().destination).await;
        }
        assert_eq!(is_linked(), expected);
        client.keep_connections(Vec::new());
    }
    assert_eq!(client.get_counters().dial_count, 21);
}

#[tokio::test]
async fn silent_link_is_not_connected_before_it_fails() {
    let client = TestPeer::start_with(create_options(4 * SHORT_TIMEOUT)).await;
    let server = TestPeer::start().await;
    let proxy = Proxy::start(server.destination).await;
    client.assert_echo(proxy.destination).await;
    proxy.delay.send_replace(LONG_TIMEOUT);
    client.keep_connections(vec![proxy.destination]);
    wait_until("the link is silent", || !client.is_connected(server.destination.peer.unwrap()))
        .await;
    assert_eq!(client.get_connection_count(), 1);
}
