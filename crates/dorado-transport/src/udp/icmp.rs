//! Reads the ICMP errors of the UDP socket, which show at once that a process has ended.

use std::{
    io::{self, IoSliceMut},
    net::SocketAddr,
    os::fd::AsRawFd,
};

use nix::{
    libc,
    sys::socket::{ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt},
};
use tokio::{io::Interest, net::UdpSocket};

use super::{HEADER_BYTES, Header};

pub(super) fn enable_errors(socket: &std::net::UdpSocket) -> io::Result<()> {
    if socket.local_addr()?.is_ipv6() {
        setsockopt(socket, sockopt::Ipv6RecvErr, &true)?;
    }
    Ok(setsockopt(socket, sockopt::Ipv4RecvErr, &true)?)
}

/// Waits for the next error. If a port was closed, returns the header and the destination of the
/// datagram that was sent to it.
pub(super) async fn receive_error(socket: &UdpSocket) -> io::Result<Option<(Header, SocketAddr)>> {
    socket.async_io(Interest::ERROR, || read_error(socket)).await
}

fn read_error(socket: &UdpSocket) -> io::Result<Option<(Header, SocketAddr)>> {
    let mut quoted_bytes = [0; HEADER_BYTES];
    let mut buffers = [IoSliceMut::new(&mut quoted_bytes)];
    // The socket's other options add control messages too.
    let mut control = vec![0; 512];
    let message = recvmsg::<SockaddrStorage>(
        socket.as_raw_fd(),
        &mut buffers,
        Some(&mut control),
        MsgFlags::MSG_ERRQUEUE,
    )?;
    let is_port_closed = message.cmsgs().into_iter().flatten().any(|control| {
        use ControlMessageOwned::{Ipv4RecvErr, Ipv6RecvErr};
        matches!(control, Ipv4RecvErr(error, _) | Ipv6RecvErr(error, _)
            if error.ee_errno == libc::ECONNREFUSED as u32)
    });
    let destination = message.address.and_then(|address| {
        let ipv4 = address.as_sockaddr_in().map(|address| SocketAddr::from(*address));
        ipv4.or(address.as_sockaddr_in6().map(|address| SocketAddr::from(*address)))
    });
    let length = message.bytes.min(HEADER_BYTES);
    let header = Header::decode(&quoted_bytes[..length]).map(|(header, _)| header);
    Ok(header.zip(destination).filter(|_| is_port_closed))
}
