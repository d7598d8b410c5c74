//! Resolves the host names through which a peer joins.
//!
//! A machine may start before its DNS works, and a name may move to another address. So a name that
//! does not resolve is no error, and the names are resolved again while the peer knows no other.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    time::Duration,
};

use anyhow::Context;
use dorado_node::Node;

const RETRY_INTERVAL: Duration = Duration::from_secs(5);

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

/// Gives `node` the current addresses of `names`, other than `own_address`, whenever it is alone.
pub async fn refresh_addresses(node: Node, mut names: Vec<String>, own_address: SocketAddr) {
    names.retain(|name| name.parse::<SocketAddr>().is_err());
    while !names.is_empty() {
        tokio::time::sleep(RETRY_INTERVAL).await;
        if node.get_status().known_peer_count > 1 {
            continue;
        }
        // One at a time, because the resolver blocks a thread that the store also needs.
        for name in &names {
            let addresses = tokio::net::lookup_host(name).await.into_iter().flatten();
            node.add_join_addresses(addresses.filter(|address| *address != own_address));
        }
    }
}
