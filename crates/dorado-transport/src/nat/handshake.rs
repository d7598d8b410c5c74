//! Opens a connection between two peers behind NATs in the one round trip of their introduction.
//!
//! The dialler's offer carries the first flight of the peers' TLS handshake. The target returns the
//! second in its reply, and at once starts a QUIC handshake to the dialler. As the QUIC server, the
//! dialler can write the third flight and its requests before that handshake has ended. Only the TLS
//! handshake authenticates, so that costs no security. See `journal/relayed-handshake.md`.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::{Arc, Weak},
};

use dorado_core::PeerId;
use futures::{
    FutureExt,
    future::{MaybeDone, maybe_done},
};
use iroh::{
    Endpoint,
    endpoint::{Incoming, IncomingAddr},
};
use rustls::{ClientConnection, ServerConnection};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::{
    datagrams::defer_announcement,
    direct_start::{DirectPath, RELAYED_START_PROTOCOL},
    endpoint::QuicEndpoint,
    service::{ConnectReply, EndpointKey, Nonce},
};
use crate::{
    listener::{HandshakeSlot, run_accepted_session},
    liveness::apply_timeout,
    quic::{QuicStream, TraversalConnection},
    tls::{ConnectionError, Session},
    transport::Shared,
};

/// What a target needs to connect to a dialler.
#[derive(Serialize, Deserialize)]
pub(super) struct HandshakeOffer {
    key: EndpointKey,
    /// The public address of that endpoint, if it is known.
    direct_address: Option<SocketAddr>,
    /// The target lists it among its QUIC protocols. The dialler accepts no handshake without one,
    /// so a packet with a forged source address costs it no state.
    nonce: Nonce,
    client_flight: Vec<u8>,
}

fn take_flight(tls: &mut rustls::Connection) -> io::Result<Vec<u8>> {
    let mut flight = Vec::new();
    while tls.wants_write() {
        tls.write_tls(&mut flight)?;
    }
    Ok(flight)
}

fn receive_flight(tls: &mut rustls::Connection, mut flight: &[u8]) -> Result<(), ConnectionError> {
    while !flight.is_empty() && tls.read_tls(&mut flight)? > 0 {
        tls.process_new_packets()
            .map_err(|error| ConnectionError::from(error).attribute_to_handshake())?;
    }
    Ok(())
}

fn is_direct(incoming: &Incoming) -> bool {
    matches!(incoming.remote_addr(), IncomingAddr::Ip(_))
}

/// The dialler's end of a handshake. Dropping it withdraws the offer.
pub(super) struct OfferedHandshake<'a> {
    tls: rustls::Connection,
    incoming: MaybeDone<oneshot::Receiver<Incoming>>,
    guard: OfferGuard<'a>,
}

struct OfferGuard<'a>(&'a Arc<Shared>, Nonce);

impl Drop for OfferGuard<'_> {
    fn drop(&mut self) {
        self.0.nat.open_offers.lock().remove(&self.1);
    }
}

impl<'a> OfferedHandshake<'a> {
    /// Starts a handshake with a client of the relay at `address`.
    pub async fn start(
        shared: &'a Arc<Shared>,
        address: SocketAddr,
    ) -> Result<(OfferedHandshake<'a>, HandshakeOffer), ConnectionError> {
        let key = QuicEndpoint::get_or_start(shared).await?.get_key();
        let config = shared.credentials.client_config.clone();
        let mut tls = ClientConnection::new(config, address.ip().into())?.into();
        let direct_address = shared.nat.get_public_endpoint().map(|endpoint| endpoint.address);
        let offer = HandshakeOffer {
            key,
            direct_address,
            nonce: rand::random(),
            client_flight: take_flight(&mut tls)?,
        };
        let (sender, incoming) = oneshot::channel();
        shared.nat.open_offers.lock().insert(offer.nonce, sender);
        let incoming = maybe_done(incoming);
        Ok((OfferedHandshake { tls, incoming, guard: OfferGuard(shared, offer.nonce) }, offer))
    }

    /// Returns true if the target's first QUIC packet has arrived, and not through a relay.
    pub fn has_direct_packet(&mut self) -> bool {
        (&mut self.incoming).now_or_never();
        matches!(&self.incoming, MaybeDone::Done(Ok(incoming)) if is_direct(incoming))
    }

    /// Applies the target's reply, and returns the session once its first QUIC packet has arrived.
    pub async fn finish(self, server_flight: &[u8]) -> Result<Session, ConnectionError> {
        let OfferedHandshake { mut tls, mut incoming, guard } = self;
        receive_flight(&mut tls, server_flight)?;
        (&mut incoming).await;
        let MaybeDone::Done(Ok(incoming)) = incoming else { return Err(ConnectionError::Shutdown) };
        let is_relayed = !is_direct(&incoming);
        let connection = incoming.accept().map_err(io::Error::from)?.into_0rtt();
        let streams = connection.open_bi().await.map_err(io::Error::from)?;
        let connection = TraversalConnection::Accepted(connection);
        let socket = QuicStream::create_socket(guard.0, connection, streams, is_relayed);
        Session::establish(socket, tls, &guard.0.credentials).await
    }
}

/// Passes each incoming QUIC handshake to the dial whose nonce it has. One for a withdrawn offer, as after
/// simultaneous dials, is refused, so that its sender frees its socket and does not blame the direct path.
pub(super) async fn accept_connections(shared: Weak<Shared>, endpoint: Endpoint) {
    while let Some(incoming) = endpoint.accept().await
        && let Some(shared) = shared.upgrade()
    {
        let protocols = incoming.decrypt().and_then(|initial| initial.alpns());
        let protocols = Vec::from_iter(protocols.into_iter().flatten().map_while(Result::ok));
        let is_path_allowed =
            !is_direct(&incoming) || protocols.iter().all(|name| *name != RELAYED_START_PROTOCOL);
        let nonce = protocols
            .iter()
            .find_map(|name| Nonce::try_from(&**name).ok())
            .filter(|_| is_path_allowed);
        match nonce.map(|nonce| shared.nat.open_offers.lock().remove(&nonce)) {
            Some(Some(sender)) => drop(sender.send(incoming)),
            Some(None) => incoming.refuse(),
            None => incoming.ignore(),
        }
    }
}

/// Answers the `offer` of `peer`, and completes the connection in a task of its own.
pub(super) async fn answer_offer(
    shared: &Arc<Shared>,
    peer: PeerId,
    offer: HandshakeOffer,
) -> Result<ConnectReply, ConnectionError> {
    QuicEndpoint::get_or_start(shared).await?;
    let source = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
    let Some(mut slot) = HandshakeSlot::acquire(shared, source.ip()).await else {
        return Ok(ConnectReply::Busy);
    };
    slot.record_input();
    let mut tls = ServerConnection::new(shared.credentials.server_config.clone())?.into();
    let result = receive_flight(&mut tls, &offer.client_flight);
    // After an error, the flight is the alert that tells the dialler why.
    let reply = ConnectReply::Handshake { server_flight: take_flight(&mut tls)? };
    if let Err(error) = result {
        error.report_failure(source);
        return Ok(reply);
    }
    let shared = shared.clone();
    tokio::spawn(async move {
        let HandshakeOffer { key, direct_address, nonce, .. } = offer;
        let direct_path = DirectPath::select(&shared, key, direct_address);
        let is_direct_tried = matches!(direct_path, DirectPath::Offered(_));
        if is_direct_tried {
            defer_announcement(&shared, peer);
        }
        let handshake = slot.run_until_evicted(async {
            let endpoint = QuicEndpoint::get_or_start(&shared).await?;
            let connection = endpoint.connect(peer, key, nonce, direct_path).await?;
            let is_relayed = !connection.paths().iter().any(|path| path.is_ip());
            let streams = connection.accept_bi().await.map_err(io::Error::from)?;
            let connection = TraversalConnection::Connected(connection);
            let socket = QuicStream::create_socket(&shared, connection, streams, is_relayed);
            Session::establish(socket, tls, &shared.credentials).await.map(Box::new)
        });
        let session = apply_timeout(2 * shared.get_silence_timeout(), handshake).await;
        if session.as_ref().is_err_and(ConnectionError::is_silence) && is_direct_tried {
            shared.nat.failed_direct_starts.lock().insert(key);
        }
        run_accepted_session(shared, slot, source, session).await;
    });
    Ok(reply)
}
