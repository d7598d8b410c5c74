//! The ring: who the other peers are, whether they are alive or revoked, and who knows which
//! descriptor.
//!
//! The routing table and the directory of descriptors are hints. A wrong one costs time, because
//! holders check every epoch.

mod absent_addresses;
mod address;
mod arc;
mod calls;
mod clocks;
mod directory;
mod former_holders;
mod gaps;
mod gossip;
mod held_intervals;
mod hot_lookup;
mod last_answers;
mod lookup;
mod mean_load;
mod membership;
mod offers;
mod outcomes;
mod peer_check;
mod proxies;
mod retention;
mod revocations;
mod search;
mod seen_positions;
mod suspicion;
mod witness;

pub use crate::rpc::messages::FormerHolders;
pub use absent_addresses::SilentAddressCache;
pub use directory::Route;
pub use former_holders::FORMER_HOLDERS_RECORD_NAME;
pub use hot_lookup::Lookups;
pub use membership::{REMEMBERED_PEER_COUNT, RING_RECORD_NAME, SavedState};
pub use offers::OFFER_QUORUM;
pub use outcomes::CONNECTION_ROUND_TRIPS;
pub use retention::POLICY_RECORD_NAME;
pub use revocations::REVOCATION_RECORD_PREFIX;
pub use seen_positions::SavedPosition;
pub use witness::{FORMER_WITNESSES_RECORD_NAME, SavedWitnesses, WITNESS_RECORD_NAME};

use std::{
    ops::Deref,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use dorado_core::{
    Descriptor, Incarnation, PeerId,
    load::{LoadLevel, Weight},
    range_map::Piece,
    routing_table::RoutingTable,
    timing::Timing,
};
use dorado_net::{BucketDigests, RevocationSet, SignedPolicy};
use dorado_runtime::Runtime;
use dorado_storage::{Sequence, StoreError};
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, Semaphore};

use self::{
    directory::Directory, former_holders::FormerHolderState, membership::Membership,
    retention::KnownPolicy, revocations::load_revocations, witness::Witness,
};
use crate::{
    NodeConfig,
    metadata_record::find_record,
    rpc::{Rpc, messages::ShownPosition},
};

/// Searches for newer descriptors that run in the background at a time.
const CONCURRENT_REFRESH_COUNT: usize = 8;

/// What the ring needs to know of this peer's disk.
pub trait LocalStore: Send + Sync {
    /// Returns the name and the content of each metadata record.
    fn list_records(&self) -> Vec<(Vec<u8>, Bytes)>;

    /// Writes metadata records atomically. The ring writes only its own two kinds.
    fn write_records(&self, records: Vec<(Vec<u8>, Bytes)>) -> Result<(), StoreError>;

    /// Returns the sequence number of the last write.
    fn get_last_sequence(&self) -> Sequence;

    /// Completes once every write so far is durable.
    fn wait_for_earlier_writes(&self) -> BoxFuture<'_, Result<(), StoreError>>;

    /// Returns how far this process has made its log durable.
    fn get_position_with_origin(&self) -> ShownPosition;

    /// Returns the same without the origin, which would enlarge every gossip message by a third.
    fn get_shown_position(&self) -> ShownPosition {
        ShownPosition { origin: None, ..self.get_position_with_origin() }
    }

    /// Is told a position that a process has shown to another peer. `is_recent` says that this peer had
    /// already asked that one, so it has received the position while this process was running.
    fn check_earlier_position(&self, shown: ShownPosition, is_recent: bool);

    /// Returns true if some region would stand in with what an earlier process has left on the disk.
    fn needs_witnesses(&self) -> bool;

    /// Makes those regions count as restored, or ends that. Nothing is written.
    fn set_unconfirmed(&self, is_unconfirmed: bool);

    /// Is told that another process runs with this peer's key. Of the two, a flagged one exits.
    fn report_duplicate(&self);

    /// Writes a record without advancing the shown position, or idle peers would store each other's
    /// positions for ever. Returns false if the store has no space to spare.
    fn write_unshown_record(&self, name: &[u8], record: Bytes) -> bool;

    /// Returns the stored and the recently written bytes, relative to `weight`.
    fn get_load_level(&self, weight: Weight) -> LoadLevel;

    /// Returns the net bytes that writes, deletes and expiry have added to slots since the store opened.
    fn get_growth_bytes(&self) -> i64;
}

/// Is told of every descriptor that the ring learns, before the caller that learned it goes on.
pub trait DescriptorListener: Send + Sync {
    /// Each piece has the keys for which no newer descriptor is known.
    fn handle_descriptors(&self, pieces: Vec<Piece<Arc<Descriptor>>>);
}

/// What the ring keeps in the store.
pub struct StoredRing {
    state: SavedState,
    witnesses: Option<SavedWitnesses>,
    former_witnesses: Vec<dorado_core::Contact>,
    former_holders: FormerHolders,
    revocation_digests: (u64, BucketDigests),
    policy: Option<SignedPolicy>,
}

impl StoredRing {
    /// Reads the records, and adds the stored revocations to `revocations`.
    pub fn load(
        store: &dyn LocalStore,
        revocations: &RevocationSet,
    ) -> Result<StoredRing, StoreError> {
        let records = store.list_records();
        Ok(StoredRing {
            state: find_record(&records, RING_RECORD_NAME)?.unwrap_or_default(),
            witnesses: find_record(&records, WITNESS_RECORD_NAME)?,
            former_witnesses: find_record(&records, FORMER_WITNESSES_RECORD_NAME)?
                .unwrap_or_default(),
            former_holders: find_record(&records, FORMER_HOLDERS_RECORD_NAME)?.unwrap_or_default(),
            revocation_digests: load_revocations(&records, revocations)?,
            policy: find_record(&records, POLICY_RECORD_NAME)?,
        })
    }
}

pub struct Ring {
    pub config: Arc<NodeConfig>,
    pub timing: Arc<Timing>,
    pub runtime: Arc<dyn Runtime>,
    pub incarnation: Incarnation,
    pub rpc: Arc<Rpc>,
    local_store: Arc<dyn LocalStore>,
    listener: Weak<dyn DescriptorListener>,
    membership: Mutex<Membership>,
    directory: Mutex<Directory>,
    witness: Mutex<Witness>,
    former_holders: Mutex<FormerHolderState>,
    offers: Mutex<offers::Offers>,
    is_initialized: AtomicBool,
    /// Signals that this peer has joined, or has heard that the network is initialized.
    join_signal: Notify,
    refresh_permits: Arc<Semaphore>,
    lookup_count: AtomicU64,
    saved_revocation_digests: Mutex<(u64, BucketDigests)>,
    revocation_exchange_permit: Arc<Semaphore>,
    policy: KnownPolicy,
    last_answers: Mutex<crate::recent_map::RecentMap<PeerId, last_answers::LastAnswer>>,
    /// When a holder last had no space for a write of this peer.
    space_refusal_time: Mutex<Option<dorado_runtime::Instant>>,
}

impl Ring {
    pub fn new(
        config: Arc<NodeConfig>,
        incarnation: Incarnation,
        rpc: Arc<Rpc>,
        stored: StoredRing,
        local_store: Arc<dyn LocalStore>,
        listener: Weak<dyn DescriptorListener>,
    ) -> Ring {
        let witness = Witness::new(
            stored.state.get_recent_addresses(),
            stored.witnesses,
            stored.former_witnesses,
            !stored.state.is_initialized,
            rpc.runtime.now(),
        );
        Ring {
            timing: rpc.timing.clone(),
            runtime: rpc.runtime.clone(),
            incarnation,
            rpc,
            local_store,
            listener,
            is_initialized: stored.state.is_initialized.into(),
            witness: Mutex::new(witness),
            former_holders: Mutex::new(FormerHolderState::new(stored.former_holders)),
            membership: Mutex::new(Membership::new(&config, stored.state)),
            directory: Mutex::default(),
            offers: Mutex::default(),
            space_refusal_time: Mutex::default(),
            join_signal: Notify::new(),
            refresh_permits: Arc::new(Semaphore::new(CONCURRENT_REFRESH_COUNT)),
            lookup_count: AtomicU64::new(0),
            saved_revocation_digests: Mutex::new(stored.revocation_digests),
            revocation_exchange_permit: Arc::new(Semaphore::new(1)),
            last_answers: crate::recent_map::RecentMap::new(last_answers::LAST_ANSWER_CAPACITY)
                .into(),
            policy: KnownPolicy::new(stored.policy),
            config,
        }
    }

    pub fn get_id(&self) -> PeerId {
        self.rpc.peer_id
    }

    /// Returns a view of the routing table, which is locked until the view is dropped.
    pub fn get_table(&self) -> impl Deref<Target = RoutingTable> {
        MutexGuard::map(self.membership.lock(), |membership| &mut membership.table)
    }

    /// Returns a view of the known descriptors, which are locked until the view is dropped.
    pub fn get_directory(&self) -> impl Deref<Target = Directory> {
        self.directory.lock()
    }

    /// Records decided descriptors from any source.
    pub fn learn_descriptors(&self, descriptors: &[Arc<Descriptor>]) {
        if descriptors.is_empty() {
            return;
        }
        self.mark_initialized();
        descriptors.iter().for_each(|descriptor| self.record_former_holders(descriptor));
        let newest = self.directory.lock().insert_descriptors(descriptors);
        if let Some(listener) = self.listener.upgrade() {
            listener.handle_descriptors(newest);
        }
    }

    /// Returns true once this peer has heard that a first descriptor exists.
    pub fn is_initialized(&self) -> bool {
        self.is_initialized.load(Ordering::Relaxed)
    }

    pub fn mark_initialized(&self) {
        if !self.is_initialized.swap(true, Ordering::Relaxed) {
            self.join_signal.notify_one();
        }
    }

    /// Returns true once another peer has answered, or if there is none to join.
    pub fn has_joined(&self) -> bool {
        self.membership.lock().has_joined
    }

    /// Completes once this peer has joined an initialized network. Only one task may wait.
    pub async fn wait_until_joined(&self) {
        while !(self.is_initialized() && self.has_joined()) {
            self.join_signal.notified().await;
        }
    }

    pub fn get_lookup_count(&self) -> u64 {
        self.lookup_count.load(Ordering::Relaxed)
    }

    /// Returns the lookups without a cached descriptor, by their hops from 1.
    pub fn get_lookup_hop_counts(&self) -> [u64; 8] {
        self.membership.lock().lookup_hop_counts
    }
}
