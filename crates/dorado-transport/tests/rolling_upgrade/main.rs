//! Upgrades a cluster under load, peer by peer, to a release with a newer wire version.

#![expect(clippy::unwrap_used, reason = "a failure in a fixture fails the test")]

mod next_release;

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use dorado_core::{Contact, Direction, Key, KeyInterval, quorum::SLOT_COUNT};
use dorado_net::{MIN_WIRE_VERSION, PeerKey, RootKey, Scope, Transport, WIRE_VERSION};
use dorado_node::{
    Environment, Node, NodeConfig, ScanEvent, ScanRequest, Write, messages::Refusal,
};
use dorado_runtime::TokioRuntime;
use dorado_storage::MemoryFileSystem;
use dorado_transport::{Credentials, Invitation, SocketTransport};
use futures::StreamExt;
use tokio::{
    runtime::{Builder, Runtime},
    sync::RwLock,
    time::{sleep, timeout},
};

use self::next_release::{NextTransport, Observations, call_increment};

/// Long enough for a request on a loaded machine.
const LONG_TIMEOUT: Duration = Duration::from_secs(60);
const KEY_COUNT: u64 = 32;

/// What a peer keeps across a restart.
#[derive(Clone)]
struct Installation {
    key: PeerKey,
    address: SocketAddr,
    join_address: Option<SocketAddr>,
    file_system: Arc<MemoryFileSystem>,
}

/// A running peer. It has its own runtime, so that it can be stopped like a process.
struct Process {
    installation: Installation,
    node: Node,
    transport: Arc<SocketTransport>,
    runtime: Runtime,
}

impl Process {
    /// Starts the next release if `observations` is given, and otherwise this one.
    fn start(mut installation: Installation, observations: Option<Arc<Observations>>) -> Process {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let root_key = RootKey::from_seed([1; 32]);
        let versions = MIN_WIRE_VERSION..=WIRE_VERSION + u32::from(observations.is_some());
        let invitation = Invitation::create(&root_key);
        let credentials = Credentials::with_wire_versions(&invitation, &installation.key, versions);
        let binding = SocketTransport::bind(installation.address, credentials, Default::default());
        let transport = Arc::new(runtime.block_on(binding).unwrap());
        installation.address = transport.get_local_address();
        let mut config = NodeConfig::new(installation.get_contact(), root_key.get_public_key());
        config.join_addresses.extend(installation.join_address);
        let peer_id = config.contact.id;
        let _context = runtime.enter();
        let environment = Environment {
            runtime: Arc::new(TokioRuntime::from_current()),
            transport: match observations {
                Some(observations) => {
                    Arc::new(NextTransport { transport: transport.clone(), peer_id, observations })
                }
                None => transport.clone(),
            },
            file_system: installation.file_system.clone(),
            position_record: None,
        };
        let token = root_key.issue_credential(Scope::Operator).to_token();
        let node = Node::start(config, environment).unwrap().authorize(&token).unwrap();
        Process { installation, node, transport, runtime }
    }

    fn stop(self) -> Installation {
        drop(self.runtime);
        self.installation
    }
}

impl Installation {
    fn get_contact(&self) -> Contact {
        Contact { id: self.key.get_peer_id(), address: self.address }
    }
}

async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let polling = async {
        while !condition().await {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(LONG_TIMEOUT, polling).await.expect(description);
}

fn start_cluster(runtime: &Runtime) -> Vec<Process> {
    let mut processes: Vec<Process> = Vec::new();
    for _ in 0..SLOT_COUNT {
        let installation = Installation {
            key: PeerKey::generate(),
            address: ([127, 0, 0, 1], 0).into(),
            join_address: processes.first().map(|first| first.installation.address),
            file_system: Arc::new(MemoryFileSystem::new()),
        };
        processes.push(Process::start(installation, None));
    }
    runtime.block_on(async {
        let node = &processes[0].node;
        let knows_all = async || node.get_status().known_peer_count == SLOT_COUNT as u64;
        wait_until("the first peer knows all peers", knows_all).await;
        let descriptor = node.propose_first_descriptor(LONG_TIMEOUT).await.unwrap();
        let signature = RootKey::from_seed([1; 32]).sign_message(&descriptor);
        node.install_signed_descriptor(descriptor, signature, LONG_TIMEOUT).await.unwrap();
        for process in &processes {
            wait_until("the peer is ready", async || process.node.get_status().is_ready).await;
        }
    });
    processes
}

/// Writes through one peer and scans through another, until `nodes` is empty. Every request must
/// succeed, and every scan must return exactly the acknowledged writes.
async fn run_load(nodes: Arc<RwLock<Vec<Node>>>, round_count: Arc<AtomicU64>) {
    let mut expected = std::collections::BTreeMap::new();
    for round in 0.. {
        let nodes = nodes.read().await;
        if nodes.is_empty() {
            return;
        }
        let select_node = |offset| &nodes[(round as usize + offset) % nodes.len()];
        let key = Key::from(&*format!("key/{:02}", round % KEY_COUNT));
        let value = Bytes::from(round.to_le_bytes().repeat(200));
        let write = Write { key: key.clone(), value: Some(value.clone()) };
        select_node(0).write(write, LONG_TIMEOUT).await.unwrap();
        expected.insert(key, value);

        let mut events = select_node(nodes.len() / 2).scan(ScanRequest {
            interval: KeyInterval::default(),
            direction: Direction::Forward,
            limit: None,
            keys_only: false,
            timeout: LONG_TIMEOUT,
        });
        let mut records = std::collections::BTreeMap::new();
        while let Some(event) = events.next().await {
            match event {
                ScanEvent::Records(page) => {
                    records.extend(page.into_iter().map(|record| (record.key, record.value)))
                }
                ScanEvent::Summary(summary) => assert!(summary.missing.is_empty(), "{summary:?}"),
            }
        }
        assert_eq!(records, expected);
        round_count.fetch_add(1, Ordering::Relaxed);
    }
}

#[test]
fn cluster_is_upgraded_peer_by_peer_without_a_failed_request() {
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let mut processes = start_cluster(&runtime);
    let list_nodes =
        |processes: &[Process]| Vec::from_iter(processes.iter().map(|p| p.node.clone()));
    let nodes = Arc::new(RwLock::new(list_nodes(&processes)));
    let round_count = Arc::<AtomicU64>::default();
    let load = runtime.spawn(run_load(nodes.clone(), round_count.clone()));
    // In these rounds, every running peer coordinates a write and a scan.
    let wait_for_rounds = || {
        let target_count = round_count.load(Ordering::Relaxed) + SLOT_COUNT as u64;
        runtime.block_on(wait_until("the load makes progress", async || {
            assert!(!load.is_finished(), "a request has failed");
            round_count.load(Ordering::Relaxed) >= target_count
        }));
    };
    let observations = Arc::<Observations>::default();

    for upgraded_count in 1..=SLOT_COUNT {
        let old_process = processes.remove(0);
        *nodes.blocking_write() = list_nodes(&processes);
        let installation = old_process.stop();
        wait_for_rounds();
        let process = Process::start(installation, Some(observations.clone()));
        runtime.block_on(async {
            wait_until("the peer is ready", async || process.node.get_status().is_ready).await;
            for (index, other) in processes.iter().enumerate() {
                let destination = other.installation.get_contact().into();
                let answer = call_increment(&process.transport, destination, 1).await.unwrap();
                match index < SLOT_COUNT - upgraded_count {
                    true => assert!(matches!(answer, Err(Refusal::Unsupported)), "{answer:?}"),
                    false => assert_eq!(answer.unwrap(), 2),
                }
            }
        });
        let expected_version = WIRE_VERSION + u32::from(upgraded_count == SLOT_COUNT);
        // After simultaneous dials, one connection may close before the other is established here.
        runtime.block_on(wait_until("the peer reports the lowest version", async || {
            process.transport.get_counters().lowest_negotiated_wire_version
                == Some(expected_version)
        }));
        processes.push(process);
        *nodes.blocking_write() = list_nodes(&processes);
        wait_for_rounds();
    }

    nodes.blocking_write().clear();
    runtime.block_on(load).unwrap();
    let Observations { request_field_counts, response_field_counts } = &*observations;
    let mut counts = request_field_counts.iter().chain(response_field_counts);
    assert!(counts.all(|count| count.load(Ordering::Relaxed) > 0), "{observations:?}");
}
