//! The requests that a peer serves for its clients, and their results.

use std::time::Duration;

use bytes::Bytes;
use dorado_core::{
    Descriptor, Direction, Entry, Key, KeyInterval, MAX_VALUE_BYTES, PeerId, Version,
    key::KeyError, loss::ClosedLoss, overload::Overload, quorum::SLOT_COUNT, row::RegionSummary,
};
use dorado_net::{AccessError, TrafficCounters};
use dorado_storage::StoreError;

pub use dorado_core::coverage::{MissingCause, MissingInterval};
pub use dorado_core::register::Condition;
pub use dorado_storage::Rollback;

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// The key cannot be stored. Nothing was written.
    #[error(transparent)]
    InvalidKey(#[from] KeyError),
    /// The value has this many bytes, which is over the limit. Nothing was written.
    #[error("value has {0} bytes, the limit is {MAX_VALUE_BYTES}")]
    ValueTooLarge(usize),
    /// The credential may not write the key. Nothing was written.
    #[error("write refused: {0}")]
    Forbidden(String),
    /// An operator's request is not valid in the network's present state, or the key of a write has
    /// expired. Nothing was written.
    #[error("{0}")]
    Rejected(String),
    /// This peer knows of no first descriptor. Nothing was written.
    #[error(
        "network is not initialized: this peer knows {peer_count} peers, and `dorado network init` \
         requires {SLOT_COUNT}"
    )]
    NotInitialized {
        /// The live peers that this peer knows, itself included.
        peer_count: usize,
    },
    /// The condition of a write is false. The write has not taken effect, and never will.
    #[error(
        "the condition of the write is false: the key has {}",
        current.map_or("no value".into(), |version| format!("version {version}"))
    )]
    ConditionFailed {
        /// The version of the key's value, if it has one.
        current: Option<Version>,
    },
    /// The holders delayed a bulk write for its whole timeout. Nothing was written.
    #[error(
        "write refused: the range's holders are copying earlier writes to their spares, or to peers \
         with more space; send it again"
    )]
    Backlogged,
    /// The station has used its rate. Nothing was written.
    #[error(
        "write refused: station {station:?} may write {rate}; send it again in {retry_after_s} s"
    )]
    RateLimited {
        /// The name of the station.
        station: String,
        /// The rate of its credential, or the network's default.
        rate: dorado_core::station_limits::WriteRate,
        /// The time in which it earns the refused bytes, up to one period.
        retry_after_s: u64,
    },
    /// This peer or the holders have more work than they can finish in time. Nothing was written.
    #[error("{0}; nothing was written, retry later")]
    Overloaded(String),
    /// Too few peers answered before the timeout. A write may or may not take effect.
    #[error("{0}")]
    Unavailable(String),
}

impl From<AccessError> for RequestError {
    fn from(error: AccessError) -> RequestError {
        RequestError::Forbidden(error.to_string())
    }
}

impl From<Overload> for RequestError {
    fn from(overload: Overload) -> RequestError {
        RequestError::Overloaded(overload.to_string())
    }
}

/// A put or a delete.
#[derive(Clone, Debug)]
pub struct Write {
    /// The key to write.
    pub key: Key,
    /// The new value, or `None` to delete the key.
    pub value: Option<Bytes>,
}

/// A write, and what it may replace.
#[derive(Clone, Debug)]
pub struct WriteRequest {
    /// The put or the delete.
    pub write: Write,
    /// The state that the key must have.
    pub condition: Condition,
}

impl From<Write> for WriteRequest {
    fn from(write: Write) -> WriteRequest {
        WriteRequest { write, condition: Condition::Always }
    }
}

/// The state of a key that a conditional write is to replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteBase {
    /// Names the state, also if the key has no entry.
    pub version: Version,
    /// The key's newest entry, which may be a tombstone.
    pub entry: Option<Entry>,
    /// The key's range has purged the tombstones up to this counter.
    pub purged_counter: u64,
}

/// The acknowledgement of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteReceipt {
    /// The version of the write.
    pub version: Version,
    /// The holders that had confirmed a durable fragment, 12 to 14.
    pub durable_fragment_count: usize,
}

/// One key of a read or a scan.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// The key.
    pub key: Key,
    /// Its newest version.
    pub version: Version,
    /// Length of the value in bytes.
    pub value_length: u32,
    /// The verified value. Empty in a scan of keys only.
    pub value: Bytes,
}

/// The parameters of a scan.
#[derive(Clone, Debug)]
pub struct ScanRequest {
    /// The keys to visit.
    pub interval: KeyInterval,
    /// The order of the records.
    pub direction: Direction,
    /// The maximum number of records.
    pub limit: Option<u64>,
    /// True to read no values.
    pub keys_only: bool,
    /// How long the scan retries without progress before it reports an interval as missing.
    pub timeout: Duration,
}

/// The outcome of a scan. The scan is complete if `missing` is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanSummary {
    /// The number of records.
    pub record_count: u64,
    /// The intervals that could not be read, in scan order.
    pub missing: Vec<MissingInterval>,
    /// The closed losses that overlap the visited keys, oldest first.
    pub closed_losses: Vec<ClosedLoss>,
    /// The highest Unix time in seconds below which readings of the interval may have expired.
    pub expired_before_s: Option<u64>,
    /// If the limit ended the scan, the next `start`, or the next `end` in reverse.
    pub next_key: Option<Key>,
    /// True if the scan was refused as overloaded. It then has no record, and its interval is missing.
    pub is_refused: bool,
    /// True if the first range had no cached descriptor.
    pub had_cold_route: bool,
    /// Where the scan's time went.
    pub critical_path: dorado_net::CriticalPath,
}

/// One item of a scan's stream. The summary is the last item.
#[derive(Clone, Debug)]
pub enum ScanEvent {
    /// The next records in scan order. Never empty.
    Records(Vec<Record>),
    /// The end of the scan.
    Summary(ScanSummary),
}

/// The range that owns a key.
#[derive(Clone, Debug)]
pub struct Location {
    /// The current descriptor.
    pub descriptor: Descriptor,
    /// For each slot, whether its holder has an intact fragment of the key's newest version, or
    /// `None` if it did not answer.
    pub has_fragment: [Option<bool>; SLOT_COUNT],
}

/// The state of one peer. Counters start at 0 with the process.
#[derive(Clone, Debug, Default)]
pub struct NodeStatus {
    /// This peer.
    pub peer_id: PeerId,
    /// True once this peer has reached another peer, or has none to join.
    pub has_joined: bool,
    /// True once this peer has joined an initialized network, and has announced its start.
    pub is_ready: bool,
    /// This peer's position on the ring.
    pub position: Key,
    /// Live peers in the routing table, this peer included.
    pub known_peer_count: u64,
    /// Bytes of the fragments that this peer stores.
    pub stored_bytes: u64,
    /// Bytes of the further fragments that it stores as a spare.
    pub spare_bytes: u64,
    /// Ranges in which it is a spare.
    pub spare_count: u64,
    /// Its slots that have a spare on a peer that it does not suspect.
    pub spared_slot_count: u64,
    /// The part of `stored_bytes` that such a spare has confirmed.
    pub spared_bytes: u64,
    /// Bytes of recent writes that have yet to reach a spare. Bulk writes wait for them.
    pub spare_backlog_bytes: u64,
    /// Bytes that clients may still add to its slots.
    pub client_space_bytes: u64,
    /// Bytes of changed fragments that it has sent to its spares.
    pub spare_update_bytes: u64,
    /// Bytes of fragments that it has sent to new spares, and to those that had fallen behind.
    pub spare_copy_bytes: u64,
    /// Bytes of the requests and responses that it has queued for other peers, by kind of request.
    pub request_sent_bytes: std::collections::BTreeMap<&'static str, u64>,
    /// Bytes of the files of its store.
    pub disk_bytes: u64,
    /// Ranges in which this peer holds a slot.
    pub range_count: u64,
    /// Ranges for which this peer holds a slot, or data that it has yet to hand off.
    pub region_count: u64,
    /// True while this peer hands off everything in order to leave.
    pub is_leaving: bool,
    /// Held ranges with a holder that is not known to be reachable, synced and complete.
    pub degraded_range_count: u64,
    /// Those of them in which fewer than 10 holders can return every key.
    pub unreadable_range_count: u64,
    /// Entries for which this peer lacks its fragment: its repair backlog.
    pub missing_fragment_count: u64,
    /// Fragments stored for clients' writes.
    pub fragments_written: u64,
    /// Fragments rebuilt or copied from other peers.
    pub fragments_repaired: u64,
    /// Descriptors that this peer proposed and that were decided.
    pub reconfiguration_count: u64,
    /// Descriptor lookups that used the network.
    pub lookup_count: u64,
    /// Lookups without a cached descriptor that took 1, 2, ... hops. The last element also counts
    /// longer and failed ones.
    pub lookup_hop_counts: [u64; 8],
    /// Revoked invitations, peers and credentials that this peer knows of.
    pub revocation_count: u64,
    /// Clients' requests that wait in the work queues.
    pub queued_request_count: u64,
    /// Clients' requests that those queues have refused.
    pub overloaded_request_count: u64,
    /// Memory of other peers' writes that are not durable, and of their pages that are not sent.
    pub holder_backlog_bytes: u64,
    /// Disk syncs.
    pub disk_sync_count: u64,
    /// The last error that made this peer reopen its store.
    pub last_store_failure: Option<StoreError>,
    /// Why the data directory may be old, and the ranges that have yet to catch up for that reason.
    pub rollback: Option<(Rollback, u64)>,
    /// Peer-to-peer traffic.
    pub traffic: TrafficCounters,
}

/// A range in which this peer holds a slot.
#[derive(Clone, Debug)]
pub struct HeldRange {
    /// Its keys.
    pub interval: KeyInterval,
    /// This peer's totals for it.
    pub summary: RegionSummary,
    /// The holders that seem reachable and have every fragment of their slot. A holder that is
    /// being repaired does not count, although it has the fragments of some values.
    pub live_fragment_count: usize,
    /// True if the holders were asked. Otherwise the count comes from the descriptor, the failure
    /// detector and the leader's last survey.
    pub is_surveyed: bool,
    /// True if it was declared lost, and that loss is not closed.
    pub has_open_loss: bool,
}
