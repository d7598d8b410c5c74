//! Resolves the host names through which a peer joins, and the one that it advertises.
//!
//! A machine may start before its DNS works, and a name may move to another address. So a join name
//! that does not resolve is no error, and all names are resolved again for as long as the peer runs.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::Weak,
    time::Duration,
};

use anyhow::Context;
use dorado_net::{Reachability, Transport};
use dorado_node::Node;
use dorado_transport::SocketTransport;
use tokio::sync::oneshot;

const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A peer that has a path to its network resolves the join names once in this many intervals.
const CONNECTED_INTERVAL_COUNT: u64 = 12;

/// Returns the addresses of those of `names` that resolve. Fails if one is not `HOST:PORT`.
pub fn resolve_names(names: &[String]) -> anyhow::Result<Vec<SocketAddr>> {
    let mut addresses = Vec::new();
    for name in names {
        match name.to_socket_addrs() {
            Ok(found) => addresses.extend(found),
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                return Err(error)
                    .with_context(|| format!("join address {name:?} is not HOST:PORT"));
            }
            Err(error) => tracing::warn!("cannot resolve join address {name:?}: {error}"),
        }
    }
    Ok(addresses)
}

/// Returns the addresses of `name`, or none if it does not resolve.
pub async fn look_up_name(name: String) -> Vec<SocketAddr> {
    let (sender, receiver) = oneshot::channel();
    // The resolver can block for many seconds, and the store needs the runtime's blocking threads.
    let _ = std::thread::Builder::new().spawn(move || sender.send(name.to_socket_addrs()));
    receiver.await.into_iter().flatten().flatten().collect()
}

/// Keeps giving `node` the current addresses of `names`, other than `own_address`.
pub async fn refresh_addresses(node: Node, names: Vec<String>, own_address: SocketAddr) {
    let get_state = || {
        let status = node.get_status();
        (status.known_peer_count, status.traffic.reachability)
    };
    let add_addresses = |addresses: Vec<SocketAddr>| {
        node.add_join_addresses(addresses.into_iter().filter(|address| *address != own_address));
    };
    watch_join_names(names, look_up_name, get_state, add_addresses).await;
}

/// Passes the addresses of `names` to `add_addresses`: all of them while the peer is alone or has no
/// relay, and otherwise the changed ones. `get_state` returns the known peers and the reachability.
async fn watch_join_names<F: Future<Output = Vec<SocketAddr>>>(
    mut names: Vec<String>,
    look_up: impl Fn(String) -> F,
    get_state: impl Fn() -> (u64, Reachability),
    add_addresses: impl Fn(Vec<SocketAddr>),
) {
    names.retain(|name| name.parse::<SocketAddr>().is_err());
    let mut last_answers = vec![Vec::new(); names.len()];
    for interval_count in (1u64..).take_while(|_| !names.is_empty()) {
        tokio::time::sleep(RETRY_INTERVAL).await;
        let (known_peer_count, reachability) = get_state();
        let is_connected = known_peer_count > 1 && reachability != Reachability::Unknown;
        if is_connected && !interval_count.is_multiple_of(CONNECTED_INTERVAL_COUNT) {
            continue;
        }
        for (name, last_answer) in names.iter().zip(&mut last_answers) {
            let mut addresses = look_up(name.clone()).await;
            let previous = std::mem::replace(last_answer, addresses.clone());
            addresses.retain(|address| !is_connected || !previous.contains(address));
            add_addresses(addresses);
        }
    }
}

/// Keeps the address that `transport` advertises among those of `name`.
pub async fn watch_advertised_name<F: Future<Output = Vec<SocketAddr>>>(
    transport: Weak<SocketTransport>,
    name: String,
    look_up: impl Fn(String) -> F,
) {
    while name.parse::<SocketAddr>().is_err()
        && let Some(current) = transport.upgrade().and_then(|open| open.get_advertised_address())
    {
        tokio::time::sleep(RETRY_INTERVAL).await;
        let addresses = look_up(name.clone()).await;
        // The listener may not serve the other address family.
        let is_usable = |address: &&SocketAddr| {
            address.is_ipv4() == current.is_ipv4() && !address.ip().is_unspecified()
        };
        if !addresses.contains(&current)
            && let Some(address) = addresses.iter().find(is_usable)
            && let Some(transport) = transport.upgrade()
        {
            transport.set_advertised_address(*address);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::RefCell, future::ready, sync::Arc};

    use dorado_net::{PeerKey, RootKey, TransportOptions};
    use dorado_transport::{Credentials, Invitation};
    use tokio::time::{Instant, timeout};

    use super::*;

    const NAME: &str = "first.example.org:7400";

    fn create_address(host: u8) -> SocketAddr {
        ([192, 0, 2, host], 7400).into()
    }

    /// Returns the addresses that a peer in `state` calls within `seconds`, if the name moves at 62 s.
    async fn list_called_addresses(state: (u64, Reachability), seconds: u64) -> Vec<SocketAddr> {
        let (start, called) = (Instant::now(), RefCell::new(Vec::new()));
        let look_up =
            |_| ready(vec![create_address(1 + u8::from(start.elapsed().as_secs() >= 62))]);
        let add_addresses = |addresses| called.borrow_mut().extend(addresses);
        let watch = watch_join_names(vec![NAME.to_owned()], look_up, || state, add_addresses);
        timeout(Duration::from_secs(seconds), watch).await.unwrap_err();
        called.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn peer_that_knows_others_follows_its_join_name() {
        let called = list_called_addresses((15, Reachability::Unknown), 68).await;
        assert_eq!(called.last(), Some(&create_address(2)));
        let called = list_called_addresses((15, Reachability::Relayed), 600).await;
        assert_eq!(called, [1, 2].map(create_address));
    }

    #[tokio::test(start_paused = true)]
    async fn advertised_address_follows_its_name() {
        let invitation = Invitation::create(&RootKey::generate());
        let credentials = Credentials::new(&invitation, &PeerKey::generate());
        let advertised_address = Some(create_address(1));
        let options = TransportOptions { advertised_address, ..TransportOptions::default() };
        let transport = SocketTransport::bind(([127, 0, 0, 1], 0).into(), credentials, options);
        let transport = Arc::new(transport.await.unwrap());
        for (answer, expected_host) in [
            ("", 1),
            ("0.0.0.0:7400 [2001:db8::1]:7400", 1),
            ("192.0.2.2:7400 192.0.2.1:7400", 1),
            ("[2001:db8::1]:7400 192.0.2.2:7400", 2),
        ] {
            let parse_address = |text: &str| text.parse().unwrap();
            let look_up = |_| ready(answer.split_whitespace().map(parse_address).collect());
            let watch = watch_advertised_name(Arc::downgrade(&transport), NAME.to_owned(), look_up);
            timeout(2 * RETRY_INTERVAL, watch).await.unwrap_err();
            let expected = Some(create_address(expected_host));
            assert_eq!(transport.get_advertised_address(), expected, "{answer}");
        }
    }
}
