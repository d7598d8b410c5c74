//! Creates or restarts a local cluster.
//!
//! Every step is recorded in the cluster's state or is idempotent, so a run that follows a crash
//! continues where that one ended.

use std::{
    fs::{self, File},
    net::TcpListener,
    time::{Duration, Instant},
};

use anyhow::Context;
use clap::{Args, Parser};
use dorado_client::ClientError;
use dorado_core::quorum::SLOT_COUNT;

use super::{
    down::stop_peers,
    launcher::{Launcher, build_node_command},
    ports,
    readiness::{UnreadyRange, check_free_space, probe_ranges},
    state::{ClusterDirectory, ClusterState},
};
use crate::{create_usage_error, files, node::NodeArguments};

const DEFAULT_PEER_COUNT: usize = 20;
/// How long a request is retried while too few peers answer it.
const RETRY_TIMEOUT: Duration = Duration::from_secs(45);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// What `cluster up` starts.
#[derive(Args, Default)]
pub struct ClusterOptions {
    /// Number of peers, at least 14 [default: 20, or all the peers of an existing cluster]
    #[arg(long, value_name = "N")]
    pub peers: Option<u16>,
    /// Lowest port of a new cluster [default: a free block from 7500 to 32499]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    pub base_port: Option<u16>,
    /// Flags for every `dorado node`. They are saved for `cluster add` and for restarts
    #[arg(last = true, value_name = "NODE_FLAGS")]
    pub node_flags: Vec<String>,
}

/// A cluster whose state is saved, and that no other command may start meanwhile.
pub struct Startup {
    directory: ClusterDirectory,
    state: ClusterState,
    _lock: File,
    _port_reservation: Option<TcpListener>,
}

impl Startup {
    /// Creates the files of a new cluster, or applies `options` to an existing one.
    pub async fn prepare(
        directory: &ClusterDirectory,
        options: ClusterOptions,
    ) -> anyhow::Result<Self> {
        let requested_count = options.peers.map(usize::from);
        let new_count = requested_count.unwrap_or(DEFAULT_PEER_COUNT);
        if new_count < SLOT_COUNT && directory.read_state_if_present()?.is_none() {
            return Err(create_usage_error(format_args!(
                "--peers is {new_count}, but a cluster requires at least {SLOT_COUNT}: each value \
                 has {SLOT_COUNT} fragments on distinct peers"
            )));
        }
        files::create_directory(directory.get_path())?;
        let lock = directory.lock_startup(true)?;
        let mut port_reservation = None;
        let (mut state, peer_count) = match (directory.read_state_if_present()?, options.base_port)
        {
            (Some(state), _) => {
                warn_of_ignored_options(&state, &options);
                (state, requested_count.unwrap_or(0))
            }
            (None, Some(base_port)) => (ClusterState::new(base_port), new_count),
            (None, None) => {
                let (base_port, reservation) = ports::reserve_default_ports(new_count)?;
                port_reservation = Some(reservation);
                (ClusterState::new(base_port), new_count)
            }
        };
        let added_count = peer_count.saturating_sub(state.peers.len());
        ports::allocate_peers(&mut state, added_count)?;
        if !options.node_flags.is_empty() {
            state.node_flags = options.node_flags;
        }
        // Parsed here so that invalid flags are a usage error, and are never saved.
        NodeArguments::try_parse_from(&build_node_command("dorado", directory, &state, 0)[1..])?;
        if !state.is_initialized {
            if directory.get_network().has_first_descriptor() {
                abandon_network(directory, &mut state).await?;
            }
            directory.get_network().create_if_absent()?;
        }
        directory.write_state(&state)?;
        let directory = directory.clone();
        Ok(Startup { directory, state, _lock: lock, _port_reservation: port_reservation })
    }

    /// Returns the number of peers.
    pub fn get_peer_count(&self) -> usize {
        self.state.peers.len()
    }

    /// Returns the indexes of the peers that are not revoked.
    pub fn list_active_indexes(&self, launcher: &Launcher) -> Vec<usize> {
        (0..self.get_peer_count()).filter(|index| !launcher.is_revoked(*index)).collect()
    }

    /// Returns true if the cluster accepted writes before this start, and so may have data.
    pub fn is_restart(&self) -> bool {
        self.state.is_initialized
    }

    /// Starts the peers that are not running, and initializes a new network.
    pub async fn start_peers(&self, launcher: &mut Launcher) -> anyhow::Result<()> {
        launcher.start_peers(0..self.get_peer_count()).await?;
        if self.state.is_initialized {
            return Ok(());
        }
        let (network, client) =
            (self.directory.get_network(), launcher.create_client(&self.state, 0));
        // The state of the cluster, which is copied with its network, shows that it is not initialized.
        retry_while_unavailable(async || network.initialize_network(&client, true).await).await?;
        self.directory.update_state(|state| {
            state.is_initialized = true;
            Ok(())
        })
    }

    /// Returns when every peer is ready and every range has accepted a write.
    pub async fn wait_until_ready(&self, launcher: &mut Launcher) -> anyhow::Result<()> {
        let indexes = self.list_active_indexes(launcher);
        let first_index = *indexes.first().context("every peer is revoked")?;
        launcher.wait_for_peers(&self.state, &indexes, "ready", |status| status.ready).await?;
        let create_client = |index| launcher.create_client(&self.state, index);
        probe_ranges(&create_client(first_index)).await?;
        // A diagnosis dials other peers, and a new cluster has no data to be full of.
        if self.is_restart() {
            let clients: Vec<_> = indexes.into_iter().map(create_client).collect();
            retry_while_unavailable(async || check_free_space(&clients).await).await?;
        }
        Ok(())
    }
}

/// Moves the network and the peers of an interrupted initialization into a subdirectory.
///
/// The saved descriptor names incarnations that may have ended before they received it. They could
/// never serve it, and the root key signs no other. The cluster was never reported ready.
async fn abandon_network(
    directory: &ClusterDirectory,
    state: &mut ClusterState,
) -> anyhow::Result<()> {
    stop_peers(directory).await?;
    state.peers.iter_mut().for_each(|peer| peer.record = None);
    directory.write_state(state)?;
    let destination = directory.get_path().join(format!("abandoned-{:08x}", rand::random::<u32>()));
    files::create_directory(&destination)?;
    let peer_paths = (0..state.peers.len()).map(|index| directory.get_peer_path(index));
    // The network is last, so that a run after another crash repeats this function.
    for path in peer_paths.chain([directory.get_network().get_path().to_owned()]) {
        let name = path.file_name().expect("the path is inside the cluster's directory");
        if path.exists() {
            fs::rename(&path, destination.join(name))
                .with_context(|| format!("cannot move {}", path.display()))?;
        }
    }
    let destination = destination.display();
    eprintln!("warning: an earlier initialization was interrupted; its files are in {destination}");
    Ok(())
}

fn warn_of_ignored_options(state: &ClusterState, options: &ClusterOptions) {
    let (peer_count, base_port) = (state.peers.len(), state.base_port);
    if options.peers.is_some_and(|count| usize::from(count) < peer_count) {
        eprintln!("warning: starting all {peer_count} peers of the cluster, as each may have data");
    }
    if options.base_port.is_some_and(|port| port != base_port) {
        eprintln!("warning: ignoring --base-port, as the existing cluster keeps {base_port}");
    }
}

/// Repeats `request` for up to `RETRY_TIMEOUT` while its outcome is a 5xx status, unknown, or an
/// [`UnreadyRange`].
pub(super) async fn retry_while_unavailable<T>(
    request: impl AsyncFn() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        let result = request().await;
        let is_transient = |error: &anyhow::Error| {
            error.is::<UnreadyRange>()
                || error.downcast_ref().is_some_and(ClientError::may_take_effect)
        };
        if !result.as_ref().is_err_and(is_transient) || Instant::now() > deadline {
            return result;
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
