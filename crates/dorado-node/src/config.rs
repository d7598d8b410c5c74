//! A peer's settings, and the interfaces through which it reaches the outside.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use dorado_core::{Contact, hotspot::HotspotPolicy};
use dorado_net::{RevocationSet, RootPublicKey, Transport};
use dorado_runtime::Runtime;
use dorado_storage::{File, FileSystem, StoreOptions};

/// The default of [`NodeConfig::failure_timeout`].
pub const DEFAULT_FAILURE_TIMEOUT: Duration = Duration::from_secs(3);

/// The default of [`NodeConfig::memory_limit_bytes`].
pub const DEFAULT_MEMORY_LIMIT_BYTES: usize = 256_000_000;

/// The first scrub starts after this fraction of [`NodeConfig::scrub_interval`], which most
/// processes do not outlive.
pub const FIRST_SCRUB_DELAY_DIVISOR: u32 = 16;

/// Everything that a peer uses outside its own memory. The simulator replaces each part.
#[derive(Clone)]
pub struct Environment {
    /// Tasks, time and randomness.
    pub runtime: Arc<dyn Runtime>,
    /// Calls to other peers.
    pub transport: Arc<dyn Transport>,
    /// The files of the store.
    pub file_system: Arc<dyn FileSystem>,
    /// A file on another device, in which the peer records its log position to detect a rollback of the store.
    pub position_record: Option<Arc<dyn File>>,
}

/// The order in which lost fragments are rebuilt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RepairOrder {
    /// Values with the fewest live fragments first.
    #[default]
    Risk,
    /// In the order in which the losses were noticed, always from 10 whole fragments. It gains
    /// nothing and loses more data in a storm. Use it only as the baseline of the storm benchmark;
    /// see `journal/repair-order.md`.
    FirstCome,
}

/// The settings of one peer. None of them affects safety.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// This peer's id, and the address that it advertises.
    pub contact: Contact,
    /// Verifies the descriptors, credentials and revocations that an operator signs.
    pub root_public_key: RootPublicKey,
    /// The set that the transport enforces. The peer fills it from its store and from gossip.
    pub revocations: RevocationSet,
    /// Peers to join through, in addition to those remembered on disk.
    pub join_addresses: Vec<SocketAddr>,
    /// The failure domain. Empty for a peer that shares its domain with no other.
    pub zone: String,
    /// Value bytes at which a range splits.
    pub range_size_bytes: u64,
    /// Entries at which a range splits. It bounds the duration of Sync.
    pub range_entry_limit: u64,
    /// Entries in one page of a scan.
    pub page_entry_limit: u32,
    /// The size of the cache, which then keeps every page that this peer reads. A repeated scan
    /// transfers only digests and what has changed. Without it the cache has 8 MB, and keeps only the
    /// pages of busy holders, because a volunteer's peer seldom reads a station twice.
    pub read_cache_bytes: Option<usize>,
    /// Peers in the routing table.
    pub routing_table_size: usize,
    /// How long a lone holder is unreachable before it is replaced. Every maintenance interval is a
    /// multiple of it.
    pub failure_timeout: Duration,
    /// The upload limit that the transport enforces. Near it, readers are referred to caches.
    pub upload_bytes_per_second: Option<u64>,
    /// The download limit that the transport enforces. Far below it, more reads run at a time.
    pub download_bytes_per_second: Option<u64>,
    /// The memory of the process, of which other peers' requests may use an eighth.
    pub memory_limit_bytes: usize,
    /// The loads at which a range splits.
    pub hotspot_policy: HotspotPolicy,
    /// Whether this peer keeps spares in its free space.
    pub keeps_spares: bool,
    /// The order of repairs.
    pub repair_order: RepairOrder,
    /// The time between two passes that verify every checksum in the store.
    pub scrub_interval: Duration,
    /// The settings of the store.
    pub store: StoreOptions,
}

impl NodeConfig {
    /// Returns the default settings.
    pub fn new(contact: Contact, root_public_key: RootPublicKey) -> NodeConfig {
        NodeConfig {
            contact,
            root_public_key,
            revocations: RevocationSet::default(),
            join_addresses: Vec::new(),
            zone: String::new(),
            range_size_bytes: 64_000_000,
            range_entry_limit: 32_768,
            page_entry_limit: 8192,
            read_cache_bytes: None,
            routing_table_size: 1024,
            failure_timeout: DEFAULT_FAILURE_TIMEOUT,
            upload_bytes_per_second: None,
            download_bytes_per_second: None,
            memory_limit_bytes: DEFAULT_MEMORY_LIMIT_BYTES,
            hotspot_policy: HotspotPolicy::for_limits(None, None),
            keeps_spares: true,
            repair_order: RepairOrder::default(),
            scrub_interval: Duration::from_secs(6 * 3600),
            store: StoreOptions::default(),
        }
    }
}
