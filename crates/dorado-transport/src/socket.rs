//! The byte stream under a session: a TCP socket or a QUIC stream.

use std::{
    io::{self, IoSlice, Write},
    net::IpAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, ReadBuf},
    net::TcpStream,
};

use crate::{quic::QuicStream, tls::ConnectionError, udp::Flow};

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

    /// Returns their acknowledgements in the other direction, one for every two packets.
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

/// Writes some of the encrypted records of `tls`, and returns their length.
pub(crate) fn poll_write_records(
    socket: &TcpStream,
    context: &mut Context,
    tls: &mut rustls::Connection,
) -> Poll<io::Result<usize>> {
    loop {
        ready!(socket.poll_write_ready(context))?;
        match tls.write_tls(&mut TcpWriter(socket)) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => return Poll::Ready(result),
        }
    }
}

impl Socket {
    pub fn from_tcp(socket: TcpStream) -> io::Result<Socket> {
        socket.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_LOW_WATER_BYTES)?;
        Ok(Socket::Tcp(socket))
    }

    pub fn get_flow(&self) -> Option<&Arc<Flow>> {
        if let Socket::Quic(stream) = self { Some(&stream.flow) } else { None }
    }

    /// Returns the address of the other end of a TCP connection.
    pub fn get_tcp_ip(&self) -> io::Result<Option<IpAddr>> {
        let Socket::Tcp(socket) = self else { return Ok(None) };
        Ok(Some(socket.peer_addr()?.ip().to_canonical()))
    }

    /// Returns true if the other end is on this machine.
    pub fn is_local(&self) -> io::Result<bool> {
        Ok(match self {
            Socket::Tcp(socket) => {
                let peer_ip = socket.peer_addr()?.ip().to_canonical();
                peer_ip.is_loopback() || peer_ip == socket.local_addr()?.ip().to_canonical()
            }
            Socket::Quic(stream) => {
                stream.flow.get_direct_address().is_some_and(|address| address.ip().is_loopback())
            }
        })
    }

    pub fn get_packet_overhead(&self) -> io::Result<PacketOverhead> {
        Ok(match self {
            _ if self.is_local()? => PacketOverhead::NONE,
            // IP, and TCP with timestamps.
            Socket::Tcp(socket) => PacketOverhead {
                payload_bytes: (socket2::SockRef::from(socket).tcp_mss()? as usize).max(1),
                header_bytes: if self.get_tcp_ip()?.is_some_and(|ip| ip.is_ipv4()) {
                    52
                } else {
                    72
                },
            },
            // IPv4, UDP, the flow's header, and QUIC with its authentication tag.
            Socket::Quic(_) => PacketOverhead { payload_bytes: 1175, header_bytes: 66 },
        })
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
}
