//! The facts from which `dorado doctor` explains an unhealthy peer.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The state of one peer's store, and the result of calling a few other peers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Diagnosis {
    /// The address that other peers dial.
    pub address: String,
    /// Calls to up to 5 random live peers, or to join addresses if the peer knows no live peer.
    pub probes: Vec<PeerProbe>,
    /// Bytes of new fragments that its storage limit still allows, or null without a limit.
    pub limit_free_bytes: Option<u64>,
    /// Bytes of new fragments that both its storage limit and its disk allow.
    pub writable_bytes: u64,
    /// True from a failure of its store until the store has been reopened.
    pub store_failed: bool,
    /// The median Unix time of the peer and up to 16 neighbours, or null if none has a plausible one.
    pub median_unix_time_s: Option<u32>,
    /// The public key of its network's `root.key`, in hexadecimal. An earlier release omits it.
    pub root_public_key: Option<String>,
    /// The last upload that it has refused since it started, or null.
    pub last_upload_refusal: Option<UploadRefusal>,
}

/// A station's upload that got an error.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UploadRefusal {
    /// The seconds since the response.
    pub age_s: u64,
    /// The HTTP status of the response.
    pub status: u16,
    /// Why it was refused. It contains no secret.
    pub cause: String,
}

/// One call to another peer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PeerProbe {
    /// The address that was called.
    pub address: String,
    /// The seconds by which the caller's clock is ahead of the other's, or null after an error.
    pub clock_offset_s: Option<f64>,
    /// Why the call failed, or null.
    pub error: Option<String>,
    /// True if the handshake failed because of a certificate, a revocation or the wire version.
    pub incompatible: bool,
}
