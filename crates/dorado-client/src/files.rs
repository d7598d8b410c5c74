//! The files through which clients find the peers on their own machine.

use std::{
    fs, io,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::Client;

/// The peers of a local cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFile {
    /// The bearer token of every peer.
    pub api_token: String,
    /// The peers, running or not.
    pub peers: Vec<ClusterPeer>,
}

/// One peer of a local cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterPeer {
    /// Numbers the peers from 0, in the order in which they were added.
    pub index: usize,
    /// The process that the cluster commands last started.
    pub pid: u32,
    /// The id of the peer at that time.
    pub peer_id: String,
    /// The address of its HTTP API.
    pub api: SocketAddr,
    /// Its data directory.
    pub data_dir: PathBuf,
    /// The program and arguments that start it.
    pub command: Vec<String>,
}

/// What a running peer writes into its data directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerFile {
    /// The process.
    pub pid: u32,
    /// The id of the peer.
    pub peer_id: String,
    /// The address of its HTTP API.
    pub api: SocketAddr,
    /// The bearer token of that API.
    pub api_token: String,
    /// The address on which stations upload, if it has one.
    pub uploads: Option<SocketAddr>,
}

impl ClusterFile {
    /// The name of the file in the cluster's directory.
    pub const FILE_NAME: &str = "cluster.json";

    /// Reads the file in `cluster_directory`. An error names the path and keeps its kind.
    pub fn read(cluster_directory: &Path) -> io::Result<ClusterFile> {
        Self::read_file(&cluster_directory.join(Self::FILE_NAME))
    }

    /// Does the same for a file of any name.
    pub fn read_file(path: &Path) -> io::Result<ClusterFile> {
        read_json_file(path)
    }

    /// Returns a client for each of [`ClusterFile::peers`], in the same order.
    pub fn create_clients(&self) -> Vec<Client> {
        self.peers.iter().map(|peer| Client::new(peer.api, &self.api_token)).collect()
    }
}

impl PeerFile {
    /// The name of the file in the peer's data directory.
    pub const FILE_NAME: &str = "peer.json";

    /// Reads the file in `data_directory`. An error names the path and keeps its kind.
    pub fn read(data_directory: &Path) -> io::Result<PeerFile> {
        read_json_file(&data_directory.join(Self::FILE_NAME))
    }
}

fn read_json_file<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    fs::read(path).and_then(|contents| Ok(serde_json::from_slice(&contents)?)).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
    })
}
