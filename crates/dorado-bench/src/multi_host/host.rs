//! The peers of one host. They outlive each step, so their directory holds all that is known of them.

use std::{
    fs::{self, File},
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::{Args, FromArgMatches};
use dorado_client::{Client, ClusterFile, ClusterPeer};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use super::DirectoryOption;
use crate::{
    clock::retry_until_timeout,
    cluster::{
        Cluster, ClusterOptions,
        launcher::create_command,
        process::{is_running, read_process_usage, release_departed_process, send_signal},
    },
    faults::injector::ProcessControl,
    load::plan::Layout,
};

const SETTINGS_FILE_NAME: &str = "host.json";
/// The longest wait for the other hosts, or for a process to exit.
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
/// Hosts to whose first peer a new peer connects, besides host 0.
const JOIN_HOST_COUNT: usize = 4;
/// The peers that host 0 must know before it initializes the network, if there are as many.
const FOUNDING_PEER_COUNT: usize = 64;

/// The flags of `multi-host start`.
#[derive(Clone, Debug, clap::Args)]
pub struct StartOptions {
    #[command(flatten)]
    host: DirectoryOption,
    /// The `dorado` binary to measure
    #[arg(long, default_value = "target/release/dorado")]
    dorado: PathBuf,
    /// This host's copy of a directory from `dorado network create`. Host 0 initializes it
    #[arg(long, value_name = "DIR")]
    network: PathBuf,
    /// The address of every host, separated by commas
    #[arg(long, required = true, value_delimiter = ',')]
    hosts: Vec<IpAddr>,
    /// This host's index in --hosts, from 0
    #[arg(long)]
    host_index: usize,
    /// Number of peers on each host
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(2..=100))]
    peers_per_host: u16,
    /// First port of each host's peers
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..60000))]
    base_port: u16,
    /// Flags for every `dorado node`
    #[arg(last = true)]
    node_flags: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct Settings {
    layout: Layout,
    index: usize,
    address: IpAddr,
    base_port: u16,
    /// The command of a peer, without the flags that differ between this host's peers.
    command: Vec<String>,
}

/// This host's peers.
pub struct Host {
    directory: PathBuf,
    settings: Settings,
    file: Mutex<ClusterFile>,
}

impl Host {
    /// Creates the directory, starts the peers, and returns once they are ready.
    pub async fn start(options: &StartOptions) -> Result<()> {
        let StartOptions { hosts, host_index, network, base_port, .. } = options;
        let address = *hosts.get(*host_index).context("--host-index is past the end of --hosts")?;
        let peers_per_host = options.peers_per_host.into();
        let layout = Layout { host_count: hosts.len(), peers_per_host };
        let mut command = vec![
            std::path::absolute(&options.dorado)?.display().to_string(),
            "node".to_owned(),
            "--no-config".to_owned(),
            "--no-port-mapping".to_owned(),
            format!("--network={}", std::path::absolute(network)?.display()),
        ];
        let join_hosts = hosts.sample(&mut rand::rng(), JOIN_HOST_COUNT).chain(&hosts[..1]);
        command.extend(join_hosts.map(|&ip| format!("--join={}", SocketAddr::new(ip, *base_port))));
        command.extend_from_slice(&options.node_flags);
        let token_path = network.join("api-token");
        let api_token = fs::read_to_string(&token_path)
            .with_context(|| format!("cannot read {}", token_path.display()))?;
        let host = Host {
            directory: std::path::absolute(&options.host.directory)?,
            settings: Settings {
                layout,
                index: *host_index,
                address,
                base_port: *base_port,
                command,
            },
            file: Mutex::new(ClusterFile { api_token: api_token.trim().into(), peers: Vec::new() }),
        };
        // An existing directory is refused, because `stop` deletes it.
        fs::create_dir(&host.directory)
            .with_context(|| format!("cannot create {}", host.directory.display()))?;
        fs::write(host.directory.join(SETTINGS_FILE_NAME), serde_json::to_vec(&host.settings)?)?;
        let peers = (0..peers_per_host).map(|_| host.add_peer()).collect::<Result<Vec<_>>>()?;
        if *host_index == 0 {
            host.initialize_network(&peers[0], network).await?;
        }
        let check_readiness = || async {
            for peer in &peers {
                ensure!(host.create_client(peer).get_status().await?.ready, "a peer is not ready");
            }
            Ok(())
        };
        retry_until_timeout(WAIT_TIMEOUT, check_readiness).await
    }

    /// Reads a directory that [`Host::start`] created.
    pub fn open(directory: &Path) -> Result<Host> {
        let path = directory.join(SETTINGS_FILE_NAME);
        let read_settings = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        Ok(Host {
            settings: read_settings().with_context(|| format!("cannot read {}", path.display()))?,
            directory: std::path::absolute(directory)?,
            file: Mutex::new(ClusterFile::read(directory)?),
        })
    }

    /// Returns the size of the whole cluster.
    pub fn get_layout(&self) -> Layout {
        self.settings.layout
    }

    /// Returns the number of peers that were ever started here.
    pub fn count_started_peers(&self) -> usize {
        self.file.lock().peers.len()
    }

    /// Returns this host's index.
    pub fn get_index(&self) -> usize {
        self.settings.index
    }

    /// Returns this host's ready peers.
    pub async fn attach(&self) -> Result<Arc<Cluster>> {
        let path = self.directory.join(ClusterFile::FILE_NAME);
        let parser = ClusterOptions::augment_args(clap::Command::new("attach"));
        let matches =
            parser.try_get_matches_from(["attach".as_ref(), "--attach".as_ref(), &*path])?;
        let cluster = Cluster::create(&ClusterOptions::from_arg_matches(&matches)?)?;
        cluster.start().await?;
        Ok(Arc::new(cluster))
    }

    /// Returns the resident memory of the largest running peer.
    pub fn measure_max_rss_bytes(&self) -> u64 {
        let peers = &self.file.lock().peers;
        let running = peers.iter().filter(|peer| is_running(peer));
        let usages = running.filter_map(|peer| read_process_usage(peer.pid));
        usages.map(|usage| usage.rss_bytes).max().unwrap_or(0)
    }

    /// Kills the peers, and deletes the directory.
    pub async fn stop(self) -> Result<()> {
        let peers = self.file.into_inner().peers;
        // The churn has killed some already.
        peers.iter().for_each(|peer| drop(send_signal(peer, Signal::KILL)));
        let delete_directory = || async {
            ensure!(!peers.iter().any(is_running), "a peer is still running");
            Ok(fs::remove_dir_all(&self.directory)?)
        };
        retry_until_timeout(WAIT_TIMEOUT, delete_directory).await
    }

    fn create_client(&self, peer: &ClusterPeer) -> Client {
        Client::new(peer.api, &self.file.lock().api_token)
    }

    async fn initialize_network(&self, peer: &ClusterPeer, network: &Path) -> Result<()> {
        let required_count = self.get_layout().count_peers().min(FOUNDING_PEER_COUNT) as u64;
        let initialize = || async {
            let known_count = self.create_client(peer).get_status().await?.known_peer_count;
            ensure!(known_count >= required_count, "{known_count} of {required_count} peers known");
            let mut command = tokio::process::Command::new(&self.settings.command[0]);
            command.args(["network", "init", "--force", "--network"]).arg(network);
            let output = command.arg("--data-dir").arg(&peer.data_dir).output().await?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            Ok(())
        };
        retry_until_timeout(WAIT_TIMEOUT, initialize).await.context("cannot initialize the network")
    }

    fn add_peer(&self) -> Result<ClusterPeer> {
        let mut file = self.file.lock();
        let index = file.peers.len();
        let data_dir = self.directory.join(format!("peer-{index}"));
        let port = self.settings.base_port + 2 * index as u16;
        // Hosts that share one machine have different loopback addresses.
        let is_shared = self.settings.address.is_loopback();
        let api_ip = if is_shared { self.settings.address } else { Ipv4Addr::LOCALHOST.into() };
        let api = SocketAddr::new(api_ip, port + 1);
        let mut command = self.settings.command.clone();
        command.extend([
            format!("--data-dir={}", data_dir.display()),
            format!("--listen={}", SocketAddr::new(self.settings.address, port)),
            format!("--api={api}"),
        ]);
        let peer = ClusterPeer { index, pid: 0, peer_id: String::new(), api, data_dir, command };
        file.peers.push(peer.clone());
        self.spawn_peer(&mut file, peer)
    }

    /// Runs the command of `peer`, and saves its pid.
    fn spawn_peer(&self, file: &mut ClusterFile, peer: ClusterPeer) -> Result<ClusterPeer> {
        let log_path = self.directory.join(format!("peer-{}.log", peer.index));
        let log = File::options().create(true).append(true).open(log_path)?;
        let (program, arguments) = peer.command.split_first().context("peer has no command")?;
        let child = create_command(program.as_ref(), log)?.args(arguments).spawn();
        let child = child.with_context(|| format!("cannot run {program}"))?;
        let peer = ClusterPeer { pid: child.id().context("peer exited at once")?, ..peer };
        file.peers[peer.index] = peer.clone();
        let temporary_path = self.directory.join("cluster.json.new");
        fs::write(&temporary_path, serde_json::to_vec(file)?)?;
        fs::rename(temporary_path, self.directory.join(ClusterFile::FILE_NAME))?;
        Ok(peer)
    }
}

/// The processes of a host, and its live peers.
pub struct HostProcesses<'a> {
    pub host: &'a Host,
    pub cluster: &'a Cluster,
}

impl ProcessControl for HostProcesses<'_> {
    fn end_peer(&self, peer: &ClusterPeer, is_silent: bool) -> Result<()> {
        send_signal(peer, if is_silent { Signal::STOP } else { Signal::KILL })
    }

    async fn start_fresh_peer(&self, _: usize) -> Result<()> {
        self.cluster.start_fresh_peer(self.host.add_peer()?.index).await
    }

    async fn restart_peer(&self, peer: &ClusterPeer) -> Result<()> {
        release_departed_process(peer).await?;
        self.host.spawn_peer(&mut self.host.file.lock(), peer.clone())?;
        self.cluster.start_fresh_peer(peer.index).await
    }
}
