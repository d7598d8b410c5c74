//! Punches the hole between two cone NATs during their introduction, so that their connection needs no relay.
//!
//! A client tells its relay the public address of its QUIC endpoint. A dialler asks for that together with
//! its introduction, and sends a packet there, which opens its own NAT. The target learns the dialler's
//! address from the offer, and sends its first QUIC packet both there and through the relay.
//!
//! From the relay, its answer takes one hop to the dialler, the direct copy two, and the relayed copy three.
//! The dialler accepts the first copy, so without a hole the connection starts relayed, and no later.
//! See `journal/direct-start.md`.

use std::{net::SocketAddr, sync::Arc};

use dorado_net::CallError;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::{endpoint::QuicEndpoint, service::EndpointKey};
use crate::transport::Shared;

/// The protocol of the handshake that opens a NAT. No endpoint answers it.
const PUNCH_PROTOCOL: &[u8] = b"dorado-punch";
/// A target lists it among its protocols for [`DirectPath::Failed`]. Its length differs from that of a nonce.
pub(super) const RELAYED_START_PROTOCOL: &[u8] = b"dorado-relayed";

/// A QUIC endpoint, and the address at which it has exchanged packets with an observer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct PublicEndpoint {
    pub key: EndpointKey,
    pub address: SocketAddr,
}

/// Opens this peer's NAT for the endpoint in `reply`, if there is one. Dropping the result stops that.
pub(super) fn spawn_punch(
    shared: Arc<Shared>,
    reply: impl Future<Output = Result<Option<PublicEndpoint>, CallError>> + Send + 'static,
) -> JoinSet<()> {
    let mut tasks = JoinSet::new();
    tasks.spawn(async move {
        if let Ok(Some(PublicEndpoint { key, address })) = reply.await
            && let Ok(endpoint) = QuicEndpoint::get_or_start(&shared).await
        {
            endpoint.send_handshake(key, address, PUNCH_PROTOCOL).await;
        }
    });
    tasks
}

/// The paths on which a target starts its handshake, besides the relayed one and those that iroh remembers.
#[derive(Clone, Copy)]
pub(super) enum DirectPath {
    Unknown,
    Offered(SocketAddr),
    /// The dialler has not answered before. It may accept a direct copy and not be heard, so it must ignore that.
    Failed,
}

impl DirectPath {
    /// Returns the path to the dialler with the endpoint `key`, which has offered `address`.
    pub fn select(shared: &Shared, key: EndpointKey, address: Option<SocketAddr>) -> DirectPath {
        if shared.nat.failed_direct_starts.lock().contains(&key) {
            return DirectPath::Failed;
        }
        // Without an observation, this peer's network may drop incoming UDP packets.
        shared
            .nat
            .get_public_endpoint()
            .and(address)
            .map_or(DirectPath::Unknown, DirectPath::Offered)
    }
}
