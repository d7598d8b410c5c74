//! The one stream of a QUIC connection, and the kind of path that it now takes.

use std::{
    io,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use futures::StreamExt;
use iroh::endpoint::{Connection, RecvStream, SendStream};
use tokio::{io::ReadBuf, task::AbortHandle};

use super::send_backlog::SendBacklog;
use crate::{socket::Socket, tcp::Shared};

/// Dropping the stream closes its connection.
pub(crate) struct QuicStream {
    connection: Connection,
    sender: SendStream,
    backlog: SendBacklog,
    receiver: RecvStream,
    /// Input that `poll_readable` has found.
    unread: Bytes,
    /// The count at the last `has_received_packets`.
    packet_count: u64,
    is_relayed: Arc<AtomicBool>,
    path_watcher: AbortHandle,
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

async fn watch_paths(shared: Arc<Shared>, connection: Connection, is_relayed: Arc<AtomicBool>) {
    let mut snapshots = connection.paths_stream();
    let mut _guard = GaugeGuard::new(&shared.nat.relayed_connection_count);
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
    pub(super) fn create_socket(
        shared: &Arc<Shared>,
        connection: Connection,
        (sender, receiver): (SendStream, RecvStream),
    ) -> Socket {
        let is_relayed = Arc::new(AtomicBool::new(true));
        let watcher = watch_paths(shared.clone(), connection.clone(), is_relayed.clone());
        let (path_watcher, unread) = (tokio::spawn(watcher).abort_handle(), Bytes::new());
        let stream = QuicStream {
            connection,
            sender,
            backlog: SendBacklog::default(),
            receiver,
            unread,
            packet_count: 0,
            is_relayed,
            path_watcher,
        };
        Socket::Quic(Box::new(stream))
    }

    pub fn is_relayed(&self) -> bool {
        self.is_relayed.load(Ordering::Relaxed)
    }

    /// Returns true if a packet has arrived since the last call. While a lost packet is being
    /// resent, the stream has no input although the other end is alive.
    pub fn has_received_packets(&mut self) -> bool {
        let packet_count = self.connection.stats().udp_rx.datagrams;
        std::mem::replace(&mut self.packet_count, packet_count) != packet_count
    }

    /// Is ready when there is input, or the stream has ended.
    pub fn poll_readable(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            let chunk = ready!(pin!(self.receiver.read_chunk(usize::MAX)).poll(context))?;
            self.unread = chunk.unwrap_or_default();
        }
        Poll::Ready(Ok(()))
    }

    pub fn poll_read(
        &mut self,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_readable(context))?;
        while !self.unread.is_empty() && buffer.remaining() > 0 {
            buffer.put_slice(&self.unread.split_to(buffer.remaining().min(self.unread.len())));
            // An error recurs at the next read.
            let _ = self.poll_readable(context);
        }
        Poll::Ready(Ok(()))
    }

    pub fn poll_write(&mut self, context: &mut Context, buffer: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.backlog.poll_room(context, &self.connection));
        let byte_count = ready!(Pin::new(&mut self.sender).poll_write(context, buffer))?;
        self.backlog.record_write(byte_count);
        Poll::Ready(Ok(byte_count))
    }
}

impl Drop for QuicStream {
    fn drop(&mut self) {
        self.path_watcher.abort();
        self.connection.close(0u32.into(), &[]);
    }
}
