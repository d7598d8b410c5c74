//! Dorado's peer identity and transport.
//!
//! [`Transport`] is the interface that a peer calls, and [`TcpTransport`] implements it with
//! [`Credentials`] from an [`Invitation`]. `docs/transport.md` describes the protocol.

mod connection;
mod credentials;
mod credit;
mod delay;
mod dial_queue;
mod driver;
pub mod frame;
mod identity;
mod limiter;
mod listener;
mod liveness;
mod options;
mod outbox;
mod pacer;
mod pool;
mod priority;
mod receiver;
mod silence;
mod tcp;
#[cfg(test)]
mod tests;
mod tls;
mod transport;

pub use credentials::{Credentials, WIRE_VERSION};
pub use identity::{IdentityError, Invitation, PeerKey, RootKey, RootPublicKey};
pub use options::TransportOptions;
pub use tcp::TcpTransport;
pub use transport::{
    CallError, Destination, MAX_MESSAGE_BYTES, Progress, RequestHandler, TrafficClass,
    TrafficCounters, Transport,
};
