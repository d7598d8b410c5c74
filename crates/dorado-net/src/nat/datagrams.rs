//! Carries the QUIC packets of two peers over their connections to a relay.
//!
//! A relay keeps no state for a pair: it passes each `Forward` frame on as a `Delivery` frame. Both
//! travel on admitted connections, within the rate limits of every peer on the way. A frame's
//! payload is the id of the other peer and some packets. Its call id is the length of each packet
//! but the last. As on any datagram path, a packet that cannot be sent is dropped.

use std::{
    io,
    net::SocketAddr,
    num::NonZeroUsize,
    sync::{Arc, OnceLock, Weak, atomic::Ordering},
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use dorado_core::PeerId;
use iroh::endpoint::transports::{
    CustomEndpoint, CustomSender, CustomTransport, RecvInfo, Transmit,
};
use iroh_base::CustomAddr;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{sync::mpsc, time::Instant};

use crate::{
    Destination, TrafficClass,
    connection::Connection,
    frame::{CHUNK_BYTES, FrameKind},
    tcp::Shared,
    tls::ConnectionError,
};

/// The number of this transport among iroh's custom ones: "dorado" in ASCII.
const TRANSPORT_ID: u64 = 0x646f_7261_646f;
const ID_BYTES: usize = size_of::<PeerId>();
/// As many packets of 1,500 bytes as fit in one chunk.
const MAX_PACKETS_PER_FRAME: NonZeroUsize = NonZeroUsize::new(10).unwrap();
/// The limit on frames that wait for the QUIC endpoint.
const MAX_INBOX_FRAMES: usize = 1024;
/// A route is forgotten after this time without use. A QUIC connection sends every 5 s.
const ROUTE_LIFETIME: Duration = Duration::from_secs(60);

/// The packets of one frame.
#[derive(Debug)]
struct Packets {
    source: PeerId,
    packet_bytes: usize,
    contents: Bytes,
}

struct Route {
    /// The relay through which the peer was last heard, for when its own is not connected.
    relay: Option<PeerId>,
    /// The address of the peer's own relay.
    address: Option<SocketAddr>,
    used_at: Instant,
}

/// The relays through which peers are reached.
#[derive(Default)]
pub(crate) struct Routes {
    by_peer: Mutex<FxHashMap<PeerId, Route>>,
    inbox: OnceLock<mpsc::Sender<Packets>>,
}

impl Routes {
    /// Records whichever of `relay` and `address` is known.
    pub fn record_route(&self, peer: PeerId, relay: Option<PeerId>, address: Option<SocketAddr>) {
        let (mut routes, used_at) = (self.by_peer.lock(), Instant::now());
        if routes.len() == routes.capacity() && !routes.contains_key(&peer) {
            routes.retain(|_, route| used_at - route.used_at < ROUTE_LIFETIME);
        }
        let old = routes.get(&peer);
        let relay = relay.or(old.and_then(|old| old.relay));
        let address = address.or(old.and_then(|old| old.address));
        routes.insert(peer, Route { relay, address, used_at });
    }
}

pub(super) fn encode_address(peer: PeerId) -> CustomAddr {
    CustomAddr::from_parts(TRANSPORT_ID, &peer.0)
}

/// Splits the payload of a frame into its peer id and its packets.
fn split_payload(payload: &Bytes, packet_bytes: u32) -> Result<(PeerId, Bytes), ConnectionError> {
    match payload.first_chunk::<ID_BYTES>() {
        Some(id) if payload.len() <= CHUNK_BYTES && packet_bytes > 0 => {
            Ok((PeerId(*id), payload.slice(ID_BYTES..)))
        }
        _ => Err(ConnectionError::Protocol(format!(
            "datagram frame of {} bytes with a packet length of {packet_bytes}",
            payload.len()
        ))),
    }
}

fn join_payload(peer: PeerId, contents: &[u8]) -> Bytes {
    [&peer.0, contents].concat().into()
}

/// Passes a `Forward` frame from `sender` to the peer that it names.
pub(crate) fn forward_datagram(
    shared: &Shared,
    sender: PeerId,
    packet_bytes: u32,
    payload: Bytes,
) -> Result<(), ConnectionError> {
    let (target, contents) = split_payload(&payload, packet_bytes)?;
    let payload = join_payload(sender, &contents);
    if let Some(connection) = shared.pool.lock().find_tcp_connection(target)
        && connection.submit_datagram(FrameKind::Delivery, sender, packet_bytes, payload)
    {
        shared.record_use(connection);
        shared.nat.forwarded_bytes.fetch_add(contents.len() as u64, Ordering::Relaxed);
    }
    Ok(())
}

/// Passes a `Delivery` frame from `relay` to the QUIC endpoint.
pub(crate) fn receive_datagram(
    shared: &Shared,
    relay: PeerId,
    packet_bytes: u32,
    payload: Bytes,
) -> Result<(), ConnectionError> {
    let (source, contents) = split_payload(&payload, packet_bytes)?;
    if let Some(inbox) = shared.nat.routes.inbox.get() {
        shared.nat.routes.record_route(source, Some(relay), None);
        let _ = inbox.try_send(Packets { source, packet_bytes: packet_bytes as usize, contents });
    }
    Ok(())
}

fn send_datagram(shared: &Arc<Shared>, target: PeerId, transmit: &Transmit) -> Option<()> {
    let routes = &shared.nat.routes.by_peer;
    let (relay, address) = routes.lock().get(&target).map(|route| (route.relay, route.address))?;
    let packet_bytes = transmit.segment_size.unwrap_or(transmit.contents.len()) as u32;
    let payload = join_payload(target, transmit.contents);
    let submit = |connection: &Arc<Connection>| {
        shared.record_use(connection);
        connection.submit_datagram(FrameKind::Forward, target, packet_bytes, payload.clone())
    };
    // Only the target's own relay is sure to stay connected to it.
    let pool = shared.pool.lock();
    let own_relay = address.and_then(|address| pool.find_listener(address));
    let connection = own_relay.or(relay).and_then(|relay| pool.find_tcp_connection(relay));
    let is_submitted = connection.map(submit).is_some();
    drop(pool);
    if own_relay.is_none() {
        let destination = Destination { address: address?, peer: None };
        let result = shared.use_connection(destination, TrafficClass::Control, |connection| {
            Ok(!is_submitted && submit(connection))
        });
        result.ok()?;
    }
    Some(())
}

/// The path through relays, in the form that iroh takes.
#[derive(Clone, Debug)]
pub(super) struct RelayTransport(pub Weak<Shared>);

impl CustomTransport for RelayTransport {
    fn bind(&self) -> io::Result<Box<dyn CustomEndpoint>> {
        let shared = self.0.upgrade().ok_or(io::ErrorKind::NotConnected)?;
        let (sender, inbox) = mpsc::channel(MAX_INBOX_FRAMES);
        shared.nat.routes.inbox.set(sender).map_err(|_| io::ErrorKind::AddrInUse)?;
        let own_address = encode_address(shared.credentials.get_peer_id());
        Ok(Box::new(RelayEndpoint {
            transport: self.clone(),
            addresses: n0_watcher::Watchable::new(vec![own_address]),
            inbox,
            current: None,
        }))
    }
}

impl CustomSender for RelayTransport {
    fn is_valid_send_addr(&self, address: &CustomAddr) -> bool {
        address.id() == TRANSPORT_ID
    }

    fn poll_send(
        &self,
        _context: &mut Context,
        destination: &CustomAddr,
        _source: Option<&CustomAddr>,
        transmit: &Transmit<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some((shared, id)) = self.0.upgrade().zip(destination.data().try_into().ok()) {
            send_datagram(&shared, PeerId(id), transmit);
        }
        Poll::Ready(Ok(()))
    }
}

#[derive(Debug)]
struct RelayEndpoint {
    transport: RelayTransport,
    addresses: n0_watcher::Watchable<Vec<CustomAddr>>,
    inbox: mpsc::Receiver<Packets>,
    /// The packets of a frame that iroh has not taken yet.
    current: Option<Packets>,
}

impl RelayEndpoint {
    fn poll_packet(&mut self, context: &mut Context) -> Poll<(PeerId, Bytes)> {
        loop {
            if let Some(packets) = self.current.as_mut().filter(|p| !p.contents.is_empty()) {
                let length = packets.packet_bytes.min(packets.contents.len());
                return Poll::Ready((packets.source, packets.contents.split_to(length)));
            }
            self.current = ready!(self.inbox.poll_recv(context));
            if self.current.is_none() {
                return Poll::Pending;
            }
        }
    }
}

impl CustomEndpoint for RelayEndpoint {
    fn watch_local_addrs(&self) -> n0_watcher::Direct<Vec<CustomAddr>> {
        self.addresses.watch()
    }

    fn create_sender(&self) -> Arc<dyn CustomSender> {
        Arc::new(self.transport.clone())
    }

    fn poll_recv(
        &mut self,
        context: &mut Context,
        buffers: &mut [io::IoSliceMut<'_>],
        metas: &mut [noq_udp::RecvMeta],
        infos: &mut [RecvInfo],
    ) -> Poll<io::Result<usize>> {
        let mut count = 0;
        while count < buffers.len()
            && let Poll::Ready((source, packet)) = self.poll_packet(context)
        {
            if let Some(buffer) = buffers[count].get_mut(..packet.len()) {
                buffer.copy_from_slice(&packet);
                (metas[count].len, metas[count].stride) = (packet.len(), packet.len());
                infos[count] = RecvInfo::new(encode_address(source), None);
                count += 1;
            }
        }
        if count == 0 { Poll::Pending } else { Poll::Ready(Ok(count)) }
    }

    fn max_transmit_segments(&self) -> NonZeroUsize {
        MAX_PACKETS_PER_FRAME
    }
}
