//! A simulated cluster of production peers, and the handle through which a scenario drives it.
//!
//! A peer is named by its index, which also fixes its address. The state's lock is never held
//! while a peer's code runs.

mod backups;
mod client;
mod conditional_writes;
mod counter_race;
mod lifecycle;
mod operator;
mod retention;
mod scenario;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

pub use client::ClientError;
pub use counter_race::{CounterRace, PurgeStep};
use dorado_core::{
    Contact, Descriptor, Direction, Key, PeerId, Rectangle, range_map::RangeMap, rectangle::Corner,
};
use dorado_net::{RootKey, Scope, TrafficClass};
use dorado_node::{Node, NodeConfig};
use dorado_storage::{MemoryFileSystem, StoreError};
pub use lifecycle::CrashKind;
pub use operator::confirm_known_holders;
use parking_lot::Mutex;
pub use scenario::{Report, run_scenario};

use crate::{
    DescriptorChecker, Executor, History, Message, Network, Process, ProcessOptions, Random,
    Slowness, Violation, ViolationKind,
    messages::{PeerRequest, Publish, RangeRequest, Request},
    network::{find_host_index, get_host_address},
};

/// Named counts of what happened in a run, which show what it covered.
pub type Counters = BTreeMap<&'static str, u64>;

/// The settings of a simulated cluster.
#[derive(Clone)]
pub struct ClusterOptions {
    /// Every peer's `failure_timeout`.
    pub failure_timeout: Duration,
    /// How long a call waits for a silent peer. `None` means 5/3 of `failure_timeout`.
    pub silence_timeout: Option<Duration>,
    /// The timeout of client requests.
    pub request_timeout: Duration,
    /// The maximum delay of a blocking disk job.
    pub max_disk_delay: Duration,
    /// The maximum relative error of a peer's clock rate.
    pub max_clock_drift: f64,
    /// The seconds by which the wall clocks of the first peers are ahead, once the Unix time is set.
    pub wall_clock_errors_s: Vec<i64>,
    /// The share of acknowledged puts that are checked against crashed copies of the disks.
    pub durability_check_share: f64,
    /// The task polls and events after which a run fails with `NoProgress`.
    pub step_limit: u64,
    /// Adjusts a peer's configuration before each start.
    pub configure_node: Arc<dyn Fn(&mut NodeConfig) + Send + Sync>,
}

impl Default for ClusterOptions {
    fn default() -> ClusterOptions {
        ClusterOptions {
            failure_timeout: Duration::from_secs(3),
            silence_timeout: None,
            request_timeout: Duration::from_secs(10),
            max_disk_delay: Duration::from_millis(20),
            max_clock_drift: 0.0001,
            wall_clock_errors_s: Vec::new(),
            durability_check_share: 1.0,
            step_limit: 50_000_000,
            configure_node: Arc::new(|_| {}),
        }
    }
}

/// A handle to a simulated cluster. [`run_scenario`] creates it.
#[derive(Clone)]
pub struct Cluster(Arc<Shared>);

struct Shared {
    options: ClusterOptions,
    executor: Arc<Executor>,
    network: Arc<Network>,
    root_key: RootKey,
    /// The credential with which every peer writes.
    operator_token: String,
    /// Runs the simulator's own tasks, on a clock that equals virtual time.
    process: Process,
    state: Mutex<State>,
}

struct State {
    random: Random,
    peers: Vec<Peer>,
    auxiliary_processes: Vec<Process>,
    history: History,
    descriptors: DescriptorChecker,
    counters: Counters,
    generated_value_count: u32,
    /// How often a disk was replaced or corrupted.
    disk_loss_count: u64,
    /// Until when the operator forces requests, if that happens only after an error has asked for it.
    force_end_time: Option<Duration>,
}

struct Peer {
    id: PeerId,
    disk: MemoryFileSystem,
    /// A second device with the position record. It stays when `disk` is replaced.
    system_disk: Option<MemoryFileSystem>,
    running: Option<(Process, Node)>,
    /// When its supervisor will restart it, and the failure that stopped it.
    pending_restart: Option<(Duration, StoreError)>,
    /// True once an injected fault could explain a failure of the store.
    has_disk_fault: bool,
    had_read_errors: bool,
    has_replaced_disk: bool,
    is_corrupted: bool,
    /// The last failure that its running process reported.
    last_store_failure: Option<StoreError>,
    slowness: Slowness,
}

impl Cluster {
    fn new(seed: u64, options: ClusterOptions) -> Cluster {
        let mut random = Random::from_seed(seed);
        let executor = Executor::new(random.fork_stream());
        let silence_timeout = options.silence_timeout.unwrap_or(options.failure_timeout * 5 / 3);
        let network = Network::new(&executor, random.fork_stream(), silence_timeout);
        let root_key = RootKey::from_seed(std::array::from_fn(|_| random.generate_u64() as u8));
        Cluster(Arc::new(Shared {
            options,
            network,
            operator_token: root_key
                .issue_credential_from_seed(Scope::Operator, [0; 32])
                .to_token(),
            root_key,
            process: Process::new(&executor, random.fork_stream(), ProcessOptions::default()),
            executor,
            state: Mutex::new(State {
                random,
                peers: Vec::new(),
                auxiliary_processes: Vec::new(),
                history: History::default(),
                descriptors: DescriptorChecker::default(),
                counters: Counters::new(),
                generated_value_count: 0,
                disk_loss_count: 0,
                force_end_time: None,
            }),
        }))
    }

    /// Returns the settings.
    pub fn get_options(&self) -> &ClusterOptions {
        &self.0.options
    }

    /// Returns the network, for partitions and message filters.
    pub fn get_network(&self) -> &Network {
        &self.0.network
    }

    /// Returns the virtual time.
    pub fn get_time(&self) -> Duration {
        self.0.executor.get_time()
    }

    /// Sets the wall clock of every present and future process to `unix_time`.
    pub fn set_unix_time(&self, unix_time: Duration) {
        self.0.executor.set_unix_time(unix_time);
    }

    /// Returns a new random stream that depends only on the seed and the run so far.
    pub fn fork_random(&self) -> Random {
        self.0.state.lock().random.fork_stream()
    }

    /// Adds `amount` to a coverage counter.
    pub fn add_to_counter(&self, name: &'static str, amount: u64) {
        *self.0.state.lock().counters.entry(name).or_default() += amount;
    }

    /// Lets the cluster run for `duration`.
    pub async fn sleep(&self, duration: Duration) {
        self.0.process.as_runtime().sleep(duration).await;
    }

    /// Lets the cluster run until `condition` holds. Returns false if `timeout` elapses first.
    #[must_use = "the condition may not hold"]
    pub async fn wait_until(&self, timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
        let deadline = self.get_time() + timeout;
        while !condition() {
            if self.get_time() >= deadline {
                return false;
            }
            self.sleep(self.0.options.failure_timeout / 16).await;
        }
        true
    }

    /// Returns a new process for background tasks, which a scenario can kill together.
    pub fn create_process(&self) -> Process {
        let process = Process::new(&self.0.executor, self.fork_random(), ProcessOptions::default());
        self.0.state.lock().auxiliary_processes.push(process.clone());
        process
    }

    /// Returns the number of peers, running or not.
    pub fn get_peer_count(&self) -> usize {
        self.0.state.lock().peers.len()
    }

    /// Returns the id and address of `peer`.
    pub fn get_contact(&self, peer: usize) -> Contact {
        Contact { id: self.0.state.lock().peers[peer].id, address: get_host_address(peer) }
    }

    /// Returns the node of `peer`, unless it is down. Client requests go through the cluster.
    pub fn get_node(&self, peer: usize) -> Option<Node> {
        self.0.state.lock().peers[peer].running.as_ref().map(|(_, node)| node.clone())
    }

    /// Returns the process of `peer`, unless it is down, to pause it or to move its clock.
    pub fn get_process(&self, peer: usize) -> Option<Process> {
        self.0.state.lock().peers[peer].running.as_ref().map(|(process, _)| process.clone())
    }

    /// Returns true if `peer` is neither down nor paused.
    pub fn is_running(&self, peer: usize) -> bool {
        self.get_process(peer).is_some_and(|process| !process.is_paused())
    }

    /// Returns the peers that are neither down nor paused.
    pub fn list_running_peers(&self) -> Vec<usize> {
        (0..self.get_peer_count()).filter(|&peer| self.is_running(peer)).collect()
    }

    /// Returns a random running peer, or any peer if none is running.
    pub fn choose_running_peer(&self) -> usize {
        let (mut random, peer_count) = (self.fork_random(), self.get_peer_count());
        let first_peer = random.generate_below(peer_count);
        let mut candidates = (first_peer..peer_count).chain(0..first_peer);
        candidates.find(|&peer| self.is_running(peer)).unwrap_or(first_peer)
    }

    /// Returns the holders, by slot, in the latest descriptor of `key` that has been collected.
    pub fn list_holders(&self, key: &[u8]) -> Vec<usize> {
        let slots = self.find_descriptor(key).into_iter().flat_map(|descriptor| descriptor.slots);
        slots.filter_map(|slot| find_host_index(slot.contact.address)).collect()
    }

    /// Returns the latest descriptor of `key` that [`Cluster::collect_descriptors`] has seen.
    pub fn find_descriptor(&self, key: &[u8]) -> Option<Arc<Descriptor>> {
        self.0.state.lock().descriptors.find_latest(key).cloned()
    }

    /// Returns the start and the hashes of every collected range.
    pub fn list_range_corners(&self) -> Vec<Corner> {
        self.0.state.lock().descriptors.get_corners().iter().cloned().collect()
    }

    /// Returns every collected descriptor, in epoch order.
    pub fn list_descriptors(&self) -> Vec<Arc<Descriptor>> {
        self.0.state.lock().descriptors.list_descriptors()
    }

    /// Returns the latest descriptor of each range, in key order.
    pub fn list_ranges(&self) -> Vec<Arc<Descriptor>> {
        let mut newest = RangeMap::default();
        for descriptor in self.list_descriptors() {
            newest.insert(descriptor.get_rectangle(), descriptor);
        }
        let pieces = newest.list_first(&Rectangle::default(), Direction::Forward, usize::MAX);
        let mut ranges: Vec<_> = pieces.into_iter().map(|piece| piece.value.clone()).collect();
        ranges.dedup();
        ranges
    }

    /// Returns the merges so far, by key and by hash.
    pub(crate) fn count_merges(&self) -> u64 {
        let counters = self.0.state.lock().descriptors.get_counters().into_iter();
        counters.filter(|(name, _)| name.ends_with("merges")).map(|(_, count)| count).sum()
    }

    /// Returns every key that a client has tried to write.
    pub fn list_written_keys(&self) -> Vec<Key> {
        let state = self.0.state.lock();
        let keys: BTreeSet<_> = state.history.writes.iter().map(|write| &write.key).collect();
        keys.into_iter().cloned().collect()
    }

    /// Checks the descriptors that the peers have adopted, and the failures of their stores. It
    /// also runs twice per failure timeout.
    pub fn collect_descriptors(&self) {
        (0..self.get_peer_count()).for_each(|peer| self.collect_peer_descriptors(peer));
    }

    fn collect_peer_descriptors(&self, peer: usize) {
        let Some(node) = self.get_node(peer) else { return };
        self.check_descriptors(&node.list_adopted_descriptors());
        let failure = node.get_status().last_store_failure;
        let previous = self.update_peer(peer, |peer| {
            std::mem::replace(&mut peer.last_store_failure, failure.clone())
        });
        let previous = previous.map(|error| error.to_string());
        if let Some(error) = failure.filter(|error| Some(error.to_string()) != previous) {
            self.check_store_failure(peer, &error);
        }
    }

    fn check_descriptors(&self, descriptors: &[Arc<Descriptor>]) {
        let checker = &mut self.0.state.lock().descriptors;
        self.abort_on_violation(descriptors.iter().try_for_each(|d| checker.check_descriptor(d)));
    }

    /// Collects descriptors as they are published, and the parents of proposed merges.
    fn observe_message(&self, message: &Message<'_>) {
        match (message.class == TrafficClass::Control).then(|| message.decode_request()).flatten() {
            Some(Request::Peer(PeerRequest::Publish(Publish(descriptors)))) => {
                self.check_descriptors(&descriptors);
            }
            Some(Request::Range(_, RangeRequest::Accept(accept))) => {
                self.0.state.lock().descriptors.record_proposal(&accept.proposal.decree);
                accept.proposal.decree.successors.iter().for_each(|next| self.record_cutoffs(next));
            }
            _ => {}
        }
    }

    fn is_ready(&self, peer: usize) -> bool {
        self.get_node(peer).is_some_and(|node| node.get_status().is_ready)
    }

    /// Fails if a peer is not ready, unless it is down because the scenario crashed it.
    pub(crate) fn check_peers_ready(&self) -> Result<(), String> {
        for peer in 0..self.get_peer_count() {
            if let Some((_, error)) = &self.0.state.lock().peers[peer].pending_restart {
                return Err(format!("p{peer} is down: {error}"));
            }
            if self.get_node(peer).is_some() && !self.is_ready(peer) {
                return Err(format!("p{peer} is not ready"));
            }
        }
        Ok(())
    }

    fn abort_on_violation(&self, result: Result<(), Violation>) {
        if let Err(violation) = result {
            tracing::error!("{violation}");
            self.0.executor.abort_run(violation);
        }
    }

    fn abort_run(&self, kind: ViolationKind, detail: String) {
        self.abort_on_violation(Err(kind.with_detail(detail)));
    }
}
