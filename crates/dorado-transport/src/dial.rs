//! Dials a peer: over QUIC, or over TCP where that is better or UDP does not pass.

use std::{
    collections::VecDeque, future::poll_fn, net::SocketAddr, pin::pin, sync::Arc, time::Duration,
};

use dorado_core::PeerId;
use dorado_net::{Destination, RelayedAddress};
use dorado_runtime::make_movable;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    liveness::apply_timeout,
    nat::Route,
    tls::{ConnectionError, Session},
    transport::{Shared, run_connection},
    udp::{DirectPath, FlowFailure, FlowId},
};

/// How long QUIC's handshake runs alone. It covers one lost packet at a usual round trip.
const TCP_FALLBACK_DELAY: Duration = Duration::from_millis(300);
/// The same where only TCP has answered before. It lets QUIC win on a short path that has recovered.
const MIN_TCP_DELAY: Duration = Duration::from_millis(20);
/// A peer with a shorter round trip is nearby: all the round trips that QUIC saves cost less than a
/// disk sync, and TCP costs a fifth of the CPU time for each byte.
const NEARBY_ROUND_TRIP: Duration = Duration::from_millis(3);
/// A nearby peer whose TCP handshake takes longer keeps its QUIC connection.
const NEARBY_TCP_TIMEOUT: Duration = Duration::from_millis(50);
/// How long a direct path may still form after the relay has reported that it has no route.
const PUNCH_TIMEOUT: Duration = Duration::from_millis(300);
/// After this many dials in a row that only TCP answered, this peer's own UDP seems blocked.
const BLOCKED_DIAL_COUNT: u32 = 3;
const MAX_TCP_ADDRESS_COUNT: usize = 256;

/// Remembers where only TCP has answered, so that the next dial starts it almost at once.
#[derive(Default)]
pub(crate) struct FallbackHistory {
    tcp_addresses: VecDeque<SocketAddr>,
    consecutive_count: u32,
}

impl FallbackHistory {
    fn is_tcp_expected(&self, address: SocketAddr) -> bool {
        self.consecutive_count >= BLOCKED_DIAL_COUNT || self.tcp_addresses.contains(&address)
    }

    fn record_dial(&mut self, address: SocketAddr, is_tcp: bool) {
        self.tcp_addresses.retain(|other| *other != address);
        self.consecutive_count = if is_tcp { self.consecutive_count.saturating_add(1) } else { 0 };
        if is_tcp {
            self.tcp_addresses.truncate(MAX_TCP_ADDRESS_COUNT - 1);
            self.tcp_addresses.push_front(address);
        }
    }
}

/// Returns a session with `destination`, over the best path that there is.
pub(crate) async fn dial_destination(
    shared: &Arc<Shared>,
    Destination { address, peer }: Destination,
) -> Result<Box<Session>, ConnectionError> {
    let dial_relayed = |target, address| {
        apply_timeout(shared.get_silence_timeout(), dial_behind_nat(shared, target, address))
    };
    if let Some((target, address)) = peer.zip(RelayedAddress::unpack(address)) {
        return dial_relayed(target, address).await;
    }
    if address.ip().is_unspecified() {
        return Err(ConnectionError::NoAddress);
    }
    let listener = shared.pool.lock().find_listener(address);
    let (expected, actual) = match peer.zip(listener).filter(|(target, other)| target != other) {
        Some(peers) => peers,
        None => {
            let dial = dial_listener(shared, address);
            let session = apply_timeout(shared.get_silence_timeout(), dial).await?;
            shared.pool.lock().record_listener(address, session.peer);
            let Some(target) = peer.filter(|target| *target != session.peer) else {
                return Ok(session);
            };
            let actual = session.peer;
            keep_session(shared, address, session)?;
            (target, actual)
        }
    };
    // The peer at the address may be the relay: an older contact or an IPv6 one does not say so.
    match dial_relayed(expected, RelayedAddress { relay: address, mapped: None }).await {
        Err(error @ (ConnectionError::Flow(_) | ConnectionError::Silence(_))) => {
            // The next dial checks who listens there, unless this one just has.
            if listener == Some(actual) {
                shared.pool.lock().forget_listener(address);
            }
            tracing::debug!(%address, "no connection through peer {actual}: {error}");
            Err(ConnectionError::WrongPeer { expected, actual })
        }
        result => result,
    }
}

/// Adds a session that no call waits for to the pool. Its peer has replaced any older connection.
fn keep_session(
    shared: &Arc<Shared>,
    address: SocketAddr,
    session: Box<Session>,
) -> Result<(), ConnectionError> {
    let mut pool = shared.pool.lock();
    if pool.has_room_for_socket() {
        let connection = pool.add_accepted_connection(session.peer)?;
        let destination = Destination { address, peer: Some(session.peer) };
        tokio::spawn(make_movable(run_connection(
            shared.clone(),
            connection,
            destination,
            Ok(session),
        )));
    }
    Ok(())
}

/// Returns a session with the peer that listens at `address`.
///
/// TCP decides every failure, because a closed UDP port does not show that the peer has stopped.
async fn dial_listener(
    shared: &Shared,
    address: SocketAddr,
) -> Result<Box<Session>, ConnectionError> {
    let is_local = address.ip().is_loopback();
    #[cfg(test)]
    let tcp_delay = *shared.tcp_dial_delay.lock();
    #[cfg(test)]
    let is_local = is_local && tcp_delay.is_zero();
    let dial_tcp = async || {
        #[cfg(test)]
        sleep(tcp_delay).await;
        Session::dial(address, &shared.credentials).await.map(Box::new)
    };
    let Some(quic) = shared.quic.as_ref().filter(|_| !is_local) else { return dial_tcp().await };
    let path = DirectPath::to_listener(address, Instant::now());
    let flow = quic.socket.flows.add_flow(FlowId::generate_for_dialler(), path, None);
    let mut quic_dial = Box::pin(async {
        tokio::select! {
            result = quic.connect(shared, flow.clone()) => result,
            failure = poll_fn(|context| flow.poll_failure(context)) => Err(failure.into()),
        }
    });
    let mut tcp_dial = pin!(dial_tcp());
    let is_tcp_expected = shared.fallback_history.lock().is_tcp_expected(address);
    let delay = if is_tcp_expected { MIN_TCP_DELAY } else { TCP_FALLBACK_DELAY };
    let quic_result = tokio::select! {
        biased;
        result = &mut quic_dial => result,
        result = async { sleep(delay).await; (&mut tcp_dial).await } => match result {
            Ok(session) => {
                tracing::debug!(%address, "only TCP has answered");
                shared.fallback_history.lock().record_dial(address, true);
                return Ok(session);
            }
            // A firewall may reject TCP and pass UDP.
            Err(error) => match timeout(TCP_FALLBACK_DELAY - delay, quic_dial).await {
                Ok(Ok((session, _))) => return Ok(session),
                _ => return Err(error),
            },
        },
    };
    let (session, round_trip) = match quic_result {
        Ok(handshake) => handshake,
        Err(error) => {
            tracing::debug!(%address, "QUIC handshake failed: {error}");
            return tcp_dial.await;
        }
    };
    shared.fallback_history.lock().record_dial(address, false);
    // A peer behind a NAT learns its public UDP address from its QUIC connections.
    if round_trip < NEARBY_ROUND_TRIP
        && shared.nat.get_own_address().reachability.is_direct()
        && let Ok(Ok(tcp_session)) = timeout(NEARBY_TCP_TIMEOUT, tcp_dial).await
    {
        return Ok(tcp_session);
    }
    Ok(session)
}

/// Returns a session with `target`. The handshake goes to its mapped address and through its relay.
async fn dial_behind_nat(
    shared: &Shared,
    target: PeerId,
    address: RelayedAddress,
) -> Result<Box<Session>, ConnectionError> {
    let quic = shared.quic.as_ref().ok_or(FlowFailure::NoRoute)?;
    let now = Instant::now();
    let mut path = DirectPath::new(true, now);
    address.mapped.into_iter().for_each(|mapped| path.set_candidate(mapped, now));
    let route = Box::new(Route::for_dial(target, address, now));
    let flow = quic.socket.flows.add_flow(FlowId::generate_for_dialler(), path, Some(route));
    let wait_for_failure = async {
        let wait_for_report = || poll_fn(|context| flow.poll_failure(context));
        if wait_for_report().await == FlowFailure::NoRoute && address.mapped.is_some() {
            sleep(PUNCH_TIMEOUT).await;
        }
        wait_for_report().await
    };
    let session = tokio::select! {
        result = quic.connect(shared, flow.clone()) => result?.0,
        failure = wait_for_failure => return Err(failure.into()),
    };
    match session.peer == target {
        true => Ok(session),
        false => Err(ConnectionError::WrongPeer { expected: target, actual: session.peer }),
    }
}
