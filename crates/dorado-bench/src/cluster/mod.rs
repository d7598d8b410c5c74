//! The cluster under test, driven only through its public commands and its HTTP API.
//!
//! A peer is *live* from the moment it reports ready until this process kills or pauses it. A peer
//! that crashes stays live, so its failures are counted and reported, never hidden.

pub mod firewall;
pub mod launcher;
pub mod monitor;
pub mod process;
pub mod testbed;
pub mod timeline;

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use dorado_client::{Client, ClusterFile, ClusterPeer};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use tokio::sync::SetOnce;

use self::{
    launcher::Launcher,
    process::{release_departed_process, send_signal},
    testbed::{Testbed, TestbedOptions},
};
use crate::{
    clock::retry_until_timeout,
    faults::{churn::Population, injector::ProcessControl},
    load::plan::Layout,
    log_progress,
};

/// How long a started peer may take to report ready.
const READY_TIMEOUT: Duration = Duration::from_secs(60);
/// The live peers that churn leaves, so that a retry can enter through another peer.
const MIN_LIVE_PEER_COUNT: usize = 2;

/// The cluster to start or to attach to.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterOptions {
    /// The `dorado` binary to measure
    #[arg(long, default_value = "target/release/dorado")]
    pub dorado: PathBuf,
    /// Number of peers to start
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(14..))]
    pub peers: u32,
    /// First port of the peers
    #[arg(long, default_value_t = 20000)]
    pub base_port: u16,
    /// Directory in which the cluster's own directory is created. It must be on a real disk
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    pub data_root: PathBuf,
    /// Keep the data and logs of the stopped cluster
    #[arg(long)]
    pub keep: bool,
    /// Use the running cluster that this cluster.json lists, and leave it running
    #[arg(long, value_name = "FILE")]
    #[arg(conflicts_with_all = ["dorado", "peers", "base_port", "keep", "node_flags"])]
    pub attach: Option<PathBuf>,
    /// The routers and links of the peers.
    #[command(flatten)]
    pub testbed: TestbedOptions,
    /// Seed of the arrivals, the rankings and the churn. Keys and values are new in any case
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Flags for every `dorado node`
    #[arg(last = true)]
    pub node_flags: Vec<String>,
    /// True if a restarted peer runs with the group id by which the [`firewall`] knows it.
    #[arg(skip)]
    pub assigns_group_ids: bool,
}

/// One process of a peer.
pub struct Peer {
    /// Its entry in `cluster.json`, with the current pid.
    pub entry: ClusterPeer,
    /// The client of its API.
    pub client: Client,
    silence: SetOnce<()>,
}

impl Peer {
    /// Completes once this process has departed silently, and so will never answer.
    pub async fn wait_for_silence(&self) {
        self.silence.wait().await;
    }
}

#[derive(Default)]
struct Membership {
    live_peers: Vec<Arc<Peer>>,
    /// The peers of `cluster.json` that were seen before.
    known_indexes: HashSet<usize>,
    /// The ids of the peers that were killed and have not restarted.
    dead_peer_ids: HashSet<String>,
}

/// The live peers, and the means to change them.
pub struct Cluster {
    options: ClusterOptions,
    /// `None` for an attached cluster.
    launcher: Option<Launcher>,
    membership: Mutex<Membership>,
}

impl Cluster {
    /// Returns a cluster that has no peer yet. [`Cluster::stop`] must follow [`Cluster::start`].
    pub fn create(options: &ClusterOptions) -> Result<Cluster> {
        let launcher = options.attach.is_none().then(|| Launcher::create(options)).transpose()?;
        Ok(Cluster { options: options.clone(), launcher, membership: Mutex::default() })
    }

    /// Starts the peers, or finds the ready peers of the attached cluster.
    pub async fn start(&self) -> Result<()> {
        if let Some(path) = &self.options.attach {
            return self.attach_peers(path).await;
        }
        let ClusterOptions { peers, base_port, node_flags, .. } = &self.options;
        let launcher = self.get_launcher()?;
        log_progress(format_args!(
            "starting {peers} peers in {}",
            launcher.get_directory().display()
        ));
        let flags = [format!("--peers={peers}"), format!("--base-port={base_port}")];
        let arguments = [&flags[..], &["--detach".into(), "--".into()], node_flags].concat();
        launcher.run_command("up", &arguments).await?;
        self.admit_new_peers().await
    }

    /// Ends the peers that [`Cluster::start`] and the churn started.
    pub async fn stop(&self) -> Result<()> {
        match &self.launcher {
            Some(launcher) => launcher.stop_cluster().await,
            None => Ok(()),
        }
    }

    /// Returns true if the peers' processes and files are known to be on this machine.
    pub fn is_local(&self) -> bool {
        self.launcher.is_some()
    }

    /// Returns the directory of a cluster that is not attached.
    pub fn get_directory(&self) -> Result<&Path> {
        Ok(self.get_launcher()?.get_directory())
    }

    /// Returns the namespaces of a cluster that was started with `--routers`.
    pub fn get_testbed(&self) -> Result<&Testbed> {
        self.get_launcher()?.testbed.as_deref().context("the cluster has no --routers")
    }

    /// Returns the live peers.
    pub fn list_live_peers(&self) -> Vec<Arc<Peer>> {
        self.membership.lock().live_peers.clone()
    }

    /// Returns a client of each live peer.
    pub fn list_clients(&self) -> Vec<Client> {
        self.membership.lock().live_peers.iter().map(|peer| peer.client.clone()).collect()
    }

    /// Returns a random live peer other than `excluded`, unless that is the only one.
    pub fn choose_peer(&self, excluded: Option<&Peer>) -> Arc<Peer> {
        let membership = self.membership.lock();
        let mut candidates = membership.live_peers.sample(&mut rand::rng(), 2);
        let is_allowed = |peer: &&Arc<Peer>| excluded.is_none_or(|e| e.entry.api != peer.entry.api);
        candidates.find(is_allowed).unwrap_or(&membership.live_peers[0]).clone()
    }

    /// Returns the live peer of `station`. It stays the same until that peer dies.
    pub fn find_station_peer(&self, station: u32) -> Arc<Peer> {
        let membership = self.membership.lock();
        let peers = membership.live_peers.iter();
        peers
            .min_by_key(|peer| (peer.entry.index as u32).wrapping_sub(station))
            .expect("a peer is live")
            .clone()
    }

    /// Returns true if the peer `peer_id` was killed and has not restarted.
    pub fn is_dead(&self, peer_id: &str) -> bool {
        self.membership.lock().dead_peer_ids.contains(peer_id)
    }

    /// Returns the number of peers that were ever started, which is the index of the next one.
    pub fn count_started_peers(&self) -> usize {
        self.membership.lock().known_indexes.len()
    }

    /// Returns the live peers as the start of a churn. None may have departed yet.
    pub fn get_population(&self) -> Population {
        let layout = Layout::for_one_host(self.list_live_peers().len());
        Population::new(layout, MIN_LIVE_PEER_COUNT, self.count_started_peers())
    }

    /// Removes peer `index` from the live peers, and returns it. Waits until it is live, and until
    /// another peer is.
    pub async fn withdraw_peer(&self, index: usize) -> Result<Arc<Peer>> {
        let remove_peer = || async {
            let live_peers = &mut self.membership.lock().live_peers;
            ensure!(live_peers.len() > 1, "only one peer is live");
            let position = live_peers.iter().position(|peer| peer.entry.index == index);
            Ok(live_peers.remove(position.with_context(|| format!("peer {index} is not live"))?))
        };
        retry_until_timeout(READY_TIMEOUT, remove_peer).await
    }

    /// Adds `peer` to the live peers, which are ordered by index.
    pub fn insert_live_peer(&self, peer: Arc<Peer>) {
        let live_peers = &mut self.membership.lock().live_peers;
        let index = live_peers.partition_point(|other| other.entry.index < peer.entry.index);
        live_peers.insert(index, peer);
    }

    /// Records that the withdrawn `peer` has been killed.
    pub fn record_departure(&self, peer: &Peer, is_silent: bool) {
        self.membership.lock().dead_peer_ids.insert(peer.entry.peer_id.clone());
        if is_silent {
            peer.silence.set(()).expect("a process departs once");
        }
    }

    /// Sends SIGKILL to the live peer `index`, and returns it.
    pub async fn kill_peer(&self, index: usize) -> Result<ClusterPeer> {
        let peer = self.withdraw_peer(index).await?;
        self.end_peer(&peer.entry, false)?;
        self.record_departure(&peer, false);
        Ok(peer.entry.clone())
    }

    /// Starts one fresh peer.
    pub async fn add_peer(&self) -> Result<()> {
        self.get_launcher()?.run_command("add", &["--peers=1".into()]).await?;
        self.admit_new_peers().await
    }

    /// Runs the command of the departed peer `entry`, and returns the peer once it is ready. It
    /// does not become live.
    pub async fn restart_process(&self, entry: &ClusterPeer) -> Result<Arc<Peer>> {
        let launcher = self.get_launcher()?;
        let api_token = ClusterFile::read(launcher.get_directory())?.api_token;
        release_departed_process(entry).await?;
        let entry = launcher.restart_process(entry).await?;
        self.membership.lock().dead_peer_ids.remove(&entry.peer_id);
        wait_until_ready(entry, &api_token, READY_TIMEOUT).await
    }

    /// Kills every live peer, restarts all of them, and returns once they are ready.
    pub async fn restart_all_peers(&self) -> Result<()> {
        let peers = std::mem::take(&mut self.membership.lock().live_peers);
        peers.iter().try_for_each(|peer| send_signal(&peer.entry, Signal::KILL))?;
        // This returns once every data directory is unlocked.
        self.get_launcher()?.run_command("down", &[]).await?;
        try_join_all(peers.iter().map(|peer| self.restart_peer(&peer.entry))).await.map(drop)
    }

    fn get_launcher(&self) -> Result<&Launcher> {
        self.launcher.as_ref().context("cannot start or kill the peers of an attached cluster")
    }

    async fn attach_peers(&self, path: &Path) -> Result<()> {
        let ClusterFile { api_token, peers } = ClusterFile::read_file(path)?;
        let attempts =
            peers.into_iter().map(|peer| self.admit_peer(peer, &api_token, Duration::ZERO));
        for error in futures::future::join_all(attempts).await.into_iter().filter_map(Result::err) {
            log_progress(format_args!("skipping a peer: {error:#}"));
        }
        let ready_count = self.list_live_peers().len();
        ensure!(ready_count >= 2, "{ready_count} peers of {} are ready", path.display());
        Ok(())
    }

    /// Adds the unseen peers of `cluster.json` to the live peers, once each is ready.
    pub async fn admit_new_peers(&self) -> Result<()> {
        let ClusterFile { api_token, mut peers } =
            ClusterFile::read(self.get_launcher()?.get_directory())?;
        peers.retain(|peer| self.membership.lock().known_indexes.insert(peer.index));
        let attempts =
            peers.into_iter().map(|peer| self.admit_peer(peer, &api_token, READY_TIMEOUT));
        try_join_all(attempts).await.map(drop)
    }

    async fn admit_peer(
        &self,
        entry: ClusterPeer,
        api_token: &str,
        timeout: Duration,
    ) -> Result<()> {
        self.insert_live_peer(wait_until_ready(entry, api_token, timeout).await?);
        Ok(())
    }
}

/// In an attached cluster, another tool must kill and start the peers on schedule.
impl ProcessControl for Cluster {
    fn end_peer(&self, peer: &ClusterPeer, is_silent: bool) -> Result<()> {
        let Some(launcher) = &self.launcher else { return Ok(()) };
        match &launcher.testbed {
            Some(testbed) if is_silent => {
                testbed.get_home(peer.index).set_silent(true)?;
                send_signal(peer, Signal::KILL)
            }
            // Loopback has no link to cut. A stopped process keeps its sockets open.
            None if is_silent => send_signal(peer, Signal::STOP),
            _ => send_signal(peer, Signal::KILL),
        }
    }

    async fn start_fresh_peer(&self, peer_index: usize) -> Result<()> {
        let Some(path) = &self.options.attach else { return self.add_peer().await };
        let ClusterFile { api_token, peers } = ClusterFile::read_file(path)?;
        let entry = peers.into_iter().find(|peer| peer.index == peer_index);
        let entry = entry.with_context(|| format!("{} lacks peer {peer_index}", path.display()))?;
        self.admit_peer(entry, &api_token, READY_TIMEOUT).await
    }

    async fn restart_peer(&self, peer: &ClusterPeer) -> Result<()> {
        self.insert_live_peer(self.restart_process(peer).await?);
        Ok(())
    }
}

async fn wait_until_ready(
    entry: ClusterPeer,
    api_token: &str,
    timeout: Duration,
) -> Result<Arc<Peer>> {
    let client = Client::new(entry.api, api_token);
    let read_peer_id = || async {
        let status = client.get_status().await?;
        ensure!(status.ready, "its status has ready = false");
        Ok(status.peer_id)
    };
    let peer_id = retry_until_timeout(timeout, read_peer_id)
        .await
        .with_context(|| format!("peer {} is not ready after {timeout:?}", entry.index))?;
    Ok(Arc::new(Peer { entry: ClusterPeer { peer_id, ..entry }, client, silence: SetOnce::new() }))
}
