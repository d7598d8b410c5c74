//! Carries the QUIC packets of two peers over their connections to a relay.
//!
//! A relay keeps no state for a pair: it passes each `Forward` frame on as a `Delivery` frame. Both
//! travel on admitted connections, within the rate limits of every peer on the way. A frame's
//! payload is the id of the other peer and some packets. Its call id is the length of each packet
//! but the last. As on any datagram path, a packet that cannot be sent is dropped.

use std::{
    io,
    num::NonZeroUsize,
    sync::{Arc, Weak, atomic::Ordering},
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use dorado_core::{PeerId, packing};
use dorado_net::{Destination, PathKind, TrafficClass};
use iroh::endpoint::transports::{
    CustomEndpoint, CustomSender, CustomTransport, RecvInfo, Transmit,
};
use iroh_base::CustomAddr;
use tokio::{sync::mpsc, time::Instant};

use super::{
    relay_load::measure_free_rate,
    routes::Announcement,
    service::{Request, call_connection},
};
use crate::{
    connection::Connection,
    frame::{CHUNK_BYTES, FrameKind},
    tls::ConnectionError,
    transport::Shared,
};

/// The number of this transport among iroh's custom ones: "dorado" in ASCII.
const TRANSPORT_ID: u64 = 0x646f_7261_646f;
const ID_BYTES: usize = size_of::<PeerId>();
/// As many packets of 1,500 bytes as fit in one chunk.
const MAX_PACKETS_PER_FRAME: NonZeroUsize = NonZeroUsize::new(10).unwrap();
/// The limit on frames that wait for the QUIC endpoint.
const MAX_INBOX_FRAMES: usize = 1024;
/// The packet length of a frame that carries an [`Announcement`] in place of packets.
const ANNOUNCEMENT_MARKER: u32 = 0;

/// The packets of one frame.
#[derive(Debug)]
pub(super) struct Packets {
    source: PeerId,
    packet_bytes: usize,
    contents: Bytes,
}

pub(super) fn encode_address(peer: PeerId) -> CustomAddr {
    CustomAddr::from_parts(TRANSPORT_ID, &peer.0)
}

/// Splits the payload of a frame into its peer id and its packets.
fn split_payload(payload: &Bytes) -> Result<(PeerId, Bytes), ConnectionError> {
    match payload.first_chunk::<ID_BYTES>() {
        Some(id) if payload.len() <= CHUNK_BYTES => Ok((PeerId(*id), payload.slice(ID_BYTES..))),
        _ => Err(ConnectionError::Protocol(format!("datagram frame of {} bytes", payload.len()))),
    }
}

fn decode_announcement(contents: &Bytes) -> Result<Announcement, ConnectionError> {
    packing::decode(contents)
        .map_err(|error| ConnectionError::Protocol(format!("malformed announcement: {error}")))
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
    let (target, mut contents) = split_payload(&payload)?;
    #[cfg(test)]
    if shared.nat.is_forwarding_disabled.load(Ordering::Relaxed) {
        return Ok(());
    }
    if packet_bytes == ANNOUNCEMENT_MARKER {
        let forwarder_free_rate = measure_free_rate(shared);
        contents = packing::encode(&Announcement {
            forwarder_free_rate,
            ..decode_announcement(&contents)?
        });
    }
    let payload = join_payload(sender, &contents);
    let mut pool = shared.pool.lock();
    [sender, target].into_iter().for_each(|peer| pool.record_relayed_packets(peer));
    if let Some(connection) = pool.find_direct_connection(target)
        && connection.submit_datagram(FrameKind::Delivery, sender, packet_bytes, payload)
    {
        shared.record_use(connection);
        shared.nat.forwarded_bytes.fetch_add(contents.len() as u64, Ordering::Relaxed);
    }
    drop(pool);
    limit_senders(shared, sender, contents.len());
    Ok(())
}

/// Records a frame of `sender`, and tells the senders their rates if they overload this relay.
fn limit_senders(shared: &Shared, sender: PeerId, byte_count: usize) {
    let Some(limiter) = &shared.upload_limiter else { return };
    let (uplink_rate, now) = (limiter.get_bytes_per_second(), Instant::now());
    let limit = shared.nat.overload_meter.lock().record_frame(sender, byte_count, uplink_rate, now);
    let Some((senders, rate)) = limit else { return };
    let pool = shared.pool.lock();
    for connection in senders.into_iter().filter_map(|sender| pool.find_direct_connection(sender)) {
        drop(call_connection::<()>(connection, &Request::LimitRate(rate)));
    }
}

/// Passes a `Delivery` frame from `relay` to the QUIC endpoint.
pub(crate) fn receive_datagram(
    shared: &Arc<Shared>,
    relay: PeerId,
    packet_bytes: u32,
    payload: Bytes,
) -> Result<(), ConnectionError> {
    let (source, contents) = split_payload(&payload)?;
    let Some(inbox) = shared.nat.inbox.get() else { return Ok(()) };
    let mut routes = shared.nat.routes.lock();
    let route = routes.record_relay(source, relay);
    if packet_bytes != ANNOUNCEMENT_MARKER {
        shared.nat.relayed_packet_bytes.fetch_add(contents.len() as u64, Ordering::Relaxed);
        let _ = inbox.try_send(Packets { source, packet_bytes: packet_bytes as usize, contents });
        return Ok(());
    }
    let announcement = decode_announcement(&contents)?;
    route.record_announcement(announcement);
    drop(routes);
    if announcement.is_request {
        send_datagram(shared, source, None);
    }
    Ok(())
}

/// Skips the announcement to `target` that is due now. It would cost a dial to the relay of `target`,
/// which a connection that starts on a direct path never uses.
pub(super) fn defer_announcement(shared: &Shared, target: PeerId) {
    let own_relay_address = shared.nat.get_own_address().get_relay();
    if let Some(route) = shared.nat.routes.lock().find_route(target) {
        route.take_announcement(own_relay_address);
    }
}

/// Sends an announcement to `target` if one is due, and `packets`, which have the given length each.
pub(super) fn send_datagram(shared: &Arc<Shared>, target: PeerId, packets: Option<(usize, &[u8])>) {
    let own_relay_address = shared.nat.get_own_address().get_relay();
    let mut routes = shared.nat.routes.lock();
    let Some(route) = routes.find_route(target) else { return };
    let announcement = route.take_announcement(own_relay_address);
    let (relay_address, preferred_relay, last_relay) =
        (route.relay_address, route.get_preferred_relay(), route.last_relay);
    let initial_relay = route.get_initial_relay();
    let is_request_due = packets.is_some() && !route.has_recent_announcement();
    drop(routes);
    let submit = |connection: &Arc<Connection>, packet_bytes: u32, contents: &[u8]| {
        shared.record_use(connection);
        let payload = join_payload(target, contents);
        connection.submit_datagram(FrameKind::Forward, target, packet_bytes, payload);
    };
    let mut pool = shared.pool.lock();
    // The keep-alives of a punched connection are no reason to dial a relay, or to stay connected to one.
    let is_punched = pool.find_traversal_connection(target).is_some()
        && pool.find_path(target) == Some(PathKind::Direct);
    let announcement = announcement.filter(|_| !is_punched);
    let [target_relay, own_relay] =
        [relay_address, own_relay_address].map(|address| pool.find_listener(address?));
    // The last two serve when the target's relay is gone, as when it was this peer's too.
    let relays = [
        initial_relay,
        own_relay.filter(|_| own_relay == preferred_relay),
        target_relay,
        Some(last_relay),
        own_relay,
    ];
    let find_connection = |relay: Option<PeerId>| pool.find_direct_connection(relay?).cloned();
    let relay = relays.into_iter().find(|relay| find_connection(*relay).is_some()).flatten();
    let request_relay = own_relay.filter(|_| is_request_due && own_relay != relay);
    let [connection, target_connection, request_connection] =
        [relay, target_relay, request_relay].map(find_connection);
    // An announcement through the target's relay only spreads the target's packets over more relays. Without a
    // transfer to this peer, that is not worth a socket of a full pool, unless the route is in doubt.
    let is_dial_deferred = relay.is_some()
        && [initial_relay, preferred_relay].contains(&relay)
        && pool.is_nearly_full()
        && pool.find_traversal_connection(target).is_none_or(|x| !x.has_outgoing_transfers());
    // Gossip and surveys would exempt the connections to most relays from eviction.
    if !is_punched
        && pool.find_traversal_connection(target).is_some_and(|x| x.has_foreground_calls())
    {
        [relay, target_relay].into_iter().flatten().for_each(|peer| pool.record_own_packets(peer));
    }
    drop(pool);
    if let Some(announcement) = announcement {
        if let Some(address) = relay_address.filter(|_| target_relay.is_none() && !is_dial_deferred)
        {
            let destination = Destination { address, peer: None };
            let _ = shared.use_connection(destination, TrafficClass::Control, |_| Ok(()));
        }
        if let Some(connection) = target_connection.as_ref().or(connection.as_ref()) {
            submit(connection, ANNOUNCEMENT_MARKER, &packing::encode(&announcement));
        }
        if let Some(connection) = &request_connection {
            let request = Announcement { is_request: true, ..announcement };
            submit(connection, ANNOUNCEMENT_MARKER, &packing::encode(&request));
        }
    }
    if let Some((connection, (packet_bytes, contents))) = connection.zip(packets) {
        shared.nat.relayed_packet_bytes.fetch_add(contents.len() as u64, Ordering::Relaxed);
        submit(&connection, packet_bytes as u32, contents);
    }
}

/// The path through relays, in the form that iroh takes.
#[derive(Clone, Debug)]
pub(super) struct RelayTransport(pub Weak<Shared>);

impl CustomTransport for RelayTransport {
    fn bind(&self) -> io::Result<Box<dyn CustomEndpoint>> {
        let shared = self.0.upgrade().ok_or(io::ErrorKind::NotConnected)?;
        let (sender, inbox) = mpsc::channel(MAX_INBOX_FRAMES);
        shared.nat.inbox.set(sender).map_err(|_| io::ErrorKind::AddrInUse)?;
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
            let packet_bytes = transmit.segment_size.unwrap_or(transmit.contents.len());
            send_datagram(&shared, PeerId(id), Some((packet_bytes, transmit.contents)));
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
                // iroh reuses `metas` for its UDP sockets. QUIC discards the packets of a handshake
                // whose `dst_ip` changes.
                metas[count] = noq_udp::RecvMeta::default();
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relayed_packet_does_not_take_the_local_address_of_an_earlier_udp_packet() {
        let source = PeerId([1; 16]);
        let mut endpoint = RelayEndpoint {
            transport: RelayTransport(Weak::new()),
            addresses: n0_watcher::Watchable::new(Vec::new()),
            inbox: mpsc::channel(1).1,
            current: Some(Packets { source, packet_bytes: 6, contents: "packet".into() }),
        };
        let mut metas = [noq_udp::RecvMeta::default()];
        metas[0].dst_ip = Some([192, 168, 1, 2].into());
        let result = endpoint.poll_recv(
            &mut Context::from_waker(std::task::Waker::noop()),
            &mut [io::IoSliceMut::new(&mut [0; 64])],
            &mut metas,
            &mut [RecvInfo::new(encode_address(source), None)],
        );
        assert!(matches!(result, Poll::Ready(Ok(1))));
        assert_eq!((metas[0].len, metas[0].dst_ip), (6, None));
    }
}
