//! Who may write what, and which invitations, peers and credentials are revoked.
//!
//! `docs/design/security.md` states what these checks do and do not stop.

mod authority;
mod enforcement;
mod recent_map;
mod revocations;

use std::sync::Arc;

pub use authority::Authority;
use dorado_core::{Incarnation, PeerId};
use dorado_net::{BucketDigests, KeyId, Scope};
use dorado_runtime::Instant;
use parking_lot::Mutex;
pub use recent_map::RecentMap;
use tokio::sync::Semaphore;

/// The caches that keep signature verification off the write path. Each is bounded.
pub struct AccessState {
    /// As a coordinator: the verified credentials, by the BLAKE3 hash of their tokens.
    authorities: Mutex<RecentMap<[u8; 32], Arc<Authority>>>,
    /// As a coordinator: when it last began to send a credential's proof to a holder's process.
    proof_times: Mutex<RecentMap<(KeyId, Incarnation), Instant>>,
    /// As a holder: the scope that a coordinator has proved with a credential.
    scopes: Mutex<RecentMap<(KeyId, PeerId), Scope>>,
    /// The digests of the revocations that have been written to the store.
    saved_digests: Mutex<(u64, BucketDigests)>,
    /// Admits one exchange of revocations at a time.
    exchange_permit: Arc<Semaphore>,
}

impl Default for AccessState {
    fn default() -> AccessState {
        AccessState {
            authorities: Mutex::new(RecentMap::new(4096)),
            proof_times: Mutex::new(RecentMap::new(14_000)),
            scopes: Mutex::new(RecentMap::new(14_000)),
            saved_digests: Mutex::default(),
            exchange_permit: Arc::new(Semaphore::new(1)),
        }
    }
}
