//! A cluster whose peers each have a home of network namespaces, most of them behind a NAT.
//!
//! It writes the `cluster.json` that `dorado cluster` would, so every benchmark can run on it.

mod delay;
mod home;
mod kinds;
mod nat_pmp;
mod queues;

use std::{
    ffi::OsStr,
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use dorado_client::{Client, ClusterFile, ClusterPeer};
use parking_lot::Mutex;
use tokio::task::block_in_place;

use self::home::{PEER_PORT, run_in};
pub use self::{
    home::Home,
    kinds::{HomeKind, Link, Router, TestbedOptions},
    queues::{QueueCounters, Queues},
};
use super::{
    ClusterOptions, READY_TIMEOUT,
    firewall::{claim_namespace, run_program},
    launcher::create_command,
    process::is_running,
};
use crate::clock::retry_until_timeout;

/// Makes the network namespace of this process the internet. `caller` is named in errors.
pub fn create_internet(caller: &str, has_home_links: bool) -> Result<()> {
    claim_namespace(caller)?;
    run_in(None, "sysctl -q net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0")?;
    run_in(None, "sysctl -q net.ipv4.conf.default.rp_filter=0")?;
    let chain = "type filter hook forward priority filter; ip daddr != 198.18.0.0/16 drop; \
                 iifname @silent drop; oifname @silent drop;";
    let set = "set silent { type ifname; };";
    run_in(None, &format!("nft table ip internet {{ {set} chain forward {{ {chain} }}; }}"))?;
    if has_home_links {
        delay::add_routing_rules()?;
    }
    Ok(())
}

/// The homes of a cluster, and the peers that were started in them.
pub struct Testbed {
    options: ClusterOptions,
    directory: PathBuf,
    peers: Mutex<Vec<(ClusterPeer, Arc<Home>)>>,
}

impl Testbed {
    /// Returns a testbed without homes, in the network namespace of this process.
    pub fn create(options: &ClusterOptions, directory: &Path) -> Result<Testbed> {
        let first_kind = options.testbed.list_home_kinds()[0];
        ensure!(first_kind.router == Router::None, "--routers must start with none");
        let flag = if options.testbed.is_field() { "--setting field" } else { "--routers" };
        create_internet(flag, first_kind.link.is_some())?;
        Ok(Testbed {
            options: options.clone(),
            directory: directory.into(),
            peers: Mutex::default(),
        })
    }

    /// Returns the home of peer `index`.
    pub fn get_home(&self, index: usize) -> Arc<Home> {
        self.peers.lock()[index].1.clone()
    }

    fn get_path(&self, name: &str) -> String {
        self.directory.join(name).display().to_string()
    }

    fn run_dorado(&self, arguments: &[&str]) -> Result<()> {
        let program = self.options.dorado.to_str().context("--dorado is not UTF-8")?;
        block_in_place(|| run_program(program, arguments).map(drop))
    }

    fn read_api_token(&self) -> Result<String> {
        Ok(fs::read_to_string(self.get_path("network/api-token"))?.trim().to_owned())
    }

    /// Creates the network, starts its peers and initializes it.
    pub async fn start_network(&self) -> Result<()> {
        let network = self.get_path("network");
        self.run_dorado(&["network", "create", "--network", &network])?;
        for _ in 0..self.options.peers {
            self.add_peer()?;
        }
        let peer_count = u64::from(self.options.peers);
        let client = Client::new(self.get_home(0).get_api_address(), self.read_api_token()?);
        let check_peer_count = || async {
            let known_count = client.get_status().await?.known_peer_count;
            ensure!(known_count >= peer_count, "peer 0 knows {known_count} of {peer_count} peers");
            Ok(())
        };
        retry_until_timeout(READY_TIMEOUT, check_peer_count).await?;
        let first_peer = self.get_path("peer-0");
        let arguments = ["network", "init", "--network", &network, "--data-dir", &first_peer];
        retry_until_timeout(READY_TIMEOUT, || async { self.run_dorado(&arguments) }).await
    }

    /// Starts a fresh peer, in the kind of home that the running peers lack most.
    pub fn add_peer(&self) -> Result<ClusterPeer> {
        block_in_place(|| {
            let mut peers = self.peers.lock();
            let kinds = self.options.testbed.list_home_kinds();
            let running = peers.iter().filter(|(peer, _)| is_running(peer)).map(|(_, home)| home);
            let running: Vec<_> = running.collect();
            let mut present: Vec<HomeKind> = running.iter().map(|home| home.kind).collect();
            let is_missing = |kind: &&HomeKind| {
                let index = present.iter().position(|other| other == *kind);
                index.map(|index| present.swap_remove(index)).is_none()
            };
            let kind = kinds.iter().cycle().find(is_missing).context("--routers is empty")?;
            let home = Home::create(peers.len(), *kind)?;
            let seeds = running.iter().filter(|home| home.kind.router == Router::None);
            let seeds: Vec<_> =
                seeds.map(|home| format!("--join={}", home.get_public_address())).collect();
            let peer = self.build_entry(peers.len(), &home, seeds);
            let peer = self.spawn_peer(&peer, &home)?;
            peers.push((peer.clone(), Arc::new(home)));
            let peers = peers.iter().map(|(peer, _)| peer.clone()).collect();
            let file = ClusterFile { api_token: self.read_api_token()?, peers };
            fs::write(self.get_path("cluster.json.new"), serde_json::to_vec(&file)?)?;
            fs::rename(self.get_path("cluster.json.new"), self.get_path("cluster.json"))?;
            Ok(peer)
        })
    }

    fn build_entry(&self, index: usize, home: &Home, join_flags: Vec<String>) -> ClusterPeer {
        let (data_dir, api) = (self.get_path(&format!("peer-{index}")), home.get_api_address());
        let mut command = vec![
            self.options.dorado.display().to_string(),
            "node".to_owned(),
            "--no-config".to_owned(),
            format!("--data-dir={data_dir}"),
            format!("--network={}", self.get_path("network")),
            format!("--listen=0.0.0.0:{PEER_PORT}"),
            format!("--api={api}"),
        ];
        command.extend(join_flags.into_iter().chain(self.options.node_flags.clone()));
        let data_dir = data_dir.into();
        ClusterPeer { index, pid: 0, peer_id: String::new(), api, data_dir, command }
    }

    /// Runs the command of `peer` in `home`, and returns the peer with its pid.
    fn spawn_peer(&self, peer: &ClusterPeer, home: &Home) -> Result<ClusterPeer> {
        let log_path = self.get_path(&format!("peer-{}.log", peer.index));
        let log = File::options().create(true).append(true).open(log_path)?;
        let [program, prefix @ ..] = home.get_command_prefix();
        let mut command = create_command(OsStr::new(&program).as_ref(), log)?;
        let mut child = command.args(prefix).args(&peer.command).spawn()?;
        let peer = ClusterPeer { pid: child.id().context("peer exited at once")?, ..peer.clone() };
        // Until `ip` has replaced itself with the peer, no signal would be sent to it.
        while !is_running(&peer) && child.try_wait()?.is_none() {
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(peer)
    }

    /// Starts the killed `peer` again in its home, and returns it with its new pid.
    pub fn restart_peer(&self, peer: &ClusterPeer) -> Result<ClusterPeer> {
        block_in_place(|| {
            let (entry, home) = &mut self.peers.lock()[peer.index];
            home.set_silent(false)?;
            *entry = self.spawn_peer(peer, home)?;
            Ok(entry.clone())
        })
    }

    /// Returns when no peer is running. The caller has killed them.
    pub async fn wait_for_exits(&self) -> Result<()> {
        let check_exits = || async {
            let peers = self.peers.lock();
            let running = peers.iter().find(|(peer, _)| is_running(peer));
            running.map_or(Ok(()), |(peer, _)| anyhow::bail!("peer {} is running", peer.index))
        };
        retry_until_timeout(READY_TIMEOUT, check_exits).await
    }

    /// Deletes the namespaces.
    pub fn remove_homes(&self) {
        block_in_place(|| self.peers.lock().clear());
    }
}
