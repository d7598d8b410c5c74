//! The ends' part of a relayed flow: sending and receiving envelopes, and preparing for a dial.

use std::{net::SocketAddr, sync::Arc};

use bytes::Bytes;
use dorado_core::{PeerId, wire};
use dorado_net::{Destination, RelayedAddress, TrafficClass};
use tokio::time::Instant;

use super::{
    envelope::{Announcement, Content, Envelope},
    route::{Route, is_punching_futile},
};
use crate::{
    connection::Connection,
    frame::FrameKind,
    pool::Pool,
    tls::ConnectionError,
    transport::Shared,
    udp::{DatagramKind, Flow, FlowFailure, FlowId, Header, is_handshake},
};

/// Returns the connection, established or not, to the listener at `address`, and dials if needed.
fn connect_to_relay(shared: &Arc<Shared>, address: SocketAddr) -> Option<Arc<Connection>> {
    let peer = shared.pool.lock().find_listener(address);
    let destination = Destination { address, peer };
    shared.use_connection(destination, TrafficClass::Control, |relay| Ok(relay.clone())).ok()
}

fn find_live_relay(pool: &Pool, relay: Option<PeerId>) -> Option<Arc<Connection>> {
    pool.find_direct_connection(relay?).filter(|connection| !connection.is_silent()).cloned()
}

fn submit_envelope(shared: &Shared, relay: &Connection, envelope: &Envelope) {
    shared.record_use(relay);
    relay.submit_datagram(FrameKind::Forward, envelope.target, wire::encode(envelope));
}

/// Sends `packets` of `flow`, which has no confirmed direct path, through the best relay.
pub(crate) fn send_through_relay(
    shared: &Arc<Shared>,
    flow: &Flow,
    packets: &[u8],
    packet_bytes: usize,
) {
    let (own, now) = (shared.nat.create_announcement(), Instant::now());
    let copy_route = |route: &mut Route| (route.record_send(now), route.clone());
    let copy = flow.update_paths(|paths| paths.route.as_deref_mut().map(copy_route));
    let Some((has_paused, route)) = copy else { return };
    // An introduction is not authenticated, so the relay that it names is dialled only later.
    let may_dial = flow.id.is_dialler() || flow.is_authenticated();
    let dialled_relay = (route.other.relay)
        .filter(|_| may_dial && route.is_relay_needed(&own, now))
        .and_then(|address| connect_to_relay(shared, address));
    let pool = shared.pool.lock();
    let [own_relay, target_relay] = [own.relay, route.other.relay]
        .map(|address| find_live_relay(&pool, address.and_then(|to| pool.find_listener(to))));
    let last_relay = find_live_relay(&pool, route.last_relay);
    let is_linked = may_dial || route.other.relay.is_some_and(|relay| pool.is_dialled(relay));
    drop(pool);

    let preferred_relay = own_relay.clone().filter(|_| route.is_own_relay_preferred(&own, now));
    let live_relay = preferred_relay.or(target_relay.clone()).or(last_relay);
    let may_wait = match (&live_relay, &target_relay) {
        (Some(relay), Some(target_relay)) => relay.id != target_relay.id,
        (relay, _) => relay.is_some(),
    };
    let envelope = Envelope {
        sender: shared.credentials.get_peer_id(),
        target: route.peer,
        flow_id: flow.id.get_other_end(),
        content: Content::Packets {
            announcement: Announcement {
                linked_relay: route.other.relay.filter(|_| is_linked),
                ..own
            },
            may_wait,
            packet_bytes: packet_bytes as u16,
            packets: Bytes::copy_from_slice(packets),
        },
    };
    if live_relay.is_none()
        && flow.id.is_dialler()
        && is_handshake(packets)
        && let Some((quic, address)) = shared.quic.as_ref().zip(route.other.relay)
    {
        let header = Header::new(DatagramKind::Introduction, envelope.flow_id);
        quic.socket.send_datagram(address, header, &wire::encode(&envelope.copy_first_packet()));
    }
    // The answer to this copy makes the other end connect to this end's relay again.
    if let Some(relay) = dialled_relay.as_ref().filter(|_| has_paused && may_wait) {
        submit_envelope(shared, relay, &envelope.copy_first_packet());
    }
    if let Some(relay) = live_relay.or(dialled_relay) {
        submit_envelope(shared, &relay, &envelope);
    }
}

/// Applies the payload of a `Delivery` frame, which has come from `relay_peer` on `relay`.
pub(crate) fn receive_envelope(
    shared: &Shared,
    (relay_peer, relay): (PeerId, &Connection),
    payload: Bytes,
) -> Result<(), ConnectionError> {
    let (envelope, now) = (Envelope::decode(&payload)?, Instant::now());
    let Some(flows) = shared.quic.as_ref().map(|quic| &quic.socket.flows) else { return Ok(()) };
    let Content::Packets { announcement, packet_bytes, packets, .. } = &envelope.content else {
        match (flows.find_flow(envelope.flow_id), envelope.content) {
            (Some(flow), Content::NoRoute) => handle_missing_route(shared, &flow, relay_peer),
            (Some(flow), _) => flow.record_failure(FlowFailure::Reset),
            (None, _) => {}
        }
        return Ok(());
    };
    let Some(flow) = flows.find_or_add_flow(envelope.flow_id, packets) else {
        submit_envelope(shared, relay, &envelope.create_reply(Content::Reset));
        return Ok(());
    };
    flow.update_paths(|paths| {
        let route = paths.route.get_or_insert_with(|| Box::new(Route::new(envelope.sender, now)));
        route.other = *announcement;
        route.last_relay = Some(relay_peer);
        paths.direct.record_relayed_packet(now);
        let candidate = paths.direct.get_candidate();
        if let Some(address) =
            announcement.udp_address.filter(|address| candidate != Some(*address))
        {
            paths.direct.set_candidate(address, now);
        }
    });
    shared.deliver_packets(&flow, packets.clone(), usize::from(*packet_bytes));
    Ok(())
}

/// Applies the report of `relay` that it has no connection to the other end of `flow`.
fn handle_missing_route(shared: &Shared, flow: &Flow, relay: PeerId) {
    let target_relay = flow.update_paths(|paths| {
        let route = paths.route.as_mut()?;
        route.record_own_relay_failure(Instant::now());
        route.other.relay
    });
    if target_relay.is_some_and(|address| shared.pool.lock().find_listener(address) == Some(relay))
    {
        flow.record_failure(FlowFailure::NoRoute);
    }
}

/// Records the address at which a caller expects the other end of a relayed `flow` that is silent.
pub(crate) fn record_contact(flow: &Flow, address: SocketAddr) {
    flow.update_paths(|paths| {
        if paths.route.as_mut().is_some_and(|route| route.record_contact(address))
            && let Some(mapped) = RelayedAddress::unpack(address).and_then(|parts| parts.mapped)
        {
            paths.direct.set_candidate(mapped, Instant::now());
        }
    });
}

/// Opens the way for a dial from `dialler`: this peer's NAT mapping, or a connection to its relay.
pub(crate) fn prepare_for_dial(shared: &Arc<Shared>, dialler: Destination) {
    let own = shared.nat.create_announcement();
    let Some(quic) = shared.quic.as_ref().filter(|_| own.relay.is_some()) else { return };
    let other = match RelayedAddress::unpack(dialler.address) {
        Some(address) => address.into(),
        None => Announcement { udp_address: Some(dialler.address), ..Announcement::default() },
    };
    if let Some(relay) = other.relay.filter(|_| is_punching_futile(&own, &other)) {
        connect_to_relay(shared, relay);
    } else if let Some(address) = other.udp_address.filter(|_| !own.is_unpunchable) {
        quic.socket.send_datagram(address, Header::new(DatagramKind::Punch, FlowId(0)), &[]);
    }
}
