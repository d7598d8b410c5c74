//! Reaches peers behind NATs. `docs/design/nat.md` describes the protocol.
//!
//! A peer that others cannot dial keeps a connection to one that they can, its *relay*, and
//! advertises the relay's address as its own. A dialler that finds another peer at an address asks
//! that peer for an introduction. Every path ends in the same TLS handshake as a direct dial, so a
//! relay can neither read a connection nor admit a peer.

mod datagram_queue;
mod datagrams;
mod dial;
mod direct_start;
mod endpoint;
mod firewall;
mod handshake;
mod observation;
mod port_mapping;
mod prepayment;
mod reachability;
mod recent_set;
mod registration;
mod relay_delay;
mod relay_load;
mod relay_overload;
mod relay_share;
mod routes;
mod service;

use std::{
    net::{IpAddr, SocketAddr},
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use dorado_core::PeerId;
use dorado_net::Reachability;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, OnceCell, mpsc, oneshot, watch};

pub use self::service::reencode_service_message;
pub(crate) use self::{
    datagram_queue::DatagramQueue,
    datagrams::{forward_datagram, receive_datagram},
    dial::dial_destination,
    reachability::{PROBE_MARKER, receive_probe, run_address_discovery},
    service::{answer_request, send_padding},
};
use crate::tls::Session;

/// Registers with `relay`, and never renews the registration.
#[cfg(test)]
pub(crate) async fn register_once(
    shared: &std::sync::Arc<crate::transport::Shared>,
    relay: dorado_net::Destination,
) -> Result<(), dorado_net::CallError> {
    let relay = dorado_core::Contact { id: relay.peer.unwrap(), address: relay.address };
    registration::send_registration(shared, relay, None, false).await.map(drop)
}

/// Makes this peer a client of `relay`, without a probe.
#[cfg(test)]
pub(crate) fn start_registration(
    shared: &std::sync::Arc<crate::transport::Shared>,
    relay: dorado_net::Destination,
) {
    shared.nat.update_own_address(|_| true, Reachability::Unknown, None);
    let relay = dorado_core::Contact { id: relay.peer.unwrap(), address: relay.address };
    let client = shared.clone();
    shared.spawn_task(async move { drop(registration::keep_relay(&client, relay).await) });
}

/// Sends a packet to `target` on a route without announcements, as after an idle period. No QUIC
/// connection exists, so no keep-alive is sent.
#[cfg(test)]
pub(crate) async fn send_first_packet(
    shared: &std::sync::Arc<crate::transport::Shared>,
    target: dorado_net::Destination,
) {
    let (peer, relay) = (target.peer.unwrap(), shared.pool.lock().find_listener(target.address));
    start_endpoint(shared).await;
    let target = dorado_core::Contact { id: peer, address: target.address };
    send_introduced_packet(shared, target, relay.unwrap());
}

/// Sends the first packet of a connection to `target` that `relay` has introduced.
#[cfg(test)]
pub(crate) fn send_introduced_packet(
    shared: &std::sync::Arc<crate::transport::Shared>,
    target: dorado_core::Contact,
    relay: PeerId,
) {
    shared.nat.routes.lock().record_relay(target.id, relay).restart(Some(target.address));
    datagrams::send_datagram(shared, target.id, Some((6, b"packet")));
}

/// Returns true if the check that follows the second successful probe through `helper` finds a firewall.
#[cfg(test)]
pub(crate) async fn detect_firewall(
    shared: &std::sync::Arc<crate::transport::Shared>,
    helper: dorado_net::Destination,
) -> bool {
    let helper = dorado_core::Contact { id: helper.peer.unwrap(), address: helper.address };
    let mut check = firewall::FirewallCheck::default();
    check.find_blocked_helpers(shared, helper, shared.nat.listen_address).await;
    check.find_blocked_helpers(shared, helper, shared.nat.listen_address).await.is_some()
}

#[cfg(test)]
pub(crate) async fn start_endpoint(shared: &std::sync::Arc<crate::transport::Shared>) {
    endpoint::QuicEndpoint::get_or_start(shared).await.unwrap();
}

/// Returns the error of a handshake from `target` to `dialler`, through `relay`, for an offer that is not open.
#[cfg(test)]
pub(crate) async fn answer_withdrawn_offer(
    [target, dialler]: [&std::sync::Arc<crate::transport::Shared>; 2],
    relay: PeerId,
) -> std::io::Error {
    let peer = dialler.credentials.get_peer_id();
    let key = endpoint::QuicEndpoint::get_or_start(dialler).await.unwrap().get_key();
    target.nat.routes.lock().record_relay(peer, relay);
    let endpoint = endpoint::QuicEndpoint::get_or_start(target).await.unwrap();
    endpoint.connect(peer, key, [0; 16], direct_start::DirectPath::Unknown).await.unwrap_err()
}

/// Returns the observed address of the QUIC endpoint, and replaces it if there is a `new_address`.
#[cfg(test)]
pub(crate) fn exchange_public_address(
    shared: &crate::transport::Shared,
    new_address: Option<SocketAddr>,
) -> Option<SocketAddr> {
    let mut endpoint = shared.nat.public_endpoint.lock();
    let address = &mut endpoint.as_mut()?.address;
    Some(std::mem::replace(address, new_address.unwrap_or(*address)))
}

/// Returns the relay through which `peer` was last heard, if it has announced that route.
#[cfg(test)]
pub(crate) fn find_announced_relay(
    shared: &crate::transport::Shared,
    peer: PeerId,
) -> Option<PeerId> {
    let mut routes = shared.nat.routes.lock();
    routes
        .find_route(peer)
        .filter(|route| route.has_recent_announcement())
        .map(|route| route.last_relay)
}

/// How this peer can be reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct OwnAddress {
    pub reachability: Reachability,
    /// What others dial. It keeps its last value while `reachability` is `Unknown`.
    pub address: Option<SocketAddr>,
}

impl OwnAddress {
    /// Returns the address if it leads to this peer's own listener.
    fn get_direct(&self) -> Option<SocketAddr> {
        self.address.filter(|_| self.reachability.is_direct())
    }

    /// Returns the address if it leads to this peer's relay.
    fn get_relay(&self) -> Option<SocketAddr> {
        self.address.filter(|_| self.reachability == Reachability::Relayed)
    }
}

/// The NAT state of one transport. None of its locks is held while taking another.
pub(crate) struct Nat {
    listen_address: SocketAddr,
    pub own_address: watch::Sender<OwnAddress>,
    /// Notified when this peer's address may have changed.
    pub probe_wakeup: Notify,
    /// Notified when the public address of the QUIC endpoint may have changed.
    observation_wakeup: Notify,
    /// The source address of this peer's connections, as other peers last saw it.
    observed_ip: Mutex<Option<IpAddr>>,
    /// True if a peer has dialled the listener since the last failed probe.
    has_accepted_session: AtomicBool,
    /// True if a direct connection has had input since the last check for isolation.
    pub has_direct_input: AtomicBool,
    /// True if the last probe has shown whether this peer can be dialled.
    is_probe_conclusive: AtomicBool,
    /// True if that probe has reached this peer, but those of other helpers have not.
    is_firewalled: AtomicBool,
    /// The last peer whose probe showed that it has dialled `own_address`, and that connection's id.
    address_confirmation: Mutex<Option<(PeerId, u64)>>,
    port_mapping: port_mapping::PortMapping,
    /// The nonce of the probe in progress.
    pending_probe: Mutex<Option<(service::Nonce, oneshot::Sender<()>)>>,
    /// The dials that wait for their destination to connect to this peer.
    awaited_sessions: Mutex<FxHashMap<PeerId, oneshot::Sender<Box<Session>>>>,
    observations: Mutex<observation::Observations>,
    /// The result of the last observation.
    public_endpoint: Mutex<Option<direct_start::PublicEndpoint>>,
    /// The endpoints of the last diallers that have not answered a handshake that was also sent directly.
    failed_direct_starts: Mutex<recent_set::RecentSet<service::EndpointKey>>,
    pub clients: Mutex<registration::Clients>,
    /// The last peers that have answered a dial themselves, each with that address.
    pub dialled_listeners: Mutex<recent_set::RecentSet<dorado_core::Contact>>,
    /// The dials that wait for a QUIC handshake from their target, by the nonce of their offer.
    open_offers: Mutex<FxHashMap<service::Nonce, oneshot::Sender<iroh::endpoint::Incoming>>>,
    pub routes: Mutex<routes::Routes>,
    pub prepayment: prepayment::Prepayment,
    pub relay_share: relay_share::RelayShare,
    /// True if clients should take any other relay.
    pub is_relay_withdrawn: AtomicBool,
    load_meter: Mutex<relay_load::LoadMeter>,
    overload_meter: Mutex<relay_overload::OverloadMeter>,
    slow_relays: Mutex<relay_delay::SlowRelays>,
    /// The bytes of this peer's own relayed packets in both directions, since they were last checked.
    relayed_packet_bytes: AtomicU64,
    /// The relayed packets that wait for the QUIC endpoint.
    inbox: OnceLock<mpsc::Sender<datagrams::Packets>>,
    /// Started on first use, so that a peer that needs none pays nothing for it.
    endpoint: OnceCell<endpoint::QuicEndpoint>,
    /// Leaves the endpoint without UDP sockets, so that its connections stay relayed.
    #[cfg(test)]
    pub is_punching_disabled: AtomicBool,
    /// Makes this relay introduce peers, and drop their packets.
    #[cfg(test)]
    pub is_forwarding_disabled: AtomicBool,
    pub punched_connection_count: AtomicU64,
    pub relayed_connection_count: AtomicU64,
    pub forwarded_bytes: AtomicU64,
}

impl Nat {
    pub fn new(listen_address: SocketAddr, advertised_address: Option<SocketAddr>) -> Nat {
        let address = advertised_address
            .or(Some(listen_address).filter(|address| !address.ip().is_unspecified()));
        let reachability =
            if address.is_some() { Reachability::Configured } else { Reachability::Unknown };
        Nat {
            listen_address,
            own_address: watch::Sender::new(OwnAddress { reachability, address }),
            probe_wakeup: Notify::new(),
            observation_wakeup: Notify::new(),
            observed_ip: Mutex::default(),
            has_accepted_session: AtomicBool::new(false),
            has_direct_input: AtomicBool::new(false),
            is_probe_conclusive: AtomicBool::new(false),
            is_firewalled: AtomicBool::new(false),
            address_confirmation: Mutex::default(),
            port_mapping: Default::default(),
            pending_probe: Mutex::default(),
            awaited_sessions: Mutex::default(),
            observations: Mutex::default(),
            public_endpoint: Mutex::default(),
            failed_direct_starts: Mutex::default(),
            clients: Mutex::default(),
            dialled_listeners: Mutex::default(),
            open_offers: Mutex::default(),
            routes: Mutex::default(),
            prepayment: Default::default(),
            relay_share: relay_share::RelayShare::new(),
            overload_meter: relay_overload::OverloadMeter::new(tokio::time::Instant::now()).into(),
            is_relay_withdrawn: AtomicBool::new(false),
            load_meter: Mutex::new(relay_load::LoadMeter::new()),
            slow_relays: Mutex::default(),
            relayed_packet_bytes: AtomicU64::new(0),
            inbox: OnceLock::new(),
            endpoint: OnceCell::new(),
            #[cfg(test)]
            is_punching_disabled: AtomicBool::new(false),
            #[cfg(test)]
            is_forwarding_disabled: AtomicBool::new(false),
            punched_connection_count: AtomicU64::new(0),
            relayed_connection_count: AtomicU64::new(0),
            forwarded_bytes: AtomicU64::new(0),
        }
    }

    pub fn get_own_address(&self) -> OwnAddress {
        *self.own_address.borrow()
    }

    fn get_public_endpoint(&self) -> Option<direct_start::PublicEndpoint> {
        *self.public_endpoint.lock()
    }

    pub fn get_source_ip(&self) -> Option<IpAddr> {
        let observed_ip = *self.observed_ip.lock();
        let direct_ip = self.get_own_address().get_direct().map(|address| address.ip());
        direct_ip
            .or(observed_ip)
            .or(Some(self.listen_address.ip()).filter(|ip| !ip.is_unspecified()))
    }

    /// Returns false if other peers dial neither this peer nor its port. A QUIC handshake is then meant
    /// for another machine, whose router forwards that port only for TCP.
    pub fn is_udp_port_advertised(&self) -> bool {
        let OwnAddress { reachability, address } = self.get_own_address();
        match reachability {
            Reachability::Relayed => false,
            Reachability::Mapped => {
                address.is_some_and(|address| address.port() == self.listen_address.port())
            }
            _ => true,
        }
    }

    pub fn set_configured_address(&self, address: SocketAddr) {
        let is_configured = |old| old == Reachability::Configured;
        self.update_own_address(is_configured, Reachability::Configured, Some(address));
    }

    /// Sets the reachability and the address if `condition` holds for the current reachability.
    fn update_own_address(
        &self,
        condition: impl FnOnce(Reachability) -> bool,
        reachability: Reachability,
        address: Option<SocketAddr>,
    ) {
        self.own_address.send_if_modified(|own| {
            let new = OwnAddress { reachability, address: address.or(own.address) };
            let is_modified = condition(own.reachability) && *own != new;
            if is_modified {
                *own = new;
                match address {
                    Some(address) => tracing::info!(%address, "reachability: {reachability}"),
                    None => tracing::info!("reachability: {reachability}"),
                }
            }
            is_modified
        });
    }

    /// Records `source` and returns true if `protocol` asks this peer to observe it.
    pub fn record_observation(&self, protocol: &[u8], source: SocketAddr) -> bool {
        self.observations.lock().record_source(protocol, source)
    }

    /// Gives an accepted session to the dial that waits for its peer, or returns it if none does.
    pub fn claim_session(&self, session: Box<Session>) -> Option<Box<Session>> {
        if !session.stream.socket.is_traversal() {
            self.has_accepted_session.store(true, Ordering::Relaxed);
        }
        match self.awaited_sessions.lock().remove(&session.peer) {
            Some(sender) => sender.send(session).err(),
            None => Some(session),
        }
    }
}
