//! The JSON bodies and the constants of the API. Field names are the names on the wire.

use std::{net::SocketAddr, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::codec::base64_field;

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
    /// If `limit` ended the scan, the next `start`, or the next `end` in reverse.
    pub next_key: Option<String>,
    /// True if the peer had no cached descriptor for the first range.
    #[serde(default)]
    pub cold_route: bool,
}

/// An interval that a scan could not read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MissingInterval {
    /// Inclusive lower bound.
    pub start: String,
    /// Exclusive upper bound, or null for no bound.
    pub end: Option<String>,
    /// The cause.
    pub reason: String,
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

/// The state of one peer. Counters start at 0 with the process.
///
/// A field that not every release reports has its default value when it is absent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The peer.
    pub peer_id: String,
    /// True once the peer has joined and knows that the network is initialized.
    pub ready: bool,
    /// True once the peer has reached another peer, or has none to join.
    #[serde(default)]
    pub joined: bool,
    /// Its position on the ring.
    pub position: String,
    /// Live peers in its routing table, itself included.
    #[serde(default)]
    pub known_peer_count: u64,
    /// Bytes of the fragments that it stores.
    pub stored_bytes: u64,
    /// Bytes of the files of its store.
    #[serde(default)]
    pub disk_bytes: u64,
    /// Ranges in which it holds a slot.
    pub range_count: u64,
    /// Those of them with a holder that is unreachable, is not synced or lacks fragments.
    pub degraded_range_count: u64,
    /// Ranges for which it holds a slot, or data that it has yet to hand off.
    #[serde(default)]
    pub region_count: u64,
    /// True while it hands off everything in order to leave the network.
    #[serde(default)]
    pub leaving: bool,
    /// Entries for which it lacks its fragment.
    #[serde(default)]
    pub missing_fragment_count: u64,
    /// Fragments stored for clients' writes.
    pub fragments_written: u64,
    /// Fragments rebuilt or copied from other peers.
    #[serde(default)]
    pub fragments_repaired: u64,
    /// Descriptors that it proposed and that were decided.
    #[serde(default)]
    pub reconfiguration_count: u64,
    /// Descriptor lookups that used the network.
    #[serde(default)]
    pub lookup_count: u64,
    /// Lookups without a cached descriptor that took 1, 2, ... hops. The last element also counts
    /// longer and failed ones.
    #[serde(default)]
    pub lookup_hop_counts: Vec<u64>,
    /// Revoked invitations, peers and credentials that it knows of.
    #[serde(default)]
    pub revocation_count: u64,
    /// Disk syncs.
    #[serde(default)]
    pub disk_sync_count: u64,
    /// Connections to other peers that are open now.
    #[serde(default)]
    pub open_connection_count: u64,
    /// Those of them that take a direct path through two NATs.
    #[serde(default)]
    pub punched_connection_count: u64,
    /// Those of them that pass through a relay.
    #[serde(default)]
    pub relayed_connection_count: u64,
    /// Connections that count against `--max-connections` now: open, or in a handshake.
    #[serde(default)]
    pub socket_count: u64,
    /// Incoming connections that it has refused for lack of room.
    #[serde(default)]
    pub refused_connection_count: u64,
    /// Dials that wait now for a backoff or a limit.
    #[serde(default)]
    pub waiting_dial_count: u64,
    /// How other peers reach it: `configured`, `direct`, `mapped`, `relayed` or `unknown`.
    #[serde(default)]
    pub reachability: String,
    /// The address that other peers dial, which is its relay's if it has one.
    #[schema(value_type = Option<String>)]
    pub advertised_address: Option<SocketAddr>,
    /// Peers whose relay it is.
    #[serde(default)]
    pub relay_client_count: u64,
    /// Bytes that it has passed between other peers as a relay.
    #[serde(default)]
    pub forwarded_bytes: u64,
    /// Connections that it has dialled.
    #[serde(default)]
    pub dial_count: u64,
    /// Bytes sent to other peers, in every traffic class.
    #[serde(default)]
    pub peer_sent_bytes: u64,
    /// Bytes received from other peers, in every traffic class.
    #[serde(default)]
    pub peer_received_bytes: u64,
    /// Bytes sent to other peers for failure detection, lookups, Paxos and Sync.
    #[serde(default)]
    pub control_sent_bytes: u64,
    /// Bytes sent to other peers for clients' requests.
    #[serde(default)]
    pub foreground_sent_bytes: u64,
    /// Bytes sent to other peers for repair.
    pub repair_sent_bytes: u64,
    /// Bytes sent to other peers for rebalancing.
    pub rebalance_sent_bytes: u64,
    /// The last error that made it reopen its store.
    pub last_store_failure: Option<String>,
}

/// A first descriptor that awaits the signature of the root key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProposedDescriptor {
    /// The encoded descriptor.
    #[serde(with = "base64_field")]
    #[schema(value_type = String, content_encoding = "base64")]
    pub descriptor: Vec<u8>,
}

/// A declaration that a range is lost, which awaits the signature of the root key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProposedLossDeclaration {
    /// Inclusive lower bound of the keys whose data is given up.
    pub start: String,
    /// Exclusive upper bound, or null for no bound.
    pub end: Option<String>,
    /// The generation that it starts. The root key must sign at most one descriptor for each.
    pub generation: u16,
    /// The holders of the lost range that answered and can vote. A range needs 9.
    pub voter_count: usize,
    /// The encoded descriptor.
    #[serde(with = "base64_field")]
    #[schema(value_type = String, content_encoding = "base64")]
    pub descriptor: Vec<u8>,
}

/// Peers through which a new one can join.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct JoinAddresses {
    /// Their peer-to-peer addresses.
    #[schema(value_type = Vec<String>)]
    pub addresses: Vec<SocketAddr>,
}

/// The root key's revocation of an invitation, a peer or a credential.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedRevocation {
    /// The encoded subject and signature.
    #[serde(with = "base64_field")]
    #[schema(value_type = String, content_encoding = "base64")]
    pub revocation: Vec<u8>,
}

/// The acknowledgement of a revocation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RevocationReceipt {
    /// The other peers, up to 8, that have confirmed it so far.
    pub confirmed_peer_count: usize,
}

/// A descriptor with the signature of the root key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedDescriptor {
    /// The encoded descriptor.
    #[serde(with = "base64_field")]
    #[schema(value_type = String, content_encoding = "base64")]
    pub descriptor: Vec<u8>,
    /// The signature of `descriptor`.
    #[serde(with = "base64_field")]
    #[schema(value_type = String, content_encoding = "base64")]
    pub signature: Vec<u8>,
}
