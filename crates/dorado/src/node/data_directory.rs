//! A peer's data directory: its lock, its format, its key and its `peer.json`.
//!
//! A running peer holds a POSIX record lock on `peer.lock`. The kernel names the owner of such a
//! lock and releases it when the owner exits, so unlike a saved pid it is never stale, and a copy
//! of the directory does not carry it.
//!
//! The files are created in the order `format.json`, `peer.key`, `store/`, each durably, so every
//! state that a crash leaves is valid.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use dorado_client::PeerFile;
use dorado_net::{PeerKey, RootPublicKey};
use rustix::{
    fs::{FlockOperation, fcntl_lock},
    io::Errno,
    process::{Flock, FlockType, Pid, fcntl_getlk},
};
use serde::{Deserialize, Serialize};

use super::identity_scrub::ScrubbedFile;
use crate::files;

/// Raise it with every change to a stored format: it is the only version that a peer checks before
/// it writes to the store.
const FORMAT_VERSION: u32 = 2;
const FORMAT_NAME: &str = "format.json";
const LOCK_NAME: &str = "peer.lock";
const KEY_NAME: &str = "peer.key";
const DUPLICATE_NAME: &str = "duplicate";
const STORE_NAME: &str = "store";
const SPOOL_NAME: &str = "uploads.spool";
const RESERVE_NAME: &str = "store.reserve";

#[derive(Serialize, Deserialize)]
struct Format {
    format_version: u32,
    #[serde(default)]
    network_id: String,
}

/// A data directory that this process has locked until it exits.
pub struct DataDirectory {
    path: PathBuf,
}

impl DataDirectory {
    /// Returns the id of the network to which `path` belongs, or `None` if it is absent or empty.
    /// Fails for any other contents than a peer's. Changes nothing.
    pub fn read_network_id(path: &Path) -> anyhow::Result<Option<String>> {
        // Listed first: a peer that starts concurrently creates the format file before the others.
        let first_name = find_visible_file(path)
            .with_context(|| format!("cannot read data directory {}", path.display()))?;
        let format: Option<Format> = files::read_json_if_present(&path.join(FORMAT_NAME))?;
        let path = path.display();
        match (format, first_name) {
            (Some(Format { format_version: 1..=FORMAT_VERSION, network_id }), _) => {
                Ok(Some(network_id))
            }
            (Some(Format { format_version, .. }), _) => bail!(
                "data directory {path} has unknown format version {format_version}, \
                 expected 1 to {FORMAT_VERSION}"
            ),
            (None, Some(name)) => bail!(
                "data directory {path} has an unknown format: it contains {name} but no \
                 {FORMAT_NAME}; a new peer requires an empty directory"
            ),
            (None, None) => Ok(None),
        }
    }

    /// Locks the existing directory `path`.
    pub fn lock(path: PathBuf) -> anyhow::Result<DataDirectory> {
        let lock_file = files::open_or_create_file(&path.join(LOCK_NAME))?;
        match fcntl_lock(&lock_file, FlockOperation::NonBlockingLockExclusive) {
            // `cluster down` takes the release of the lock as the exit of the process.
            Ok(()) => std::mem::forget(lock_file),
            Err(Errno::AGAIN | Errno::ACCESS) => {
                let owner = find_running_peer(&path)?
                    .map_or("another process".to_owned(), |pid| format!("process {pid}"));
                bail!("data directory {} is in use by {owner}", path.display())
            }
            Err(error) => bail!("cannot lock data directory {}: {error}", path.display()),
        }
        Ok(DataDirectory { path })
    }

    /// Locks `path` for a peer of the network of `root_key`, and formats it if it is empty.
    pub fn open(path: PathBuf, root_key: &RootPublicKey) -> anyhow::Result<DataDirectory> {
        files::create_directory(&path)?;
        let DataDirectory { path } = DataDirectory::lock(path)?;
        ensure!(
            !path.join(DUPLICATE_NAME).exists(),
            "data directory {} has run beside a copy of itself: empty it to start a new peer, or \
             delete its file `{DUPLICATE_NAME}` if the other copy will never run again",
            path.display()
        );
        let network_id = root_key.to_string();
        match DataDirectory::read_network_id(&path)? {
            Some(saved_id) => ensure!(
                saved_id == network_id,
                "data directory {} belongs to another network: it has network id {saved_id}, and \
                 the credentials of --network have {network_id}",
                path.display()
            ),
            None => {
                let format = Format { format_version: FORMAT_VERSION, network_id };
                files::replace_file(&path.join(FORMAT_NAME), &files::encode_json(&format)?)?;
            }
        }
        Ok(DataDirectory { path })
    }

    /// Makes earlier releases refuse this directory. Call it before the store is opened.
    pub fn raise_format_version(&self) -> anyhow::Result<()> {
        let path = self.path.join(FORMAT_NAME);
        match files::read_json_if_present::<Format>(&path)? {
            Some(format) if format.format_version < FORMAT_VERSION => {
                let format = Format { format_version: FORMAT_VERSION, ..format };
                self.retry_without_reserve(|| {
                    files::overwrite_file(&path, &files::encode_json(&format)?)
                })
            }
            _ => Ok(()),
        }
    }

    /// Runs `write`. If that lacks space, as even an overwrite does on a full btrfs, removes the store's
    /// reserve file and runs it again. The store must not be open. It creates that file again.
    fn retry_without_reserve(&self, write: impl Fn() -> anyhow::Result<()>) -> anyhow::Result<()> {
        let Err(error) = write() else { return Ok(()) };
        let kind = error.downcast_ref().map(io::Error::kind);
        let is_full =
            matches!(kind, Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded));
        if !is_full || fs::remove_file(self.get_store_path().join(RESERVE_NAME)).is_err() {
            return Err(error);
        }
        // The blocks are free only once their release is committed.
        rustix::fs::syncfs(File::open(&self.path)?)
            .with_context(|| format!("cannot sync {}", self.path.display()))?;
        write()
    }

    /// Returns the key that names this peer. A directory without one gets a new key.
    pub fn load_or_create_key(&self) -> anyhow::Result<PeerKey> {
        let key_path = self.path.join(KEY_NAME);
        if !key_path.exists() {
            ensure!(
                !self.get_store_path().exists(),
                "data directory {} has a store but no {KEY_NAME}: restore the key, or empty the \
                 directory to start a new peer",
                self.path.display()
            );
            // The lock excludes other writers, and exFAT has no atomic way to create a name exclusively.
            files::replace_file(&key_path, PeerKey::generate().to_pem().as_bytes())?;
        }
        files::parse_file(&key_path, PeerKey::from_pem)
    }

    /// Keeps the format file and the key intact, by verifying them every `interval`.
    pub fn spawn_scrub(&self, interval: Duration) -> anyhow::Result<()> {
        for name in [FORMAT_NAME, KEY_NAME] {
            tokio::spawn(ScrubbedFile::open(self.path.join(name))?.run_scrub(interval));
        }
        Ok(())
    }

    /// Keeps the peer from starting again, because another process runs with a copy of its key. Both
    /// would vote as one peer on the two sides of a partition.
    pub fn mark_duplicate(&self) -> anyhow::Result<()> {
        files::replace_file(&self.path.join(DUPLICATE_NAME), b"")
    }

    /// Returns the directory of the store.
    pub fn get_store_path(&self) -> PathBuf {
        DataDirectory::get_store_path_in(&self.path)
    }

    /// Returns the directory of the store in the data directory `path`, which need not be open.
    pub fn get_store_path_in(path: &Path) -> PathBuf {
        path.join(STORE_NAME)
    }

    /// Returns the file of the upload spool.
    pub fn get_spool_path(&self) -> PathBuf {
        DataDirectory::get_spool_path_in(&self.path)
    }

    /// Returns the file of this month's traffic.
    pub fn get_traffic_path(&self) -> PathBuf {
        self.path.join("traffic.json")
    }

    /// Returns the file of the upload spool in the data directory `path`, which need not be open.
    pub fn get_spool_path_in(path: &Path) -> PathBuf {
        path.join(SPOOL_NAME)
    }

    /// Tells clients on this machine where the API is.
    pub fn write_peer_file(&self, peer_file: &PeerFile) -> anyhow::Result<()> {
        files::replace_file(&self.path.join(PeerFile::FILE_NAME), &files::encode_json(peer_file)?)
    }

    /// Removes `peer.json`. A failure is only logged: readers expect the stale file of a crash.
    pub fn remove_peer_file(&self) {
        if let Err(error) = fs::remove_file(self.path.join(PeerFile::FILE_NAME)) {
            tracing::warn!(%error, "cannot remove {}", PeerFile::FILE_NAME);
        }
    }
}

/// Returns the process that has locked `data_directory`, however it was started.
///
/// The owner itself must not call this: closing any descriptor of the file releases its lock.
pub fn find_running_peer(data_directory: &Path) -> anyhow::Result<Option<Pid>> {
    let path = data_directory.join(LOCK_NAME);
    let lock = match File::open(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        file => file.and_then(|file| Ok(fcntl_getlk(file, &Flock::from(FlockType::WriteLock))?)),
    };
    let lock = lock.with_context(|| format!("cannot query the lock on {}", path.display()))?;
    let describe_failure = || format!("{} is locked from another pid namespace", path.display());
    lock.map(|lock| lock.pid.with_context(describe_failure)).transpose()
}

/// Returns the name of a file in `directory` that shows that it is not a new data directory.
fn find_visible_file(directory: &Path) -> io::Result<Option<String>> {
    if !directory.try_exists()? {
        return Ok(None);
    }
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        // Temporary files are hidden, and the root of a file system has `lost+found`.
        if !name.starts_with('.') && name != "lost+found" && name != LOCK_NAME {
            return Ok(Some(name));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_write_that_lacks_space_gets_that_of_the_reserve() {
        let parent = tempfile::tempdir().unwrap();
        let directory = DataDirectory { path: parent.path().into() };
        let reserve_path = directory.get_store_path().join(RESERVE_NAME);
        fs::create_dir(directory.get_store_path()).unwrap();
        fs::write(&reserve_path, [0]).unwrap();
        let write = |errno| match reserve_path.exists() {
            true => Err(io::Error::from(errno)).context("cannot write"),
            false => Ok(()),
        };
        assert!(directory.retry_without_reserve(|| write(Errno::ACCESS)).is_err());
        directory.retry_without_reserve(|| write(Errno::NOSPC)).unwrap();
    }
}
