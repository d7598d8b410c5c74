//! The files of a local cluster.
//!
//! `state.json` is the only input. It is changed under a lock, and a peer is recorded in it before
//! its process starts, so a crash leaves no unknown process and no port is given out twice.
//!
//! `join-addresses` and `cluster.json` are derived from it, and list only peers that have joined.
//! A starting peer therefore never joins another starting peer, which could form a second ring.

use std::{
    fs::File,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use dorado_client::{ClusterFile, ClusterPeer, PeerFile};
use serde::{Deserialize, Serialize};

use super::ports::get_loopback_address;
use crate::{files, network::NetworkDirectory, node::find_running_peer, paths};

const FORMAT_VERSION: u32 = 1;
const STATE_NAME: &str = "state.json";

/// The contents of `state.json`.
#[derive(Serialize, Deserialize)]
pub struct ClusterState {
    format_version: u32,
    /// The lowest port.
    pub base_port: u16,
    /// Flags for every `dorado node`.
    pub node_flags: Vec<String>,
    /// True once the first descriptor was installed.
    pub is_initialized: bool,
    /// Every peer that was ever added, by index.
    pub peers: Vec<PeerState>,
}

/// One peer of a local cluster.
#[derive(Serialize, Deserialize)]
pub struct PeerState {
    /// The peer-to-peer port. The API has the next one.
    pub port: u16,
    /// The record for `cluster.json`, once the peer has joined.
    pub record: Option<ClusterPeer>,
}

impl ClusterState {
    /// Returns the state of a cluster without peers.
    pub fn new(base_port: u16) -> ClusterState {
        ClusterState {
            format_version: FORMAT_VERSION,
            base_port,
            node_flags: Vec::new(),
            is_initialized: false,
            peers: Vec::new(),
        }
    }
}

impl PeerState {
    /// Returns the address on which other peers connect.
    pub fn get_listen_address(&self) -> SocketAddr {
        get_loopback_address(self.port)
    }

    /// Returns the address of the HTTP API.
    pub fn get_api_address(&self) -> SocketAddr {
        get_loopback_address(self.port + 1)
    }
}

/// The directory of a local cluster.
#[derive(Clone)]
pub struct ClusterDirectory {
    path: PathBuf,
}

impl ClusterDirectory {
    /// Names the directory of `--data-dir` or its default, which need not exist.
    pub fn resolve(argument: Option<PathBuf>) -> anyhow::Result<ClusterDirectory> {
        let path = paths::resolve_directory(argument, "cluster")?;
        ensure!(path.to_str().is_some(), "{path:?} is not UTF-8, which cluster.json requires");
        Ok(ClusterDirectory { path })
    }

    /// Returns the absolute path.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the directory of the cluster's credentials.
    pub fn get_network(&self) -> NetworkDirectory {
        NetworkDirectory::new(self.path.join("network"))
    }

    /// Returns the data directory of peer `index`.
    pub fn get_peer_path(&self, index: usize) -> PathBuf {
        self.path.join(format!("peer-{index}"))
    }

    /// Returns the log file of peer `index`.
    pub fn get_log_path(&self, index: usize) -> PathBuf {
        self.path.join(format!("logs/peer-{index}.log"))
    }

    /// Returns the file for `--join-file`.
    pub fn get_join_path(&self) -> PathBuf {
        self.path.join("join-addresses")
    }

    /// Waits for the lock that `up` holds exclusively and `add` shares while they start peers, so
    /// that `up` does not start the peers of a concurrent command a second time.
    pub fn lock_startup(&self, is_exclusive: bool) -> anyhow::Result<File> {
        self.lock_file("startup.lock", if is_exclusive { File::lock } else { File::lock_shared })
    }

    fn lock_file(
        &self,
        name: &str,
        lock: fn(&File) -> std::io::Result<()>,
    ) -> anyhow::Result<File> {
        let path = self.path.join(name);
        let file = files::open_or_create_file(&path)?;
        lock(&file).with_context(|| format!("cannot lock {}", path.display()))?;
        Ok(file)
    }

    /// Returns the state, or `None` if the directory has no cluster.
    pub fn read_state_if_present(&self) -> anyhow::Result<Option<ClusterState>> {
        let state: Option<ClusterState> = files::read_json_if_present(&self.path.join(STATE_NAME))?;
        let version = state.as_ref().map_or(FORMAT_VERSION, |state| state.format_version);
        ensure!(
            version == FORMAT_VERSION,
            "cluster {} has unknown format version {version}, expected {FORMAT_VERSION}",
            self.path.display()
        );
        Ok(state)
    }

    /// Returns the state of an existing cluster.
    pub fn read_state(&self) -> anyhow::Result<ClusterState> {
        self.read_state_if_present()?.with_context(|| {
            format!("{} has no cluster: create one with `dorado cluster up`", self.path.display())
        })
    }

    /// Saves `state`. The caller holds the startup lock exclusively, or is `update_state`.
    pub fn write_state(&self, state: &ClusterState) -> anyhow::Result<()> {
        files::replace_file(&self.path.join(STATE_NAME), &files::encode_json(state)?)?;
        let joined_peers = state.peers.iter().filter(|peer| peer.record.is_some());
        let lines: String =
            joined_peers.map(|peer| format!("{}\n", peer.get_listen_address())).collect();
        files::replace_file(&self.get_join_path(), lines.as_bytes())
    }

    /// Applies `change` to the saved state, atomically with respect to other processes.
    pub fn update_state<T>(
        &self,
        change: impl FnOnce(&mut ClusterState) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let _lock = self.lock_file("state.lock", File::lock)?;
        let mut state = self.read_state()?;
        let result = change(&mut state)?;
        self.write_state(&state)?;
        Ok(result)
    }

    /// Replaces `cluster.json`, with the current pid and id of peers that were restarted by hand.
    pub fn publish_cluster_file(&self) -> anyhow::Result<()> {
        let api_token = self.get_network().read_api_token()?;
        self.update_state(|state| {
            let mut peers = Vec::new();
            for record in state.peers.iter_mut().filter_map(|peer| peer.record.as_mut()) {
                if let Some(PeerFile { pid, peer_id, .. }) = self.read_peer_file(record.index) {
                    (record.pid, record.peer_id) = (pid, peer_id);
                }
                peers.push(record.clone());
            }
            let contents = files::encode_json(&ClusterFile { api_token, peers })?;
            files::replace_file(&self.path.join(ClusterFile::FILE_NAME), &contents)
        })
    }

    /// Returns the `peer.json` of peer `index`, if it is readable and the running peer wrote it.
    fn read_peer_file(&self, index: usize) -> Option<PeerFile> {
        let pid = self.find_peer_pid(index).ok()??;
        PeerFile::read(&self.get_peer_path(index)).ok().filter(|file| file.pid == pid)
    }

    /// Returns the pid of the process that runs peer `index`, if there is one.
    pub fn find_peer_pid(&self, index: usize) -> anyhow::Result<Option<u32>> {
        let pid = find_running_peer(&self.get_peer_path(index))?;
        Ok(pid.map(|pid| pid.as_raw_pid().cast_unsigned()))
    }
}
