//! Checks of a peer's files: their format, their permissions, and the invitation among them.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use dorado_client::PeerFile;
use dorado_storage::StoreError;
use rustix::fs::Access;

use super::finding::Finding;
use crate::node::{DataDirectory, NodeArguments, select_network_directory};

/// The files that contain a key or a token, in a data directory or a network directory.
const SECRET_NAMES: [&str; 5] =
    ["peer.key", PeerFile::FILE_NAME, "invitation.pem", "api-token", "root.key"];
const JOIN_ADVICE: &str =
    "Ask the network's operator for an invitation, and run `dorado node --invite CODE`.";

/// Checks that `data_path` belongs to a peer, and that its owner can use every file in it.
pub fn check_data_directory(data_path: &Path) -> Finding {
    let path = data_path.display();
    let owner_id = data_path.metadata().map(|metadata| metadata.uid());
    if let Ok(owner_id) = owner_id
        && let Err(error) = check_access(data_path, owner_id)
    {
        let advice = format!(
            "Run this command as the user of the peer. Every file must belong to that user, and be \
             writable: `sudo chown -R USER {path} && sudo chmod -R u+rwX {path}`."
        );
        return Finding::problem("permissions", format!("{error:#}"), advice);
    }
    match DataDirectory::read_network_id(data_path) {
        Ok(Some(_)) => Finding::ok("data directory", path.to_string()),
        Ok(None) => Finding::problem(
            "data directory",
            format!("no peer has run in {path}"),
            "If the peer is elsewhere, give this command its --data-dir or --config.",
        ),
        Err(error) => Finding::problem(
            "data directory",
            format!("{error:#}"),
            "Check --data-dir. If a newer release wrote the directory, install that release.",
        ),
    }
}

/// Fails if `path` or anything under it is not readable and writable by `owner_id` and this user.
fn check_access(path: &Path, owner_id: u32) -> anyhow::Result<()> {
    let metadata = match path.metadata() {
        // A running peer removes files.
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result.with_context(|| format!("cannot examine {}", path.display()))?,
    };
    let (name, user_id) = (path.display(), metadata.uid());
    ensure!(user_id == owner_id, "{name} belongs to user {user_id}, its directory to {owner_id}");
    ensure!(metadata.mode() & 0o600 == 0o600, "{name} is not readable and writable by its owner");
    match rustix::fs::access(path, Access::READ_OK | Access::WRITE_OK) {
        Ok(()) | Err(rustix::io::Errno::NOENT) => {}
        Err(error) => return Err(error).with_context(|| format!("cannot write {name}")),
    }
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    let mut entries = entries.filter(|entry| entry.file_name() != "lost+found");
    entries.try_for_each(|entry| check_access(&entry.path(), owner_id))
}

/// Checks that no other user can read a secret of the peer.
pub fn check_secrets(arguments: &NodeArguments, data_path: &Path) -> Option<Finding> {
    let network = select_network_directory(arguments, data_path).ok()?;
    let directories = [data_path, network.get_path()];
    let paths = directories.iter().flat_map(|path| SECRET_NAMES.map(|name| path.join(name)));
    let is_exposed = |path: &PathBuf| path.metadata().is_ok_and(|file| file.mode() & 0o077 != 0);
    let names: Vec<_> = paths.filter(is_exposed).map(|path| format!("{path:?}")).collect();
    let summary = format!("other users may read {} of the peer's secret files", names.len());
    let advice = format!("Run `chmod 600 {}`.", names.join(" "));
    (!names.is_empty()).then(|| Finding::problem("permissions", summary, advice))
}

/// Checks that a peer that is not running has an invitation to the network of its data.
pub fn check_invitation(arguments: &NodeArguments, data_path: &Path) -> Option<Finding> {
    let check_files = || {
        let network = select_network_directory(arguments, data_path)?;
        let path = network.get_path().display();
        ensure!(
            network.has_invitation(),
            "this peer has no invitation, in {path} or its data directory"
        );
        let network_id = network.read_invitation()?.get_root_public_key().to_string();
        let saved_id = DataDirectory::read_network_id(data_path).unwrap_or_default();
        ensure!(
            saved_id.is_none_or(|saved_id| saved_id == network_id),
            "the invitation in {path} is for another network than the data directory"
        );
        Ok(())
    };
    check_files()
        .err()
        .map(|error| Finding::problem("admission", format!("{error:#}"), JOIN_ADVICE))
}

/// Checks the manifest of a store that is not open.
pub fn check_stopped_store(data_path: &Path) -> Option<Finding> {
    let error =
        dorado_storage::verify_manifest(&DataDirectory::get_store_path_in(data_path)).err()?;
    let advice = match error {
        StoreError::Damaged(_) => {
            "The peer salvages its fragments at its next start, and repair does the rest. Look for \
             disk errors in `dmesg` first."
        }
        StoreError::UnknownFormat(_) => "Install the release that wrote it.",
        _ => "Check that the disk is mounted, and look for disk errors in `dmesg`.",
    };
    Some(Finding::problem("store", error.to_string(), advice))
}
