//! The transport between Dorado's peers, and the certificates that admit them.
//!
//! [`SocketTransport`] implements [`dorado_net::Transport`] with [`Credentials`] from an [`Invitation`].

mod compression;
mod connection;
mod credentials;
mod credit;
mod delay;
mod dial_queue;
mod downlink;
mod driver;
pub mod frame;
mod invitation;
mod limiter;
mod listener;
mod liveness;
mod nat;
mod outbox;
mod pacer;
mod pair_key;
#[doc(hidden)]
pub mod parsers;
mod pool;
mod quic;
mod receiver;
mod request_memory;
mod signatures;
mod silence;
mod socket;
#[cfg(test)]
mod tests;
mod throttle;
mod tls;
mod transport;
mod uplink;

pub use credentials::Credentials;
pub use dorado_net::TransportOptions;
use dorado_net::priority;
pub use invitation::Invitation;
pub use transport::SocketTransport;
