//! The calls that transports make to each other, and their handlers.

use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use bytes::Bytes;
use dorado_core::{Contact, PeerId, wire};
use dorado_net::{CallError, Destination, TrafficClass};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{reachability, registration};
use crate::{connection::Source, frame::FrameKind, transport::Shared};

pub(super) type Nonce = [u8; 16];

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Asks the peer at `dialled_address` to send `nonce` to `port` of the caller's source address.
    /// The response is a [`ProbeReply`].
    Probe { dialled_address: SocketAddr, port: u16, nonce: Nonce },
    /// Asks a peer to be the caller's relay, if it has fewer than `client_limit` other clients. A
    /// renewal is answered after a silence timeout, so that the connection stays busy and its
    /// failure is noticed. The response is a [`RelayStatus`].
    Register { client_limit: u32, is_renewal: bool },
    /// Asks a peer what it would be like as the caller's relay. The response is a [`RelayStatus`].
    InspectRelay,
    /// Keeps a connection in use. The response is `()`.
    Hello,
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

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct RelayStatus {
    pub address: SocketAddr,
    /// Where the caller's request came from.
    pub source: Source,
    /// The relay's other clients.
    pub client_count: u32,
    /// The rate of its uplink, and the part of it that is in use.
    pub upload_bytes_per_second: u64,
    pub load_percent: u8,
}

/// Queues `request` for `destination` at once, and returns its response.
pub(super) fn call_service<T: DeserializeOwned>(
    shared: &Arc<Shared>,
    destination: Destination,
    request: &Request,
) -> impl Future<Output = Result<T, CallError>> + use<T> {
    let class = TrafficClass::Control;
    let call = shared.use_connection(destination, class, |connection| {
        connection.submit_call(FrameKind::Service, class, wire::encode(request), None)
    });
    async {
        wire::decode(&call?.wait_for_result().await?).map_err(|error| {
            CallError::Incompatible(format!("malformed service response: {error}"))
        })
    }
}

/// Makes a call that has no effect but to open and use the connection to `destination`.
pub(crate) async fn send_hello(
    shared: &Arc<Shared>,
    destination: Destination,
) -> Result<(), CallError> {
    call_service(shared, destination, &Request::Hello).await
}

/// Returns the response to a service request, or the reason for its refusal. `source` is `None` on
/// a relayed connection.
pub(crate) async fn answer_request(
    shared: Arc<Shared>,
    sender: PeerId,
    source: Option<Source>,
    request: Bytes,
) -> Result<Bytes, String> {
    let request = wire::decode(&request);
    let request = request.map_err(|error| format!("unsupported service request: {error}"))?;
    let source = source.ok_or("the service request requires a direct connection");
    Ok(match request {
        Request::Probe { dialled_address, port, nonce } => {
            let address = SocketAddr::new(source?.get_ip(), port);
            wire::encode(
                &reachability::answer_probe(&shared, dialled_address, address, nonce).await?,
            )
        }
        Request::Register { client_limit, is_renewal } => wire::encode(
            &registration::register_client(&shared, sender, source?, client_limit, is_renewal)
                .await?,
        ),
        Request::InspectRelay => wire::encode(&registration::describe_relay(&shared, source?)?),
        Request::Hello => wire::encode(&()),
    })
}
