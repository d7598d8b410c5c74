//! The flags that select a network directory.

use std::path::{Path, PathBuf};

use clap::Args;
use dorado_client::Client;

use super::{NetworkDirectory, directory::DIRECTORY_NAME};
use crate::{client::Target, paths};

/// The `--network` flag.
#[derive(Args)]
pub struct NetworkArgument {
    /// Directory of the network's credentials [default: network/ in the default data directory]
    #[arg(long, value_name = "DIR")]
    network: Option<PathBuf>,
}

impl NetworkArgument {
    /// Returns true if the flag is absent.
    pub fn is_default(&self) -> bool {
        self.network.is_none()
    }

    /// Returns the directory that the flag or its default names.
    pub fn resolve_directory(&self) -> anyhow::Result<NetworkDirectory> {
        paths::resolve_directory(self.network.clone(), DIRECTORY_NAME).map(NetworkDirectory::new)
    }

    /// Like [`NetworkArgument::resolve_directory`], but without the flag it is the directory of
    /// `cluster`, and the default cluster's if only that exists.
    fn resolve_operator_directory(
        &self,
        cluster: Option<&Path>,
    ) -> anyhow::Result<NetworkDirectory> {
        let network = self.resolve_directory()?;
        let cluster_path = paths::resolve_directory(cluster.map(Path::to_owned), "cluster")?;
        let of_cluster = NetworkDirectory::new(cluster_path.join(DIRECTORY_NAME));
        let is_of_cluster = cluster.is_some() || !network.has_files() && of_cluster.has_files();
        Ok(if self.is_default() && is_of_cluster { of_cluster } else { network })
    }
}

/// The flags that select a network directory for a command that needs no running peer.
#[derive(Args)]
pub struct OfflineNetwork {
    #[command(flatten)]
    network: NetworkArgument,
    /// Use the network of the local cluster in DIR
    #[arg(long, value_name = "DIR", conflicts_with = "network")]
    cluster: Option<PathBuf>,
}

impl OfflineNetwork {
    pub(super) fn is_default(&self) -> bool {
        self.network.is_default() && self.cluster.is_none()
    }

    pub(super) fn resolve_directory(&self) -> anyhow::Result<NetworkDirectory> {
        self.network.resolve_operator_directory(self.cluster.as_deref())
    }
}

/// The flags that select a network directory and a running peer.
#[derive(Args)]
pub struct OnlineNetwork {
    #[command(flatten)]
    network: NetworkArgument,
    #[command(flatten)]
    pub(super) target: Target,
}

impl OnlineNetwork {
    pub(super) fn resolve_directory(&self) -> anyhow::Result<NetworkDirectory> {
        self.network.resolve_operator_directory(self.target.get_cluster_directory())
    }

    /// Returns a client that sends this network's token. A peer of another network refuses it,
    /// before the root key signs anything.
    pub(super) async fn connect_to_peer(&self) -> anyhow::Result<Client> {
        let api_token = self.resolve_directory()?.read_api_token()?;
        Ok(self.target.connect().await?.with_token(api_token))
    }
}
