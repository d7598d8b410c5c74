//! The settings of a transport.

use std::{io, net::SocketAddr, time::Duration};

const MIN_CONNECTION_LIMIT: usize = 4;
/// The tokens that background dials leave, so that a cold scan dials its holders at once.
pub const FOREGROUND_DIAL_TOKENS: f64 = 32.0;
/// The burst is this many seconds of the rate, in addition to `FOREGROUND_DIAL_TOKENS`.
pub const DIAL_BURST_SECONDS: f64 = 2.0;

/// The settings of a transport.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransportOptions {
    /// The limit on bytes sent to all peers, TLS overhead included. With `None`, only background
    /// traffic is paced, by its queueing delay.
    pub upload_bytes_per_second: Option<u64>,
    /// The limit on bytes received from all peers, with the same meaning.
    pub download_bytes_per_second: Option<u64>,
    /// The limit on sockets to other peers: inbound, outbound, in a handshake or closing. Idle
    /// connections are closed, least recently used first, beyond 4/5 of it.
    pub max_connection_count: usize,
    /// The limit on the average rate of dials.
    pub dials_per_second: u32,
    /// How long a dial, or a connection with calls in progress, may receive nothing before it fails.
    pub silence_timeout: Duration,
    /// How long an unused connection stays open.
    pub idle_timeout: Duration,
    /// The address that other peers dial. With `None` it is the listener's, or for a wildcard
    /// listener it is found with the help of other peers.
    pub advertised_address: Option<SocketAddr>,
    /// True if a peer that finds itself unreachable asks its router to forward a port.
    pub is_port_mapping_enabled: bool,
    /// True if distant peers connect over QUIC where UDP works. False saves the UDP socket.
    pub is_quic_enabled: bool,
}

impl Default for TransportOptions {
    fn default() -> TransportOptions {
        TransportOptions {
            upload_bytes_per_second: None,
            download_bytes_per_second: None,
            max_connection_count: 640,
            dials_per_second: 500,
            silence_timeout: Duration::from_secs(5),
            idle_timeout: Duration::from_secs(300),
            advertised_address: None,
            is_port_mapping_enabled: false,
            is_quic_enabled: true,
        }
    }
}

impl TransportOptions {
    /// Fails if a limit or a timeout is too low to work with.
    pub fn check_values(&self) -> io::Result<()> {
        for (name, is_zero) in [
            ("upload_bytes_per_second", self.upload_bytes_per_second == Some(0)),
            ("download_bytes_per_second", self.download_bytes_per_second == Some(0)),
            ("dials_per_second", self.dials_per_second == 0),
            ("silence_timeout", self.silence_timeout.is_zero()),
        ] {
            if is_zero {
                let message = format!("{name} must be greater than 0");
                return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
            }
        }
        if self.max_connection_count < MIN_CONNECTION_LIMIT {
            let message = format!("max_connection_count must be at least {MIN_CONNECTION_LIMIT}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        Ok(())
    }

    /// Returns the thresholds that follow from `max_connection_count`.
    pub fn get_connection_limits(&self) -> ConnectionLimits {
        let max_count = self.max_connection_count;
        // The listener holds one more socket while it decides whether to refuse it.
        let foreground_count = max_count - 1;
        ConnectionLimits {
            idle_count: max_count - max_count.div_ceil(5).max(3),
            background_count: foreground_count - max_count / 8,
            inbound_count: foreground_count - max_count.div_ceil(32),
            foreground_count,
            handshake_count: (max_count / 8).max(16),
        }
    }
}

/// The thresholds that follow from [`TransportOptions::max_connection_count`].
#[derive(Clone, Copy)]
pub struct ConnectionLimits {
    /// Established connections beyond which idle ones are closed.
    pub idle_count: usize,
    /// Sockets at which no background dial starts.
    pub background_count: usize,
    /// Sockets at which no connection is accepted, so that this peer can still dial.
    pub inbound_count: usize,
    /// Sockets at which no dial starts.
    pub foreground_count: usize,
    /// Handshakes in progress, in each direction.
    pub handshake_count: usize,
}
