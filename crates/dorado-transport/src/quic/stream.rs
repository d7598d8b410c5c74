//! The byte stream of a QUIC connection: one unidirectional stream from each end.

use std::{
    io,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use futures::future::BoxFuture;
use noq::{Connection, ConnectionStats, RecvStream, SendStream};
use tokio::io::ReadBuf;

use crate::{
    tls::{ConnectionError, WireBytes},
    udp::Flow,
};

enum Input {
    /// The other end's first bytes have not arrived. Sending does not wait for them.
    Awaited(BoxFuture<'static, Result<RecvStream, noq::ConnectionError>>),
    Open(RecvStream),
}

/// Dropping the stream closes its connection.
pub(crate) struct QuicStream {
    connection: Connection,
    pub flow: Arc<Flow>,
    output: SendStream,
    input: Input,
    /// Input that `poll_readable` has found.
    unread: Bytes,
    /// The count at the last `has_received_packets`.
    packet_count: u64,
}

impl Drop for QuicStream {
    fn drop(&mut self) {
        self.connection.close(0u32.into(), &[]);
    }
}

impl QuicStream {
    pub(super) fn new(connection: Connection, flow: Arc<Flow>, output: SendStream) -> QuicStream {
        let acceptor = connection.clone();
        let input = Input::Awaited(Box::pin(async move { acceptor.accept_uni().await }));
        QuicStream { connection, flow, output, input, unread: Bytes::new(), packet_count: 0 }
    }

    /// Returns the bytes of all packets so far.
    pub fn get_wire_bytes(&self) -> WireBytes {
        let ConnectionStats { udp_rx, udp_tx, .. } = self.connection.stats();
        WireBytes { received: udp_rx.bytes as usize, sent: udp_tx.bytes as usize }
    }

    /// Returns true if a packet has arrived since the last call. While a lost packet is being
    /// resent, the stream has no input although the other end is alive.
    pub fn has_received_packets(&mut self) -> bool {
        let packet_count = self.connection.stats().udp_rx.datagrams;
        std::mem::replace(&mut self.packet_count, packet_count) != packet_count
    }

    fn poll_chunk(&mut self, context: &mut Context) -> Poll<Result<Bytes, ConnectionError>> {
        loop {
            match &mut self.input {
                Input::Awaited(stream) => {
                    self.input = Input::Open(ready!(stream.as_mut().poll(context))?);
                }
                Input::Open(stream) => {
                    let chunk = ready!(pin!(stream.read_chunk(usize::MAX)).poll(context));
                    return Poll::Ready(chunk.map(Option::unwrap_or_default).map_err(|error| {
                        let reason = self.connection.close_reason();
                        reason.map_or_else(|| io::Error::from(error).into(), Into::into)
                    }));
                }
            }
        }
    }

    /// Is ready when there is input, or the stream has ended.
    pub fn poll_readable(&mut self, context: &mut Context) -> Poll<Result<(), ConnectionError>> {
        if self.unread.is_empty() {
            let Poll::Ready(chunk) = self.poll_chunk(context) else {
                return self.flow.poll_failure(context).map(|failure| Err(failure.into()));
            };
            self.unread = chunk?;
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

    pub fn poll_write(&mut self, context: &mut Context, buffer: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.flow.poll_room(context));
        // The bytes are counted first, because their packets may leave on another thread at once.
        self.flow.record_written_bytes(buffer.len());
        let result = Pin::new(&mut self.output).poll_write(context, buffer).map_err(Into::into);
        let byte_count = if let Poll::Ready(Ok(byte_count)) = result { byte_count } else { 0 };
        self.flow.discard_written_bytes(buffer.len() - byte_count);
        result
    }
}
