//! Starts peers. Each has its own runtime, so that one can be stopped like a process.

use std::{
    net::SocketAddr,
    sync::{Arc, mpsc},
    time::Duration,
};

use dorado_client::Client;
use dorado_core::{Contact, quorum::SLOT_COUNT};
use dorado_http::ServerLimits;
use dorado_net::{PeerKey, RootKey, Scope};
use dorado_node::{Environment, Node, NodeConfig};
use dorado_runtime::TokioRuntime;
use dorado_storage::MemoryFileSystem;
use dorado_transport::{Credentials, Invitation, SocketTransport, TransportOptions};
use tokio::{
    net::TcpListener,
    runtime::{Builder, Runtime},
    time::{Instant, sleep},
};

pub const API_TOKEN: &str = "test-token";
/// Long enough for a request on a loaded machine.
pub const LONG_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Peer {
    pub client: Client,
    pub contact: Contact,
    pub node: Node,
    pub file_system: Arc<MemoryFileSystem>,
    runtime: Option<Runtime>,
}

impl Peer {
    async fn start(root_key: &RootKey, join_address: Option<SocketAddr>) -> Peer {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let credentials = Credentials::new(&Invitation::create(root_key), &PeerKey::generate());
        let root_public_key = root_key.get_public_key();
        let operator_token = root_key.issue_credential(Scope::Operator).to_token();
        let file_system = Arc::new(MemoryFileSystem::new());
        let store_file_system = file_system.clone();
        let startup = runtime.spawn(async move {
            let any_port: SocketAddr = "127.0.0.1:0".parse().unwrap();
            let id = credentials.get_peer_id();
            let options = TransportOptions::default();
            let transport = SocketTransport::bind(any_port, credentials, options).await.unwrap();
            let contact = Contact { id, address: transport.get_local_address() };
            let mut config = NodeConfig::new(contact, root_public_key);
            config.join_addresses.extend(join_address);
            let environment = Environment {
                runtime: Arc::new(TokioRuntime::from_current()),
                transport: Arc::new(transport),
                file_system: store_file_system,
                position_record: None,
            };
            let node =
                Node::start(config, environment).unwrap().authorize(&operator_token).unwrap();
            (start_server(&node, ServerLimits::default()).await, contact, node)
        });
        let (client, contact, node) = startup.await.unwrap();
        Peer { client, contact, node, file_system, runtime: Some(runtime) }
    }

    /// Blocks the only worker thread of this peer until the result is dropped.
    pub fn pause_runtime(&self) -> mpsc::SyncSender<()> {
        let (sender, receiver) = mpsc::sync_channel(0);
        self.runtime.as_ref().unwrap().spawn(async move { receiver.iter().count() });
        // This returns once the task runs.
        sender.send(()).unwrap();
        sender
    }

    /// Serves this peer's API on a second port.
    pub async fn serve_with_limits(&self, limits: ServerLimits) -> Client {
        start_server(&self.node, limits).await
    }
}

async fn start_server(node: &Node, limits: ServerLimits) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(listener.local_addr().unwrap(), API_TOKEN);
    tokio::spawn(dorado_http::serve_api(
        listener,
        node.clone(),
        API_TOKEN.into(),
        limits,
        Default::default(),
    ));
    client.with_timeout(LONG_TIMEOUT)
}

/// Stops the peer without announcing its departure.
impl Drop for Peer {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

pub struct Cluster {
    pub root_key: RootKey,
    pub peers: Vec<Peer>,
}

impl Cluster {
    /// Returns `peer_count` peers that the first one knows, in a network without a descriptor.
    pub async fn start_uninitialized(peer_count: usize) -> Cluster {
        let root_key = RootKey::generate();
        let mut peers: Vec<Peer> = Vec::new();
        for _ in 0..peer_count {
            let join_address = peers.first().map(|peer| peer.contact.address);
            peers.push(Peer::start(&root_key, join_address).await);
        }
        wait_until("the first peer knows all peers", async || {
            peers[0].client.get_status().await.unwrap().known_peer_count == peer_count as u64
        })
        .await;
        Cluster { root_key, peers }
    }

    /// Returns 14 ready peers.
    pub async fn start() -> Cluster {
        let cluster = Cluster::start_uninitialized(SLOT_COUNT).await;
        let client = cluster.get_client(0);
        let descriptor = client.propose_first_descriptor().await.unwrap();
        let signature = cluster.root_key.sign_message(&descriptor);
        client.install_signed_descriptor(&descriptor, &signature).await.unwrap();
        for peer in &cluster.peers {
            wait_until("the peer is ready", async || peer.client.get_status().await.unwrap().ready)
                .await;
        }
        cluster
    }

    pub fn get_client(&self, index: usize) -> Client {
        self.peers[index].client.clone()
    }
}

pub async fn wait_until(description: &str, condition: impl AsyncFn() -> bool) {
    let deadline = Instant::now() + LONG_TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        sleep(Duration::from_millis(10)).await;
    }
}
