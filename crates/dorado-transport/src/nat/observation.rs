//! Learns the public address of the QUIC endpoint, which other peers need for hole punching.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use dorado_core::Contact;
use dorado_net::Reachability;
use tokio::time::timeout;

use super::{
    endpoint::QuicEndpoint,
    reachability::keep_or_select_listener,
    service::{Request, call_service},
};
use crate::tcp::Shared;

/// Shorter than the 30 s after which some routers forget a UDP mapping.
const OBSERVE_INTERVAL: Duration = Duration::from_secs(20);
/// Observers that are tried in a row. One whose router forwards only TCP cannot answer.
const MAX_ATTEMPT_COUNT: usize = 8;

async fn observe_address(
    shared: &Arc<Shared>,
    endpoint: &QuicEndpoint,
    observer: Contact,
) -> Option<SocketAddr> {
    let key = call_service(shared, observer.into(), &Request::Observe).await.ok()?;
    timeout(shared.get_silence_timeout(), endpoint.observe_address(observer.address, key))
        .await
        .ok()?
}

/// Keeps the public address among the endpoint's candidates while this peer has a relay.
pub(super) async fn run_observations(shared: &Arc<Shared>) {
    let mut own_address = shared.nat.own_address.subscribe();
    let (mut observer, mut candidate): (Option<Contact>, Option<SocketAddr>) = (None, None);
    loop {
        let _ = own_address.wait_for(|own| own.reachability == Reachability::Relayed).await;
        if let Ok(endpoint) = QuicEndpoint::get_or_start(shared).await {
            let mut address = None;
            for _ in 0..MAX_ATTEMPT_COUNT {
                let contact = keep_or_select_listener(shared, observer.take()).await;
                address = observe_address(shared, endpoint, contact).await;
                if address.is_some() {
                    observer = Some(contact);
                    break;
                }
            }
            // Many routers keep the port, so the local one is the best guess.
            let port = shared.nat.listen_address.port();
            let address = address.or(shared.nat.observed_ip.lock().map(|ip| (ip, port).into()));
            if let Some(address) = address.filter(|address| Some(*address) != candidate) {
                tracing::debug!(%address, "new public UDP address");
                if let Some(old_address) = candidate.replace(address) {
                    endpoint.0.remove_external_addr(&old_address).await;
                }
                endpoint.0.add_external_addr(address).await;
            }
        }
        let _ = timeout(OBSERVE_INTERVAL, shared.nat.observation_wakeup.notified()).await;
    }
}
