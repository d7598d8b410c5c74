//! The one stream of a QUIC connection, and the kind of path that it now takes.

use std::{
    io,
    net::SocketAddr,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use futures::StreamExt;
use iroh::endpoint::{Connection, IncomingZeroRttConnection};
use noq::{ConnectionStats, RecvStream, SendStream};
use tokio::{io::ReadBuf, task::AbortHandle};

use super::send_backlog::SendBacklog;
use crate::{
    socket::Socket,
    tls::{ConnectionError, WireBytes},
    transport::Shared,
};

/// The liveness ticks, three silence timeouts, for which packets stand in for input on the stream.
const MAX_STALLED_TICKS: u32 = 3 * crate::liveness::TICKS_PER_TIMEOUT;

/// One end of a connection between peers behind NATs.
#[derive(Clone)]
pub(crate) enum TraversalConnection {
    Connected(Connection),
    /// It is written to before its handshake has ended.
    Accepted(IncomingZeroRttConnection),
}

/// Evaluates `$action` with `$connection` bound to the connection inside a [`QuicConnection`].
macro_rules! with_connection {
    ($value:expr, $connection:ident => $action:expr) => {{
        use TraversalConnection::{Accepted, Connected};
        match $value {
            QuicConnection::Direct { connection: $connection, .. } => $action,
            QuicConnection::Traversal { connection: Connected($connection), .. } => $action,
            QuicConnection::Traversal { connection: Accepted($connection), .. } => $action,
        }
    }};
}

/// Dropping it closes the connection.
pub(super) enum QuicConnection {
    /// To or from a listener at `address`. QUIC's own handshake has authenticated the peers.
    Direct { connection: noq::Connection, address: SocketAddr },
    /// Between peers behind NATs, which authenticate each other inside the stream.
    Traversal {
        connection: TraversalConnection,
        is_relayed: Arc<AtomicBool>,
        path_watcher: AbortHandle,
    },
}

impl QuicConnection {
    pub fn get_statistics(&self) -> ConnectionStats {
        with_connection!(self, connection => connection.stats())
    }

    pub fn get_close_reason(&self) -> Option<noq::ConnectionError> {
        with_connection!(self, connection => connection.close_reason())
    }
}

impl Drop for QuicConnection {
    fn drop(&mut self) {
        if let QuicConnection::Traversal { path_watcher, .. } = self {
            path_watcher.abort();
        }
        with_connection!(self, connection => connection.close(0u32.into(), &[]));
    }
}

/// Dropping the stream closes its connection.
pub(crate) struct QuicStream {
    connection: QuicConnection,
    sender: SendStream,
    backlog: SendBacklog,
    receiver: RecvStream,
    /// Input that `poll_readable` has found.
    unread: Bytes,
    /// The count at the last `has_received_packets`.
    packet_count: u64,
    /// The calls of `has_received_packets` since the stream last had input.
    stalled_tick_count: u32,
}

/// Counts one connection in a gauge until it is dropped.
struct GaugeGuard<'a>(&'a AtomicU64);

impl<'a> GaugeGuard<'a> {
    fn new(gauge: &'a AtomicU64) -> GaugeGuard<'a> {
        gauge.fetch_add(1, Ordering::Relaxed);
        GaugeGuard(gauge)
    }
}

impl Drop for GaugeGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

async fn watch_paths(
    shared: Arc<Shared>,
    connection: TraversalConnection,
    is_relayed: Arc<AtomicBool>,
) {
    let mut _guard = GaugeGuard::new(&shared.nat.relayed_connection_count);
    let connection = match connection {
        TraversalConnection::Connected(connection) => connection,
        // iroh punches a hole only once this has been awaited.
        TraversalConnection::Accepted(connection) => match connection.handshake_completed().await {
            Ok(connection) => connection,
            Err(_) => return,
        },
    };
    let mut snapshots = connection.paths_stream();
    while let Some(paths) = snapshots.next().await {
        let is_punched = paths.iter().any(|path| path.is_selected() && path.is_ip());
        is_relayed.store(!is_punched, Ordering::Relaxed);
        _guard = GaugeGuard::new(match is_punched {
            true => &shared.nat.punched_connection_count,
            false => &shared.nat.relayed_connection_count,
        });
    }
}

impl QuicStream {
    fn new(connection: QuicConnection, (sender, receiver): (SendStream, RecvStream)) -> QuicStream {
        let backlog = SendBacklog::default();
        QuicStream {
            connection,
            sender,
            backlog,
            receiver,
            unread: Bytes::new(),
            packet_count: 0,
            stalled_tick_count: 0,
        }
    }

    pub(super) fn from_direct(
        connection: noq::Connection,
        streams: (SendStream, RecvStream),
        address: SocketAddr,
    ) -> QuicStream {
        QuicStream::new(QuicConnection::Direct { connection, address }, streams)
    }

    /// Returns the socket of a connection between peers behind NATs.
    pub fn create_socket(
        shared: &Arc<Shared>,
        connection: TraversalConnection,
        streams: (SendStream, RecvStream),
        is_relayed: bool,
    ) -> Socket {
        let is_relayed = Arc::new(AtomicBool::new(is_relayed));
        let watcher = watch_paths(shared.clone(), connection.clone(), is_relayed.clone());
        let path_watcher = tokio::spawn(watcher).abort_handle();
        let connection = QuicConnection::Traversal { connection, is_relayed, path_watcher };
        Socket::Quic(Box::new(QuicStream::new(connection, streams)))
    }

    /// Returns the current address of the other end of a direct connection.
    pub fn get_direct_address(&self) -> Option<SocketAddr> {
        let QuicConnection::Direct { connection, address } = &self.connection else { return None };
        let path = connection.path(noq::PathId::ZERO);
        let address = path.and_then(|path| path.remote_address().ok()).unwrap_or(*address);
        Some((address.ip().to_canonical(), address.port()).into())
    }

    /// Returns the bytes of all packets so far.
    pub fn get_wire_bytes(&self) -> WireBytes {
        let ConnectionStats { udp_rx, udp_tx, .. } = self.connection.get_statistics();
        WireBytes { received: udp_rx.bytes as usize, sent: udp_tx.bytes as usize }
    }

    /// Returns the bytes of all packets so far in both directions, with their IP and UDP headers.
    pub fn get_link_bytes(&self) -> u64 {
        const HEADER_BYTES: u64 = 28;
        let ConnectionStats { udp_rx, udp_tx, .. } = self.connection.get_statistics();
        udp_rx.bytes + udp_tx.bytes + HEADER_BYTES * (udp_rx.datagrams + udp_tx.datagrams)
    }

    pub fn is_relayed(&self) -> bool {
        matches!(&self.connection, QuicConnection::Traversal { is_relayed, .. }
            if is_relayed.load(Ordering::Relaxed))
    }

    /// Returns why the connection has closed, if it has, in place of the error of its stream.
    fn explain_error(&self, error: impl Into<io::Error>) -> ConnectionError {
        self.connection.get_close_reason().map_or_else(|| error.into().into(), Into::into)
    }

    /// Returns true if a packet has arrived since the last call. While a lost packet is being
    /// resent, the stream has no input although the other end is alive. That holds only for a while,
    /// because a path that drops long packets still carries acknowledgements.
    pub fn has_received_packets(&mut self) -> bool {
        let packet_count = self.connection.get_statistics().udp_rx.datagrams;
        self.stalled_tick_count = self.stalled_tick_count.saturating_add(1);
        std::mem::replace(&mut self.packet_count, packet_count) != packet_count
            && self.stalled_tick_count <= MAX_STALLED_TICKS
    }

    /// Is ready when there is input, or the stream has ended.
    pub fn poll_readable(&mut self, context: &mut Context) -> Poll<Result<(), ConnectionError>> {
        if self.unread.is_empty() {
            let chunk = ready!(pin!(self.receiver.read_chunk(usize::MAX)).poll(context));
            self.unread = chunk.map_err(|error| self.explain_error(error))?.unwrap_or_default();
            self.stalled_tick_count = 0;
        }
        Poll::Ready(Ok(()))
    }

    pub fn poll_read(
        &mut self,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<Result<(), ConnectionError>> {
        ready!(self.poll_readable(context))?;
        while !self.unread.is_empty() && buffer.remaining() > 0 {
            buffer.put_slice(&self.unread.split_to(buffer.remaining().min(self.unread.len())));
            // An error recurs at the next read.
            let _ = self.poll_readable(context);
        }
        Poll::Ready(Ok(()))
    }

    pub fn get_max_batch_bytes(&self) -> Option<usize> {
        self.backlog.get_max_batch_bytes()
    }

    pub fn poll_write(&mut self, context: &mut Context, buffer: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.backlog.poll_room(context, &self.connection));
        let byte_count = ready!(Pin::new(&mut self.sender).poll_write(context, buffer))?;
        self.backlog.record_write(byte_count);
        Poll::Ready(Ok(byte_count))
    }
}
