//! Dorado's keys, credentials and revocations, and the interface to its transport.
//!
//! [`Transport`] is the interface that a peer calls. `dorado-transport` implements it with sockets
//! and `dorado-sim` without, so this crate depends on no TLS or socket library.

mod access;
pub mod code;
pub mod identity;
mod options;
pub mod priority;
mod response_meter;
mod revocation;
pub mod signatures;
mod signed_policy;
mod station_logins;
mod trace;
mod transport;

pub use access::{AccessCredential, AccessError, AuthorityProof, CredentialLimits, Scope};
pub use code::CodeError;
pub use identity::{IdentityError, KeyId, PeerKey, RootKey, RootPublicKey};
pub use options::{ConnectionLimits, DIAL_BURST_SECONDS, FOREGROUND_DIAL_TOKENS, TransportOptions};
pub use response_meter::ResponseMeter;
pub use revocation::{BucketDigests, Revocation, RevocationSet, Subject};
pub use signed_policy::{PolicyRank, SignedPolicy};
pub use station_logins::{
    LoginError, LoginOptions, LoginRecord, StationLogin, StationLogins, StationToken,
};
pub use trace::{CriticalPath, Span, Trace, WaitPhase};
pub use transport::{
    CHUNK_BYTES, CallError, Destination, FRAME_HEADER_BYTES, MAX_MESSAGE_BYTES, MIN_WIRE_VERSION,
    PathKind, Progress, REVOKED_REASON, Reachability, RequestHandler, ResponseEncoder,
    TrafficClass, TrafficCounters, Transport, WIRE_VERSION,
};
