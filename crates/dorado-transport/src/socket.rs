//! The byte stream under a session: a TCP socket or a QUIC stream.

use std::{
    io::{self, IoSlice, Write},
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, ReadBuf},
    net::TcpStream,
};

use crate::{quic::QuicStream, tls::ConnectionError};

/// The kernel accepts no more data while it has this much unsent, so the backlog stays in the
/// outbox, where priorities apply.
#[cfg(target_os = "linux")]
const UNSENT_LOW_WATER_BYTES: u32 = 32 << 10;

pub(crate) enum Socket {
    Tcp(TcpStream),
    Quic(Box<QuicStream>),
}

/// Estimates what the packets of a connection add to its bytes on a link.
#[derive(Clone, Copy)]
pub(crate) struct PacketOverhead {
    payload_bytes: usize,
    header_bytes: usize,
}

impl PacketOverhead {
    /// For a connection within one machine.
    pub const NONE: PacketOverhead = PacketOverhead { payload_bytes: 1, header_bytes: 0 };

    /// Returns the headers of the packets that carry a write or a read of `byte_count`.
    pub fn get_header_bytes(&self, byte_count: usize) -> usize {
        match byte_count {
            0 => 0,
            // The last packet of a write is half full on average.
            _ => (self.header_bytes * byte_count / self.payload_bytes + self.header_bytes / 2)
                .max(self.header_bytes),
        }
    }

    /// Returns `byte_count` with those headers and their acknowledgements.
    pub fn get_link_bytes(&self, byte_count: usize) -> u64 {
        (byte_count
            + self.get_header_bytes(byte_count)
            + self.get_acknowledgement_bytes(byte_count)) as u64
    }

    /// Returns the acknowledgements of those packets in the other direction, one for every two packets.
    pub fn get_acknowledgement_bytes(&self, byte_count: usize) -> usize {
        self.get_header_bytes(byte_count) / 2
    }
}

/// Lets rustls write its records to the socket in one system call.
struct TcpWriter<'a>(&'a TcpStream);

impl Write for TcpWriter<'_> {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.0.try_write(buffer)
    }

    fn write_vectored(&mut self, buffers: &[IoSlice]) -> io::Result<usize> {
        self.0.try_write_vectored(buffers)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct QuicWriter<'a, 'b>(&'a mut QuicStream, &'a mut Context<'b>);

impl Write for QuicWriter<'_, '_> {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        match self.0.poll_write(self.1, buffer) {
            Poll::Ready(result) => result,
            Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn is_blocked(result: &io::Result<usize>) -> bool {
    result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
}

impl Socket {
    pub fn from_tcp(socket: TcpStream) -> io::Result<Socket> {
        socket.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_LOW_WATER_BYTES)?;
        Ok(Socket::Tcp(socket))
    }

    /// Returns the address of the other end, unless the connection traverses NATs.
    pub fn get_direct_address(&self) -> io::Result<Option<std::net::SocketAddr>> {
        let address = match self {
            Socket::Tcp(socket) => socket.peer_addr()?,
            Socket::Quic(stream) => return Ok(stream.get_direct_address()),
        };
        Ok(Some((address.ip().to_canonical(), address.port()).into()))
    }

    /// Returns true if the other end is on this machine.
    pub fn is_local(&self) -> io::Result<bool> {
        let Socket::Tcp(socket) = self else {
            return Ok(self
                .get_direct_address()?
                .is_some_and(|address| address.ip().is_loopback()));
        };
        let peer_ip = socket.peer_addr()?.ip().to_canonical();
        Ok(peer_ip.is_loopback() || peer_ip == socket.local_addr()?.ip().to_canonical())
    }

    pub fn get_packet_overhead(&self) -> io::Result<PacketOverhead> {
        Ok(match (self, self.get_direct_address()?) {
            _ if self.is_local()? => PacketOverhead::NONE,
            // IP, and TCP with timestamps.
            (Socket::Tcp(socket), Some(address)) => PacketOverhead {
                payload_bytes: (socket2::SockRef::from(socket).tcp_mss()? as usize).max(1),
                header_bytes: if address.is_ipv4() { 52 } else { 72 },
            },
            // IP, UDP, and QUIC with its authentication tag.
            _ => PacketOverhead { payload_bytes: 1400, header_bytes: 66 },
        })
    }

    /// Returns true for a connection between peers behind NATs, punched or relayed.
    pub fn is_traversal(&self) -> bool {
        matches!(self, Socket::Quic(stream) if stream.get_direct_address().is_none())
    }

    /// Returns true if the bytes now pass through a relay.
    pub fn is_relayed(&self) -> bool {
        matches!(self, Socket::Quic(stream) if stream.is_relayed())
    }

    /// Returns the bound on the bytes of one class in a batch, if the path is slow enough to need one.
    pub fn get_max_batch_bytes(&self) -> Option<usize> {
        let Socket::Quic(stream) = self else { return None };
        stream.get_max_batch_bytes()
    }

    pub fn poll_readable(&mut self, context: &mut Context) -> Poll<Result<(), ConnectionError>> {
        match self {
            Socket::Tcp(socket) => socket.poll_read_ready(context).map_err(Into::into),
            Socket::Quic(stream) => stream.poll_readable(context),
        }
    }

    pub fn poll_read(
        &mut self,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<Result<(), ConnectionError>> {
        match self {
            Socket::Tcp(socket) => Pin::new(socket).poll_read(context, buffer).map_err(Into::into),
            Socket::Quic(stream) => stream.poll_read(context, buffer),
        }
    }

    /// Writes some of the encrypted records of `tls`, and returns their length.
    pub fn poll_write_records(
        &mut self,
        context: &mut Context,
        tls: &mut rustls::Connection,
    ) -> Poll<io::Result<usize>> {
        match self {
            Socket::Tcp(socket) => loop {
                ready!(socket.poll_write_ready(context))?;
                let result = tls.write_tls(&mut TcpWriter(socket));
                if !is_blocked(&result) {
                    return Poll::Ready(result);
                }
            },
            Socket::Quic(stream) => {
                let result = tls.write_tls(&mut QuicWriter(stream, context));
                if is_blocked(&result) { Poll::Pending } else { Poll::Ready(result) }
            }
        }
    }
}
