//! The constants of the API, and the JSON bodies of its reads and writes.
//! Field names are the names on the wire.

use std::{net::SocketAddr, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The response header that carries the version of a value.
pub const VERSION_HEADER: &str = "dorado-version";
/// The timeout of a request without `timeout_ms`.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(4);
/// Maximum `timeout_ms`.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(3600);
/// The time after which a peer closes a connection that has no request.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Maximum number of writes in one batch.
pub const MAX_BATCH_WRITE_COUNT: usize = 10_000;
/// Maximum length of the body of one batch.
pub const MAX_BATCH_BYTES: usize = 32 << 20;
/// The error code of a key that provably has no value. An unknown route has another code.
pub const KEY_NOT_FOUND_CODE: &str = "key_not_found";
/// The error code of a request for which too few holders or fragments were found.
pub const UNAVAILABLE_CODE: &str = "unavailable";

/// The body of every 4xx and 5xx response.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    /// The error.
    pub error: ErrorDetail,
}

/// Why a request or one write of a batch failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{code}: {message}")]
pub struct ErrorDetail {
    /// A stable name for programs, such as `unavailable`.
    pub code: String,
    /// The cause, for people.
    pub message: String,
    /// If a write's condition is false, the version of the key's value. Absent if it has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub current_version: Option<String>,
    /// If a station has used its rate, the seconds after which to send the write again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_s: Option<u64>,
}

/// How a command of many reads or conditional writes continues after an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorClass {
    /// The peer is busy, and has written nothing.
    RetrySamePeer,
    /// The peer or the holders have failed. A write may have taken effect.
    RetryOtherPeer,
    /// This write is refused for its key or value. Other writes may succeed.
    SkipRow,
    /// The remaining requests would fail too.
    Stop,
}

/// The acknowledgement of a put or a delete.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WriteReceipt {
    /// The version of the write. For one key, a later version sorts after an earlier one.
    pub version: String,
    /// The holders that had made the write durable when it was acknowledged, 12 to 14.
    pub durable_fragments: usize,
}

/// The result of a get.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VersionedValue {
    /// The version of the value.
    pub version: String,
    /// The value.
    pub value: Bytes,
}

/// One write of a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BatchWrite {
    /// The key to write.
    pub key: String,
    /// The new value, or `None` to delete the key.
    pub value: Option<Bytes>,
}

/// The body of the response to a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BatchResponse {
    /// One result for each write, in request order.
    pub results: Vec<BatchResult>,
}

/// The result of one write of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum BatchResult {
    /// The write was acknowledged.
    Acknowledged {
        /// The key of the write.
        key: String,
        /// Its version.
        version: String,
        /// The holders that had made it durable when it was acknowledged, 12 to 14.
        durable_fragments: usize,
    },
    /// The write failed. With the code `unavailable` it may still take effect.
    Failed {
        /// The key of the write.
        key: String,
        /// The cause.
        error: ErrorDetail,
    },
}

impl BatchResult {
    /// Converts to the result of a single write.
    pub fn into_receipt(self) -> Result<WriteReceipt, ErrorDetail> {
        match self {
            BatchResult::Acknowledged { version, durable_fragments, .. } => {
                Ok(WriteReceipt { version, durable_fragments })
            }
            BatchResult::Failed { error, .. } => Err(error),
        }
    }
}

/// One key of a scan.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ScanRecord {
    /// The key.
    pub key: String,
    /// Its newest version.
    pub version: String,
    /// Length of the value in bytes.
    pub size: u32,
    /// The value. Empty in a scan of keys only.
    #[serde(skip)]
    pub value: Bytes,
}

/// The last item of a scan.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ScanSummary {
    /// True if no acknowledged key was omitted.
    pub complete: bool,
    /// The number of records.
    pub count: u64,
    /// The intervals that could not be read.
    pub missing: Vec<MissingInterval>,
    /// The closed losses that overlap the scan, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub closed_losses: Vec<ClosedLoss>,
    /// The retention policy may have deleted readings of the interval before this time, in RFC 3339.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expired_before: Option<String>,
    /// If `limit` ended the scan, the next `start`, or the next `end` in reverse.
    pub next_key: Option<String>,
    /// True if the peer had no cached descriptor for the first range.
    #[serde(default)]
    pub cold_route: bool,
    /// Where the scan's time went, as its peer measured it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timing: Option<ScanTiming>,
}

impl ScanSummary {
    /// Adds the gaps, the losses and the expiry time of `part`, which is of later keys.
    pub fn add_gaps(&mut self, part: ScanSummary) {
        self.complete &= part.complete;
        self.missing.extend(part.missing);
        self.expired_before = self.expired_before.take().max(part.expired_before);
        self.closed_losses.extend(part.closed_losses);
        self.closed_losses.sort();
        self.closed_losses.dedup();
    }
}

/// The phases of a scan's critical path: the chain of waits that ended last. They do not overlap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ScanTiming {
    /// Microseconds spent finding descriptors, with the connections that this needed.
    pub lookup_us: u64,
    /// Microseconds spent opening connections to the peers that were read.
    pub connection_us: u64,
    /// Microseconds until their responses began: queues at both ends, round trips and disk reads.
    pub queue_us: u64,
    /// Microseconds from the first to the last chunk of those responses.
    pub transfer_us: u64,
    /// The connections that its reads opened, also off the critical path.
    pub new_connections: u64,
}

/// What is known about the keys of a missing interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MissingCause {
    /// A scan of keys only lists the keys, but too few fragments of their values were found.
    UnavailableValues,
    /// The keys written since a declared loss are known. Any other may have had a value before it.
    DeclaredLoss,
    /// Too few holders answered, so even the keys are unknown.
    #[default]
    #[serde(other)]
    Unreadable,
}

/// An interval that a scan could not read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MissingInterval {
    /// Inclusive lower bound.
    pub start: String,
    /// Exclusive upper bound, or null for no bound.
    pub end: Option<String>,
    /// The cause, for programs.
    #[serde(default)]
    pub cause: MissingCause,
    /// The cause, for people.
    pub reason: String,
}

/// Keys of which some were lost. An operator has closed the loss, so they count as deleted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct ClosedLoss {
    /// When it was closed, as in `2027-01-07T15:00:00Z`.
    pub closed_at: String,
    /// Inclusive lower bound.
    pub start: String,
    /// Exclusive upper bound, or null for no bound.
    pub end: Option<String>,
}

/// The current descriptor of the range that owns a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Location {
    /// Inclusive lower bound of the range's keys.
    pub start: String,
    /// Exclusive upper bound, or null for the last range.
    pub end: Option<String>,
    /// Inclusive lower bound of the range's key hashes, as 16 hexadecimal digits.
    pub hash_start: String,
    /// Exclusive upper bound of its key hashes, or null for no bound.
    pub hash_end: Option<String>,
    /// The epoch of the descriptor.
    pub epoch: u64,
    /// The holders, by fragment index.
    pub holders: Vec<Holder>,
}

/// The holder of one slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Holder {
    /// The peer.
    pub peer_id: String,
    /// Its peer-to-peer address.
    #[schema(value_type = String)]
    pub address: SocketAddr,
    /// The index of its slot.
    pub fragment_index: usize,
    /// Whether it has a fragment of the key's newest version, or null if it did not answer.
    pub has_fragment: Option<bool>,
}
