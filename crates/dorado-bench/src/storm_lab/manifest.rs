//! A prepared cluster on disk: its description, and copies of it.
//!
//! The manifest is written last, so a directory that has one holds every reading that it lists.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use dorado_client::ClusterFile;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::process::Command;

use crate::{
    driver::Acknowledgement,
    history::History,
    session::Session,
    workload::{Profile, Workload},
};

pub const FILE_NAME: &str = "storm-lab.json";
const COPY_CONCURRENCY: usize = 32;
/// The files that describe the processes of the preparation.
const UNCOPIED_NAMES: [&str; 2] = [ClusterFile::FILE_NAME, "logs"];

/// The description of a prepared cluster.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// The cluster's directory, relative to the manifest's. An attached cluster has none.
    pub cluster_directory: Option<PathBuf>,
    /// The number of peers, and of stations.
    pub peer_count: u32,
    /// The first port. The peers remember each other's addresses, so a copy has the same ports.
    pub base_port: u16,
    /// See [`Workload::run_id`].
    pub run_id: u64,
    /// See [`Workload::window_start_ms`].
    pub window_start_ms: i64,
    /// The version of each reading, by station and then by index.
    pub versions: Vec<Vec<String>>,
}

impl Manifest {
    /// Reads the manifest in `directory`.
    pub fn read(directory: &Path) -> Result<Manifest> {
        let path = directory.join(FILE_NAME);
        let read_file = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        read_file().with_context(|| {
            format!("cannot read {}, which `storm-lab prepare` writes", path.display())
        })
    }

    /// Writes the manifest into `directory`.
    pub fn write(&self, directory: &Path) -> Result<()> {
        let path = directory.join(FILE_NAME);
        fs::write(&path, serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Returns the workload of the prepared readings.
    pub fn get_workload(&self) -> Workload {
        let Manifest { peer_count: station_count, run_id, window_start_ms, .. } = *self;
        Workload { profile: Profile::Large, station_count, run_id, window_start_ms }
    }

    /// Returns a session whose checker has every prepared reading confirmed.
    pub fn create_session(&self, history: History) -> Arc<Session> {
        let session = Session::new(self.get_workload(), history);
        for (station, versions) in (0..).zip(&self.versions) {
            for version in versions {
                let reading = session.checker.allocate_reading(station);
                let reply = Acknowledgement { version: version.clone(), durable_fragments: None };
                session.checker.record_attempt(reading);
                session.checker.check_acknowledgement(reading, &reply, Duration::ZERO);
            }
        }
        session
    }

    /// Copies the cluster from the manifest's `directory` into the empty `destination`.
    pub async fn copy_cluster(&self, directory: &Path, destination: &Path) -> Result<()> {
        let name = self
            .cluster_directory
            .as_ref()
            .context("a cluster that was prepared with --attach must be run with it")?;
        let source = directory.join(name);
        let copy_entry = async |entry: io::Result<fs::DirEntry>| {
            let entry = entry?;
            if UNCOPIED_NAMES.iter().any(|name| entry.file_name() == *name) {
                return Ok(());
            }
            let target = destination.join(entry.file_name());
            tokio::task::spawn_blocking(move || copy_tree(&entry.path(), &target)).await?
        };
        let copy_entries = async {
            let copies = stream::iter(fs::read_dir(&source)?).map(copy_entry);
            copies.buffer_unordered(COPY_CONCURRENCY).try_collect::<()>().await
        };
        let result: io::Result<()> = copy_entries.await;
        result.with_context(|| {
            format!("cannot copy {} to {}", source.display(), destination.display())
        })
    }

    /// Tells each peer of the copy in `directory` that it has its latest state. It would otherwise
    /// take its files for a restored backup, and serve none of its ranges.
    pub async fn confirm_moves(&self, dorado: &Path, directory: &Path) -> Result<()> {
        let run_command = async |arguments: &[&OsStr]| {
            let output = Command::new(dorado).arg("confirm-move").args(arguments).output().await;
            output.with_context(|| format!("cannot run {}", dorado.display()))
        };
        // Release a979d28, which is the baseline, has no such command and recognizes no copy.
        if !run_command(&["--help".as_ref()]).await?.status.success() {
            return Ok(());
        }
        let confirm_move = async |index| {
            let data_dir = directory.join(format!("peer-{index}"));
            let output = run_command(&["--data-dir".as_ref(), data_dir.as_ref()]).await?;
            let message = String::from_utf8_lossy(&output.stderr);
            ensure!(output.status.success(), "confirm-move failed: {}", message.trim());
            Ok(())
        };
        let confirmations = stream::iter(0..self.peer_count).map(confirm_move);
        confirmations.buffer_unordered(COPY_CONCURRENCY).try_collect().await
    }
}

fn copy_tree(source: &Path, target: &Path) -> io::Result<()> {
    if !source.is_dir() {
        fs::copy(source, target)?;
        // Otherwise the copy's writeback would delay the peers' syncs during the measurement.
        return File::open(target)?.sync_data();
    }
    fs::create_dir(target)?;
    fs::read_dir(source)?.try_for_each(|entry| {
        let entry = entry?;
        copy_tree(&entry.path(), &target.join(entry.file_name()))
    })
}
