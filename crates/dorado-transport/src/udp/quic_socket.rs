//! The direct and the relayed paths, in the form of the one socket that QUIC takes.

use std::{
    io::{self, IoSliceMut},
    net::{Ipv6Addr, SocketAddr},
    num::NonZeroUsize,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use noq::{AsyncUdpSocket, UdpSender};
use noq_udp::{RecvMeta, Transmit};
use tokio::{io::Interest, sync::mpsc};

use super::{DatagramSocket, HEADER_BYTES, Header, to_canonical};
use crate::transport::Shared;

/// As many packets as fit in one chunk to a relay.
const MAX_PACKETS_PER_SEND: NonZeroUsize = NonZeroUsize::new(10).unwrap();
/// The buffers that one read fills. Each has room for 64 datagrams, and stays resident once used.
const MAX_BUFFERS_PER_READ: usize = 8;

/// The packets of one envelope from a relay.
pub(crate) struct RelayedPackets {
    /// The address by which QUIC knows their flow.
    pub source: SocketAddr,
    /// The length of each packet but the last.
    pub packet_bytes: usize,
    pub contents: Bytes,
}

pub(crate) struct QuicSocket {
    pub sender: PacketSender,
    pub inbox: mpsc::Receiver<RelayedPackets>,
    /// Packets that did not fit the last read.
    unread: Option<RelayedPackets>,
}

#[derive(Clone)]
pub(crate) struct PacketSender {
    socket: Arc<DatagramSocket>,
    shared: Weak<Shared>,
}

impl std::fmt::Debug for PacketSender {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.socket.socket.fmt(formatter)
    }
}

impl std::fmt::Debug for QuicSocket {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.sender.fmt(formatter)
    }
}

impl UdpSender for PacketSender {
    fn poll_send(
        self: Pin<&mut Self>,
        transmit: &Transmit<'_>,
        _context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        self.socket.send_packets(self.shared.upgrade().as_ref(), transmit);
        Poll::Ready(Ok(()))
    }

    fn max_transmit_segments(&self) -> NonZeroUsize {
        self.socket.state.max_gso_segments().min(MAX_PACKETS_PER_SEND)
    }
}

impl QuicSocket {
    pub fn new(
        socket: Arc<DatagramSocket>,
        shared: Weak<Shared>,
        inbox: mpsc::Receiver<RelayedPackets>,
    ) -> QuicSocket {
        QuicSocket { sender: PacketSender { socket, shared }, inbox, unread: None }
    }

    /// Fills `buffer` with relayed packets of one flow.
    fn poll_inbox(&mut self, context: &mut Context, buffer: &mut [u8]) -> Poll<RecvMeta> {
        if self.unread.is_none() {
            self.unread = ready!(self.inbox.poll_recv(context));
        }
        let Some(packets) = &mut self.unread else { return Poll::Pending };
        let mut meta = RecvMeta::default();
        meta.addr = packets.source;
        meta.stride = packets.packet_bytes.clamp(1, buffer.len());
        meta.len = packets.contents.len().min(buffer.len() / meta.stride * meta.stride);
        buffer[..meta.len].copy_from_slice(&packets.contents.split_to(meta.len));
        self.unread.take_if(|packets| packets.contents.is_empty());
        Poll::Ready(meta)
    }

    /// Handles the datagrams that one read has put in `buffer`, and leaves only their packets in it.
    ///
    /// The kernel joins datagrams of one source, which may belong to several flows. Those of any but
    /// the first flow take the way of relayed packets.
    fn remove_headers(&self, shared: &Shared, buffer: &mut [u8], meta: &mut RecvMeta) {
        let addresses = (meta.dst_ip.take(), to_canonical(meta.addr));
        let (length, stride) = (std::mem::take(&mut meta.len), meta.stride.max(1));
        let mut is_authenticated = false;
        for start in (0..length).step_by(stride) {
            let end = length.min(start + stride);
            let Some((header, payload)) = Header::decode(&buffer[start..end]) else { continue };
            let Some(flow) = self.sender.socket.handle_datagram(shared, addresses, header, payload)
            else {
                continue;
            };
            if meta.len == 0 {
                meta.addr = flow.get_quic_address();
                meta.stride = payload.len();
                is_authenticated = flow.is_authenticated();
            } else if meta.addr != flow.get_quic_address() {
                shared.deliver_packets(&flow, Bytes::copy_from_slice(payload), payload.len());
                continue;
            }
            buffer.copy_within(start + HEADER_BYTES..end, meta.len);
            meta.len += end - start - HEADER_BYTES;
        }
        if is_authenticated {
            shared.downlink.record_arrival(length);
        }
    }
}

impl AsyncUdpSocket for QuicSocket {
    fn create_sender(&self) -> Pin<Box<dyn UdpSender>> {
        Box::pin(self.sender.clone())
    }

    fn poll_recv(
        &mut self,
        context: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        // Each read serves both kinds of path, so that neither starves the other.
        let mut count = 0;
        if let Poll::Ready(meta) = self.poll_inbox(context, &mut buffers[0]) {
            metas[0] = meta;
            count = 1;
        }
        let DatagramSocket { socket, state, .. } = &*self.sender.socket;
        let end = buffers.len().min(MAX_BUFFERS_PER_READ);
        let (buffers, metas) = (&mut buffers[count..end], &mut metas[count..end]);
        while !buffers.is_empty() && socket.poll_recv_ready(context)?.is_ready() {
            // An error is that of an earlier datagram, which the error queue reports as well.
            let receive = || state.recv(socket.into(), buffers, metas);
            if let Ok(read_count) = socket.try_io(Interest::READABLE, receive) {
                // Nothing is accepted before the transport exists, or after its shutdown.
                let Some(shared) = self.sender.shared.upgrade() else { continue };
                for (buffer, meta) in buffers.iter_mut().zip(metas).take(read_count) {
                    self.remove_headers(&shared, buffer, meta);
                }
                return Poll::Ready(Ok(count + read_count));
            }
        }
        if count > 0 { Poll::Ready(Ok(count)) } else { Poll::Pending }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        // QUIC uses only the family, which must be that of the flows' addresses.
        Ok((Ipv6Addr::UNSPECIFIED, 0).into())
    }

    fn max_receive_segments(&self) -> NonZeroUsize {
        self.sender.socket.state.gro_segments()
    }
}
