//! The calls that transports make to each other, and their handlers.

use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use bytes::Bytes;
use dorado_core::{Contact, PeerId, packing, wire};
use dorado_net::{CallError, Destination, Reachability, TrafficClass};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    dial, direct_start::PublicEndpoint, handshake::HandshakeOffer, reachability, registration,
    relay_load::RelayOffer, routes::Announcement,
};
use crate::{
    connection::{Connection, PendingCall},
    frame::FrameKind,
    transport::Shared,
};

pub(super) type Nonce = [u8; 16];
/// The public key of a QUIC endpoint. It is random at each start, and admits nobody.
pub(super) type EndpointKey = [u8; 32];

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Asks the peer at `dialled_address` to send `nonce` to `port` of the caller's source address.
    /// The response is a [`ProbeReply`].
    Probe { dialled_address: SocketAddr, port: u16, nonce: Nonce },
    /// Asks a peer to be the caller's relay, unless `current_offer` is as good as its own. A
    /// renewal is answered after a silence timeout, so that the connection stays busy and its
    /// failure is noticed. The response is a [`RegisterReply`].
    Register {
        current_offer: Option<RelayOffer>,
        is_renewal: bool,
        endpoint: Option<PublicEndpoint>,
    },
    /// Asks a relay to pass a `Connect` to `target`. The response is a [`ConnectReply`].
    Introduce { target: PeerId, dialler: Dialler, offer: Option<HandshakeOffer> },
    /// Tells a peer that `peer` wants a connection: through NATs if there is an `offer`, and otherwise
    /// to its listener. The response is a [`ConnectReply`].
    Connect { peer: PeerId, dialler: Dialler, offer: Option<HandshakeOffer> },
    /// Asks a peer to record the source of a QUIC handshake whose protocol is this nonce.
    Observe(Nonce),
    /// Opens a connection. The response is `()`.
    Hello,
    /// Asks for the source that `Observe` has recorded. The response is an `Option<SocketAddr>`.
    ReadObservation(Nonce),
    /// Asks the caller's relay to connect to a peer, so that it can introduce the two. The response
    /// is `()`.
    Dial(Contact),
    /// Loads the caller's uplink in order to measure it. The response is `()`.
    Padding(Bytes),
    /// Asks a relay for the endpoint that a client has registered. The response is an
    /// `Option<PublicEndpoint>`.
    FindEndpoint(PeerId),
    /// Tells a client that its relay is overloaded, and its share of that in bytes per second. The response is `()`.
    LimitRate(u64),
}

/// How the peer that wants a connection is reached.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Dialler {
    Direct(SocketAddr),
    /// Through the relay at this address, if it has one yet.
    Relayed(Option<SocketAddr>),
}

#[derive(Serialize, Deserialize)]
pub(super) struct ProbeReply {
    pub observed_ip: IpAddr,
    /// False if the helper's view is not that of the rest of the network.
    pub is_representative: bool,
    pub is_nonce_sent: bool,
    /// Some peers that the helper has dialled, as candidate relays.
    pub listeners: Vec<Contact>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct RegisterReply {
    pub relay_address: SocketAddr,
    pub observed_ip: IpAddr,
    pub offer: RelayOffer,
}

#[derive(Serialize, Deserialize)]
pub(super) enum ConnectReply {
    /// The target has connected to the dialler.
    Connected,
    /// The target cannot dial the dialler.
    OfferRequired,
    /// The target's answer to the offer. It has started a QUIC handshake.
    Handshake { server_flight: Vec<u8> },
    /// The target is at its connection limit.
    Busy,
    /// The relay, which has this address, has no working connection to the target.
    NotConnected(Option<SocketAddr>),
}

async fn decode_response<T: DeserializeOwned>(
    call: Result<PendingCall, CallError>,
) -> Result<T, CallError> {
    wire::decode(&call?.wait_for_result().await?)
        .map_err(|error| CallError::Incompatible(format!("malformed service response: {error}")))
}

/// Queues `request` for `destination` at once, and returns its response.
pub(super) fn call_service<T: DeserializeOwned>(
    shared: &Arc<Shared>,
    destination: Destination,
    request: &Request,
) -> impl Future<Output = Result<T, CallError>> + use<T> {
    decode_response(shared.use_connection(destination, TrafficClass::Control, |connection| {
        submit_request(connection, request)
    }))
}

/// Like [`call_service`], on a connection that the caller knows to be open.
pub(super) fn call_connection<T: DeserializeOwned>(
    connection: &Arc<Connection>,
    request: &Request,
) -> impl Future<Output = Result<T, CallError>> + use<T> {
    decode_response(submit_request(connection, request))
}

/// Queues a call with `byte_count` random bytes, which no compression shortens.
pub(crate) fn send_padding(
    connection: &Arc<Connection>,
    byte_count: usize,
) -> impl Future<Output = Result<(), CallError>> + use<> {
    let padding = Bytes::from_iter(rand::random_iter().take(byte_count));
    call_connection(connection, &Request::Padding(padding))
}

fn submit_request(
    connection: &Arc<Connection>,
    request: &Request,
) -> Result<PendingCall, CallError> {
    connection.submit_call(FrameKind::Service, TrafficClass::Control, wire::encode(request), None)
}

/// Returns the response to a service request, or the reason for its refusal. `source` is the
/// address of the other end of a direct connection. No service is offered on other paths.
pub(crate) async fn answer_request(
    shared: Arc<Shared>,
    sender: PeerId,
    source: Option<SocketAddr>,
    request: Bytes,
) -> Result<Bytes, String> {
    let request = wire::decode(&request);
    let request = request.map_err(|error| format!("unsupported service request: {error}"))?;
    let observed_ip = source.ok_or("a service request requires a direct connection")?.ip();
    Ok(match request {
        Request::Probe { dialled_address, port, nonce } => {
            let address = SocketAddr::new(observed_ip, port);
            wire::encode(
                &reachability::answer_probe(&shared, sender, dialled_address, address, nonce)
                    .await?,
            )
        }
        Request::Register { current_offer, is_renewal, endpoint } => wire::encode(
            &registration::register_client(
                &shared,
                sender,
                observed_ip,
                current_offer,
                is_renewal,
                endpoint,
            )
            .await?,
        ),
        Request::FindEndpoint(client) => {
            wire::encode(&shared.nat.clients.lock().find_endpoint(client))
        }
        Request::Introduce { target, dialler, offer } => {
            wire::encode(&dial::introduce_peer(&shared, sender, target, dialler, offer).await?)
        }
        Request::Connect { peer, dialler, offer } => {
            wire::encode(&dial::connect_to_dialler(&shared, sender, peer, dialler, offer).await?)
        }
        Request::Observe(nonce) => {
            // The router of a mapped peer forwards only TCP.
            if shared.nat.get_own_address().reachability == Reachability::Mapped
                || shared.direct_endpoint.is_none()
            {
                return Err("the peer has no public UDP port".to_owned());
            }
            shared.nat.observations.lock().expect_nonce(nonce);
            wire::encode(&())
        }
        Request::ReadObservation(nonce) => {
            wire::encode(&shared.nat.observations.lock().take_source(nonce))
        }
        Request::LimitRate(bytes_per_second) => {
            // The limit applies to all relayed connections, so another peer's slow relay must not set it.
            if shared.pool.lock().own_relay.is_some_and(|relay| relay.id == sender) {
                shared.nat.relay_share.lower_rate(bytes_per_second);
            }
            wire::encode(&())
        }
        Request::Hello | Request::Padding(_) => wire::encode(&()),
        Request::Dial(contact) => {
            let call = call_service::<()>(&shared, contact.into(), &Request::Hello);
            call.await.map_err(|error| error.to_string())?;
            wire::encode(&())
        }
    })
}

/// Decodes `message` as the type that `type_index` selects, and encodes it again.
pub fn reencode_service_message(type_index: u8, message: &Bytes) -> Option<Bytes> {
    fn reencode<T: Serialize + DeserializeOwned>(message: &Bytes) -> Option<Bytes> {
        wire::decode::<T>(message).ok().map(|value| wire::encode(&value))
    }
    match type_index {
        0 => reencode::<Request>(message),
        1 => reencode::<ProbeReply>(message),
        2 => reencode::<RegisterReply>(message),
        3 => reencode::<ConnectReply>(message),
        _ => packing::decode::<Announcement>(message).ok().map(|value| packing::encode(&value)),
    }
}
