//! Learns the public address of the QUIC endpoint, which other peers need for hole punching.

use std::{collections::VecDeque, net::SocketAddr, sync::Arc, time::Duration};

use dorado_core::Contact;
use dorado_net::Reachability;
use tokio::time::timeout;

use super::{
    direct_start::PublicEndpoint,
    endpoint::QuicEndpoint,
    reachability::keep_or_select_listener,
    service::{Nonce, Request, call_service},
};
use crate::transport::Shared;

/// Shorter than the 30 s after which some routers forget a UDP mapping.
const OBSERVE_INTERVAL: Duration = Duration::from_secs(20);
/// Observers that are tried in a row. One whose router forwards only TCP cannot answer.
const MAX_ATTEMPT_COUNT: usize = 8;

/// The observations that a peer makes for others at one time. A further one replaces the oldest.
const MAX_OBSERVATION_COUNT: usize = 256;

/// The nonces that other peers have announced, each with the source of the packet that carried it.
#[derive(Default)]
pub(super) struct Observations(VecDeque<(Nonce, Option<SocketAddr>)>);

impl Observations {
    pub fn expect_nonce(&mut self, nonce: Nonce) {
        self.0.truncate(MAX_OBSERVATION_COUNT - 1);
        self.0.push_front((nonce, None));
    }

    /// Returns false if `nonce` is not expected.
    pub fn record_source(&mut self, nonce: &[u8], source: SocketAddr) -> bool {
        let entry = self.0.iter_mut().find(|(expected, _)| expected == nonce);
        entry.map(|(_, address)| address.get_or_insert(source)).is_some()
    }

    pub fn take_source(&mut self, nonce: Nonce) -> Option<SocketAddr> {
        self.0.remove(self.0.iter().position(|(expected, _)| *expected == nonce)?)?.1
    }
}

async fn observe_address(
    shared: &Arc<Shared>,
    endpoint: &QuicEndpoint,
    observer: Contact,
) -> Option<SocketAddr> {
    let nonce = rand::random();
    call_service::<()>(shared, observer.into(), &Request::Observe(nonce)).await.ok()?;
    let key = *iroh::SecretKey::generate().public().as_bytes();
    let handshake = endpoint.send_handshake(key, observer.address, &nonce);
    timeout(shared.get_silence_timeout(), handshake).await.ok()?;
    call_service(shared, observer.into(), &Request::ReadObservation(nonce)).await.ok()?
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
            *shared.nat.public_endpoint.lock() =
                address.map(|address| PublicEndpoint { key: endpoint.get_key(), address });
            // Many routers keep the port, so the local one is the best guess.
            let observed_ip = *shared.nat.observed_ip.lock();
            let address =
                address.or(observed_ip.and_then(|ip| Some((ip, endpoint.find_port(ip)?).into())));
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
