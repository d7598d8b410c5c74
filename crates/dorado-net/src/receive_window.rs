//! Bounds the bytes that senders can deliver ahead of the download limit.
//!
//! The limit delays reads, so input crosses the link at any rate until the receive buffers are full.
//! With the kernel's automatic sizing, each of them grows to many seconds of a low limit.

use std::{io, net::SocketAddr};

use tokio::net::TcpSocket;

/// A buffer holds 1/64 s of the limit, so the 14 holders of a value together get 0.22 s ahead.
const BUFFERS_PER_SECOND: u64 = 64;
const MIN_BUFFER_BYTES: u64 = 8 << 10;
/// Linux's default `net.core.rmem_max`. A larger request is truncated, which would cap a fast link.
const MAX_BUFFER_BYTES: u64 = 208 << 10;

/// Returns the size of one connection's receive buffer, or `None` for automatic sizing.
pub(crate) fn get_buffer_bytes(download_bytes_per_second: Option<u64>) -> Option<u32> {
    let buffer_bytes = (download_bytes_per_second? / BUFFERS_PER_SECOND).max(MIN_BUFFER_BYTES);
    (buffer_bytes <= MAX_BUFFER_BYTES).then_some(buffer_bytes as u32)
}

/// Returns a socket that will listen on or connect to `address`. The buffer is sized before the
/// handshake, because a window that has been advertised cannot shrink.
pub(crate) fn create_tcp_socket(
    address: SocketAddr,
    download_bytes_per_second: Option<u64>,
) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // One loopback segment is 64 KiB, which is more than a small buffer.
    if !address.ip().is_loopback()
        && let Some(buffer_bytes) = get_buffer_bytes(download_bytes_per_second)
    {
        socket.set_recv_buffer_size(buffer_bytes)?;
    }
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receive_buffer_is_proportional_to_the_download_limit() {
        let get_size = |address: &str, limit| {
            let socket = create_tcp_socket(address.parse().unwrap(), limit).unwrap();
            socket.recv_buffer_size().unwrap()
        };
        // Linux doubles the requested size.
        for (limit, expected) in [(10_000, 8192), (1_000_000, 15_625), (12_500_000, 195_312)] {
            let size = get_size("0.0.0.0:0", Some(limit));
            assert!((expected..=2 * expected).contains(&size), "limit {limit}: {size} bytes");
        }
        let default_size = get_size("0.0.0.0:0", None);
        assert_eq!(get_size("0.0.0.0:0", Some(125_000_000)), default_size);
        assert_eq!(get_size("127.0.0.1:0", Some(1_000_000)), default_size);
    }
}
