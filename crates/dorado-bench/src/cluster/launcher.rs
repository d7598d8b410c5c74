//! The directory and the `dorado cluster` commands of a cluster that this process owns.
//!
//! No process outlives [`Launcher::stop_cluster`]: a command runs to its end even if its caller is
//! cancelled, and stopping waits for the running commands and refuses later ones.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Stdio,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use dorado_client::{ClusterFile, ClusterPeer};
use parking_lot::Mutex;
use rustix::process::Signal;
use tempfile::{NamedTempFile, TempDir};
use tokio::{process::Command, sync::RwLock};

use super::{ClusterOptions, firewall::get_group_id, process::send_signal, testbed::Testbed};
use crate::{clock::retry_until_timeout, log_progress};

const DOWN_RETRY_TIMEOUT: Duration = Duration::from_secs(2);

/// Starts and stops the peers of one local cluster.
pub struct Launcher {
    binary: PathBuf,
    directory: PathBuf,
    keeps_data: bool,
    /// With `--routers` or `--setting field`, it replaces the `dorado cluster` commands.
    pub testbed: Option<Arc<Testbed>>,
    assigns_group_ids: bool,
    /// Each running command holds a read lock.
    is_stopped: Arc<RwLock<bool>>,
    /// The processes that `cluster.json` does not list.
    restarted_peers: Mutex<Vec<ClusterPeer>>,
}

impl Launcher {
    /// Creates the cluster's directory.
    pub fn create(options: &ClusterOptions) -> Result<Launcher> {
        let root = &options.data_root;
        let directory = TempDir::with_prefix_in("dorado-bench-", root)
            .with_context(|| format!("cannot create a directory in {}", root.display()))?;
        let has_routers = !options.testbed.list_home_kinds().is_empty();
        let testbed =
            has_routers.then(|| Testbed::create(options, directory.path())).transpose()?;
        Ok(Launcher {
            testbed: testbed.map(Arc::new),
            binary: options.dorado.clone(),
            directory: directory.keep(),
            keeps_data: options.keep,
            assigns_group_ids: options.assigns_group_ids,
            is_stopped: Arc::default(),
            restarted_peers: Mutex::default(),
        })
    }

    /// Returns the cluster's directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Runs `dorado cluster {subcommand}` with `arguments`.
    pub async fn run_command(&self, subcommand: &'static str, arguments: &[String]) -> Result<()> {
        let is_stopped = self.is_stopped.clone().read_owned().await;
        ensure!(!*is_stopped, "cluster is stopped");
        let command = self.execute_command(subcommand, arguments);
        tokio::spawn(async move {
            let _guard = is_stopped;
            command.await
        })
        .await?
    }

    /// Runs the `command` of `peer` again, and returns the peer with its new pid.
    pub async fn restart_process(&self, peer: &ClusterPeer) -> Result<ClusterPeer> {
        let is_stopped = self.is_stopped.read().await;
        ensure!(!*is_stopped, "cluster is stopped");
        if let Some(testbed) = &self.testbed {
            let peer = testbed.restart_peer(peer)?;
            self.restarted_peers.lock().push(peer.clone());
            return Ok(peer);
        }
        let (program, arguments) = peer.command.split_first().context("peer has no command")?;
        let log_path = self.get_directory().join(format!("restarted-peer-{}.log", peer.index));
        let log = File::options().create(true).append(true).open(log_path)?;
        let mut command = create_command(program.as_ref(), log)?;
        if self.assigns_group_ids {
            command.gid(get_group_id(peer));
        }
        let child = command.args(arguments).spawn()?;
        let peer = ClusterPeer { pid: child.id().context("peer exited at once")?, ..peer.clone() };
        self.restarted_peers.lock().push(peer.clone());
        Ok(peer)
    }

    /// Ends every peer, and deletes the directory unless the data is kept.
    pub async fn stop_cluster(&self) -> Result<()> {
        *self.is_stopped.write().await = true;
        let directory = self.directory.display();
        self.stop_peers()
            .await
            .with_context(|| format!("cannot stop the cluster in {directory}"))?;
        self.testbed.iter().for_each(|testbed| testbed.remove_homes());
        if self.keeps_data {
            log_progress(format_args!("keeping {directory}"));
            return Ok(());
        }
        fs::remove_dir_all(&self.directory).with_context(|| format!("cannot delete {directory}"))
    }

    async fn stop_peers(&self) -> Result<()> {
        // There is no file if `cluster up` failed before it started a peer.
        let Ok(file) = ClusterFile::read(self.get_directory()) else { return Ok(()) };
        // SIGKILL also ends a paused peer, and starts no handoff. Some peers are already dead.
        for peer in file.peers.iter().chain(self.restarted_peers.lock().iter()) {
            send_signal(peer, Signal::KILL).ok();
        }
        // A second SIGINT can reach the command before it has left this process group.
        retry_until_timeout(DOWN_RETRY_TIMEOUT, || self.execute_command("down", &[])).await
    }

    fn execute_command(
        &self,
        subcommand: &'static str,
        arguments: &[String],
    ) -> impl Future<Output = Result<()>> + use<> {
        let (binary, directory) = (self.binary.clone(), self.get_directory().to_owned());
        let (arguments, testbed) = (arguments.to_vec(), self.testbed.clone());
        async move {
            match (testbed, subcommand) {
                (Some(testbed), "up") => return testbed.start_network().await,
                (Some(testbed), "add") => return testbed.add_peer().map(drop),
                (Some(testbed), _) => return testbed.wait_for_exits().await,
                (None, _) => {}
            }
            // A pipe would stay open for as long as a detached peer inherits it.
            let log = NamedTempFile::new()?;
            let status = create_command(&binary, log.reopen()?)?
                .args(["cluster", subcommand, "--data-dir"])
                .arg(directory)
                .args(arguments)
                .status()
                .await
                .with_context(|| format!("cannot run {}", binary.display()))?;
            let output = fs::read_to_string(log.path())?;
            ensure!(status.success(), "cluster {subcommand} failed, {status}: {}", output.trim());
            Ok(())
        }
    }
}

/// Returns a command that writes to `log`, in a process group that Ctrl-C does not reach.
pub fn create_command(program: &Path, log: File) -> Result<Command> {
    let mut command = Command::new(program);
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
    Ok(command)
}
