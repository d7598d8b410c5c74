//! What the transport charges for a connection: QUIC over IPv4 with an MTU of 1,500 bytes.
//!
//! Every parameter is a constant of the protocol or a count of its message flights. There is no slow
//! start, because the first window covers a round trip at the uplink's rate.

use std::time::Duration;

/// Round trips from the start of a dial until its first request may leave.
pub const HANDSHAKE_ROUND_TRIPS: f64 = 1.0;
/// The same for a destination behind a NAT. The first flight passes through its relay.
pub const NAT_HANDSHAKE_ROUND_TRIPS: f64 = 1.5;
/// The same for two peers whose packets stay on the relayed path.
pub const RELAYED_HANDSHAKE_ROUND_TRIPS: f64 = 2.0;
/// The bytes that each end sends in a handshake: two datagrams of 1,200 bytes.
pub const HANDSHAKE_BYTES: usize = 2400;
/// The delay after a lost packet of a handshake: three times an assumed round trip of 100 ms.
pub const INITIAL_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(300);
/// The bytes of the stream in one full packet.
pub const PACKET_PAYLOAD_BYTES: usize = 1412;
/// IP and UDP, and QUIC's short header, stream frame and authentication tag.
pub const PACKET_HEADER_BYTES: usize = 28 + 40;
/// The time between two pings on an idle routing link.
pub const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(15);
