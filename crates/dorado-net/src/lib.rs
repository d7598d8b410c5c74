//! Dorado's peer identity and transport.
//!
//! [`Transport`] is the interface that a peer calls, and [`TcpTransport`] implements it with
//! [`Credentials`] from an [`Invitation`]. `docs/design/transport.md` describes the protocol,
//! and `docs/design/security.md` the clients' credentials and the revocations.

mod access;
mod code;
mod connection;
mod credentials;
mod credit;
mod delay;
mod dial_queue;
mod driver;
pub mod frame;
mod identity;
mod invitation;
mod limiter;
mod listener;
mod liveness;
mod nat;
mod options;
mod outbox;
mod pacer;
mod pool;
mod priority;
mod receiver;
mod revocation;
mod silence;
mod socket;
mod station_logins;
mod tcp;
#[cfg(test)]
mod tests;
mod throttle;
mod tls;
mod transport;

pub use access::{AccessCredential, AccessError, AuthorityProof, Scope};
pub use code::CodeError;
pub use credentials::{Credentials, WIRE_VERSION};
pub use identity::{IdentityError, KeyId, PeerKey, RootKey, RootPublicKey};
pub use invitation::Invitation;
pub use options::TransportOptions;
pub use revocation::{BucketDigests, Revocation, RevocationSet, Subject};
pub use station_logins::{LoginError, LoginRecord, StationLogin, StationLogins, StationToken};
pub use tcp::TcpTransport;
pub use transport::{
    CallError, Destination, MAX_MESSAGE_BYTES, Progress, Reachability, RequestHandler,
    TrafficClass, TrafficCounters, Transport,
};
