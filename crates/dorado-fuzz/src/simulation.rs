//! Production peers on the simulator's executor, with a transport that the caller supplies.
//!
//! Time is virtual and steps are counted, so a hang is a deterministic failure. A panic in any
//! task reaches the caller.

use std::{
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use dorado_core::{Contact, PeerId};
use dorado_net::{
    CallError, Destination, Progress, RequestHandler, RootKey, Scope, TrafficClass,
    TrafficCounters, Transport,
};
use dorado_node::{Environment, Node, NodeConfig};
use dorado_runtime::Runtime;
use dorado_sim::{Executor, Process, ProcessOptions, Random};
use dorado_storage::{File, MemoryFileSystem, StoreOptions};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;

/// A future that needs more steps than this is hung.
const STEP_LIMIT: u64 = 5_000_000;
/// Every call takes this long, so that a loop of calls advances the clock.
const CALL_LATENCY: Duration = Duration::from_millis(40);
/// The timeout of the requests that a target makes as a client.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the response of the peer with the given index to a request, or `None` if that peer is
/// unreachable.
pub type Responder = Arc<dyn Fn(usize, Bytes) -> BoxFuture<'static, Option<Bytes>> + Send + Sync>;

pub fn build_silent_responder() -> Responder {
    Arc::new(|_, _| async { None }.boxed())
}

pub fn build_root_key() -> RootKey {
    RootKey::from_seed([1; 32])
}

fn build_operator_token() -> String {
    build_root_key().issue_credential_from_seed(Scope::Operator, [2; 32]).to_token()
}

pub fn build_contact(index: usize) -> Contact {
    let address = SocketAddr::from(([127, 0, 0, 1], index as u16));
    Contact { id: PeerId([index as u8 + 1; 16]), address }
}

/// Opens no socket. The port of an address is the index of a peer.
pub struct FakeTransport {
    runtime: Arc<dyn Runtime>,
    responder: Responder,
    handler: Mutex<Option<Arc<dyn RequestHandler>>>,
}

impl FakeTransport {
    /// Passes `request` to the peer that uses this transport. Returns `None` once it has stopped.
    pub async fn deliver_request(&self, request: Bytes) -> Option<Bytes> {
        let handler = self.handler.lock().clone()?;
        Some(handler.handle_request(build_contact(1).id, request).await)
    }
}

impl Transport for FakeTransport {
    fn start_serving(&self, handler: Arc<dyn RequestHandler>) {
        *self.handler.lock() = Some(handler);
    }

    fn call(
        &self,
        destination: Destination,
        _class: TrafficClass,
        request: Bytes,
        _progress: Option<Progress>,
    ) -> BoxFuture<'static, Result<Bytes, CallError>> {
        let (sender, receiver) = futures::channel::oneshot::channel();
        let (delay, responder) = (self.runtime.sleep(CALL_LATENCY), self.responder.clone());
        self.runtime.spawn(async move {
            delay.await;
            drop(sender.send(responder(destination.address.port().into(), request).await));
        });
        let create_error = || CallError::Unreachable("no response".into());
        receiver.map(move |response| response.ok().flatten().ok_or_else(create_error)).boxed()
    }

    fn get_counters(&self) -> TrafficCounters {
        TrafficCounters::default()
    }
}

/// Dropping it stops the peer.
pub struct SimulatedPeer {
    pub node: Node,
    pub transport: Arc<FakeTransport>,
    pub file_system: Arc<MemoryFileSystem>,
    process: Arc<Process>,
}

impl Drop for SimulatedPeer {
    fn drop(&mut self) {
        self.transport.handler.lock().take();
        self.process.kill();
    }
}

pub struct Simulation {
    executor: Arc<Executor>,
    process: Arc<Process>,
}

fn start_process(executor: &Arc<Executor>, seed: u64) -> Arc<Process> {
    Arc::new(Process::new(executor, Random::from_seed(seed), ProcessOptions::default()))
}

impl Simulation {
    pub fn new() -> Simulation {
        let executor = Executor::new(Random::from_seed(0));
        Simulation { process: start_process(&executor, u64::MAX), executor }
    }

    pub fn get_runtime(&self) -> Arc<dyn Runtime> {
        self.process.clone()
    }

    /// Starts a peer on an empty disk. Its incarnation depends only on `index`.
    pub fn start_peer(&self, index: usize, responder: Responder) -> SimulatedPeer {
        self.restart_peer(index, responder, Arc::new(MemoryFileSystem::new()), None)
            .expect("an empty disk opens")
    }

    /// Starts a peer on `file_system`. Returns `None` if it refuses to.
    pub fn restart_peer(
        &self,
        index: usize,
        responder: Responder,
        file_system: Arc<MemoryFileSystem>,
        position_record: Option<Arc<dyn File>>,
    ) -> Option<SimulatedPeer> {
        let process = start_process(&self.executor, index as u64);
        let handler = Mutex::default();
        let transport = Arc::new(FakeTransport { runtime: process.clone(), responder, handler });
        let config = NodeConfig {
            join_addresses: (index > 0).then(|| build_contact(0).address).into_iter().collect(),
            range_entry_limit: 40,
            store: StoreOptions::for_simulation(),
            ..NodeConfig::new(build_contact(index), build_root_key().get_public_key())
        };
        let environment = Environment {
            runtime: process.clone(),
            transport: transport.clone(),
            file_system: file_system.clone(),
            position_record,
        };
        let node = Node::start(config, environment).inspect_err(|_| process.kill()).ok()?;
        let node = node.authorize(&build_operator_token()).expect("the root key has signed it");
        Some(SimulatedPeer { node, transport, file_system, process })
    }

    /// Starts 14 peers that reach each other, and installs their first range.
    pub fn start_network(&self) -> Vec<SimulatedPeer> {
        let transports = Arc::new(Mutex::new(Vec::<Weak<FakeTransport>>::new()));
        let responder: Responder = Arc::new({
            let transports = transports.clone();
            move |peer_index, request| {
                let transport = transports.lock().get(peer_index).and_then(Weak::upgrade);
                async move { transport?.deliver_request(request).await }.boxed()
            }
        });
        let peers: Vec<_> =
            (0..14).map(|index| self.start_peer(index, responder.clone())).collect();
        transports.lock().extend(peers.iter().map(|peer| Arc::downgrade(&peer.transport)));
        self.advance_time(Duration::from_secs(10));
        self.initialize_network(&peers[0].node);
        peers
    }

    /// Installs the first descriptor through `node`, and returns it with its signature.
    pub fn initialize_network(&self, node: &Node) -> (Vec<u8>, Vec<u8>) {
        let descriptor = self.run_future(node.propose_first_descriptor(REQUEST_TIMEOUT));
        let descriptor = descriptor.expect("14 peers have joined");
        let signature = build_root_key().sign_message(&descriptor);
        let installation =
            node.install_signed_descriptor(descriptor.clone(), signature.clone(), REQUEST_TIMEOUT);
        self.run_future(installation).expect("every holder is reachable");
        (descriptor, signature)
    }

    pub fn run_future<F: Future>(&self, future: F) -> F::Output {
        let step_limit = self.executor.get_step_count() + STEP_LIMIT;
        let result = self.executor.run_until_complete(step_limit, future);
        result.unwrap_or_else(|violation| panic!("{violation}"))
    }

    pub fn advance_time(&self, duration: Duration) {
        self.run_future(self.get_runtime().sleep(duration));
    }
}

impl Drop for Simulation {
    fn drop(&mut self) {
        self.process.kill();
        self.executor.clear_queues();
    }
}
