//! A transport whose sockets can be closed and opened again while the peer runs.
//!
//! To the peer, that is a partition. Its API and its upload spool keep running.

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use anyhow::Context;
use bytes::Bytes;
use dorado_core::{Contact, PeerId};
use dorado_net::{
    CallError, Destination, KeyId, PathKind, Progress, RequestHandler, TrafficClass,
    TrafficCounters, Transport,
};
use dorado_transport::SocketTransport;
use futures::future::BoxFuture;

/// Keeps the retries of an offline peer from using its processor.
const OFFLINE_CALL_DELAY: std::time::Duration = std::time::Duration::from_secs(1);

type TransportFactory =
    Box<dyn Fn() -> BoxFuture<'static, anyhow::Result<Arc<SocketTransport>>> + Send + Sync>;

#[derive(Default)]
struct State {
    transport: Option<Arc<SocketTransport>>,
    handler: Option<Arc<dyn RequestHandler>>,
    /// The traffic of the transports that have been closed.
    closed_link_bytes: u64,
}

/// Forwards to a [`SocketTransport`] while it has one, and otherwise fails every call.
pub struct TransportSwitch {
    bind_transport: TransportFactory,
    state: Mutex<State>,
}

impl TransportSwitch {
    /// Returns a switch that is closed.
    pub fn new(bind_transport: TransportFactory) -> TransportSwitch {
        TransportSwitch { bind_transport, state: Mutex::default() }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn get_transport(&self) -> Option<Arc<SocketTransport>> {
        self.lock_state().transport.clone()
    }

    /// Binds the listener, unless it is bound.
    pub async fn open_transport(&self) -> anyhow::Result<Arc<SocketTransport>> {
        if let Some(transport) = self.get_transport() {
            return Ok(transport);
        }
        let transport =
            (self.bind_transport)().await.context("cannot start the peer-to-peer transport")?;
        let mut state = self.lock_state();
        state.handler.iter().for_each(|handler| transport.start_serving(handler.clone()));
        Ok(state.transport.insert(transport).clone())
    }

    /// Closes the listener and every connection.
    pub fn close_transport(&self) {
        let mut state = self.lock_state();
        let transport = state.transport.take();
        state.closed_link_bytes += transport.as_ref().map_or(0, |open| open.get_link_bytes());
        drop(state);
    }

    /// Returns the bytes that this process has sent and received, with their packets' headers.
    pub fn get_link_bytes(&self) -> u64 {
        let state = self.lock_state();
        state.closed_link_bytes + state.transport.as_ref().map_or(0, |open| open.get_link_bytes())
    }
}

// A default method would hide the answer of the inner transport.
#[deny(clippy::missing_trait_methods)]
impl Transport for TransportSwitch {
    fn start_serving(&self, handler: Arc<dyn RequestHandler>) {
        let mut state = self.lock_state();
        state.transport.iter().for_each(|transport| transport.start_serving(handler.clone()));
        state.handler = Some(handler);
    }

    fn call(
        &self,
        destination: Destination,
        class: TrafficClass,
        request: Bytes,
        progress: Option<Progress>,
    ) -> BoxFuture<'static, Result<Bytes, CallError>> {
        match self.get_transport() {
            Some(transport) => transport.call(destination, class, request, progress),
            None => Box::pin(async {
                tokio::time::sleep(OFFLINE_CALL_DELAY).await;
                Err(CallError::Unreachable("this peer has reached its --monthly-limit".into()))
            }),
        }
    }

    fn get_advertised_address(&self) -> Option<SocketAddr> {
        self.get_transport()?.get_advertised_address()
    }

    fn get_source_ip(&self) -> Option<std::net::IpAddr> {
        self.get_transport()?.get_source_ip()
    }

    fn has_relayed(&self, peer: PeerId) -> bool {
        self.get_transport().is_some_and(|transport| transport.has_relayed(peer))
    }

    fn has_listened(&self, contact: Contact) -> bool {
        self.get_transport().is_some_and(|transport| transport.has_listened(contact))
    }

    fn find_path(&self, peer: PeerId) -> Option<PathKind> {
        self.get_transport()?.find_path(peer)
    }

    fn find_round_trip(&self, peer: PeerId) -> Option<std::time::Duration> {
        self.get_transport()?.find_round_trip(peer)
    }

    fn find_invitation(&self, peer: PeerId) -> Option<KeyId> {
        self.get_transport()?.find_invitation(peer)
    }

    fn find_public_key(&self, peer: PeerId) -> Option<[u8; 32]> {
        self.get_transport()?.find_public_key(peer)
    }

    fn derive_pair_key(&self, peer: PeerId, public_key: &[u8; 32]) -> Option<[u8; 32]> {
        self.get_transport()?.derive_pair_key(peer, public_key)
    }

    fn get_connection_capacity(&self) -> usize {
        self.get_transport().map_or(usize::MAX, |transport| transport.get_connection_capacity())
    }

    fn get_counters(&self) -> TrafficCounters {
        let offline = TrafficCounters {
            reachability: dorado_net::Reachability::Unknown,
            ..Default::default()
        };
        self.get_transport().map_or(offline, |transport| transport.get_counters())
    }
}
