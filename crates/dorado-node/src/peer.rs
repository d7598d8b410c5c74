//! The state that all of a peer's tasks share, and its start-up.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering},
};

use dorado_core::{Descriptor, Incarnation, PeerId, Rectangle};
use dorado_net::Transport;
use dorado_runtime::Runtime;
use dorado_storage::StoreError;
use futures::{
    FutureExt,
    future::{AbortHandle, Abortable, join5},
};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{
    Environment, NodeConfig,
    access::AccessState,
    client::{PageBudget, ReadCache, ValueCache, WriteQueue},
    holder::{Delegation, Holder, RelayedFragments, Traffic},
    range::RangeTasks,
    ring::{Directory, Liveness, Membership, Reservation, Witness},
};

/// Searches for newer descriptors that run in the background at a time.
const CONCURRENT_REFRESH_COUNT: usize = 8;

/// Events since the process started.
#[derive(Default)]
pub struct Counters {
    pub fragments_written: AtomicU64,
    pub fragments_repaired: AtomicU64,
    pub reconfigurations: AtomicU64,
    pub lookups: AtomicU64,
}

/// One peer. No lock is held across an await. `tasks` may be held while taking any other, and the
/// holder's state and `membership` while taking the store's.
pub struct Peer {
    pub config: NodeConfig,
    pub incarnation: Incarnation,
    pub runtime: Arc<dyn Runtime>,
    pub transport: Arc<dyn Transport>,
    pub holder: Holder,
    pub access: AccessState,
    pub tasks: RangeTasks,
    pub membership: Mutex<Membership>,
    pub liveness: Mutex<Liveness>,
    pub witness: Mutex<Witness>,
    pub directory: Mutex<Directory>,
    pub delegation: Mutex<Delegation>,
    pub traffic: Mutex<Traffic>,
    pub cache: Mutex<ValueCache>,
    pub relayed_fragments: Mutex<RelayedFragments>,
    pub write_queue: Mutex<WriteQueue>,
    pub page_budget: PageBudget,
    pub read_cache: Option<Mutex<ReadCache>>,
    pub reservation: Mutex<Reservation>,
    pub refresh_permits: Arc<Semaphore>,
    pub counters: Counters,
    is_leaving: AtomicBool,
    is_initialized: AtomicBool,
    background_tasks: AbortHandle,
}

impl Peer {
    pub fn start(config: NodeConfig, environment: &Environment) -> Result<Arc<Peer>, StoreError> {
        let Environment { runtime, transport, file_system } = environment.clone();
        let incarnation = Incarnation(runtime.generate_u64());
        let holder = Holder::open(
            config.contact.id,
            &config.store,
            incarnation,
            file_system,
            runtime.clone(),
        )?;
        let saved = Membership::load_saved_state(&holder.store)?;
        let (background_tasks, registration) = AbortHandle::new_pair();
        let peer = Arc::new(Peer {
            background_tasks,
            is_initialized: saved.is_initialized.into(),
            witness: Mutex::new(Witness::new(&saved.addresses)),
            membership: Mutex::new(Membership::new(&config, saved)),
            liveness: Mutex::new(Liveness::new(config.failure_timeout)),
            access: AccessState::default(),
            directory: Mutex::default(),
            delegation: Mutex::default(),
            traffic: Mutex::default(),
            cache: Mutex::default(),
            relayed_fragments: Mutex::default(),
            write_queue: Mutex::default(),
            page_budget: PageBudget::default(),
            read_cache: config.read_cache_bytes.map(|bytes| Mutex::new(ReadCache::new(bytes))),
            reservation: Mutex::default(),
            tasks: RangeTasks::default(),
            refresh_permits: Arc::new(Semaphore::new(CONCURRENT_REFRESH_COUNT)),
            counters: Counters::default(),
            is_leaving: false.into(),
            config,
            incarnation,
            runtime,
            transport,
            holder,
        });
        peer.load_revocations()?;
        peer.learn_descriptors(&peer.holder.list_descriptors());
        peer.restart_range_tasks(&Rectangle::default());
        let tasks = join5(
            peer.clone().run_gossip(),
            peer.clone().run_relocation(),
            peer.clone().run_scrub(),
            peer.clone().run_garbage_collection(),
            peer.clone().run_health_monitor(),
        );
        peer.runtime.spawn(Abortable::new(tasks, registration).map(drop));
        Ok(peer)
    }

    /// Ends the background tasks. Requests in flight run to their end.
    pub fn stop_tasks(&self) {
        self.background_tasks.abort();
        self.tasks.abort_all();
    }

    pub fn is_stopped(&self) -> bool {
        self.background_tasks.is_aborted()
    }

    pub fn get_id(&self) -> PeerId {
        self.config.contact.id
    }

    /// Returns true once this peer has heard that a first descriptor exists.
    pub fn is_initialized(&self) -> bool {
        self.is_initialized.load(Ordering::Relaxed)
    }

    pub fn is_leaving(&self) -> bool {
        self.is_leaving.load(Ordering::Relaxed)
    }

    /// Starts or cancels the handoff of every slot. Each range's leader moves the slot.
    pub fn set_leaving(self: &Arc<Self>, is_leaving: bool) {
        self.is_leaving.store(is_leaving, Ordering::Relaxed);
        self.request_all_leader_checks();
    }

    pub fn mark_initialized(&self) {
        if !self.is_initialized.swap(true, Ordering::Relaxed) {
            self.tasks.health.wakeup.notify_one();
        }
    }

    /// Records decided descriptors from any source, and adopts those that concern this holder.
    pub fn learn_descriptors(self: &Arc<Self>, descriptors: &[Arc<Descriptor>]) {
        if descriptors.is_empty() {
            return;
        }
        self.mark_initialized();
        let newest = self.directory.lock().insert_descriptors(descriptors);
        for rectangle in self.holder.adopt_descriptors(newest) {
            self.restart_range_tasks(&rectangle);
        }
    }
}
