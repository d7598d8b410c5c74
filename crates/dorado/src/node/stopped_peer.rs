//! `dorado confirm-move` and `dorado salvage`, which change the store of a stopped peer.

use std::{
    ffi::CString,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, ensure};
use dorado_node::{confirm_move, force_salvage};
use dorado_runtime::TokioRuntime;
use dorado_storage::DirectoryFileSystem;
use nix::unistd::{Gid, Uid, User, initgroups, setgid, setgroups, setuid};

use super::{DataDirectory, resolve_peer_directory};

/// The flags of `dorado confirm-move` and `dorado salvage`.
#[derive(clap::Args)]
pub struct StoppedPeerArguments {
    /// The data directory of the peer, which must be stopped [default: that of `dorado node`]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

/// Lets the peer count in its ranges as after a restart.
pub async fn run_confirm_move(arguments: StoppedPeerArguments) -> anyhow::Result<()> {
    let path = resolve_peer_directory(arguments.data_dir)?;
    let directory = lock_as_owner(&path)?;
    let peer_id = directory.load_or_create_key()?.get_peer_id();
    let file_system = Arc::new(DirectoryFileSystem::open(&directory.get_store_path())?);
    let range_count = confirm_move(peer_id, file_system, Arc::new(TokioRuntime::from_current()))
        .await
        .with_context(|| format!("cannot confirm the move of {}", path.display()))?;
    println!(
        "{} is recorded as moved. {range_count} of its ranges were taken for restored.",
        path.display()
    );
    Ok(())
}

/// Makes the store open without its unreadable parts, although its ranges may need them.
pub fn run_salvage(arguments: StoppedPeerArguments) -> anyhow::Result<()> {
    let path = resolve_peer_directory(arguments.data_dir)?;
    let directory = lock_as_owner(&path)?;
    let file_system = Arc::new(DirectoryFileSystem::open(&directory.get_store_path())?);
    force_salvage(file_system, &TokioRuntime::from_current())
        .with_context(|| format!("cannot salvage the store in {}", path.display()))?;
    println!("The store in {} is readable. Start the peer.", path.display());
    Ok(())
}

/// Locks the data directory at `path` as the user who owns its store, and raises its format version.
fn lock_as_owner(path: &Path) -> anyhow::Result<DataDirectory> {
    let is_formatted = DataDirectory::read_network_id(path)?.is_some();
    ensure!(is_formatted, "{} is not the data directory of a peer", path.display());
    // The peer could not open a file that root has created.
    let store_path = DataDirectory::get_store_path_in(path);
    let store =
        store_path.metadata().with_context(|| format!("cannot read {}", store_path.display()))?;
    if rustix::process::geteuid().is_root() && store.uid() != 0 {
        switch_user(Uid::from_raw(store.uid()), Gid::from_raw(store.gid()))
            .with_context(|| format!("cannot run as user {}", store.uid()))?;
    }
    let directory = DataDirectory::lock(path.into())?;
    directory.raise_format_version()?;
    Ok(directory)
}

/// Gives this process `user_id`, `group_id`, and every group that the user has at a login.
fn switch_user(user_id: Uid, group_id: Gid) -> anyhow::Result<()> {
    match User::from_uid(user_id)? {
        Some(user) => initgroups(&CString::new(user.name)?, user.gid)?,
        None => setgroups(&[])?,
    }
    setgid(group_id)?;
    Ok(setuid(user_id)?)
}
