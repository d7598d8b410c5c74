//! Dials a peer at its own address or at its relay's.
//!
//! A contact does not say which of the two its address is: the peer that answers shows it. A target
//! behind a NAT dials a reachable dialler back. Otherwise the two use QUIC through the relay.

use std::{
    net::{SocketAddr, UdpSocket},
    sync::Arc,
    time::Duration,
};

use dorado_core::{Contact, PeerId};
use dorado_net::{CallError, Destination};
use futures::FutureExt;
use rand::seq::SliceRandom;
use tokio::{sync::oneshot, task::JoinSet};

use super::{
    direct_start::{PublicEndpoint, spawn_punch},
    handshake::{HandshakeOffer, OfferedHandshake, answer_offer},
    reachability::is_private,
    service::{ConnectReply, Dialler, Request, call_connection, call_service},
};
use crate::{
    liveness::apply_timeout,
    quic::dial_address,
    tls::{ConnectionError, Session},
    transport::{Shared, run_connection},
};

/// The interval between two checks for room under the connection limit.
const ROOM_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The first dial to the public address of this peer's own router takes at most the silence timeout
/// divided by this.
const HAIRPIN_TIMEOUT_DIVISOR: u32 = 5;

/// Returns a session with `destination` for the connection `id`, over the best path that there is.
///
/// A router may pass TCP and UDP for one port to different machines. Only TCP verifies addresses, so only
/// the peer that answers over TCP can show that `destination` is absent.
pub(crate) async fn dial_destination(
    shared: &Arc<Shared>,
    id: u64,
    destination: Destination,
) -> Result<Box<Session>, ConnectionError> {
    match dial_any_path(shared, id, destination).await {
        Err(ConnectionError::WrongAddress { .. }) => {
            Box::pin(redial_over_tcp(shared, id, destination)).await
        }
        result => result,
    }
}

async fn redial_over_tcp(
    shared: &Arc<Shared>,
    id: u64,
    destination: Destination,
) -> Result<Box<Session>, ConnectionError> {
    wait_for_socket(shared, id).await?;
    let dial =
        async { Session::dial(destination.address, &shared.credentials).await.map(Box::new) };
    let session = apply_timeout(shared.get_silence_timeout(), dial).await?;
    continue_from_listener(shared, id, destination, session).await
}

/// Counts the dial of the connection `id`, which has waited for an introduction, as a socket again.
async fn wait_for_socket(shared: &Shared, id: u64) -> Result<(), ConnectionError> {
    let wait = async {
        while !shared.pool.lock().finish_introduction(id) {
            tokio::time::sleep(ROOM_POLL_INTERVAL).await;
        }
        Ok(())
    };
    apply_timeout(2 * shared.get_silence_timeout(), wait)
        .await
        .map_err(ConnectionError::attribute_to_traversal)
}

async fn dial_any_path(
    shared: &Arc<Shared>,
    id: u64,
    Destination { address, peer }: Destination,
) -> Result<Box<Session>, ConnectionError> {
    if address.ip().is_unspecified() {
        return Err(ConnectionError::NoAddress);
    }
    // The dials to the clients of a known relay share one connection to it.
    let listener = shared.pool.lock().find_last_listener(address);
    if let Some((relay, target)) = listener.zip(peer).filter(|(relay, target)| relay != target) {
        let target = Contact { id: target, address };
        match Box::pin(dial_through_relay(shared, id, (address, relay), None, target)).await {
            Err(ConnectionError::Relay(CallError::Absent(_))) => {}
            result => return result,
        }
    }
    let is_rejecting = shared.pool.lock().dial_queue.is_rejecting((address, peer));
    let dial_listener = |timeout| {
        apply_timeout(timeout, async move {
            dial_address(shared, address, is_rejecting).await.map(Box::new)
        })
    };
    let (timeout, mut session) = (shared.get_silence_timeout(), None);
    if let Some(target) = peer.filter(|_| listener.is_none())
        && let Some(relay) = find_relay_for_own_router(shared, address)
    {
        session = dial_listener(timeout / HAIRPIN_TIMEOUT_DIVISOR).await.ok();
        let target = Contact { id: target, address };
        if session.is_none()
            && let Ok(session) = Box::pin(dial_through_own_relay(shared, id, relay, target)).await
        {
            return Ok(session);
        }
    }
    let session = match session {
        Some(session) => session,
        None => dial_listener(timeout).await?,
    };
    continue_from_listener(shared, id, Destination { address, peer }, session).await
}

/// Returns `session` if it is with the destination, and otherwise takes its peer for the destination's relay.
async fn continue_from_listener(
    shared: &Arc<Shared>,
    id: u64,
    Destination { address, peer }: Destination,
    session: Box<Session>,
) -> Result<Box<Session>, ConnectionError> {
    shared.pool.lock().record_listener(address, session.peer);
    shared.nat.dialled_listeners.lock().insert(Contact { id: session.peer, address });
    match peer.filter(|target| *target != session.peer) {
        Some(target) => {
            let (relay, target) = ((address, session.peer), Contact { id: target, address });
            Box::pin(dial_through_relay(shared, id, relay, Some(session), target)).await
        }
        None => Ok(session),
    }
}

/// Returns true if this peer has a forwarded port, and `address` is another port of that router.
fn is_other_forwarded_port(shared: &Shared, address: SocketAddr) -> bool {
    // Peers of one machine also share an IP address, but no router is between them.
    let is_local = || address.ip().is_loopback() || UdpSocket::bind((address.ip(), 0)).is_ok();
    #[cfg(test)]
    let is_local = || is_local() && *shared.unreachable_address.lock() != Some(address);
    let own_address = shared.nat.get_own_address().get_direct();
    own_address.is_some_and(|own| own.ip() == address.ip() && own != address) && !is_local()
}

/// Returns a relay outside the LAN if `address` is a port of this peer's router. Without hairpin NAT,
/// only peers outside the LAN can dial it.
fn find_relay_for_own_router(shared: &Shared, address: SocketAddr) -> Option<Contact> {
    if is_other_forwarded_port(shared, address) {
        let mut relays = shared.pool.lock().list_listeners(&[]);
        relays.retain(|relay| relay.address.ip() != address.ip());
        relays.shuffle(&mut rand::rng());
        return relays.into_iter().min_by_key(|relay| is_private(relay.address.ip()));
    }
    shared.nat.get_own_address().get_relay()?;
    let is_own_router = *shared.nat.observed_ip.lock() == Some(address.ip());
    shared.pool.lock().own_relay.filter(|_| is_own_router)
}

/// Makes `relay` connect to `target`, and then asks it for an introduction.
async fn dial_through_own_relay(
    shared: &Arc<Shared>,
    id: u64,
    relay: Contact,
    target: Contact,
) -> Result<Box<Session>, ConnectionError> {
    let call = call_service::<()>(shared, relay.into(), &Request::Dial(target));
    call.await.map_err(ConnectionError::Relay)?;
    dial_through_relay(shared, id, (relay.address, relay.id), None, target).await
}

/// Ends the wait for a session of this peer when it is dropped.
struct SessionGuard<'a>(&'a Shared, PeerId, oneshot::Receiver<Box<Session>>);

impl Drop for SessionGuard<'_> {
    fn drop(&mut self) {
        self.2.close();
        let mut sessions = self.0.nat.awaited_sessions.lock();
        if sessions.get(&self.1).is_some_and(oneshot::Sender::is_closed) {
            sessions.remove(&self.1);
        }
    }
}

/// Asks `relay` to introduce this peer to `target`. `relay_session` is a new session with the relay.
async fn dial_through_relay(
    shared: &Arc<Shared>,
    id: u64,
    relay: (SocketAddr, PeerId),
    relay_session: Option<Box<Session>>,
    target: Contact,
) -> Result<Box<Session>, ConnectionError> {
    let has_offer = shared.nat.get_own_address().get_direct().is_none();
    match request_introduction(shared, id, relay, relay_session, target, has_offer).await? {
        Some(session) => Ok(session),
        None => (request_introduction(shared, id, relay, None, target, true).await?)
            .ok_or_else(|| ConnectionError::Protocol("the target has ignored an offer".to_owned())),
    }
}

/// Tells the pool the address in `reply`, from which the target of the connection `id` will dial back.
/// The reply takes two hops, and the dial-back three.
fn spawn_dial_back_admission(
    shared: Arc<Shared>,
    id: u64,
    reply: impl Future<Output = Result<Option<PublicEndpoint>, CallError>> + Send + 'static,
) -> JoinSet<()> {
    JoinSet::from_iter([async move {
        if let Ok(Some(endpoint)) = reply.await {
            shared.pool.lock().expect_dial_back(id, endpoint.address.ip());
        }
    }])
}

/// Returns `None` if the target requires an offer, because it cannot dial this peer.
async fn request_introduction(
    shared: &Arc<Shared>,
    id: u64,
    (address, relay): (SocketAddr, PeerId),
    relay_session: Option<Box<Session>>,
    Contact { id: target, address: target_address }: Contact,
    has_offer: bool,
) -> Result<Option<Box<Session>>, ConnectionError> {
    let (handshake, offer) = match has_offer {
        true => Some(OfferedHandshake::start(shared, address).await?).unzip(),
        false => (None, None),
    };
    let (sender, receiver) = oneshot::channel();
    shared.nat.awaited_sessions.lock().insert(target, sender);
    let mut guard = SessionGuard(shared, target, receiver);

    let own = shared.nat.get_own_address();
    let dialler = own.get_direct().map_or(Dialler::Relayed(own.address), Dialler::Direct);
    let request = Request::Introduce { target, dialler, offer };
    let destination = Destination { address, peer: Some(relay) };
    let mut relay_connection = None;
    let reply = {
        let mut pool = shared.pool.lock();
        pool.start_introduction(id, target, relay);
        // The relay has replaced any older connection with the new session, so that one is kept.
        match relay_session {
            Some(session) => {
                let connection = pool.add_accepted_connection(relay)?;
                let reply = call_connection(&connection, &request);
                relay_connection = Some(connection.clone());
                tokio::spawn(run_connection(shared.clone(), connection, destination, Ok(session)));
                reply.left_future()
            }
            None => {
                drop(pool);
                call_service(shared, destination, &request).right_future()
            }
        }
    };
    let find_endpoint = || {
        let request = Request::FindEndpoint(target);
        match &relay_connection {
            Some(connection) => call_connection(connection, &request).left_future(),
            None => call_service(shared, destination, &request).right_future(),
        }
    };
    let _endpoint_task = match handshake {
        Some(_) => {
            shared.nat.get_public_endpoint().map(|_| spawn_punch(shared.clone(), find_endpoint()))
        }
        None => Some(spawn_dial_back_admission(shared.clone(), id, find_endpoint())),
    };
    // The other dials of the same read first put their calls on the connections to their relays.
    tokio::task::yield_now().await;
    shared.pool.lock().evict_excess_connections(None);
    let (session, reply) = tokio::select! {
        Ok(session) = &mut guard.2 => (Some(session), Ok(ConnectReply::Connected)),
        reply = reply => (None, reply),
    };
    let is_introduced = match session {
        // `relay` may be a former listener of `address`, and `target` may have dialled by itself.
        Some(_) => shared.pool.lock().has_established_connection(relay),
        None => !matches!(reply, Err(_) | Ok(ConnectReply::NotConnected(_))),
    };
    if is_introduced && address == target_address {
        shared.nat.clients.lock().remember_client(target);
    }
    // A later session of the target, which may be dialling this peer too, must go to the pool.
    guard.2.close();
    if let Some(session) = session.or_else(|| guard.2.try_recv().ok()) {
        return Ok(Some(session));
    }
    match reply.map_err(ConnectionError::Relay)? {
        // The target has had an answer from this peer, so another dial has taken its session.
        ConnectReply::Connected => Err(ConnectionError::Evicted),
        ConnectReply::OfferRequired => Ok(None),
        ConnectReply::Busy => Err(ConnectionError::Busy),
        ConnectReply::Handshake { server_flight } => {
            let Some(mut handshake) = handshake else { return Ok(None) };
            if !handshake.has_direct_packet() {
                shared.pool.lock().record_own_packets(relay);
            }
            shared.nat.routes.lock().record_relay(target, relay).restart(Some(address));
            wait_for_socket(shared, id).await?;
            let dial = async { handshake.finish(&server_flight).await.map(Box::new) };
            // Each round trip passes through the relay, and so takes twice as long.
            let session = apply_timeout(2 * shared.get_silence_timeout(), dial).await;
            let session = session.map_err(ConnectionError::attribute_to_traversal)?;
            match session.peer == target {
                true => Ok(Some(session)),
                false => Err(ConnectionError::WrongPeer { expected: target, actual: session.peer }),
            }
        }
        ConnectReply::NotConnected(relay_address) if relay_address != Some(address) => {
            shared.pool.lock().forget_listener(address);
            Err(ConnectionError::WrongAddress { expected: target, actual: relay })
        }
        ConnectReply::NotConnected(_) => {
            Err(ConnectionError::WrongPeer { expected: target, actual: relay })
        }
    }
}

/// Passes the request of `sender` for a connection to `target`. A relay never dials for it.
pub(super) async fn introduce_peer(
    shared: &Shared,
    sender: PeerId,
    target: PeerId,
    dialler: Dialler,
    offer: Option<HandshakeOffer>,
) -> Result<ConnectReply, String> {
    let request = Request::Connect { peer: sender, dialler, offer };
    let call = (shared.pool.lock().find_direct_connection(target))
        .map(|connection| call_connection(connection, &request));
    let not_connected = ConnectReply::NotConnected(shared.nat.get_own_address().get_direct());
    let Some(call) = call else { return Ok(not_connected) };
    match call.await {
        Err(CallError::Refused(reason)) => Err(reason),
        Ok(reply @ ConnectReply::Handshake { .. }) => {
            // The connection to `sender` is about to be idle, and the target's first packet follows.
            shared.pool.lock().record_relayed_packets(sender);
            Ok(reply)
        }
        result => Ok(result.unwrap_or(not_connected)),
    }
}

/// Answers the request of `peer`, passed on by `relay`, for a connection to this peer.
pub(super) async fn connect_to_dialler(
    shared: &Arc<Shared>,
    relay: PeerId,
    peer: PeerId,
    dialler: Dialler,
    offer: Option<HandshakeOffer>,
) -> Result<ConnectReply, String> {
    let address = match dialler {
        Dialler::Relayed(address) => {
            shared.nat.clients.lock().remember_client(peer);
            address
        }
        Dialler::Direct(_) if offer.is_some() => None,
        // The dialler has failed to pass through the same router.
        Dialler::Direct(address) if is_other_forwarded_port(shared, address) => None,
        Dialler::Direct(address) => {
            shared.pool.lock().prepare_redial(address, peer);
            let destination = Destination { address, peer: Some(peer) };
            match call_service::<()>(shared, destination, &Request::Hello).await {
                Ok(()) => return Ok(ConnectReply::Connected),
                Err(CallError::Refused(reason)) => return Err(reason),
                Err(_) => None,
            }
        }
    };
    let Some(offer) = offer else { return Ok(ConnectReply::OfferRequired) };
    shared.nat.routes.lock().record_relay(peer, relay).restart(address);
    // iroh sends a handshake only on the path of an earlier connection, which the dialler may have
    // given up. A call makes that connection fail after a silence timeout, if it is dead.
    let old_connection = shared.pool.lock().find_traversal_connection(peer).cloned();
    if let Some(connection) = old_connection {
        tokio::spawn(call_connection::<()>(&connection, &Request::Hello));
    }
    answer_offer(shared, peer, offer).await.map_err(|error| error.to_string())
}
